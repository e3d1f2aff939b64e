"""How long a node waits between two tries at something that keeps failing."""

from typing import Final

from mypy_extensions import i64

_AGE_DIVISOR: Final = 1024


def backed_off(usual: i64, failed_for: i64) -> i64:
    """The `usual` wait, until that is a tiny part of the time for which the tries have failed.

    So an outage of months takes some thousands of tries, and ends for the node at most a thousandth late.
    """
    return max(usual, failed_for // _AGE_DIVISOR)
