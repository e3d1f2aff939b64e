"""Opens an SQLite file, however long its path.

SQLite takes paths of 512 bytes at most, and Linux eight times that. A longer one is reached through a descriptor
of its folder, as `/proc/self/fd/N/NAME`. SQLite would expand that link again, so such a file is opened with a copy
of SQLite's file interface (its VFS) that leaves paths as they are.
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
from urllib.parse import urlencode

_LONGEST: Final = 480  # bytes, which leaves room for "-journal"
_VFS: Final = "swapchain-long-paths"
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
        self.short_path = Path(f"/proc/self/fd/{descriptor}")
        weakref.finalize(self, os.close, descriptor)


class _Connection(sqlite3.Connection):
    folder: _Folder | None = None

    def close(self) -> None:
        super().close()
        self.folder = None


_folders: Final = weakref.WeakValueDictionary[tuple[int, int], _Folder]()  # by device and inode
_one_at_a_time: Final = Lock()  # or two threads could each make what there must be only one of


def connect(path: Path, **options: int | str) -> sqlite3.Connection:
    """A connection that commits each statement, for one thread at a time. `options` are SQLite's URI parameters."""
    path = path.resolve()
    if len(os.fsencode(path)) <= _LONGEST:
        return _open(path, urlencode(options))
    found = path.parent.stat()
    with _one_at_a_time:
        _register_vfs()
        folder = _folders.setdefault((found.st_dev, found.st_ino), _Folder(path.parent))
    connection = _open(folder.short_path / path.name, urlencode({**options, "vfs": _VFS}))
    connection.folder = folder
    return connection


def _open(path: Path, query: str) -> _Connection:
    address = f"{path.as_uri()}?{query}"
    return sqlite3.connect(
        address, uri=True, isolation_level=None, check_same_thread=False, factory=_Connection
    )


def _keep_path(vfs: int, path: bytes, room: int, out: int) -> int:
    ctypes.memmove(out, path + b"\0", len(path) + 1)
    return sqlite3.SQLITE_OK


@cache  # which also keeps the structure alive
def _register_vfs() -> _Vfs:
    library = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
    library.sqlite3_vfs_find.restype = ctypes.POINTER(_Vfs)
    vfs = _Vfs.from_buffer_copy(library.sqlite3_vfs_find(None).contents)
    vfs.name, vfs.full_pathname = _VFS.encode(), _FullPathname(_keep_path)
    library.sqlite3_vfs_register(ctypes.byref(vfs), 0)
    return vfs
