"""`traces/N.written`: the last write that a site has acted on. A disk that lacks it is lost, older or damaged.

It lies with the site's trace, which tells of the same writes, and so it outlives whatever happens to `disks/`.
It is not synced. If it is lost, so is the end of the trace, and the audit says that.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import Final, final

from mypy_extensions import i64

from swapchain.files.mapped_writes import rewritten_whole
from swapchain.formats.folder import RunFolder
from swapchain.storage.mapped_cells import MappedCells
from swapchain.storage.store import NO_WRITE, Position

_LAYOUT: Final = struct.Struct("<qqI")  # the write's number and time, and their CRC-32
NOTE_SIZE: Final[i64] = _LAYOUT.size
_POLYNOMIAL: Final = 0xEDB88320
_ALL_BITS: Final = 0xFFFFFFFF


class WriteNote:
    """Names a write that some other file has, by a number and its time."""

    def __init__(self, path: Path) -> None:
        self.path = str(path)

    def read(self) -> Position:
        """A damaged note counts as none. One that cannot be read just now raises, since it may name any write."""
        try:
            count, time, checksum = _LAYOUT.unpack_from(Path(self.path).read_bytes())
        except (FileNotFoundError, struct.error):
            return NO_WRITE
        return (count, time) if checksum == _checksum(count, time) else NO_WRITE

    def note(self, position: Position) -> None:
        """A note that fails leaves an earlier one, which is as true."""
        with suppress(OSError):
            file = os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o644)
            try:
                os.pwrite(file, _LAYOUT.pack(*position, _checksum(position[0], position[1])), 0)
            finally:
                os.close(file)

    def forget(self) -> None:
        """Before the file is set back on purpose."""
        Path(self.path).unlink(missing_ok=True)


class LastWrite(WriteNote):
    """Of the site whose file is `disk`."""

    def __init__(self, disk: Path) -> None:
        super().__init__(RunFolder(disk.parent.parent).trace(int(disk.stem)).with_suffix(".written"))


@final
class MappedLastWrite(LastWrite):
    """For the site itself, which renews it hundreds of times a second."""

    def __init__(self, disk: Path) -> None:
        super().__init__(disk)
        self._page: Final = MappedCells(3)
        self._cells: Final = self._page.cells
        self._first: Final[i64] = self._page.first
        self._file: i64 = -1  # the one that is mapped, if any
        self.inode: i64 = 0  # of that file, in 63 bits

    def note(self, position: Position) -> None:
        """This makes the file again if it has been deleted or cut short."""
        if self._file >= 0 and self._is_in_place():
            self.renew(position[0], position[1])
        else:
            if self._file >= 0:
                del rewritten_whole[self._file]
                os.close(self._file)
            self.inode, self._file = 0, -1
            super().note(position)

    def _is_in_place(self) -> bool:
        try:
            status = os.stat(self.path)
            return status.st_ino % (1 << 63) == self.inode and status.st_size >= NOTE_SIZE
        except OSError:
            return False

    def renew(self, count: i64, time: i64) -> None:
        """As `note`, with no system call once it has the file."""
        if self._file >= 0:
            checksum, first = _checksum(count, time), self._first
            self._cells[first], self._cells[first + 1], self._cells[first + 2] = count, time, checksum
        else:
            self.note((count, time))
            self._map()

    def _map(self) -> None:
        with suppress(OSError), open(self.path, "r+b", buffering=0) as file:
            status = os.fstat(file.fileno())
            if status.st_size >= NOTE_SIZE:
                self._page.map(file.fileno())
                self.inode, self._file = status.st_ino % (1 << 63), os.dup(file.fileno())
                rewritten_whole[self._file] = NOTE_SIZE


def _checksum(count: i64, time: i64) -> i64:
    """The CRC-32 of their 16 bytes. Going bit by bit is quicker than a cold call of zlib, with its tables."""
    return _continue_sum(_continue_sum(_ALL_BITS, count), time) ^ _ALL_BITS


def _continue_sum(checksum: i64, number: i64) -> i64:
    for bit in range(i64(64)):
        checksum = checksum >> 1 ^ _POLYNOMIAL & -((checksum ^ number >> bit) & 1)
    return checksum
