"""The requests that wait to enter one ledger. They are neither accepted nor refused yet."""

from typing import Final

from swapchain.formats.entries import Request
from swapchain.planning.heap import Heap
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.scheduling.route import Route

_TIGHT: Final = 5.0  # a deadline of less than so many times what its request takes alone
_MOST_OPEN: Final = 20_000  # unless its routes need more to stay busy


class Applicant:
    """A request that has not entered the ledger. A `window` of pairs fills its routes."""

    def __init__(
        self, now: int, request: Request, route: Route, window: int, first_turn: float, returned: bool
    ) -> None:
        self.request: Final = request
        self.id: int = request.id
        self.pairs: int = request.pairs
        self.deadline: int = request.deadline
        self.allowed = self.deadline - min(now, stamp_of(request.id))
        self.route: Final = route
        self.most_open = max(_MOST_OPEN, 2 * window)  # requests in its ledger, and as many may wait
        self.came = now
        self.priority: float = request.priority
        self.first_turn = first_turn  # where the clock of turns stood when its client was first kept out
        self.turn = first_turn + self.pairs / self.priority  # the least enters first
        self.returned = returned  # after a refusal
        self.gives_up = now
        self.takes_turn = False  # these two say how it entered, if not by its own share
        self.is_free = False

    def differs_from(self, other: "Applicant") -> bool:
        """Whether it might be able to enter by its own share, though the other cannot."""
        apart = 5 * abs(self.allowed - other.allowed) > other.allowed
        return apart or self.pairs < other.pairs or self.priority > other.priority

    def patience(self, now: int) -> int:
        """For how long it may wait. With a tight deadline, a fresh request has the far better chance."""
        left, route = self.deadline - now, self.route
        alone = route.quiet_time() + 2 * self.pairs * route.least_gap
        return int(max((left - _TIGHT * alone) / 2, route.spare(left) / 12))

    def is_endless(self) -> bool:
        """Whether not even an idle route could serve it in time. It is taken to want whatever comes."""
        return self.pairs * self.route.least_gap > self.allowed

    def need(self, now: int) -> float:
        """Pairs a microsecond."""
        return 0.0 if self.is_endless() else self.pairs / self.route.spare(self.deadline - now)


class WaitingList:
    def __init__(self) -> None:
        self.applicants: Final[dict[int, Applicant]] = {}
        self.pairs = 0
        self.priorities = 0.0
        self._by_turn: Final = Heap()  # these two may still name requests that have left
        self._by_patience: Final = Heap()

    def add(self, applicant: Applicant) -> None:
        self.applicants[applicant.id] = applicant
        self.pairs += applicant.pairs
        self.priorities += applicant.priority
        self._by_turn.push(applicant.turn, applicant.id)
        self._by_patience.push(float(applicant.gives_up), applicant.id)

    def remove(self, applicant: Applicant) -> Applicant:
        del self.applicants[applicant.id]
        self.pairs -= applicant.pairs
        self.priorities -= applicant.priority
        return applicant

    def first_in_turn(self) -> Applicant:
        return self._first(self._by_turn)

    def first_to_give_up(self) -> Applicant:
        return self._first(self._by_patience)

    def postpone_first(self, applicant: Applicant) -> None:
        """The `first_to_give_up` has been given a later time."""
        self._by_patience.push(float(applicant.gives_up), self._by_patience.pop())

    def _first(self, heap: Heap) -> Applicant:
        while heap.first() not in self.applicants:
            heap.pop()
        return self.applicants[heap.first()]
