"""The files that the user's own code opens for reading, while it is imported or called."""

import os
import sys
from collections.abc import Iterable
from contextlib import suppress
from hashlib import sha256
from importlib.util import source_from_cache
from inspect import currentframe
from pathlib import Path
from traceback import walk_stack
from typing import Any, Final

from swapchain.plugins.own_code import is_library_file

_LARGE: Final = 16 << 20  # bytes


class Reads:
    """Within `with`, it notes each such file but those of Python and its libraries."""

    def __init__(self) -> None:
        self.digests: dict[str, str] = {}  # of each as it was first opened, by the name that the code gave
        self.presumed: dict[str, tuple[int, str]] = {}  # by name, its date and digest
        self.written: set[str] = set()  # paths
        self._paths: set[str] = set()
        self._listening = self._hooked = False

    def __enter__(self) -> None:
        if not self._hooked:
            self._hooked = True
            sys.addaudithook(self._hear)
        self._listening = True

    def __exit__(self, *_: object) -> None:
        self._listening = False

    def files(self) -> set[Path]:
        """A compiled module counts as its source."""
        return set(map(Path, list(self._paths)))

    def presume(self, names: Iterable[str]) -> None:
        """These may be read unheard."""
        self.presumed = {name: (_date_of(name), digest_of(name)) for name in names} | self.presumed

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        if self._listening and event == "open":
            path, _, flags = arguments
            if isinstance(path, int):
                return
            if flags & os.O_ACCMODE == os.O_WRONLY:
                self.written.add(os.path.abspath(os.fsdecode(path)))
            elif not _library_starts():
                self._note(os.fsdecode(path))

    def _note(self, name: str) -> None:
        name = source_from_cache(name) if _is_cached(name) else name
        path = os.path.abspath(name)
        if path in self._paths or path.startswith(("/proc/", "/sys/")) or is_library_file(Path(path)):
            return
        if os.path.isfile(path) or not os.path.exists(path):  # one that is missing may come
            self._paths.add(path)  # first, since its digest opens it again
            self.digests[name] = digest_of(name)


def digest_of(file: str) -> str:
    """Empty if it cannot be read. A call's time is limited, so a large file counts by its size and date."""
    with suppress(OSError):
        if (found := os.stat(file)).st_size > _LARGE:
            return f"{found.st_size} {int(found.st_mtime)}"
        return sha256(Path(file).read_bytes()).hexdigest()
    return ""


def _date_of(file: str) -> int:
    with suppress(OSError):
        return os.stat(file).st_mtime_ns
    return 0


def _library_starts() -> bool:
    """Whether a library is being imported. What it then reads, such as its settings, is not the user's doing."""
    for frame, _ in walk_stack(currentframe()):
        if frame.f_code.co_name == "<module>" and frame.f_globals.get("__name__") != "__main__":
            return is_library_file(Path(frame.f_code.co_filename))
        if frame.f_globals.get("__name__") == "swapchain.plugins.plugin":
            break
    return False


def _is_cached(path: str) -> bool:
    return path.endswith(f".{sys.implementation.cache_tag}.pyc")


_reads: Final[dict[str, tuple[Reads, Reads]]] = {}


def reads_of(module: str) -> tuple[Reads, Reads]:
    """In the life of this process: while the module was imported, and while its functions were called."""
    return _reads.get(module) or _reads.setdefault(module, (Reads(), Reads()))


def read_in_calls() -> dict[str, str]:
    """Digests, by name, for all calls in the life of this process. A presumed file that they write is their log."""
    found: dict[str, str] = {}
    for at_import, calls in list(_reads.values()):
        for name, (date, digest) in calls.presumed.items():
            if date == _date_of(name) and os.path.abspath(name) not in at_import.written | calls.written:
                found[name] = digest
        found |= calls.digests.copy()
    return found
