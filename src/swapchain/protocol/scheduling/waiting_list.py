"""The requests that wait to enter one ledger. They are neither accepted nor refused yet."""

from typing import Final

from mypy_extensions import i64

from swapchain.planning.heap import Heap
from swapchain.protocol.scheduling.applicant import Applicant

LONG_AGO: Final = 200  # base timeouts; a client that has been kept out for so long is about to starve
_MOST_AGEING: Final = 4.0  # times that


class WaitingList:
    def __init__(self) -> None:
        self.applicants: Final[dict[int, Applicant]] = {}
        self.pairs: i64 = 0
        self.light = 0.0  # the priorities of those that are
        self.priorities = 0.0
        self._by_seniority: Final = Heap()  # these two may still name requests that have left
        self._by_patience: Final = Heap()

    def add(self, applicant: Applicant) -> None:
        self.applicants[applicant.id] = applicant
        self.pairs += applicant.pairs
        self.light += applicant.priority if applicant.light else 0.0
        self.priorities += applicant.priority
        self._by_seniority.push(applicant.rank, applicant.id)
        self._by_patience.push(float(applicant.gives_up), applicant.id)

    def remove(self, applicant: Applicant) -> Applicant:
        del self.applicants[applicant.id]
        self.pairs -= applicant.pairs
        self.light = max(self.light - applicant.priority, 0.0) if applicant.light else self.light
        self.priorities -= applicant.priority
        return applicant

    def weight(self, now: i64, base_timeout: i64) -> float:
        """Their priorities. These count for more as the wait grows, so that clients of dear routes do not starve."""
        age = min(float(now - self.longest_kept_out().since) / float(LONG_AGO * base_timeout), _MOST_AGEING)
        return self.priorities * (1 + age * age)

    def longest_kept_out(self) -> Applicant:
        return self._first(self._by_seniority)

    def first_to_give_up(self) -> Applicant:
        return self._first(self._by_patience)

    def postpone_first(self, applicant: Applicant) -> None:
        """The `first_to_give_up` has been given a later time."""
        self._by_patience.push(float(applicant.gives_up), self._by_patience.pop())

    def _first(self, heap: Heap) -> Applicant:
        while heap.first() not in self.applicants:
            heap.pop()
        return self.applicants[heap.first()]
