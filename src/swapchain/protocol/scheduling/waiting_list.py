"""The requests that wait to enter one ledger. They are neither accepted nor refused yet."""

from typing import Final

from mypy_extensions import i64

from swapchain.formats.entries import Request
from swapchain.planning.booking.route import Route
from swapchain.planning.heap import Heap
from swapchain.protocol.identities import stamp_of

LONG_AGO: Final = 200  # base timeouts; a client that has been kept out for so long is about to starve
_MOST_AGEING: Final = 4.0  # times that
_MOST_OPEN: Final = 20_000  # unless its routes need more to stay busy


class Applicant:
    """A request that has not entered the ledger. `since` is when its client was first kept out."""

    def __init__(self, now: i64, request: Request, route: Route, window: i64, since: i64) -> None:
        self.request: Final = request
        self.id: i64 = request.id
        self.pairs: i64 = request.pairs
        self.deadline: i64 = request.deadline
        self.allowed = float(self.deadline - min(now, stamp_of(self.id)))
        self.route: Final = route
        self.chain_time = route.lead + route.takes  # no less than a round trip
        self.window = window  # pairs that fill its routes
        self.most_open = max(_MOST_OPEN, 2 * window)  # requests in its ledger, and as many may wait
        self.came = now
        self.priority: float = request.priority
        self.since = since
        self.returned = since < now  # after a refusal
        self.rank = float(since)  # the least enters first
        self.gives_up = now
        self.light = False  # its priority was far below the usual one when it began to wait

    def kept_out(self, now: i64) -> float:
        """For how long its client has been kept out, weighed by its priority."""
        return float(now - self.since) * self.priority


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
