"""Decides which of this site's new requests enter one ledger. The others wait a while, and are then refused.

A request enters if its forecast is within a limit, which is a share of its deadline. The limit grows with the time
for which its client has been kept out. So the longest kept out go first, among all ledgers that share a bottleneck.

The forecast comes from the pace of the ledger's pairs. Once the ledger is empty, it holds only while the route has a
standing queue, and the site asks the route for that before it refuses anybody. So an idle route refuses nobody.
"""

from typing import Final

from swapchain.formats.entries import EXPIRED, OPEN
from swapchain.hardware.rng import RANGE, hash_wide
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.scheduling.forecast import FREE_PAIRS, Forecast
from swapchain.protocol.scheduling.job import Job
from swapchain.protocol.scheduling.route import Route
from swapchain.protocol.scheduling.waiting_list import Applicant, WaitingList

_MOST_OPEN: Final = 20_000  # requests in one ledger, and as many may wait
_MOST_ENDLESS: Final = 8  # requests for more pairs than their route could ever give in time

# Shares of the time from a request's submission to its deadline.
_QUEUE: Final = 0.04  # a newcomer's limit, beyond what it would take in a quiet network
_SITE_QUEUE: Final = 0.1  # and beyond that, in a site's queue, where waiting costs nothing and is fair
_NEWCOMER: Final = 0.55  # the most that this limit can be
_LONGEST_WAIT: Final = 0.75

_MOST_OF_REST: Final = 0.65  # no limit is above this share of the time that is left
_SENIORITY: Final = 2.0  # a limit grows by up to so many times its size
_NEARLY_AS_LONG: Final = 0.8
_SOONEST_RETRY: Final = 0.1  # base timeouts
_CHAIN_TIMES: Final = 4.0  # that a request takes in a quiet network
_LONG_AGO: Final = 200  # base timeouts, after which a client has the highest limit whatever its deadline
_OUTDATED: Final = 8  # about so many deadlines after its last request, a site tries whatever its forecast
_STANDING: Final = 0.1  # of a chain's own time: a longer wait for room is a standing queue

_MISS: Final = (
    16  # deadlines for which a pressing request that expired is remembered. Eight in time make up for it
)
_MOST_MISSES: Final = 3


class Admission:
    def __init__(self, base_timeout: int) -> None:
        self.forecast: Final = Forecast(base_timeout)
        self.waiting: WaitingList | None = None  # never empty
        self.backlog = 0  # the longer of the two sites' queues, which the endpoint sets before it asks
        self._base_timeout = base_timeout
        self._mine = 0  # open requests that were submitted here
        self._my_pairs = 0
        self._my_pressing_pairs = 0  # of requests that had far less time than those that they found
        self._misses_until = 0  # when the pressing requests that expired will be forgotten
        self._pressing: Final[set[int]] = set()
        self._allowed = 0  # summed over all open requests, as is the next
        self._priorities = 0.0
        self._gave_up = -NEVER  # when a request last waited in vain
        self._turn = 0.0  # for how long the clients that entered lately had been kept out
        self._checked = -NEVER
        self._answered = -NEVER  # when a check of the route last came back
        self._busy = False  # it found a standing queue
        self._last_end = -NEVER  # of a request that was submitted here

    def on_request(self, now: int, job: Job) -> None:
        allowed = job.deadline - stamp_of(job.id)
        if job.mine and self._presses(allowed):
            self._pressing.add(job.id)
            self._my_pressing_pairs += job.pairs
        self._allowed += allowed
        self._priorities += job.priority
        if job.mine:
            self._mine += 1
            self._my_pairs += job.pairs
        self.forecast.on_request(now, job.pairs)

    def on_ended(self, now: int, job: Job) -> None:
        self.forecast.on_ended(now, job.pairs)
        allowed = job.deadline - stamp_of(job.id)
        self._allowed -= allowed
        self._priorities = self._priorities - job.priority if self.forecast.requests else 0.0
        if self._my_pressing_pairs and job.id in self._pressing:
            self._pressing.remove(job.id)
            self._my_pressing_pairs -= job.pairs
            owed = _MISS * allowed if job.outcome == EXPIRED else -2 * allowed
            self._misses_until = max(self._misses_until, now) + owed
        if job.mine:
            self._mine -= 1
            self._my_pairs -= job.pairs
            self._last_end = now

    def on_admitted(self, now: int, applicant: Applicant) -> None:
        self._turn += ((now - applicant.since) * applicant.priority - self._turn) / 4

    def reset(self, now: int) -> None:
        """There has been a fault. How pairs have come says nothing of the load."""
        self.forecast.reset()

    def resumed(self, now: int, jobs: list[Job]) -> "Admission":
        """Its successor after a replay, which knows only what is open: how much else was replayed must not matter."""
        fresh = Admission(self._base_timeout)
        for job in jobs:
            if job.outcome == OPEN:
                fresh.on_request(now, job)
        return fresh

    def route_to_check(self, now: int) -> Route | None:
        """The route along which to send an `IdleCheck` now, if any."""
        if self.waiting is None or now < self._check_from():
            return None
        self._checked = now
        return self.waiting.longest_kept_out().route

    def on_checked(self, now: int, busy: bool) -> None:
        self._answered, self._busy = now, busy

    def admits_new(self, now: int, applicant: Applicant) -> bool:
        """It may not pass a refused client that has been kept out for longer, unless it is easier to serve."""
        if self.waiting is not None:
            first = self.waiting.longest_kept_out()
            kept_out, first_kept_out = (
                (now - applicant.since) * applicant.priority,
                (now - first.since) * first.priority,
            )
            junior = first.returned and kept_out < _NEARLY_AS_LONG * first_kept_out
            easier = applicant.pairs < first.pairs or _NEARLY_AS_LONG * applicant.allowed > first.allowed
            if junior and not easier:
                return False
        return self._admits(now, applicant)

    def keep_waiting(self, now: int, applicant: Applicant) -> bool:
        """Let a request wait, unless those before it are known to take too long."""
        allowed, waiting = applicant.allowed, self.waiting or WaitingList()
        longest = _LONGEST_WAIT * allowed
        gap = self.forecast.gap() if now - self._gave_up < allowed else applicant.route.least_gap
        loaded = self._mine > 0 or (self._busy and self._just_checked(now, applicant))
        hopeless = loaded and waiting.pairs * gap > longest and not applicant.returned
        if hopeless or len(waiting.applicants) >= _MOST_OPEN:
            return False
        patience = int(min(allowed - self._limit(applicant) / _MOST_OF_REST, longest))
        applicant.gives_up = now + max(patience, 2 * applicant.chain_time if self._alone(applicant) else 0)
        applicant.rank += self._turn * (1 / applicant.priority - 1 / self._usual_priority(applicant))
        waiting.add(applicant)
        self.waiting = waiting
        return True

    def next_admitted(self, now: int) -> Applicant | None:
        waiting = self.waiting
        if waiting is None:
            return None
        if self._admits(now, first := waiting.longest_kept_out()):
            return self._remove(waiting, first)
        first = waiting.first_to_give_up()
        unproven = now >= first.gives_up and self._alone(first) and not self._saw_load(first)
        return self._remove(waiting, first) if unproven else None

    def next_refused(self, now: int) -> Applicant | None:
        """One that has waited in vain. Ask `next_admitted` first."""
        if self.waiting is None or now < (first := self.waiting.first_to_give_up()).gives_up:
            return None
        self._gave_up = now
        return self._remove(self.waiting, first)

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
        waiting = self.waiting
        return NEVER if waiting is None else min(waiting.first_to_give_up().gives_up, self._check_from())

    def retry_hint(self, now: int, applicant: Applicant) -> int:
        """Half of the time until the client's turn.

        A client asks about once in a base timeout at most. Its wait here counts, or it would often be away at its turn.
        """
        wait = min((self._turn / applicant.priority - (now - applicant.since)) / 2, applicant.allowed / 2)
        least = max(float(self._base_timeout - (now - applicant.came)), _SOONEST_RETRY * self._base_timeout)
        return int(max(wait, least) * _jitter(applicant.id))

    def _admits(self, now: int, applicant: Applicant) -> bool:
        allowed, pairs, route = applicant.allowed, applicant.pairs, applicant.route
        if self.forecast.requests >= _MOST_OPEN:
            return False
        if pairs * route.least_gap > allowed and self._mine < _MOST_ENDLESS:
            return True
        rest = _MOST_OF_REST * (applicant.deadline - now)
        if self._alone(applicant) and self._route_admits(now, applicant, rest):
            return True
        weight, kept_out = applicant.priority / self._usual_priority(applicant), now - applicant.since
        limit = self._limit(applicant) * (
            1.0 + _SENIORITY * kept_out * weight / (kept_out * weight + allowed)
        )
        if kept_out > _LONG_AGO * self._base_timeout:
            limit = max(limit, _NEWCOMER * allowed)
        forecast = self.forecast.duration(now, pairs, route.pair_time)
        rest -= route.backoff(now) if pairs == 1 else 0  # a decline has no other pairs to be spread over
        return self._mine > 0 and forecast <= min(limit * max(weight / 2, 1.0), rest * min(weight, 1.0))

    def _route_admits(self, now: int, applicant: Applicant, rest: float) -> bool:
        """For one that is alone. A single pair always enters: it costs others no more if it expires."""
        pairs, route = applicant.pairs, applicant.route
        if pairs == 1 or (self._just_checked(now, applicant) and not self._busy):
            return True
        crowded = self._busy or route.backoff(now) > _STANDING * applicant.chain_time
        if crowded and 2 * route.pair_time + pairs * route.least_gap > rest:
            return False
        outdated = now - self._last_end > _OUTDATED * applicant.allowed * _jitter(abs(self._last_end))
        if self.forecast.requests or not self.forecast.gap() or outdated:
            return True
        return self.forecast.duration(now, pairs, route.pair_time) <= rest

    def _just_checked(self, now: int, applicant: Applicant) -> bool:
        return now - self._answered < 2 * applicant.chain_time

    def _saw_load(self, applicant: Applicant) -> bool:
        """Since it came. A check that is lost or late shows nothing."""
        return self._last_end > applicant.came or (self._busy and self._answered > applicant.came)

    def _limit(self, applicant: Applicant) -> float:
        quiet = _CHAIN_TIMES * applicant.chain_time + (applicant.pairs - 1) * self.forecast.gap()
        queueing = _QUEUE * applicant.allowed + min(float(self.backlog), _SITE_QUEUE * applicant.allowed)
        return min(quiet + queueing, _NEWCOMER * applicant.allowed)

    def _usual_priority(self, applicant: Applicant) -> float:
        return (self._priorities + applicant.priority) / (self.forecast.requests + 1)

    def _presses(self, allowed: int) -> bool:
        return 4 * allowed * self.forecast.requests < self._allowed

    def _pairs_before(self, applicant: Applicant) -> int:
        """A small request with far less time than the open ones will pass them, unless such requests lately expired."""
        failing = self._misses_until - applicant.came > _MOST_MISSES * _MISS * applicant.allowed
        passes = applicant.pairs <= FREE_PAIRS and self._presses(applicant.allowed) and not failing
        return self._my_pressing_pairs if passes else self._my_pairs

    def _alone(self, applicant: Applicant) -> bool:
        """Whether the site's open pairs are too few to make a difference to it."""
        few = max(FREE_PAIRS - applicant.pairs, applicant.pairs // FREE_PAIRS)
        return self._pairs_before(applicant) <= few

    def _check_from(self) -> int:
        if self.waiting is None or not self._alone(first := self.waiting.longest_kept_out()):
            return NEVER
        return self._checked + first.chain_time

    def _remove(self, waiting: WaitingList, applicant: Applicant) -> Applicant:
        if len(waiting.applicants) == 1:
            self.waiting = None
        return waiting.remove(applicant)


def _jitter(number: int) -> float:
    """From a half to one and a half, so that those who were stopped together do not start together."""
    return 0.5 + hash_wide(0, number) / RANGE
