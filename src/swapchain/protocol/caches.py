"""A hint to the processor, which changes no result."""

from mypy_extensions import i64


def prefetch(target: object, lines: i64) -> None:
    """Compiled code starts to fetch so many cache lines of the object, and goes on meanwhile."""
