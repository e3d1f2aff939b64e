"""The shared memory through which sites hand their writes to the appender, and learn that they are durable.

A site has one slot, and one write under way at most. It fills the slot and then raises its count of *handed* writes.
The appender raises the site's count of *durable* writes to that, once every copy is synced. Each cell has one writer
and there is no lock, so a process may be killed or stopped at any instruction: a slot that is half filled was never
handed over, and one that was handed over stays as it is until it is durable.
"""

import ctypes
import mmap
import os
from time import monotonic_ns
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.cluster._native import await_post, copy_to, fence, post
from swapchain.cluster.clock import _dispatch
from swapchain.cluster.clock.shared import SharedCells
from swapchain.files.descriptors import memory_file
from swapchain.files.space import when_it_works

_ROOM: Final = 1 << 16  # bytes of a slot. A longer write goes through a file in memory

# The head
_APPENDER: Final = 0  # a semaphore
_MOVER: Final = 8  # another
_ERROR: Final = 16  # the number of the error for which writes cannot be made durable just now, or 0
_LAP: Final = 17  # the one that is being written; the first is 1
_MOVED_LAP: Final = 18
_MOVER_ERROR: Final = 19
_SYNCED_AT: Final = 20  # the wall time of the latest acknowledgement, in microseconds
_MARK: Final = 21  # the clock's, as the holders are to have it
_MARKS: Final = 22  # how often that has changed
_CONFIRMED_MARKS: Final = 23
_HANDED: Final = 24  # a cell for each slot, side by side, so that the appender reads little

# A row for each slot, which starts with the site's semaphore of four cells
_WAITING: Final = 4  # 0, `_ON_SEMAPHORE`, or `_FOR_TURN` plus its place
_SIZE: Final = 5
_TIME: Final = 6  # of its last write
_MOVED: Final = 7  # how many writes the site's own file holds, at least
_INODE: Final = 8  # of the file that it has open, or 0
_DOUBT: Final = 9  # why the host must mend that file, or 0. Whoever has a reason writes it
_FILLED: Final = 10  # the count of handed writes, once the one in the slot is among them
_FILLED_TIME: Final = 11  # of that one
_FILLED_NUMBER: Final = 12
_NUMBER: Final = 13  # of its last write
_ROW: Final = 16
_ON_SEMAPHORE: Final = 1
_FOR_TURN: Final = 2

CHANGED: Final = 1  # somebody has touched it, which matters only while the site runs
UNUSABLE: Final = 2


@final
class Slots:
    """Make it before forking."""

    def __init__(self, sites: list[int]) -> None:
        self.of = {site: slot for slot, site in enumerate(sites)}
        self._count: i64 = len(sites)
        column = (len(sites) + 7) // 8 * 8
        shared = SharedCells(_HANDED + 2 * column + _ROW * len(sites))
        self._cells: Final = shared.cells
        self._address: i64 = shared.address
        self._head: i64 = shared.first
        self._handed: i64 = shared.first + _HANDED
        self._durable: i64 = shared.first + _HANDED + column
        self._rows: i64 = shared.first + _HANDED + 2 * column
        self._bytes = mmap.mmap(-1, _ROOM * max(len(sites), 1))
        self._bytes_address: i64 = ctypes.addressof(ctypes.c_char.from_buffer(self._bytes))
        self._logged = vec[i64]([0 for _ in sites])  # the appender's own count of each site's writes
        self._long = vec[i64]([memory_file() for _ in sites])
        shared.make_semaphore(self._head + _APPENDER)
        shared.make_semaphore(self._head + _MOVER)
        for slot in range(self._count):
            shared.make_semaphore(self._rows + _ROW * slot)
            self._cells[self._rows + _ROW * slot + _TIME] = -1

    # What a site does

    def close_all_but(self, node: int) -> None:
        """A node needs no site's files but its own."""
        own: i64 = self.of.get(node, -1)
        for slot in range(self._count):
            if slot != own:
                os.close(self._long[slot])

    def fill(self, slot: i64, number: i64, time: i64, write: bytes) -> None:
        """Its last write must be `durable`."""
        cells, row = self._cells, self._rows + _ROW * slot
        size: i64 = len(write)
        if cells[row + _SIZE] > _ROOM:
            os.ftruncate(self._long[slot], 0)
        cells[row + _SIZE], cells[row + _FILLED_NUMBER], cells[row + _FILLED_TIME] = size, number, time
        if size <= _ROOM:
            copy_to(self._bytes_address + _ROOM * slot, write)
        else:
            _fill(self._long[slot], write)
        fence()
        cells[row + _FILLED] = cells[self._handed + slot] + 1

    def hand_over(self, slot: i64) -> None:
        """The write that the slot was filled with, if it still waits. The host may do this for a dead site."""
        cells, row = self._cells, self._rows + _ROW * slot
        if cells[row + _FILLED] > cells[self._handed + slot]:
            cells[row + _NUMBER], cells[row + _TIME] = cells[row + _FILLED_NUMBER], cells[row + _FILLED_TIME]
            fence()
            cells[self._handed + slot] += 1
            self.wake_appender()

    def empty(self, slot: i64) -> None:
        """For the host, before it starts a site again. A write that has not been handed over is lost."""
        row = self._rows + _ROW * slot
        self._cells[row + _FILLED] = 0
        self._cells[row + _WAITING] = 0

    def durable(self, slot: i64) -> bool:
        return self._cells[self._durable + slot] == self._cells[self._handed + slot]

    def error(self) -> i64:
        return self._cells[self._head + _ERROR]

    def synced_at(self) -> i64:
        """In wall microseconds. A site reads this in place of a clock, whose code would be cold."""
        return self._cells[self._head + _SYNCED_AT]

    def wait(self, slot: i64, through_errors: bool) -> None:
        """Until the last write is durable or, unless `through_errors`, writes are failing."""
        cells, row = self._cells, self._rows + _ROW * slot
        cells[row + _WAITING] = _ON_SEMAPHORE
        fence()
        while self._must_wait(slot, through_errors):
            await_post(self._address + 8 * row)
        cells[row + _WAITING] = 0

    def wait_for_turn(self, slot: i64, through_errors: bool, place: i64) -> None:
        """The same for the node at that place, which hands its core on, and is then the first in line for one."""
        cell = self._rows + _ROW * slot + _WAITING
        self._cells[cell] = _FOR_TURN + place
        fence()
        while self._must_wait(slot, through_errors):
            _dispatch.sleep(place)
        self._cells[cell] = 0

    def _must_wait(self, slot: i64, through_errors: bool) -> bool:
        return not self.durable(slot) and (through_errors or not self.error())

    def moved(self, slot: i64) -> i64:
        return self._cells[self._rows + _ROW * slot + _MOVED]

    def set_inode(self, slot: i64, inode: i64) -> None:
        self._cells[self._rows + _ROW * slot + _INODE] = inode

    def doubt(self, slot: i64, why: i64) -> None:
        cell = self._rows + _ROW * slot + _DOUBT
        if why > self._cells[cell]:
            self._cells[cell] = why

    def wake_appender(self) -> None:
        """This makes a system call only if it sleeps."""
        post(self._address + 8 * (self._head + _APPENDER))

    # What the appender does

    def await_work(self) -> None:
        await_post(self._address + 8 * (self._head + _APPENDER))

    def pending(self) -> list[int]:
        """The slots whose writes this appender has yet to put into the log."""
        cells = self._cells
        slots: list[int] = []
        for slot in range(self._count):
            handed = cells[self._handed + slot]
            if handed != self._logged[slot] and handed != cells[self._durable + slot]:
                slots.append(slot)
        fence()
        return slots

    def is_awaited(self, slot: i64) -> bool:
        """Whether its site stands still for its write."""
        return self._cells[self._rows + _ROW * slot + _WAITING] != 0

    def write_in(self, slot: i64) -> bytes:
        size = self._cells[self._rows + _ROW * slot + _SIZE]
        if size > _ROOM:
            return os.pread(self._long[slot], size, 0)
        return self._bytes[_ROOM * slot : _ROOM * slot + size]

    def note_logged(self, slots: list[int]) -> None:
        cells = self._cells
        for slot in slots:
            self._logged[slot] = cells[self._handed + slot]
        if cells[self._head + _ERROR]:
            cells[self._head + _ERROR] = 0

    def acknowledge(self, slots: list[int]) -> None:
        """These logged writes are durable."""
        self._cells[self._head + _SYNCED_AT] = monotonic_ns() // 1000
        for slot in slots:
            self._cells[self._durable + slot] += 1
        fence()
        for slot in slots:
            self._wake(slot)

    def wanted_mark(self) -> tuple[int, int]:
        """A count for `confirm_mark`, and that mark or a later one."""
        count = self._cells[self._head + _MARKS]
        fence()
        return count, self._cells[self._head + _MARK]

    def confirm_mark(self, count: i64) -> None:
        self._cells[self._head + _CONFIRMED_MARKS] = count

    def fail(self, error: i64) -> None:
        self._cells[self._head + _ERROR] = error
        self.wake_sites()

    def wake_sites(self) -> None:
        fence()
        for slot in range(self._count):
            self._wake(slot)

    def begin_lap(self) -> i64:
        """Returns its number, or 0 if its file still holds a lap that has not been moved."""
        cells = self._cells
        lap = cells[self._head + _LAP] + 1
        if cells[self._head + _MOVED_LAP] >= lap - 2:
            cells[self._head + _LAP] = lap
        post(self._address + 8 * (self._head + _MOVER))
        return lap if cells[self._head + _LAP] == lap else 0

    def mover_error(self) -> i64:
        return self._cells[self._head + _MOVER_ERROR]

    def _wake(self, slot: i64) -> None:
        row = self._rows + _ROW * slot
        waiting = self._cells[row + _WAITING]
        if waiting == _ON_SEMAPHORE:
            post(self._address + 8 * row)
        elif waiting:
            _dispatch.queue(waiting - _FOR_TURN, 0)

    # What the mover and the host do

    def copy_mark(self, mark: i64) -> bool:
        """Have the holders sync it. Returns whether they have."""
        cells = self._cells
        if mark != cells[self._head + _MARK]:
            cells[self._head + _MARK] = mark
            fence()
            cells[self._head + _MARKS] += 1
            self.wake_appender()
        return cells[self._head + _CONFIRMED_MARKS] == cells[self._head + _MARKS]

    def await_lap(self) -> i64:
        """The next lap to move, once it is over."""
        cells = self._cells
        while cells[self._head + _MOVED_LAP] + 1 >= cells[self._head + _LAP]:
            await_post(self._address + 8 * (self._head + _MOVER))
        return cells[self._head + _MOVED_LAP] + 1

    def end_move(self, error: i64) -> None:
        self._cells[self._head + _MOVER_ERROR] = error
        if not error:
            self._cells[self._head + _MOVED_LAP] += 1
        self.wake_appender()

    def set_moved(self, slot: i64, count: i64) -> None:
        """Only for the holder of the log's lock."""
        self._cells[self._rows + _ROW * slot + _MOVED] = count

    def unmoved_laps(self) -> range:
        """Those that may hold a write that is durable by now, and is not in its site's file."""
        last = self._cells[self._head + _LAP]
        fence()
        return range(self._cells[self._head + _MOVED_LAP] + 1, last + 1)

    def inode(self, slot: i64) -> i64:
        return self._cells[self._rows + _ROW * slot + _INODE]

    def doubts(self) -> dict[int, int]:
        """By site, `CHANGED` or `UNUSABLE`."""
        found: dict[int, int] = {}
        for site, slot in self.of.items():
            if why := self._cells[self._rows + _ROW * slot + _DOUBT]:
                found[site] = why
        return found

    def trust(self, slot: i64) -> None:
        """The site is about to check its file itself."""
        row = self._rows + _ROW * slot
        self._cells[row + _INODE] = 0
        self._cells[row + _DOUBT] = 0

    def last(self, slot: i64) -> tuple[int, int]:
        """The number and time of the last write that was handed over."""
        return self._cells[self._rows + _ROW * slot + _NUMBER], self.last_time(slot)

    def set_last(self, slot: i64, number: i64, time: i64) -> None:
        """The dead site goes on from this write."""
        row = self._rows + _ROW * slot
        self._cells[row + _NUMBER], self._cells[row + _TIME] = number, time

    def last_time(self, slot: i64) -> i64:
        return self._cells[self._rows + _ROW * slot + _TIME]


def _fill(file: int, write: bytes) -> None:
    def fill() -> None:
        written = 0
        while written < len(write):
            written += os.pwrite(file, write[written:], written)

    when_it_works(fill)
