"""Sums up one side's failed tries on a poor link of a chain, so that a trace grows only with link pairs."""

from mypy_extensions import i64, mypyc_attr

from swapchain.formats import records
from swapchain.hardware.trace import Trace


@mypyc_attr(acyclic=True)
class FailedTries:
    def __init__(self) -> None:
        self._count: i64 = 0
        self._memory_time: i64 = 0

    def add(self, memory_time: i64) -> None:
        self._count += 1
        self._memory_time += memory_time

    def record(self, trace: Trace, chain: i64, neighbour: i64) -> None:
        if self._count:
            trace.record(records.FAILED, chain, self._memory_time, 0, neighbour, self._count)
            self._count = self._memory_time = 0
