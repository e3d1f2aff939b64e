"""A hint for the processor's cache. In compiled code, direct_objects.h takes its place."""

from mypy_extensions import i64


def prefetch(cells: object, index: i64, depth: i64, bit: i64) -> None:
    """Start to fetch an item of a `vec`. At depth 1 that is the object in it, and at 2 also those in its fields."""
