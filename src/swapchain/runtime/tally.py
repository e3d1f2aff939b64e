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
# The ledgers' pairs that are accounted for: those that were counted, and those from before the counters began.
_OWN_PAIRS: Final = 45  # of requests that were submitted here
_ALL_PAIRS: Final = 46
KNOWS_START: Final = 47  # 1 once some incarnation has replayed every ledger, and so found all of the latter
CELLS: Final = 48

SHORTEST_WAIT: Final = 1000


class Tally:
    def __init__(self) -> None:
        self._cells: Final = vec[i64]([0] * CELLS)
        self._changed = True
        self.unreplayed = 0  # ledgers
        # Pairs, as far as this incarnation has replayed and told them.
        self._own_pairs: i64 = 0
        self._all_pairs: i64 = 0
        self._knows_start = False

    def on_replayed(self, own_pairs: i64, all_pairs: i64) -> None:
        """Of one ledger. It may have pairs that were agreed while the site was down, and were never told."""
        self.unreplayed -= 1
        self._own_pairs += own_pairs
        self._all_pairs += all_pairs
        self._changed = True

    def add(self, cell: i64, count: i64 = 1) -> None:
        self._cells[cell] += count
        self._changed = True

    def add_pair(self, is_own: bool) -> None:
        self.add(_ALL_PAIRS)
        if is_own:
            self.add(PAIRS)

    def add_missed_outcome(self, outcome: i64, wait: i64) -> None:
        """One that was agreed while the site was down. To new counters, it belongs to the past."""
        if self._knows_start:
            self.add_outcome(outcome, wait)

    def add_outcome(self, outcome: i64, wait: i64) -> None:
        self.add(BY_OUTCOME + outcome)
        step: i64 = 0
        while step < WAITS - 1 and wait > i64(SHORTEST_WAIT) << step:
            step += 1
        self.add(BY_WAIT + step)
        self.add(WAITED, wait if wait > 0 else i64(0))

    def move_to(self, counters: vec[i64], first: i64) -> None:
        if self._changed:
            self._changed, cells = False, self._cells
            cells[_OWN_PAIRS] = cells[PAIRS]
            self._own_pairs += cells[_OWN_PAIRS]
            self._all_pairs += cells[_ALL_PAIRS]
            for cell in range(i64(KNOWS_START)):
                counters[first + cell] += cells[cell]
                cells[cell] = 0
            self._catch_up(counters, first)

    def _catch_up(self, counters: vec[i64], first: i64) -> None:
        """No more of its own pairs are new than of all. A summary of 0.5.0 lacks the former, which a wipe finds."""
        own, every = counters[first + _OWN_PAIRS], counters[first + _ALL_PAIRS]
        missed = min(self._own_pairs - own, self._all_pairs - every) * counters[first + KNOWS_START]
        if missed > 0:
            counters[first + PAIRS] += missed
            own, every = own + missed, every + missed
        if not self.unreplayed:
            own, every = max(own, self._own_pairs), max(every, self._all_pairs)
            counters[first + KNOWS_START] = 1
        counters[first + _OWN_PAIRS], counters[first + _ALL_PAIRS] = own, every
        self._knows_start = counters[first + KNOWS_START] == 1
