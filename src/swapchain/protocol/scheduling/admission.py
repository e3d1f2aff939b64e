"""Decides which of this site's new requests enter one ledger. The others wait a while, and are then refused.

A client *earns* at its priority, and a pair has a *price*: the route's tolls or, if that is more, what the open
requests earn while they wait for one. A request that can earn its pairs in its time to spare enters at once.

Any other needs more than its share while it is open. The clients of such requests earn together, also while they are
kept out, and take turns by weighted fair queueing. The next enters when they can pay for it, and the ledger has room.
While such requests are rare, a few pairs are *free*.
"""

from math import isclose
from typing import Final

from swapchain.formats.entries import EXPIRED, OPEN, Request
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.scheduling.circuit_routes import CircuitRouteState
from swapchain.protocol.scheduling.forecast import FREE_PAIRS, Forecast
from swapchain.protocol.scheduling.job import Job
from swapchain.protocol.scheduling.kept_out import KeptOut
from swapchain.protocol.scheduling.lane import Lane
from swapchain.protocol.scheduling.route import Route
from swapchain.protocol.scheduling.waiting_list import Applicant, WaitingList

_ALONE: Final = 0.85  # no request counts as needing more of this site's part of the ledger
_BESIDE: Final = (
    1.3  # but beside others, for so many times its need, since a few pairs tell little of the rate
)
_IN_CIRCUIT: Final = 0.025  # of its time, which a request for one pair may spend in a circuit's queue


class Admission:
    def __init__(self, base_timeout: int, lane: Lane) -> None:
        self.forecast: Final = Forecast(base_timeout)
        self.waiting: WaitingList | None = None  # never empty
        self.turns: Final = KeptOut(base_timeout)
        self.unserved: list[
            tuple[Request, float]
        ] = []  # expired, until the endpoint has noted their clients' turns
        self._base_timeout: Final = base_timeout
        self._lane: Final = lane
        self.peer_kept_out = 0.0
        self._look_at = NEVER
        self._priorities = 0.0  # of the open requests
        self._recent_priorities = 0.0  # the same, but it falls slowly, since a client may be between two
        # Of those that were submitted here:
        self._mine = 0
        self._my_priorities = 0.0
        self._needs = 0.0  # pairs a microsecond
        self._last_deadline = 0
        self._free_pairs = 0
        # And of those among them that took their turns:
        self._in_turn = 0.0  # their priorities
        self._needs_in_turn = 0.0

    def fresh(self) -> "Admission":
        return Admission(self._base_timeout, self._lane)

    def resumed(self, now: int, jobs: list[Job]) -> "Admission":
        """Its successor after a replay, which knows only what is open: how much else was replayed must not matter."""
        fresh = self.fresh()
        for job in jobs:
            if job.outcome == OPEN:
                fresh.on_request(now, job)
        return fresh

    def reset(self) -> None:
        """There has been a fault. How requests have fared says nothing of the load."""
        self.forecast.reset()
        self.turns.forgive()

    def kept_out(self, now: int) -> float:
        """The priorities of the clients that wait, or have been told to come back."""
        return self.turns.away(now) + (0.0 if self.waiting is None else self.waiting.priorities)

    def on_request(self, now: int, job: Job) -> None:
        self._priorities += job.priority
        self._recent_priorities = max(
            self._recent_priorities if self.forecast.requests else 0.0, self._priorities
        )
        if job.mine:
            self._last_deadline = max(self._last_deadline, job.deadline) if self._mine else job.deadline
            self._mine += 1
            self._my_priorities += job.priority
        self.forecast.on_request(now, job.pairs)
        self._tell_price(now)

    def on_admitted(self, now: int, applicant: Applicant, job: Job) -> None:
        job.need = applicant.need(now)
        self._needs += job.need
        if applicant.takes_turn:
            job.first_turn = applicant.first_turn
            self._in_turn += job.priority
            self._needs_in_turn += job.need
            self.turns.on_admitted(applicant, self.kept_out(now) + self._in_turn)
        elif applicant.is_free:
            job.is_free = True
            self._free_pairs += job.pairs

    def on_pair(self, now: int, job: Job) -> None:
        self.forecast.on_pair(now)
        if job.pairs > 1:
            self._tell_price(now)

    def on_ended(self, now: int, job: Job) -> None:
        self.forecast.on_ended(now, job.pairs)
        if job.mine and job.first_turn < 0 and self._lane.kept_out:
            self.turns.clock += job.delivered / (self._priorities + self._lane.kept_out)
        self._priorities = self._priorities - job.priority if self.forecast.requests else 0.0
        self._recent_priorities += (self._priorities - self._recent_priorities) / (
            2 * self.forecast.requests + 1
        )
        if not job.mine:
            return
        self._mine -= 1
        self._my_priorities -= job.priority
        self._needs -= job.need
        if job.is_free:
            self._free_pairs -= job.pairs
        elif job.first_turn >= 0:
            self._in_turn -= job.priority
            self._needs_in_turn -= job.need
            if job.outcome == EXPIRED:  # its client's next turn comes in a quarter of the time
                self.unserved.append((job.request, job.first_turn + job.pairs / job.priority / 4))
        if not self._mine:
            self._my_priorities = self._needs = self._needs_in_turn = self._in_turn = 0.0

    def admits_new(self, now: int, applicant: Applicant) -> bool:
        return self._admits(now, applicant, applicant.priority)

    def keep_waiting(self, now: int, applicant: Applicant) -> bool:
        """Let a request wait, unless those before it are known to take too long."""
        waiting = self.waiting or WaitingList()
        hopeless = not applicant.returned and waiting.pairs * applicant.route.least_gap > applicant.allowed
        if (hopeless and waiting.first_in_turn().turn <= applicant.turn) or len(
            waiting.applicants
        ) >= applicant.most_open:
            return False
        applicant.gives_up = now + applicant.patience(now)
        waiting.add(applicant)
        self.waiting = waiting
        return True

    def next_admitted(self, now: int) -> Applicant | None:
        """An old toll is no reason to refuse, since the answer to a check may have been lost."""
        waiting = self.waiting
        if waiting is None:
            return None
        self._look_at = now + self._base_timeout
        if now >= (last := waiting.first_to_give_up()).gives_up:
            self._lane.pace.forget_toll_before(last.came - self._base_timeout)
        if self._admits(now, first := waiting.first_in_turn(), 0.0):
            return self._remove(waiting, first)
        return self._remove(waiting, last) if now >= last.gives_up and self._admits(now, last, 0.0) else None

    def next_refused(self, now: int) -> Applicant | None:
        """One that has waited in vain. Ask `next_admitted` first."""
        waiting = self.waiting
        if waiting is None or now < waiting.first_to_give_up().gives_up:
            return None
        return self._remove(waiting, waiting.first_to_give_up())

    def withdraw(self, request: int) -> Applicant | None:
        waiting = self.waiting
        if waiting is None or request not in waiting.applicants:
            return None
        return self._remove(waiting, waiting.applicants[request])

    def dismiss_outside_clients(self) -> list[Applicant]:
        waiting = self.waiting
        if waiting is None:
            return []
        outside = [applicant for applicant in waiting.applicants.values() if not applicant.request.serial]
        return [self._remove(waiting, applicant) for applicant in outside]

    def next_deadline(self) -> int:
        return NEVER if self.waiting is None else min(self.waiting.first_to_give_up().gives_up, self._look_at)

    def _admits(self, now: int, applicant: Applicant, more: float) -> bool:
        """`more` is its priority, unless that is counted among those that wait."""
        route, pairs, pace = applicant.route, applicant.pairs, self._lane.pace
        if self.forecast.requests >= applicant.most_open:
            return False
        if applicant.is_endless():
            return self._mine < FREE_PAIRS
        if self._mine and now >= self._last_deadline:
            pace.forget_own_toll(now)
        first = applicant if self.waiting is None else self.waiting.first_in_turn()
        behind = first is not applicant and first.turn <= applicant.turn
        delay = self.forecast.delay_per_pair(now, pairs, route, route.quiet_time())
        if (behind and not applicant.differs_from(first)) or self._crowds_circuit(now, applicant):
            return False
        spare, tolls = route.spare(applicant.deadline - now), pace.toll * route.least_gap
        kept_out = self.kept_out(now) + more
        own_price = (self._priorities + kept_out + self.peer_kept_out) * delay
        price = max(own_price, self._own_price(now, route)) if kept_out > applicant.priority else own_price
        in_a_crowd = (
            applicant.returned and kept_out > applicant.priority
        )  # which a dip in the price must not let in
        if pairs * max(tolls, price) <= applicant.priority * spare and not in_a_crowd:
            return True
        rare = kept_out <= applicant.priority or 4 * applicant.allowed < first.allowed
        if rare and self._free_pairs + pairs <= FREE_PAIRS:
            applicant.is_free = True
        elif not behind:
            self.turns.price = max(tolls, own_price)
            applicant.takes_turn = self._has_its_turn(now, applicant, kept_out, tolls, own_price)
        return applicant.is_free or applicant.takes_turn

    def _has_its_turn(
        self, now: int, applicant: Applicant, kept_out: float, tolls: float, own_price: float
    ) -> bool:
        """The ledger's own price is owed only beside requests that took no turn, and what those need stays theirs."""
        spare = applicant.route.spare(applicant.deadline - now)
        gap = own_price / (
            self._my_priorities + kept_out
        )  # between the pairs of this site's part of the ledger
        if (due := self.turns.yields_until(applicant)) <= now:
            beside_others = self._priorities > 1.001 * min(
                self._in_turn, self.forecast.requests * applicant.priority
            )
            price = max(tolls, self._own_price(now, applicant.route) if beside_others else 0.0)
            unpromised = 1 - min((self._needs - self._needs_in_turn) * gap, _ALONE)
            earners = min(kept_out + self._in_turn, (kept_out + self._my_priorities) * unpromised)
            due = self.turns.pays_from(now, applicant.pairs, spare, earners, price)
        if due > now:
            self._look_at = min(self._look_at, due)
            return False
        needs = self._needs if now < self._last_deadline else 0.0
        return needs * gap + min(applicant.pairs / spare * gap, _ALONE) * (_BESIDE if needs else 1.0) <= 1

    def _crowds_circuit(self, now: int, applicant: Applicant) -> bool:
        """A circuit is sized for all the pairs in its queue, and a large one keeps others from their turns.

        The queue may be longer where circuits take turns anyway, and a request with far less time passes it. Where
        priorities differ there is no limit, or light requests would wait for their turns twice.
        """
        route, allowed = applicant.route, applicant.allowed
        if self._mine < FREE_PAIRS or applicant.pairs > 1 or not isinstance(route, CircuitRouteState):
            return False
        if not isclose(self._priorities, self.forecast.requests * applicant.priority, rel_tol=0.001):
            return False
        wait = self.forecast.requests * self.forecast.delay_per_pair(
            now, 1, route, 4.0 * (route.lead + route.takes)
        )
        short = not route.takes_turns and not applicant.returned
        most = allowed + 2 * (now - applicant.came) if short else 6 * allowed
        return wait > _IN_CIRCUIT * most and applicant.deadline > self._last_deadline - allowed

    def _own_price(self, now: int, route: Route) -> float:
        """What all the ledger's clients earn between two pairs, or less while those hardly have to queue."""
        priorities = self._recent_priorities + self.kept_out(now) + self.peer_kept_out
        gap = self.forecast.delay_per_pair(now, 0, route, 0.0)
        queued = self.forecast.delay_per_pair(now, 0, route, route.pair_time + route.lead + route.takes)
        return priorities * queued * (2 - queued / gap) if gap else 0.0

    def _tell_price(self, now: int) -> None:
        if (route := self._lane.route) is not None:
            self._lane.pace.own_price = self._own_price(now, route) if self.forecast.is_measured() else 0.0

    def _remove(self, waiting: WaitingList, applicant: Applicant) -> Applicant:
        if len(waiting.applicants) == 1:
            self.waiting = None
        return waiting.remove(applicant)
