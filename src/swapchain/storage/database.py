"""Opens an SQLite file through a descriptor of its folder, as `/proc/self/fd/N/NAME`.

SQLite opens and deletes the files beside a database by name, at any time. By the folder's own name it would reach
another folder that has since taken that name, and it takes no path of over 512 bytes. It expands every link in a
path, so the file is opened with a copy of SQLite's file interface (its VFS) that leaves paths as they are.
"""

import _sqlite3
import ctypes
import os
import sqlite3
import weakref
from functools import cache
from pathlib import Path
from threading import Lock
from typing import Final
from urllib.parse import quote, urlencode

from swapchain.files.presence import is_symlink

_VFS: Final = "swapchain-held-folders"
_FullPathname: Final = ctypes.CFUNCTYPE(
    ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_int, ctypes.c_void_p
)


class _Vfs(ctypes.Structure):
    """`sqlite3_vfs`, version 3."""

    _fields_ = (
        ("numbers", ctypes.c_int * 3),
        ("next", ctypes.c_void_p),
        ("name", ctypes.c_char_p),
        ("before", ctypes.c_void_p * 4),
        ("full_pathname", _FullPathname),
        ("after", ctypes.c_void_p * 12),
    )


class _Folder:
    """A descriptor that all connections in one folder share, as they share their files' names inside SQLite."""

    def __init__(self, path: Path) -> None:
        descriptor = os.open(path, os.O_PATH)
        weakref.finalize(self, os.close, descriptor).atexit = False  # a connection may still be closing then
        self.path = Path(f"/proc/self/fd/{descriptor}")
        found = os.fstat(descriptor)
        self.inode = found.st_dev, found.st_ino


class _Connection(sqlite3.Connection):
    folder: _Folder | None = None

    def close(self) -> None:
        super().close()
        self.folder = None


_folders: Final = weakref.WeakValueDictionary[tuple[int, int], _Folder]()  # by device and inode
_one_at_a_time: Final = Lock()  # or two threads could each make what there must be only one of
os.register_at_fork(
    before=_one_at_a_time.acquire,
    after_in_parent=_one_at_a_time.release,
    after_in_child=_one_at_a_time.release,
)


def connect(path: Path, **options: int | str) -> sqlite3.Connection:
    """A connection that commits each statement, for one thread at a time. `options` are SQLite's URI parameters."""
    path = path.resolve() if is_symlink(path) else path.absolute()
    try:
        folder = _Folder(path.parent)
    except OSError:  # SQLite fails too, in the way that its callers know
        return _open(path, urlencode(options))
    with _one_at_a_time:
        if _register_vfs():
            options["vfs"] = _VFS
        folder = _folders.setdefault(folder.inode, folder)
    connection = _open(folder.path / path.name, urlencode(options))
    connection.folder = folder
    return connection


def _open(path: Path, query: str) -> _Connection:
    # Under Python 3.14, `Path.as_uri` would make every site import HTTP and TLS.
    address = f"file://{quote(bytes(path))}?{query}"
    return sqlite3.connect(
        address, uri=True, isolation_level=None, check_same_thread=False, factory=_Connection
    )


def _keep_path(vfs: int, path: bytes, room: int, out: int) -> int:
    ctypes.memmove(out, path + b"\0", len(path) + 1)
    return sqlite3.SQLITE_OK


@cache  # which also keeps the structure alive
def _register_vfs() -> _Vfs | None:
    """None in a Python that hides the functions of its SQLite, which then goes by the folder's name."""
    library = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
    if not hasattr(library, "sqlite3_vfs_find"):
        return None
    library.sqlite3_vfs_find.restype = ctypes.POINTER(_Vfs)
    vfs = _Vfs.from_buffer_copy(library.sqlite3_vfs_find(None).contents)
    vfs.name, vfs.full_pathname = _VFS.encode(), _FullPathname(_keep_path)
    library.sqlite3_vfs_register(ctypes.byref(vfs), 0)
    return vfs
