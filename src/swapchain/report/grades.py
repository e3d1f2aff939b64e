"""Whether runs that are set side by side delivered pairs of one grade.

The planner confirms pairs as soon as memories last long enough, whatever that costs. So better hardware can give
a lower rate, and whatever compares runs must show that they delivered different things.
"""

from collections.abc import Iterable
from typing import Final

from swapchain.audit.summary import Summary
from swapchain.figure_text import share_text

GRADES_NOTE: Final = (
    "The pairs' grade changes. A confirmed pair holds its ends' memories for a round trip more than a leased one, "
    "so better hardware can show a lower rate and longer waits. "
    "To compare at one grade, set protocol.commit to leased or to confirmed."
)
_NOTICED: Final = 0.05  # a smaller change of the share comes from the mix of routes alone


def confirmed_share(summary: Summary) -> float | None:
    """Of the delivered `keep` pairs, if there are any."""
    kept = summary.pairs_confirmed + summary.pairs_leased
    return summary.pairs_confirmed / kept if kept else None


def grade_changes(shares: Iterable[float | None]) -> bool:
    known = [share for share in shares if share is not None]
    return max(known, default=0) - min(known, default=0) >= _NOTICED


def grade_text(share: float | None) -> str:
    if share is None:
        return "-"
    return {0.0: "leased", 1.0: "confirmed"}.get(share, f"{share_text(share)} confirmed")
