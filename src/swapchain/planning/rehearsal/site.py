"""Books rehearsed chains as a site would that always wants pairs, and counts what they give."""

from functools import partial
from typing import Final

from swapchain.planning.booking.pace import (
    AHEAD,
    ALWAYS_IN_CALENDARS,
    DECLINES_WITH_HINT,
    FILL,
    IN_CALENDARS,
    OLDEST,
)
from swapchain.planning.booking.route import Route
from swapchain.planning.estimate import Estimate
from swapchain.planning.network import Network
from swapchain.planning.rehearsal.chain import Chain
from swapchain.planning.rehearsal.stage import Stage
from swapchain.planning.timetables.expected import mean_fidelity, timetable_rate
from swapchain.planning.timetables.plan import Plan
from swapchain.planning.timetables.stays import chains_to_fill, least_spacing

_SETTLED: Final = (
    4000  # pairs, after which the widest calendars have filled. Further ones only await their verdicts
)
_EVENTS_A_CHAIN: Final = 500  # that a rehearsal gets at least, for each chain that is under way
_FORGOTTEN: Final = 12  # base timeouts. Crowding that lasts longer is there to stay
_TRUST: Final = 2.0  # the plan's own chance counts as so many rehearsed pairs
_CHAINS: Final = 256  # that are drawn for the mean fidelity, if too few rehearsed ones gave a pair


def rehearse_timetable(network: Network, plan: Plan, pairs: int, events: int) -> Estimate:
    """It ends after about so many pairs or events, once the calendars have filled."""
    site = _Site(network, plan)
    under_way = min(site.window, _SETTLED)
    events = max(events, _EVENTS_A_CHAIN * under_way)
    site.play(under_way, events // 4)
    events += site.settle(events // 4)
    began, site.chains, site.pairs, site.fidelities = site.stage.now, 0, 0, 0.0
    site.play(pairs + 4 * under_way, events)
    site.stage.clear()
    site.again.clear()
    if site.chains < min(4 * under_way, max(under_way, pairs)):  # each has thousands of rounds
        return Estimate(timetable_rate(network, plan), mean_fidelity(network, plan, _CHAINS))
    chance = plan.chance * (site.pairs + _TRUST) / (site.chains * plan.chance + _TRUST)
    return Estimate(
        chance * site.chains / (site.stage.now - began),
        site.fidelities / site.pairs if site.pairs > _CHAINS // 8 else mean_fidelity(network, plan, _CHAINS),
    )


class _Site:
    def __init__(self, network: Network, plan: Plan) -> None:
        self.stage: Final = Stage(network, plan)
        self.route: Final = Route(network, plan.table.nodes, self.stage.places[0].demand, plan.lead)
        self.window: Final = int(FILL * chains_to_fill(network, plan.table)) + 1
        self.gap: Final = least_spacing(network, plan.table.nodes, plan.booked_times())
        self.again: Final[list[_Booking]] = []  # these go before new pairs
        self.chains = 0
        self.pairs = 0
        self.fidelities = 0.0  # summed over the pairs
        self._chain_time: Final = plan.lead + plan.table.opens + plan.table.hold
        self._ahead: Final = int(AHEAD * self._chain_time)
        self._wanted = self.window
        self._resume = 0
        self._serial = 0
        self._in_calendars: Final = max(IN_CALENDARS * self.window, ALWAYS_IN_CALENDARS)
        self._booked = 0  # when it last booked a new pair
        self.stage.at(0, self.book)

    def play(self, pairs: int, events: int) -> None:
        while self.pairs < pairs and self.stage.events < events:
            self.stage.step()

    def settle(self, events: int) -> int:
        """Declines of the first rush hold the site back until it has forgotten them. Returns the events that took."""
        stage, until = self.stage, _FORGOTTEN * self.stage.network.base_timeout
        before = stage.events
        while (
            stage.now < until
            and self.route.backoff(stage.now) > self._ahead
            and stage.events < before + events
        ):
            stage.step()
        return stage.events - before

    def want(self, pairs: int) -> None:
        self._wanted += pairs
        self.book(0)

    def book(self, _: int) -> None:
        stage, route = self.stage, self.route
        now, timeout = stage.now, stage.network.base_timeout
        while self.again or self._wanted:
            if not self.again and (held := self._held_until(now)) > now:
                self._resume_at(held)
                return
            wanted = now + route.lead + max(route.wait(now), self.again[0].delay if self.again else 0)
            start = stage.places[0].calendar.earliest(now, route.demand, wanted + 1, bool(self.again))
            if (too_far_ahead := start - wanted - timeout - stage.slot) > 0:
                self._resume_at(now + min(too_far_ahead, timeout // 4))
                return
            if self.again:
                booking = self.again.pop(0)
                booking.urgent = True
            else:
                self._wanted, self._serial, self._booked = self._wanted - 1, self._serial + 1, now
                booking = _Booking(self, self._serial)
            route.busy_until = max(route.busy_until, float(now)) + self.gap
            booking.send(start)

    def _held_until(self, now: int) -> int:
        route, ahead = self.route, self._ahead
        paced = self._booked + int(float(route.backoff(now) - ahead) / self._in_calendars)
        return max(int(route.busy_until) - ahead, min(paced, now + self._chain_time))

    def _resume_at(self, time: int) -> None:
        if not self.stage.now < self._resume <= time:
            self._resume = time
            self.stage.at(time, self.book)


class _Booking:
    """One pair that is wanted, through all the chains that it takes."""

    def __init__(self, site: _Site, serial: int) -> None:
        self.delay = 0
        self._site: Final = site
        self._serial: Final = serial
        self._first_booked: Final = site.stage.now
        self.urgent = False
        self._declines = 0
        self._soonest = 0
        self._start = 0

    def send(self, start: int) -> None:
        stage = self._site.stage
        self.delay = 0
        self._soonest = stage.now + self._site.route.lead
        self._start, chain = start, Chain(stage, start, self._on_over)
        chain.book(0)
        stage.at(stage.now + stage.delay(0, 1), partial(self._on_arrival, chain), 1)

    def _on_arrival(self, chain: Chain, at: int) -> None:
        stage = self._site.stage
        place, now = stage.places[at], stage.now
        place.held.release(now, self._serial, chain.start)
        start = place.calendar.earliest(now, place.demand, chain.start, self.urgent)
        if start == chain.start:
            chain.book(at)
            if not place.site:
                stage.at(now + stage.delay(at, at + 1), partial(self._on_arrival, chain), at + 1)
            return
        back = now + place.to_first
        soonest = max(back + self._site.route.lead + 2, start if place.site or self.urgent else 0)
        start = place.calendar.earliest(now, place.demand, soonest, self.urgent)
        if not place.site:
            place.held.hold(self._serial, place.demand, start, back + place.from_first + stage.network.margin)
        chain.decline(at, self._on_declined, start)

    def _on_declined(self, hint: int) -> None:
        site = self._site
        stage, route = site.stage, site.route
        route.on_declined(stage.now, hint - self._soonest)
        self._declines += 1
        fits = stage.places[0].calendar.earliest(stage.now, route.demand, hint, True) == hint
        if self._declines <= DECLINES_WITH_HINT and fits:
            self.send(hint)
            return
        route.busy_until = max(route.busy_until, float(stage.now)) - site.gap
        beyond = max(self._declines - DECLINES_WITH_HINT, 0) * int(route.demand.length + stage.slot)
        age = min(stage.now - self._first_booked, OLDEST * stage.network.base_timeout)
        self.delay = max(hint, self._start) - self._soonest + int(stage.draws.next() * beyond) + age // 10
        site.again.append(self)
        site.book(0)

    def _on_over(self, stored: int) -> None:
        site = self._site
        stage, network = site.stage, site.stage.network
        site.chains += 1
        self._declines = 0
        if stored < 0:
            site.again.append(self)
            site.book(0)
            return
        site.pairs += 1
        site.fidelities += stage.plan.noise.fidelity(float(stored))
        verdict = stage.plan.round_trip + network.commit_gap + 2 * network.disk
        stage.at(stage.now + verdict, site.want, 1)
