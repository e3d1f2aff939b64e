"""Appends records to a node's trace. Where the pages go is the engine's choice (see `runtime.trace_files`)."""

from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.formats.records import PAGE, RUNNING, SIZE


class Observer:
    def before_effect(self) -> None:
        raise NotImplementedError


class Trace:
    """The next record goes to the word `used` of the page, unless that has reached `end`.

    If the engine gives it `sums`, the cell `sum_at` of those has the running sum that `formats.trace_sums` describes.
    If it gives it `ends`, the two cells from `end_at` on have its entry of `formats.trace_ends`.
    """

    def __init__(self, page: vec[i64], sums: vec[i64] | None = None, ends: vec[i64] | None = None) -> None:
        self.now: i64 = 0  # true time; the engine keeps it current
        self.used: i64 = 0
        self.end: i64 = len(page)
        self.page: Final = page
        self.origin: i64 = 0  # where in the file the page's word 0 would be
        self.observer: Observer | None = None  # an armed crash point
        self.sums: Final = vec[i64]() if sums is None else sums
        self.sum_at: i64 = -1
        self.summed: i64 = 0  # bytes
        self.total: i64 = 0
        self.last_time: i64 = 0  # of the last record
        self.ends: Final = vec[i64]() if ends is None else ends
        self.end_at: i64 = -1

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
        self.page[at] = self.last_time = self.now
        self.page[at + 1] = id
        self.page[at + 2] = value
        self.page[at + 3] = last = a | b << 16 | c << 32 | flags << 48 | kind << 56
        self.used = at + 4
        if self.sum_at >= 0:
            self.total = total = self.total + self.now + id + value + last
            self.summed += SIZE
            self.sums[self.sum_at] = (total + (total >> 32)) & 0xFFFFFFFF | (self.summed + RUNNING) << 32
            if self.summed == PAGE:
                self.sum_at, self.summed, self.total = self.sum_at + 1, 0, 0
        if self.end_at >= 0:
            self.ends[self.end_at + 1] = self.length()
            self.ends[self.end_at] = self.now

    def length(self) -> i64:
        """In bytes."""
        return self.origin + 8 * self.used

    def rotate(self) -> None:
        """Make room: set `used` and `end`."""
        raise NotImplementedError
