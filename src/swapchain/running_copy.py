"""Lets a process that runs for long keep the code that it began with, while the installed package is upgraded.

Such a process imports some modules late, and starts new Pythons, such as a shard that takes over or an auditor. They
would all get the new release's code, and run it on the old release's objects. So the process first copies the package,
and from then on both it and its children import from that copy.

Processes of one user and one installation share a copy. Each holds a shared lock on its folder, which also keeps
systemd from cleaning it out of /tmp. A copy that nobody holds is deleted when the next one is made.
"""

import fcntl
import os
import shutil
import stat
import sys
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Final

import swapchain
from swapchain.files.presence import matching

_WHOLE: Final = "copy-"  # begins the name of a folder whose copy is complete


def run_from_a_copy() -> None:
    """Call it before any thread is started. Where no copy can be made, the installed package stays in use."""
    package = Path(swapchain.__path__[0])
    for home in _homes():
        with suppress(OSError):
            _check(home)
            return _import_from(_find(home, package) or _make(home, package), package)


def installed_environment() -> dict[str, str]:
    """This process's, for a Python that is to import the package that is now installed, and not a copy."""
    homes = {*_homes()}
    paths = os.environ.get("PYTHONPATH", "").split(os.pathsep)
    return os.environ | {
        "PYTHONPATH": os.pathsep.join(path for path in paths if Path(path).parent not in homes)
    }


def _homes() -> Iterator[Path]:
    with suppress(OSError):
        yield Path(tempfile.gettempdir(), f"swapchain-code-{os.getuid()}")
    with suppress(RuntimeError):
        yield Path.home() / ".cache" / "swapchain-code"


def _check(home: Path) -> None:
    """Makes the folder. Raises if another user could put code there, or if compiled modules would not load from it."""
    home.mkdir(0o700, parents=True, exist_ok=True)
    found = home.lstat()
    is_private = stat.S_ISDIR(found.st_mode) and found.st_uid == os.getuid() and not found.st_mode & 0o022
    if not is_private or os.statvfs(home).f_flag & os.ST_NOEXEC or os.pathsep in str(home):
        raise PermissionError(home)


def _find(home: Path, package: Path) -> Path | None:
    wanted = _listing(package)
    for folder in matching(home, f"{_WHOLE}*"):
        with suppress(OSError):
            lock = _lock(folder, fcntl.LOCK_SH)
            if _listing(folder / package.name) == wanted:
                return folder
            os.close(lock)
    return None


def _make(home: Path, package: Path) -> Path:
    for unused in matching(home, f"{_WHOLE}*"):
        _remove_unless_held(unused)
    for draft in matching(home, "draft-*/*"):  # an empty one may be new, and not yet locked
        _remove_unless_held(draft.parent)
    draft = Path(tempfile.mkdtemp(prefix="draft-", dir=home))
    _lock(draft, fcntl.LOCK_SH)
    try:
        # Another Python may just be writing a file of bytecode, under a name that it then changes.
        shutil.copytree(package, draft / package.name, ignore=shutil.ignore_patterns("*.pyc.*"))
    except OSError:
        shutil.rmtree(draft, ignore_errors=True)
        raise
    return draft.rename(home / f"{_WHOLE}{draft.name.removeprefix('draft-')}")


def _remove_unless_held(folder: Path) -> None:
    with suppress(OSError):
        lock = _lock(folder, fcntl.LOCK_EX)
        shutil.rmtree(folder, ignore_errors=True)
        os.close(lock)


def _lock(folder: Path, kind: int) -> int:
    """It never waits, since the holder may be a process that is stopped. The lock lasts until the result is closed."""
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, kind | fcntl.LOCK_NB)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor


def _listing(folder: Path | str) -> dict[str, object]:
    """The size and time of each file, and the listing of each folder, but for Python's caches."""
    with os.scandir(folder) as entries:
        kept = [(entry, entry.stat()) for entry in entries if entry.name != "__pycache__"]
    return {
        entry.name: _listing(entry.path)
        if stat.S_ISDIR(found.st_mode)
        else (found.st_size, found.st_mtime_ns)
        for entry, found in kept
    }


def _import_from(folder: Path, package: Path) -> None:
    for name, module in list(sys.modules.items()):
        if name.partition(".")[0] == package.name and (paths := vars(module).get("__path__")):
            paths.insert(0, str(folder.joinpath(*name.split("."))))
    sys.path.insert(0, str(folder))
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [str(folder), os.environ.get("PYTHONPATH")]))
