"""Finds the requests of a ledger that are past their deadlines, without going through the others."""

from typing import Final, final

from mypy_extensions import i64

from swapchain.planning.heap import Heap
from swapchain.protocol.job import Job
from swapchain.protocol.open_jobs import OpenJobs

_SPARE: Final = 16


@final
class Deadlines:
    """A request that is over stays in the heap until it comes first, or until most of the heap is over."""

    def __init__(self, jobs: OpenJobs) -> None:
        self._jobs: Final = jobs
        self._heap: Final = Heap()

    def add(self, job: Job) -> None:
        if self._heap.size > 2 * len(self._jobs) + _SPARE:
            for each in self.take_until(1 << 62):
                self._heap.push(float(each.deadline), each.id)
        self._heap.push(float(job.deadline), job.id)

    def first(self) -> Job | None:
        """Among those that still want pairs."""
        while self._heap.size:
            job = self._jobs.get(self._heap.first())
            if job is not None and job.wants_pairs():
                return job
            self._heap.pop()
        return None

    def take_until(self, time: i64) -> list[Job]:
        taken: list[Job] = []
        while (job := self.first()) is not None and job.deadline <= time:
            self._heap.pop()
            taken.append(job)
        return taken
