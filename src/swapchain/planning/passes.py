"""What the schedule has in store for one kind of request: the stages that can serve it, and how quickly."""

from typing import Final

from swapchain.formats.entries import NO_ROUTE, TOO_FAR, UNREACHABLE
from swapchain.planning.circuits.soonest import USUAL
from swapchain.planning.need import Need
from swapchain.planning.plan_set import HOPELESS
from swapchain.planning.planner import Planner
from swapchain.planning.schedule import END


class _Prospect:
    """Of one stage."""

    def __init__(self, rate: float, soonest: int, reason: int) -> None:
        self.rate: Final = rate  # pairs a microsecond, roughly
        self.soonest: Final = soonest  # a request needs more time than this
        self.reason: Final = reason  # why the planner has no plan, or 0

    def serves(self, allowed: int) -> bool:
        return allowed > self.soonest and self.rate * allowed >= HOPELESS


class Passes:
    """A *pass* is a row of stages that can serve the request. `pairs` chooses between timetables and circuits."""

    def __init__(self, planner: Planner, src: int, dst: int, need: Need, pairs: int) -> None:
        self._planner: Final = planner
        self._schedule: Final = planner.network.schedule
        self._src: Final = src
        self._dst: Final = dst
        self._need: Final = need
        self._pairs: Final = pairs
        self._prospects: Final[dict[int, _Prospect]] = {}
        self._cut: frozenset[tuple[int, int]] | None = None  # closed links that were found to leave no route

    def rate(self, stage: int) -> float:
        return self._prospect(stage).rate

    def gives(self, pairs: float, now: int, deadline: int) -> bool:
        """Whether an idle network should make so many by then."""
        schedule, total = self._schedule, 0.0
        for stage in range(schedule.stage(now), schedule.stage(deadline) + 1):
            prospect = self._prospect(stage)
            since, until = (
                max(schedule.starts[stage], now),
                min(schedule.end(stage), deadline - prospect.soonest),
            )
            total += prospect.rate * max(until - since, 0)
            if total >= pairs:
                return True
        return False

    def refusal(self, now: int, allowed: int, deadline: int) -> tuple[int, int, str]:
        """A reason, a retry hint and a note. The reason is 0 if a pass comes in time."""
        schedule, first = self._schedule, self._schedule.stage(now)
        if self._prospect(first).serves(allowed) or self.gives(HOPELESS, now, deadline):
            return 0, 0, ""
        reason, cause = self._cause(first, allowed)
        for stage in range(first + 1, len(schedule.starts)):
            if (prospect := self._prospect(stage)).serves(allowed):
                wait = schedule.starts[stage] - now
                note = (
                    f"{cause}; the schedule's next pass begins in {wait / 1000:,.2f} ms, a pair then takes at least "
                    f"{prospect.soonest / 1000:,.2f} ms, and the deadline allows {(deadline - now) / 1000:,.2f} ms"
                )
                return UNREACHABLE, wait, note
        return reason, 0, f"{cause}, and the schedule has no later pass"

    def _cause(self, stage: int, allowed: int) -> tuple[int, str]:
        prospect, names = self._prospect(stage), self._planner.network.names
        if prospect.reason == NO_ROUTE:
            return NO_ROUTE, f"no route between {names[self._src]} and {names[self._dst]} is open"
        if prospect.reason:
            offer = self._planner_in(stage).offer(self._src, self._dst, self._need, self._pairs)
            return prospect.reason, f"at present {offer.cause}"
        takes = float(prospect.soonest) if allowed <= prospect.soonest else 1 / max(prospect.rate, 1 / END)
        return TOO_FAR, f"at present a pair takes {takes / 1000:,.2f} ms or more"

    def _planner_in(self, stage: int) -> Planner:
        return self._planner.slowed((), (stage, stage))

    def _prospect(self, stage: int) -> _Prospect:
        if stage not in self._prospects:
            self._prospects[stage] = self._plan(stage)
        return self._prospects[stage]

    def _plan(self, stage: int) -> _Prospect:
        closed = self._planner.network.during((stage, stage)).closed
        if self._cut is not None and self._cut <= closed:
            return _Prospect(0.0, 0, NO_ROUTE)
        planner = self._planner_in(stage)
        offer = planner.offer(self._src, self._dst, self._need, self._pairs)
        if offer.serves():
            return _Prospect(offer.rough_rate(planner.network), min(offer.times(self._src, USUAL)), 0)
        if offer.reason == NO_ROUTE and planner.own_route is None:
            self._cut = closed
        return _Prospect(0.0, 0, offer.reason)
