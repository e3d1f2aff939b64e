"""How figures are written for people, alike in the summary, the report and a sweep."""

from math import floor, log10


def places(value: float, significant: int) -> int:
    """The decimal places that show this many digits of it."""
    return max(significant - 1 - floor(log10(abs(value))), 0) if value else 0


def number_text(value: float | None, digits: int = 0) -> str:
    return "-" if value is None else f"{value:,.{digits}f}"


def rate_text(value: float | None, digits: int = 0) -> str:
    """With three digits or more, so that only nothing is written as 0."""
    return number_text(value, max(places(value or 0, 3), digits))


def ms_text(value: float | None, at_least: bool | None = False) -> str:
    """`at_least` is for a wait that a deadline, a failure or the run's end cut short."""
    return "-" if value is None else f"{'at least ' if at_least else ''}{value:,.{places(value, 2)}f} ms"


def share_text(share: float) -> str:
    """Only none is written as 0%, and only all as 100%."""
    nearer_end = 100 * min(share, 1 - share)
    return f"{100 * share:.{places(nearer_end, 2)}f}%"
