"""Lets a process that runs for long keep the code that it began with, while the installed package is upgraded.

Such a process imports some modules late, and starts new Pythons, such as a shard that takes over or an auditor. They
would all get the new release's code, and run it on the old release's objects. So the process first copies the package,
and from then on both it and its children import from that copy, through `copy_importer`.

The copy is in memory files, which have no name. So no cleaner, other machine or other user can delete or replace it,
and it goes when its processes do.
"""

import marshal
import os
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from importlib.machinery import EXTENSION_SUFFIXES
from pathlib import Path
from typing import BinaryIO, Final
from zipfile import ZipFile

import swapchain
from swapchain import copy_importer
from swapchain.files.descriptors import memory_file
from swapchain.files.presence import is_dir, matching

_LARGE: Final = 1 << 18  # bytes
_DESCRIPTOR: Final = re.compile(r"/proc/\d+/fd/\d+")


def run_from_a_copy() -> None:
    """Call it before any thread is started. Where no copy can be made, the installed package stays in use."""
    if not copy_importer.in_use():  # its parent's
        with suppress(OSError):
            _make_and_use()


def _make_and_use() -> None:
    package, index = swapchain.__path__[0], copy_importer.Index()
    with open(store := memory_file(), "w+b", closefd=False) as out:
        for path in _files_in(package):
            with suppress(
                FileNotFoundError
            ):  # such as a file of bytecode that another Python is just writing
                index[path] = _add(path, out)
        start, length = out.tell(), out.write(marshal.dumps(index))
        arguments = (path := _path_of(store)), start, length
        # A new Python finds this module first, and it makes way for the package in the copy.
        with ZipFile(out, "w") as archive:
            source = Path(copy_importer.__file__).read_text()
            archive.writestr("swapchain.py", f"{source}\nCopy{arguments!r}.load_package({package!r})\n")
    copy_importer.Copy(*arguments).use()
    sys.path.insert(0, path)
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [path, os.environ.get("PYTHONPATH")]))


def installed_environment() -> dict[str, str]:
    """This process's, for a Python that is to import the package that is now installed, and not a copy."""
    paths = os.environ.get("PYTHONPATH", "").split(os.pathsep)
    return os.environ | {"PYTHONPATH": os.pathsep.join(p for p in paths if not _DESCRIPTOR.fullmatch(p))}


def own_sources() -> list[bytes]:
    """The package's, as this process runs them, in the order of their paths."""
    if copy := copy_importer.in_use():
        return [copy.read(str(path)) for path in sorted(map(Path, copy.index)) if path.suffix == ".py"]
    return [path.read_bytes() for path in matching(Path(swapchain.__path__[0]), "**/*.py")]


def _files_in(folder: str) -> Iterator[str]:
    """Through links too. A folder that cannot be read is an error, since the copy would lack its modules."""
    for path in (f"{folder}/{name}" for name in os.listdir(folder)):
        yield from _files_in(path) if is_dir(Path(path)) else [path]


def _add(path: str, store: BinaryIO) -> copy_importer.Entry:
    """A compiled module can be loaded only from a file of its own. All processes share those of the large ones."""
    with open(path, "rb", buffering=0) as file:
        content, changed_at = file.read(), os.fstat(file.fileno()).st_mtime
    if len(content) < _LARGE or not path.endswith(tuple(EXTENSION_SUFFIXES)):
        return store.tell(), store.write(content), changed_at, ""
    with open(library := memory_file(), "wb", closefd=False) as out:
        return 0, out.write(content), changed_at, _path_of(library)


def _path_of(descriptor: int) -> str:
    """For this process and its children. Linux lets no other user open it."""
    return f"/proc/{os.readlink('/proc/self')}/fd/{descriptor}"
