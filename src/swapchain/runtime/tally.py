"""What a site has told its applications lately, counted for the live metrics. No result depends on it."""

from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.formats.entries import REASONS

# With those for which only the gateway refuses a request.
REFUSALS: Final = (*REASONS, "too_many_requests", "priority_too_high", "key_conflict")

# The cells. A request counts at the site that it was submitted to.
PAIRS: Final = 0
VOIDS: Final = 1  # at the sequencer
WAITED: Final = 2  # microseconds, by all the requests that have ended
BY_OUTCOME: Final = 3
BY_WAIT: Final = 7  # up to 1 ms, 2 ms, 4 ms and so on. The last has all longer ones
WAITS: Final = 21
BY_REFUSAL: Final = 28
# The ledgers' pairs that are accounted for: those in PAIRS, and those from before the counters began.
_IN_LEDGERS: Final = 46
_KNOWS_START: Final = 47  # 1 once some incarnation has replayed every ledger, and so found all of the latter
CELLS: Final = 48

SHORTEST_WAIT: Final = 1000


class Tally:
    def __init__(self) -> None:
        self._cells: Final = vec[i64]([0] * CELLS)
        self._changed = True
        self.unreplayed = 0  # ledgers
        self._in_ledgers: i64 = 0  # pairs, as far as this incarnation has replayed and told them

    def on_replayed(self, pairs: i64) -> None:
        """Of one ledger. It may have pairs that were agreed while the site was down, and were never told."""
        self.unreplayed -= 1
        self._in_ledgers += pairs
        self._changed = True

    def add(self, cell: i64, count: i64 = 1) -> None:
        self._cells[cell] += count
        self._changed = True

    def add_wait(self, wait: i64) -> None:
        step: i64 = 0
        while step < WAITS - 1 and wait > i64(SHORTEST_WAIT) << step:
            step += 1
        self.add(BY_WAIT + step)
        self.add(WAITED, wait if wait > 0 else i64(0))

    def move_to(self, counters: vec[i64], first: i64) -> None:
        if self._changed:
            self._changed, cells = False, self._cells
            self._in_ledgers += cells[PAIRS]
            accounted = counters[first + _IN_LEDGERS] + cells[PAIRS]
            if self._in_ledgers > accounted:
                cells[PAIRS] += (self._in_ledgers - accounted) * counters[first + _KNOWS_START]
                accounted = self._in_ledgers
            counters[first + _IN_LEDGERS] = accounted
            if not self.unreplayed:
                counters[first + _KNOWS_START] = 1
            for cell in range(i64(_IN_LEDGERS)):
                counters[first + cell] += cells[cell]
                cells[cell] = 0
