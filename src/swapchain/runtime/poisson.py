"""The arrivals of a demand row with a rate. Each follows from the one before, so that one number holds their place."""

from collections.abc import Iterable
from itertools import accumulate
from math import log, sqrt
from typing import Final

from swapchain.hardware.rng import RANGE, hash_wide, seed_hash

NANOS: Final = 1000  # in a microsecond. Gaps of whole microseconds would distort a high rate.
MOST_OPEN: Final = 100_000  # arrivals at one site
_LONGEST_GAP: Final = 1e18
_SALT: Final = 0x706F6973


def stream_of(seed: int, row: int) -> int:
    return hash_wide(hash_wide(seed_hash(seed), _SALT), row)


def next_arrival(stream: int, rate_per_s: float, last: int) -> int:
    """Both times are in nanoseconds."""
    gap = -log((int(hash_wide(stream, last)) + 0.5) / RANGE) * 1e9 / rate_per_s
    return last + max(round(min(gap, _LONGEST_GAP)), 1)


def most_open(rows: Iterable[tuple[float, int, int, int]]) -> int:
    """Room for all the arrivals of a site's rows to stay open for twice their timeouts, with ten deviations to spare.

    A row is its rate a second, its start, its stop and its timeout.
    """
    steps = []
    for rate_per_s, start, stop, timeout in rows:
        expected = rate_per_s * min(stop - start, 2 * timeout) / 1e6
        steps += [(start, expected), (stop + 2 * timeout, -expected)]
    if not steps:
        return 0
    peak = max(accumulate(change for _, change in sorted(steps)))
    return min(int(peak + 10 * sqrt(max(peak, 0))) + 1000, MOST_OPEN)
