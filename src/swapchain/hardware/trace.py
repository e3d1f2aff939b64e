"""Appends records to a node's trace. Where the pages go is the engine's choice (see `runtime.trace_files`)."""

from typing import Final

from librt.vecs import vec
from mypy_extensions import i64


class Observer:
    def before_effect(self) -> None:
        raise NotImplementedError


class Trace:
    """The next record goes to the word `used` of the page, unless that has reached `end`."""

    def __init__(self, page: vec[i64]) -> None:
        self.now: i64 = 0  # true time; the engine keeps it current
        self.used: i64 = 0
        self.end: i64 = len(page)
        self.page: Final = page
        self.observer: Observer | None = None  # an armed crash point

    def record(
        self, kind: i64, id: i64, value: i64 = 0, a: i64 = 0, b: i64 = 0, c: i64 = 0, flags: i64 = 0
    ) -> None:
        """Writes the words of a `records.RECORD` in order, so that its kind comes last."""
        if self.observer is not None:
            self.observer.before_effect()
        if (a | b | c) >> 16 | flags >> 8:
            raise OverflowError("a field does not fit in a trace record")
        if self.used == self.end:
            self.rotate()
        at = self.used
        self.page[at] = self.now
        self.page[at + 1] = id
        self.page[at + 2] = value
        self.page[at + 3] = a | b << 16 | c << 32 | flags << 48 | kind << 56
        self.used = at + 4

    def rotate(self) -> None:
        """Make room: set `used` and `end`."""
        raise NotImplementedError
