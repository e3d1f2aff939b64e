"""`traces/N.written`: the last write that a site has acted on. A disk that lacks it is lost, older or damaged.

It lies with the site's trace, which tells of the same writes, and so it outlives whatever happens to `disks/`.
It is not synced. If it is lost, so is the end of the trace, and the audit says that.
"""

import mmap
import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import Final
from zlib import crc32

from swapchain.files.mapped_writes import rewritten_whole
from swapchain.formats.folder import RunFolder
from swapchain.storage.store import NO_WRITE, Position

_POSITION: Final = struct.Struct("<qq")
_LAYOUT: Final = struct.Struct("<qqI")  # with its checksum
_pack: Final = _LAYOUT.pack
_pack_position: Final = _POSITION.pack
_checksum: Final = crc32


class WriteNote:
    """Names a write that some other file has, by a number and its time."""

    def __init__(self, path: Path) -> None:
        self._path = str(path)

    def read(self) -> Position:
        """A damaged note counts as none. One that cannot be read just now raises, since it may name any write."""
        try:
            count, time, checksum = _LAYOUT.unpack_from(Path(self._path).read_bytes())
        except (FileNotFoundError, struct.error):
            return NO_WRITE
        return (count, time) if checksum == crc32(_POSITION.pack(count, time)) else NO_WRITE

    def note(self, position: Position) -> None:
        """A note that fails leaves an earlier one, which is as true."""
        with suppress(OSError):
            file = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o644)
            try:
                os.pwrite(file, _packed(*position), 0)
            finally:
                os.close(file)

    def forget(self) -> None:
        """Before the file is set back on purpose."""
        Path(self._path).unlink(missing_ok=True)


class LastWrite(WriteNote):
    """Of the site whose file is `disk`."""

    def __init__(self, disk: Path) -> None:
        super().__init__(RunFolder(disk.parent.parent).trace(int(disk.stem)).with_suffix(".written"))


class MappedLastWrite(LastWrite):
    """For the site itself, which renews it hundreds of times a second."""

    def __init__(self, disk: Path) -> None:
        super().__init__(disk)
        self._mapped: mmap.mmap | None = None
        self._inode, self._file = 0, -1  # of the file that is mapped

    def note(self, position: Position) -> None:
        """This makes the file again if it has been deleted or cut short."""
        if self._mapped is not None and self._is_in_place():
            self.renew(*position)
        else:
            if self._mapped is not None:
                del rewritten_whole[self._file]
                os.close(self._file)
            self._mapped = None
            super().note(position)

    def _is_in_place(self) -> bool:
        try:
            status = os.stat(self._path)
            return status.st_ino == self._inode and status.st_size >= _LAYOUT.size
        except OSError:
            return False

    def renew(self, count: int, time: int) -> None:
        """As `note`, with no system call once it has the file."""
        if self._mapped is not None:
            self._mapped[:] = _packed(count, time)
            return
        self.note((count, time))
        with suppress(OSError, ValueError), open(self._path, "r+b", buffering=0) as file:
            self._inode = os.fstat(file.fileno()).st_ino
            self._mapped, self._file = mmap.mmap(file.fileno(), _LAYOUT.size), os.dup(file.fileno())
            rewritten_whole[self._file] = _LAYOUT.size


def _packed(count: int, time: int) -> bytes:
    return _pack(count, time, _checksum(_pack_position(count, time)))
