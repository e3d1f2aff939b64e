"""The shared memory in which a machine's sites see how far its mirror has got. Sites go by their slots."""

from typing import Final

from mypy_extensions import i64

from swapchain.cluster import _native
from swapchain.cluster.clock.shared import SEMAPHORE, SharedCells

_fence: Final = _native.fence
_post: Final = _native.post
_await_post: Final = _native.await_post

# The head
_LATE: Final = 0  # the mirror is not waited for any longer
_ROLLBACKS: Final = 1  # odd during one
_WANTED: Final = 2  # a ticket: a count times the number of machines, plus the rank of a complete mirror
_GRANTED: Final = 3  # the last ticket whose mirror a majority has recorded
_HEAD: Final = 8

# A row for each slot, which starts with the site's semaphore
_LACKS: Final = SEMAPHORE  # the mirror has all of the site's durable writes that began before this time
_AWAITED: Final = SEMAPHORE + 1  # one more than the slot that the site is waiting for
_AWAITED_TIME: Final = SEMAPHORE + 2
_CUT: Final = SEMAPHORE + 3  # writes that began before this time have been rolled back
_ROW: Final = 8


class MirrorState:
    """Make it before forking."""

    def __init__(self, sites: int, machines: int) -> None:
        shared = SharedCells(_HEAD + _ROW * sites + machines)
        self._cells = shared.cells
        self._address: i64 = shared.address
        self._sites: i64 = sites
        self._machines = machines
        self._head: i64 = shared.first
        self._rows: i64 = shared.first + _HEAD
        self._present: i64 = shared.first + _HEAD + _ROW * sites
        for slot in range(self._sites):
            shared.make_semaphore(self._rows + _ROW * slot)

    # What a site does

    def has(self, slot: i64, time: i64) -> bool:
        """Whether the mirror has that site's durable writes that began by then."""
        return self._cells[self._rows + _ROW * slot + _LACKS] > time

    def wait(self, waiter: i64, slot: i64, time: i64, even_if_late: bool) -> bool:
        """Until it `has` them. False if the mirror is late."""
        cells, row = self._cells, self._rows + _ROW * waiter
        cells[row + _AWAITED_TIME] = time
        cells[row + _AWAITED] = slot + 1
        _fence()
        while not (done := self.has(slot, time)) and (even_if_late or not cells[self._head + _LATE]):
            _await_post(self._address + 8 * row)
        cells[row + _AWAITED] = 0
        return done

    # What the mirror's client does

    def lacks(self, slot: i64, time: i64) -> None:
        """Before a write that began then is made durable."""
        if self.has(slot, time):
            self._cells[self._rows + _ROW * slot + _LACKS] = time

    def advance(self, lacking: dict[int, int]) -> None:
        """For some slots, when the first write began that the mirror still lacks."""
        for slot, time in lacking.items():
            self._cells[self._rows + _ROW * slot + _LACKS] = time
        self._wake()

    def set_late(self, late: bool) -> None:
        self._cells[self._head + _LATE] = int(late)
        self._wake()

    def _wake(self) -> None:
        cells = self._cells
        _fence()
        for slot in range(self._sites):
            row = self._rows + _ROW * slot
            awaited = cells[row + _AWAITED]
            if awaited and (cells[self._head + _LATE] or self.has(awaited - 1, cells[row + _AWAITED_TIME])):
                _post(self._address + 8 * row)

    def rollbacks(self) -> i64:
        _fence()
        return self._cells[self._head + _ROLLBACKS]

    def is_cut(self, slot: i64, time: i64) -> bool:
        return time < self._cells[self._rows + _ROW * slot + _CUT]

    def want(self, rank: int) -> int:
        """That machine has a complete mirror. Returns a ticket, which is `granted` once the mirror may be used."""
        count = int(self._cells[self._head + _WANTED]) // self._machines + 1
        ticket = self._cells[self._head + _WANTED] = count * self._machines + rank
        return ticket

    def granted(self, ticket: int) -> bool:
        return self._cells[self._head + _GRANTED] == ticket

    def present(self) -> list[int]:
        _fence()
        return [rank for rank in range(self._machines) if self._cells[self._present + rank]]

    # What the host does

    def begin_rollback(self, slot: i64, last_time: i64) -> None:
        self._cells[self._rows + _ROW * slot + _CUT] = last_time + 1
        self._count(_ROLLBACKS)

    def end_rollback(self) -> None:
        self._count(_ROLLBACKS)

    def set_present(self, ranks: list[int]) -> None:
        for rank in range(self._machines):
            self._cells[self._present + rank] = int(rank in ranks)

    def wanted(self) -> tuple[int, int]:
        """The latest ticket and its rank, which is -1 if there is none."""
        ticket = int(self._cells[self._head + _WANTED])
        return ticket, ticket % self._machines if ticket else -1

    def grant(self, ticket: int) -> None:
        self._cells[self._head + _GRANTED] = ticket

    def _count(self, cell: i64) -> None:
        _fence()
        self._cells[self._head + cell] += 1
        _fence()
