"""The requests of one ledger whose outcomes have not been told yet."""

from typing import final

from mypy_extensions import i64

from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.job import Job


@final
class OpenJobs(IdentityMap[Job]):
    """By identity. It keeps a sum, so that no request has to go through all the others."""

    def __init__(self) -> None:
        super().__init__()
        self.pairs: i64 = 0  # that they asked for together

    def add(self, job: Job) -> None:
        self[job.id] = job
        self.pairs += job.pairs

    def remove(self, job: Job) -> None:
        if self.pop(job.id) is not None:
            self.pairs -= job.pairs
