"""Decides which of this site's new requests enter one ledger. The others wait a while, and are then refused.

A request enters if its forecast is within a limit, which is a share of its deadline. The limit grows with the time
for which its client has been kept out. So the longest kept out go first, among all ledgers that share a bottleneck.

A forecast can only be corrected by trying. So when the site has next to nothing in the ledger, a request enters
whatever its forecast: a *trial*. If requests still come too late, there are pauses between trials. During a pause the
site checks whether the route has become idle, and if it has, forgets all that it has learned. A pause alone refuses
nobody: that takes a check that came back busy.

Pauses can keep a long route's clients out for as long as short routes fill its relays. So a small request of a
*starving* client enters whatever the pause and the forecast, and up to three at once while most are delivered.

Where priorities differ, few *light* requests are let in, since they would take too long. Those few also stand for the
ones that wait, or the share of all those would go to the heavy requests, and the few would expire. Only a request
for a few pairs counts as light, since a larger one would outlast the wait of those that it stands for. `LightPlaces`
lets in more while they get less than their share.
"""

from typing import Final

from librt.vecs import append, vec
from mypy_extensions import i64

from swapchain.formats.entries import DELIVERED, EXPIRED
from swapchain.hardware.rng import RANGE, hash_wide
from swapchain.planning.booking.route import Route
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.job import Job
from swapchain.protocol.scheduling.applicant import Applicant
from swapchain.protocol.scheduling.flow import Flow
from swapchain.protocol.scheduling.forecast import FREE_PAIRS, Forecast
from swapchain.protocol.scheduling.light_places import LightPlaces
from swapchain.protocol.scheduling.waiting_list import LONG_AGO, WaitingList

_MOST_ENDLESS: Final = 8  # requests for more pairs than their route could ever give in time

# Shares of the time from a request's submission to its deadline.
_QUEUE: Final = 0.04  # a newcomer's limit, beyond what it would take in a quiet network
_SITE_QUEUE: Final = 0.1  # and beyond that, in a site's queue, where waiting costs nothing and is fair
_NEWCOMER: Final = 0.55  # the most that this limit can be
_LONGEST_WAIT: Final = 0.75
_FRESH: Final = 0.2  # a request that has waited longer is no trial
_CLOSE_CALL: Final = 0.1  # A request that ends with less than this left was a close call.
_GOOD_TIME: Final = 0.25  # One that ends with more than this left came in good time.

_MOST_OF_REST: Final = 0.65  # no limit is above this share of the time that is left
_SENIORITY: Final = 2.0  # a limit grows by up to so many times its size
_NEARLY_AS_LONG: Final = 0.8
_SOONEST_RETRY: Final = 0.1  # base timeouts
_CHAIN_TIMES: Final = 4.0  # that a request takes in a quiet network
_STANDING: Final = 0.1  # of a chain's own time: a longer wait for room is a standing queue

_LIGHT: Final = 0.25  # of the usual priority. Requests that are less light get their share by being let in

_STARVING: Final = 100  # base timeouts for which a client has been kept out
_SMALL: Final = 0.25  # of the pairs that fill a route
_SPARE: Final = 5.5  # chain times, which a starving client's request must allow
_MOST_PLACES: Final = 3.0  # for such requests. A delivery adds half a place, and an expiry takes half away
_KEPT: Final = 0.9  # of its client's seniority, if one expires

# How a request's end changes the pause and the caution. They balance when a few requests in a hundred expire.
_PAUSE_UP: Final = 2.0  # after an expiry
_PAUSE_NUDGE: Final = 0.25  # after a close call
_PAUSE_DOWN: Final = 0.03
_CAUTION_UP: Final = 0.06
_CAUTION_DOWN: Final = 0.002
_LONGEST_PAUSE: Final = 8.0  # deadlines
_MOST_CAUTION: Final = 3.0
# A pressing request that expired is remembered for so many of its deadlines. Eight in time make up for it.
_MISS: Final = 16
_MOST_MISSES: Final = 3
_OVERDUE: Final = 4  # base timeouts after its deadline; a request ends later only if the sites were cut off


class Admission:
    def __init__(self, base_timeout: i64) -> None:
        # Every request reads the fields up to `unserved`. The others matter only under overload.
        self.waiting: WaitingList | None = None  # never empty
        self.forecast: Final = Forecast(base_timeout)
        self._allowed = 0.0  # the time that all open requests were given, added up
        self._priorities = 0.0  # the sum of their priorities
        self._caution = 1.0  # multiplies forecasts
        self._reset_at: i64 = -NEVER
        self._base_timeout: Final = base_timeout
        self._mine: i64 = 0  # open requests that were submitted here
        self._my_pairs: i64 = 0
        self.backlog: i64 = 0  # the longer of the two sites' queues, which the endpoint sets before it asks
        self._pause = 0.0
        self._last_end: i64 = -NEVER  # a clock may start below zero
        self._last_allowed = 0.0  # the time that the request which ended then had been given
        self._turn = 0.0  # for how long the clients that entered lately had been kept out
        self._queue_seen: i64 = -NEVER  # when the route last had a standing queue
        # The last large request that entered after a wait, while it is open.
        self._latest: Applicant | None = None
        # Among the refused clients that were told to return at once, this one has been kept out for longest.
        self._due_back: Applicant | None = None
        self._light_places: LightPlaces | None = None  # until a light request has waited
        self._starving = vec[Applicant]()  # the open requests of starving clients
        self._places = 1.0  # how many of those may be open
        self.unserved = vec[Applicant]()  # those that expired, until the endpoint has noted their clients

        self.heavy_at_peer = 0.0  # the priorities of the requests that wait there, and are not light
        self._my_pressing_pairs: i64 = 0
        self._misses_until = 0.0  # when the pressing requests that expired will be forgotten
        self._my_light: i64 = 0  # open requests
        self._peers_light: i64 = 0
        self._lengthened: i64 = -NEVER
        self._gave_up: i64 = -NEVER  # when a request last waited in vain
        self._latest_at: i64 = 0
        self._due_by: i64 = -NEVER
        self._found_idle: i64 = -NEVER
        self._found_busy: i64 = -NEVER
        self._checked: i64 = -NEVER  # when it last asked whether the route is idle

    def on_request(self, now: i64, flow: Flow, light_at_peer: i64) -> None:
        """`light_at_peer` is the peer's `light_waiting`."""
        job = flow.job
        allowed = float(job.deadline - stamp_of(job.id))
        flow.pressing = job.mine and self._presses(allowed)
        if flow.pressing:
            self._my_pressing_pairs += job.pairs
        self._allowed += allowed
        self._priorities += job.priority
        if job.mine:
            self._mine += 1
            self._my_pairs += job.pairs
        self.forecast.on_request(now, job.pairs)
        usual = self._priorities / float(self.forecast.requests)
        flow.light = job.priority < _LIGHT * usual and job.pairs <= FREE_PAIRS
        if flow.light:
            waiting = self.light_waiting() if job.mine else light_at_peer
            flow.weight = min(job.priority + float(waiting) / 1000 / float(self._count_light(job, 1)), usual)

    def _count_light(self, job: Job, more: i64) -> i64:
        """Returns how many light requests of the same site are open."""
        if job.mine:
            self._my_light += more
            return self._my_light
        self._peers_light += more
        return self._peers_light

    def _places_for_light(self) -> LightPlaces:
        if self._light_places is None:
            self._light_places = LightPlaces()
        return self._light_places

    def on_pair(self, now: i64, flow: Flow) -> None:
        self.forecast.on_pair(now)
        if (waiting := self.waiting) is not None and waiting.light and not flow.light:
            others = self._priorities + waiting.priorities - waiting.light + self.heavy_at_peer
            self._places_for_light().on_other_pair(now, waiting.light, others)

    def light_waiting(self) -> i64:
        """The priorities of the light requests that wait, in thousandths."""
        return 0 if self.waiting is None else min(round(1000 * self.waiting.light), (1 << 31) - 1)

    def on_ended(self, now: i64, flow: Flow, backlog: i64) -> None:
        """With no queue and no pairs, an expiry is due to a fault. One late pair may be bad luck.

        The expiry of an endless request shows no crowd either, since not even an idle route could have served it.

        The caution learns from both ends' requests. Otherwise the more cautious end would never get in to unlearn it.
        """
        job = flow.job
        self.forecast.on_ended(now, job.pairs)
        allowed, silence = job.deadline - stamp_of(job.id), now - self.forecast.last_pair
        self._allowed = self._allowed - float(allowed) if self.forecast.requests else 0.0
        self._priorities = self._priorities - job.priority if self.forecast.requests else 0.0
        if flow.light:
            self._count_light(job, -1)
        if flow.pressing:
            self._my_pressing_pairs -= job.pairs
            owed = _MISS * allowed if job.outcome == EXPIRED else -2 * allowed
            self._misses_until = max(self._misses_until, float(now)) + float(owed)
        queued = backlog > allowed // 2
        outage = stamp_of(job.id) < self._reset_at or now - job.deadline > _OVERDUE * self._base_timeout
        crowded_out = (
            job.outcome == EXPIRED
            and not (outage or _is_endless(flow, allowed))
            and (queued or silence < allowed // 2)
        )
        if crowded_out:
            self._caution = min(self._caution + _CAUTION_UP, _MOST_CAUTION)
        elif job.outcome == DELIVERED:
            self._caution = max(self._caution - _CAUTION_DOWN, 1.0)
        if not job.mine:
            return
        self._mine -= 1
        self._my_pairs -= job.pairs
        to_spare = float(job.deadline - now)
        if self._light_places is not None:
            in_good_time = job.outcome == DELIVERED and to_spare > _GOOD_TIME * float(allowed)
            self._light_places.on_ended(job.id, job.outcome == EXPIRED, in_good_time)
        if self._latest is not None and self._latest.id == job.id:
            self._latest = None
        if len(self._starving):
            self._note_starving_ended(now, job)
        self._last_end, self._last_allowed = now, float(allowed)
        if job.outcome == DELIVERED and (job.pairs == 1 or flow.light):
            self._pause = 0.0
        elif job.outcome == DELIVERED and to_spare >= _CLOSE_CALL * float(allowed):
            self._pause = max(self._pause - _PAUSE_DOWN, 0.0)
        elif job.outcome == DELIVERED and not outage:
            self._lengthen_pause(now, job, _PAUSE_NUDGE)
        elif crowded_out and ((job.pairs > 1 and not flow.light) or (queued and silence > 2 * allowed)):
            self._lengthen_pause(now, job, _PAUSE_UP)

    def on_admitted(self, now: i64, applicant: Applicant) -> None:
        self._turn += (applicant.kept_out(now) - self._turn) / 4
        if applicant.light:
            self._places_for_light().on_admitted(applicant.id, applicant.pairs)
        if self._starves(now, applicant):
            self._starving = append(self._starving, applicant)
        if applicant.pairs > FREE_PAIRS and now > applicant.came:
            self._latest, self._latest_at = applicant, now

    def reset(self, now: i64) -> None:
        """There has been a fault. How requests have fared, and how the open ones will, says nothing of the load."""
        self.forecast.reset()
        self._caution, self._pause, self._reset_at = 1.0, 0.0, now

    def fresh(self) -> "Admission":
        return Admission(self._base_timeout)

    def resumed(self, now: i64, flows: list[Flow]) -> "Admission":
        """Its successor after a replay, which knows only what is open: how much else was replayed must not matter."""
        fresh = self.fresh()
        for flow in flows:
            fresh.on_request(now, flow, 0)
        fresh.forecast.last_pair = fresh._last_end = fresh._reset_at = now  # noqa: SLF001
        return fresh

    def route_to_check(self, now: i64) -> Route | None:
        """The route along which to send an `IdleCheck` now, if any."""
        if self.waiting is None or now < self._check_from():
            return None
        self._checked = now
        return self.waiting.longest_kept_out().route

    def on_checked(self, now: i64, busy: bool) -> None:
        if busy:
            self._found_busy = now
            return
        self.forecast.reset()
        self._caution, self._pause, self._checked = 1.0, 0.0, -NEVER
        self._found_idle = now

    def admits_new(self, now: i64, applicant: Applicant) -> bool:
        """It may not pass a refused client that has been kept out for longer, unless it is easier to serve."""
        if float(self.backlog + applicant.route.backoff(now)) > _STANDING * float(applicant.chain_time):
            self._queue_seen = now
        if self.waiting is not None:
            first = self.waiting.longest_kept_out()
            nearly = _NEARLY_AS_LONG if applicant.pairs <= FREE_PAIRS else 1.0
            junior = first.returned and applicant.kept_out(now) < nearly * first.kept_out(now)
            easier = applicant.pairs < first.pairs or _NEARLY_AS_LONG * applicant.allowed > first.allowed
            if junior and not easier:
                return False
        return self._admits(now, applicant)

    def keep_waiting(self, now: i64, applicant: Applicant) -> bool:
        """Let a request wait, unless those before it are known to take too long."""
        allowed, waiting = applicant.allowed, self.waiting or WaitingList()
        longest = _LONGEST_WAIT * allowed
        gap = self.forecast.gap() if float(now - self._gave_up) < allowed else applicant.route.least_gap
        hopeless = float(waiting.pairs) * gap > longest and not applicant.returned
        if hopeless or len(waiting.applicants) >= applicant.most_open:
            return False
        patience = i64(min(allowed - self._limit(applicant) / _MOST_OF_REST, longest))
        applicant.gives_up = now + (
            max(patience, _two_checks(applicant)) if self._paused(applicant) else patience
        )
        applicant.rank += self._turn * (1 / applicant.priority - 1 / self._usual_priority(applicant))
        usual = self._usual_priority(applicant)
        applicant.light = applicant.priority < _LIGHT * usual and applicant.pairs <= FREE_PAIRS
        waiting.add(applicant)
        self.waiting = waiting
        return True

    def next_admitted(self, now: i64) -> Applicant | None:
        waiting = self.waiting
        if waiting is None:
            return None
        if self._admits(now, first := waiting.longest_kept_out()):
            return self._remove(waiting, first)
        first = waiting.first_to_give_up()
        unanswered = now >= first.gives_up and self._paused(first) and not self._saw_load(first)
        return self._remove(waiting, first) if unanswered else None

    def next_refused(self, now: i64) -> Applicant | None:
        """One that has waited in vain, or whose turn for a trial has come too late. Ask `next_admitted` first."""
        if self.waiting is None:
            return None
        first = self.waiting.longest_kept_out()
        if now < self._trial_from(first):
            first = self.waiting.first_to_give_up()
            if now < self._refused_from(first):
                return None
        self._gave_up = now
        return self._remove(self.waiting, first)

    def withdraw(self, request: i64) -> Applicant | None:
        waiting = self.waiting
        if waiting is None or request not in waiting.applicants:
            return None
        return self._remove(waiting, waiting.applicants[request])

    def dismiss(self, outside: bool) -> list[Applicant]:
        waiting = self.waiting
        if waiting is None:
            return []
        theirs = [each for each in waiting.applicants.values() if (each.serial == 0) == outside]
        return [self._remove(waiting, applicant) for applicant in theirs]

    def next_deadline(self) -> i64:
        waiting = self.waiting
        if waiting is None:
            return NEVER
        trial = self._trial_from(waiting.longest_kept_out())
        return min(self._refused_from(waiting.first_to_give_up()), trial, self._check_from())

    def retry_hint(self, now: i64, applicant: Applicant) -> i64:
        """Half of the time until the client's turn.

        A client asks about once in a base timeout at most. Its wait here counts, or it would often be away at its turn.
        """
        wait = min(
            (self._turn / applicant.priority - float(now - applicant.since)) / 2, applicant.allowed / 2
        )
        least = max(
            float(self._base_timeout - (now - applicant.came)), _SOONEST_RETRY * float(self._base_timeout)
        )
        retry = i64(max(wait, least) * _jitter(applicant.id))
        if applicant.light:
            self._places_for_light().on_refused(now, applicant.priority, retry)
        senior = self._due_back is None or now >= self._due_by or applicant.since <= self._due_back.since
        if applicant.returned and applicant.pairs > FREE_PAIRS and retry < self._base_timeout and senior:
            self._due_back, self._due_by = (
                applicant,
                now + retry + int(_SOONEST_RETRY * float(self._base_timeout)),
            )
        return retry

    def _yields_until(self, applicant: Applicant) -> i64:
        """Places for large requests are few, so a client does not lose its own between a refusal and its next try."""
        away = self._due_back
        if away is None or applicant.pairs < away.pairs or applicant.priority > away.priority:
            return -NEVER
        return self._due_by if applicant.since > away.since else i64(-NEVER)

    def _admits(self, now: i64, applicant: Applicant) -> bool:
        allowed, left = applicant.allowed, applicant.deadline - now
        if self.forecast.requests >= applicant.most_open or now < self._yields_until(applicant):
            return False
        fresh = float(now - applicant.came) <= _FRESH * allowed
        if fresh and float(len(self._starving) + 1) <= self._places and self._starves(now, applicant):
            return True
        if (latest := self._latest) is not None and latest.pairs <= applicant.pairs:
            # That one has waited, and will share the route with this one. It needs the time less the more it has had.
            left = min(left, latest.deadline + now - 2 * self._latest_at)
        weight = applicant.priority / self._usual_priority(applicant)
        age = float(now - applicant.since) * weight
        limit = self._limit(applicant) * (1.0 + _SENIORITY * age / (age + allowed))
        # The other end's pairs show what a trial would. Its load must not keep this end out altogether.
        shut_out = not self._mine and self.forecast.requests > 0 and self.forecast.last_pair > self._last_end
        # Seniority is measured against the deadline, which may be days away.
        if shut_out or now - applicant.since > LONG_AGO * self._base_timeout:
            limit = max(limit, _NEWCOMER * allowed)
        if self._forecast(now, applicant) * self._caution <= min(
            limit * max(weight / 2, 1.0), _MOST_OF_REST * float(left) * min(weight, 1.0)
        ):
            return True
        return self._admits_as_trial(now, applicant)

    def _admits_as_trial(self, now: i64, applicant: Applicant) -> bool:
        allowed = applicant.allowed
        if float(applicant.pairs) * applicant.route.least_gap > allowed:
            return self._mine < _MOST_ENDLESS
        # Neither the wait for a check counts against it, nor the time that it was with a site that crashed.
        waited = now - applicant.came - (_two_checks(applicant) if now == self._found_idle else i64(0))
        return now >= self._trial_from(applicant) and (
            float(waited) <= _FRESH * allowed or not self._saw_load(applicant)
        )

    def _starves(self, now: i64, applicant: Applicant) -> bool:
        """Only a request counts that cannot crowd its route, and has time to spare."""
        return (
            applicant.kept_out(now) / self._usual_priority(applicant) > float(_STARVING * self._base_timeout)
            and float(applicant.pairs) <= _SMALL * float(applicant.window)
            and applicant.allowed > _SPARE * float(applicant.chain_time)
        )

    def _note_starving_ended(self, now: i64, job: Job) -> None:
        for applicant in list(self._starving):
            if applicant.id == job.id:
                self._starving = vec[Applicant]([each for each in self._starving if each is not applicant])
                self._on_starving_ended(now, applicant, job.outcome)

    def _on_starving_ended(self, now: i64, applicant: Applicant, outcome: i64) -> None:
        if outcome == DELIVERED:
            self._places = min(self._places + 0.5, _MOST_PLACES)
        elif outcome == EXPIRED:
            self._places = max(self._places - 0.5, 1.0)
            applicant.since = now - i64(_KEPT * float(now - applicant.since))
            self.unserved = append(self.unserved, applicant)

    def _saw_load(self, applicant: Applicant) -> bool:
        """Since it came. A check that is lost or late shows nothing."""
        return max(self._found_busy, self._last_end) > applicant.came

    def _limit(self, applicant: Applicant) -> float:
        quiet = _CHAIN_TIMES * float(applicant.chain_time) + float(applicant.pairs - 1) * self.forecast.gap()
        route, backlog = applicant.route, float(self.backlog)
        if applicant.pairs == 1 and route.takes_turns:
            backlog = applicant.allowed  # those that wait for a circuit's turn are all served in it
        queueing = _QUEUE * applicant.allowed + min(backlog, _SITE_QUEUE * applicant.allowed)
        return min(quiet + queueing, _NEWCOMER * applicant.allowed)

    def _forecast(self, now: i64, applicant: Applicant) -> float:
        calm = float(now - self._queue_seen) > applicant.allowed
        free = max(applicant.window, FREE_PAIRS) if calm and applicant.pairs > FREE_PAIRS else i64(FREE_PAIRS)
        return self.forecast.duration(now, applicant.pairs, applicant.route.pair_time, free)

    def _refused_from(self, applicant: Applicant) -> i64:
        """One that came just before a pause waits for that pause's first check too."""
        first_check = applicant.came < self._checked <= applicant.came + _between_checks(applicant)
        return max(applicant.gives_up, self._checked + applicant.chain_time if first_check else i64(-NEVER))

    def _trial_from(self, applicant: Applicant) -> i64:
        if self._mine and (self._pause > 0.0 or not self._has_room(applicant)):
            return NEVER
        pause = self._pause * min(applicant.allowed, self._last_allowed)
        return max(self._last_end + int(pause * _jitter(abs(self._last_end))), self._yields_until(applicant))

    def _has_room(self, applicant: Applicant) -> bool:
        """For a trial."""
        owed = applicant.light and self._places_for_light().has_place()
        return owed or self._pairs_before(applicant) <= _next_to_nothing(applicant)

    def _usual_priority(self, applicant: Applicant) -> float:
        return (self._priorities + applicant.priority) / float(self.forecast.requests + 1)

    def _presses(self, allowed: float) -> bool:
        return 4.0 * allowed * float(self.forecast.requests) < self._allowed

    def _pairs_before(self, applicant: Applicant) -> i64:
        """A small request with far less time than the open ones will pass them, unless such requests lately expired."""
        failing = self._misses_until - float(applicant.came) > _MOST_MISSES * _MISS * applicant.allowed
        passes = applicant.pairs <= FREE_PAIRS and self._presses(applicant.allowed) and not failing
        return self._my_pressing_pairs if passes else self._my_pairs

    def _paused(self, applicant: Applicant) -> bool:
        """Whether nothing but the pause keeps it from being a trial."""
        return self._pause > 0.0 and self._pairs_before(applicant) <= _next_to_nothing(applicant)

    def _check_from(self) -> i64:
        if self.waiting is None or not self._paused(first := self.waiting.longest_kept_out()):
            return NEVER
        return self._checked + _between_checks(first)

    def _lengthen_pause(self, now: i64, job: Job, by: float) -> None:
        """Requests that were under way together count once, or one outage would bring the longest pause."""
        if stamp_of(job.id) >= self._lengthened:
            self._pause, self._lengthened = min(self._pause + by, _LONGEST_PAUSE), now

    def _remove(self, waiting: WaitingList, applicant: Applicant) -> Applicant:
        if len(waiting.applicants) == 1:
            self.waiting = None
        return waiting.remove(applicant)


def _is_endless(flow: Flow, allowed: i64) -> bool:
    routes = flow.route_set
    if routes is None or routes.reason:
        return False
    return float(flow.job.pairs) * routes.usual_route.least_gap > float(allowed)


def _between_checks(applicant: Applicant) -> i64:
    return max(applicant.chain_time, int(_FRESH * applicant.allowed / 2))


def _two_checks(applicant: Applicant) -> i64:
    """Until the second has come back. The first may be lost."""
    return _between_checks(applicant) + applicant.chain_time


def _next_to_nothing(applicant: Applicant) -> i64:
    """So many open pairs make no difference to a request."""
    return max(FREE_PAIRS - applicant.pairs, applicant.pairs // FREE_PAIRS)


def _jitter(number: i64) -> float:
    """From a half to one and a half, so that those who were stopped together do not start together."""
    return 0.5 + hash_wide(0, number) / RANGE
