"""Decides which of this site's new requests enter one ledger. The others wait a while, and are then refused.

A request enters if its route has room, or if its forecast is within a limit. The limit grows with the time for which
its client has been kept out. So the longest kept out go first, among all ledgers that share a bottleneck.

A forecast can only be corrected by trying, so what an empty ledger has measured fades.
"""

import os
from typing import Final

from swapchain.formats.entries import EXPIRED
from swapchain.hardware.rng import RANGE, hash_wide
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.scheduling.forecast import Forecast
from swapchain.protocol.scheduling.job import Job
from swapchain.protocol.scheduling.waiting_list import Applicant, WaitingList


def K(name: str, default: float) -> float:
    return float(os.environ.get(name, default))


_MOST_OPEN: Final = 20_000  # requests in one ledger, and as many may wait
_MOST_ENDLESS: Final = 8  # requests for more pairs than their route could ever give in time

# Shares of the time from a request's submission to its deadline.
_QUEUE: Final = K("QUEUE", 0.04)  # a newcomer's limit, beyond what it would take in a quiet network
_SITE_QUEUE: Final = 0.1  # and beyond that, in a site's queue, where waiting costs nothing and is fair
_NEWCOMER: Final = K("NEW", 0.55)  # the most that this limit can be
_LONGEST_WAIT: Final = 0.75
_FRESH: Final = 0.2  # a request that has waited longer enters only by its forecast
MEMORY: Final = K("MEM", 2.0)  # in which an empty ledger's measure fades

_MOST_OF_REST: Final = K("REST", 0.65)  # no limit is above this share of the time that is left
_SENIORITY: Final = K("SEN", 0.25)
_NEARLY_AS_LONG: Final = 0.8
_CROWDED: Final = K("CROWD", 1.5)
_ROOM: Final = K("ROOM", 0.25)
_QUIET: Final = K("QUIET", 2.0)
_LOOKS: Final = 32  # at a fading measure


class Admission:
    def __init__(self, base_timeout: int) -> None:
        self.forecast: Final = Forecast()
        self.waiting: WaitingList | None = None  # never empty
        self.backlog = 0  # the longer of the two sites' queues, which the endpoint sets before it asks
        self._base_timeout = base_timeout
        self._mine = 0  # open requests that were submitted here
        self._gave_up = -NEVER  # when a request last waited in vain
        self._looked = 0

    def on_request(self, now: int, job: Job) -> None:
        self.forecast.on_request(now, job.pairs)
        self._mine += int(job.mine)

    def on_ended(self, now: int, job: Job, backlog: int) -> None:
        """With no queue and no pairs, an expiry is due to a fault."""
        self.forecast.on_ended(now, job.pairs, job.delivered)
        self._mine -= int(job.mine)
        if job.outcome == EXPIRED:
            half = (job.deadline - stamp_of(job.id)) // 2
            if backlog < half < now - self.forecast.last_pair and job.pairs > 1 and K_RESET:
                self.reset(now)

    def on_admitted(self, now: int, applicant: Applicant) -> None:
        pass

    def reset(self, now: int) -> None:
        """There has been a fault. How pairs have fared says nothing of the load."""
        self.forecast.delay(now, 0.0)
        self.forecast.forget()

    def admits_new(self, now: int, applicant: Applicant) -> bool:
        """It may not pass a refused client that has been kept out for longer, unless it is easier to serve."""
        self.forecast.window = applicant.window
        if self.waiting is not None:
            first = self.waiting.longest_kept_out()
            junior = first.returned and now - applicant.since < _NEARLY_AS_LONG * (now - first.since)
            easier = applicant.pairs < first.pairs or _NEARLY_AS_LONG * applicant.allowed > first.allowed
            if junior and not easier:
                return False
        return self._admits(now, applicant)

    def keep_waiting(self, now: int, applicant: Applicant) -> bool:
        """Let a request wait, unless those before it are known to take too long."""
        allowed, waiting = applicant.allowed, self.waiting or WaitingList()
        longest, delay = _LONGEST_WAIT * allowed, self._delay(now, applicant)
        gap = delay / applicant.window if now - self._gave_up < allowed else applicant.least_gap
        if (waiting.pairs * gap > longest and not applicant.returned) or len(waiting.applicants) >= _MOST_OPEN:
            return False
        needs = min(self._limit(applicant, delay), _NEWCOMER * allowed)
        applicant.gives_up = now + int(min(allowed - needs / _MOST_OF_REST, longest))
        waiting.add(applicant)
        self.waiting = waiting
        return True

    def next_admitted(self, now: int) -> Applicant | None:
        waiting, self._looked = self.waiting, now
        if waiting is None:
            return None
        if self._admits(now, first := waiting.longest_kept_out()):
            return self._remove(waiting, first)
        last = waiting.first_to_give_up()
        if now >= last.gives_up and last.pairs < first.pairs and self._admits(now, last):
            return self._remove(waiting, last)
        return None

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
        if self.waiting is None:
            return NEVER
        first = self.waiting.first_to_give_up()
        return min(first.gives_up, self._looked + first.allowed // _LOOKS + 1)

    def retry_hint(self, now: int, applicant: Applicant) -> int:
        wait = min((now - applicant.since) / 4, applicant.allowed / 4) * K_HINT
        return int(max(wait, self._base_timeout) * _jitter(applicant.id))

    def _admits(self, now: int, applicant: Applicant) -> bool:
        forecast, allowed, left = self.forecast, applicant.allowed, applicant.deadline - now
        if forecast.requests >= _MOST_OPEN:
            return False
        delay = self._delay(now, applicant)
        limit = min(self._limit(applicant, delay), _NEWCOMER * allowed) + _SENIORITY * (now - applicant.since)
        if forecast.duration(applicant, delay) <= min(limit, _MOST_OF_REST * left):
            return True
        if applicant.pairs * applicant.least_gap > allowed:
            return self._mine < _MOST_ENDLESS
        full = max(applicant.quiet, applicant.window * applicant.least_gap)
        room = forecast.owed <= min(_ROOM * applicant.window, 4.0 * applicant.pairs) and delay <= _CROWDED * full
        return room and allowed - left <= _FRESH * allowed

    def _delay(self, now: int, applicant: Applicant) -> float:
        forecast = self.forecast
        delay = forecast.delay(now, applicant.quiet)
        if forecast.requests or delay <= applicant.quiet:
            return delay
        kept = 1.0 - (now - forecast.idle_since) / (MEMORY * applicant.allowed)
        return applicant.quiet + (delay - applicant.quiet) * max(kept, 0.0)

    def _limit(self, applicant: Applicant, delay: float) -> float:
        alone = _QUIET * applicant.quiet + (applicant.pairs - 1) * delay / applicant.window
        return alone + _QUEUE * applicant.allowed + min(float(self.backlog), _SITE_QUEUE * applicant.allowed)

    def _remove(self, waiting: WaitingList, applicant: Applicant) -> Applicant:
        if len(waiting.applicants) == 1:
            self.waiting = None
        return waiting.remove(applicant)


K_HINT: Final = K("HINT", 1.0)
K_RESET: Final = K("RESET", 1.0)


def _jitter(number: int) -> float:
    """From a half to one and a half, so that those who were stopped together do not start together."""
    return 0.5 + hash_wide(0, number) / RANGE
