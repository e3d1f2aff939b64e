"""The waits of the measurement window, in room that does not grow with a long run."""

from typing import Final

import numpy as np

from swapchain.audit.rows import Rows, firsts, join, stable_order

# Some requests that waited alike, in microseconds. `ledger` is the key of theirs if they got no pair, and else 0.
WAITS: Final = np.dtype(
    [
        *[("wait", "<i8"), ("count", "<i8"), ("total", "<i8"), ("longest", "<i8")],
        *[("ledger", "<u4"), ("hops", "<u2"), ("measure", "?"), ("cut_short", "u1")],
    ]
)
# Why a request did not wait until it had its pairs. Its wait is then only a lower bound.
EXPIRED: Final = 1
UNSERVED: Final = 2  # it failed, or was still open at the end
MOST_EXACT: Final = 500_000  # waits. Of more, each is rounded; the mean and the longest stay exact.
_DIGITS: Final = 4
_POWERS: Final = 10 ** np.arange(15)


def condensed(parts: list[bytes]) -> Rows:
    """In order of wait. It makes no difference whether some of the parts were condensed before."""
    rows = join([np.zeros(0, WAITS), *(np.frombuffer(part, WAITS) for part in parts)])
    if rows["count"].sum() <= MOST_EXACT:
        return rows.take(stable_order(rows["wait"]))
    unit = _POWERS.take(np.maximum(_POWERS.searchsorted(rows["wait"], "right") - _DIGITS, 0))
    rows["wait"] = (rows["wait"] + unit // 2) // unit * unit
    return without_repeats(rows)


def without_repeats(rows: Rows) -> Rows:
    """In order of wait, with one row for all that are alike."""
    groups = rows.view("<i8")[4::5]
    rows = rows.take(np.lexsort((groups, rows["wait"])))
    starts = np.flatnonzero(firsts(rows["wait"]) | firsts(rows.view("<i8")[4::5]))
    merged = rows.take(starts)
    for field, combine in (("count", np.add), ("total", np.add), ("longest", np.maximum)):
        merged[field] = combine.reduceat(rows[field], starts)
    return merged


def percentile(waits: Rows, percent: int) -> int:
    """Of condensed waits, by nearest rank."""
    counts = np.cumsum(waits["count"])
    return int(
        min(waits["wait"][counts.searchsorted((counts[-1] * percent + 99) // 100)], waits["longest"].max())
    )
