"""Says how far time may go next, and decides whether the run is over. Every host does this for itself."""

from collections import deque
from math import inf
from time import monotonic
from typing import Final

from swapchain.cluster import counter_layout
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.clock.same_pace import slowed
from swapchain.cluster.clock.timekeeper import Timekeeper, rate_over
from swapchain.cluster.control.census import Stand
from swapchain.cluster.control.membership import Membership
from swapchain.cluster.shard.children.bridge_service import BridgeService
from swapchain.cluster.shard.children.node_processes import NodeProcesses
from swapchain.cluster.shard.ending import Ending
from swapchain.cluster.shard.faults.fault_injector import FaultInjector
from swapchain.cluster.shard.standstill import Standstill
from swapchain.cluster.shard_context import ShardContext
from swapchain.files.space import log
from swapchain.protocol.interfaces import NEVER
from swapchain.runtime.faults import asking_ends

# All in wall seconds.
_RATE_OVER: Final = 1.0  # as the speed is, so that the two can be divided
_RATE_EVERY: Final = 0.1
_NOTICEABLE: Final = 1.0  # time has stood still for long enough to say why
_LOOK_AGAIN: Final = 0.002  # for the nodes' or the other hosts' word on the drain
_NO_MAJORITY: Final = 10.0
_STUCK: Final = 120.0  # and for long enough to give up, unless the cluster is to stay up
_DOWN_HOPES: Final = 10.0  # for a machine or a copy to come back
_DOWN_GIVES_UP: Final = 60.0  # on the requests that are open without it, or for a very long time
_MARK_AHEAD: Final = (
    1.0  # at least, and at most twice that. An heir starts there, so the others must get there soon
)
_HURRY: Final = 20.0  # to the time of a machine that has joined; about twice what a steady load needs

_GUESSED_SPEED: Final = 0.1  # if a machine fails before any has measured one
_DOWN_AWAITS: Final = 900_000_000  # microseconds, within which a fault must end to be waited for


class RunController:
    def __init__(
        self,
        context: ShardContext,
        processes: NodeProcesses,
        injector: FaultInjector,
        time: Timekeeper,
        membership: Membership,
        bridge: BridgeService,
    ) -> None:
        self.over = False
        self.load_stopped: int | None = None
        self._context = context
        self._network = network = context.planner.network
        self._options = context.config.options
        self._processes = processes
        self._injector = injector
        self._time = time
        self._membership = membership
        self._bridge = bridge
        self._standstill = Standstill(context, time, membership)
        self.ending: Ending | None = None
        time.may_end_at = NEVER if self._options.stay_up else asking_ends(network.scenario)
        self._skipped_to = 0
        self._wall, self._looked_at = AwakeClock(), 0.0
        self._hindered_for = 0.0  # wall seconds, since `down`
        self._hurried_since = inf
        self._had_right_at = 0.0  # by `_wall`
        self._deliveries: deque[tuple[float, int]] = deque()

    def rate(self) -> float:
        return rate_over(self._deliveries)

    def waiting_for(self) -> str:
        """Why time stands still, or why the drain is not over. Empty if neither is so."""
        names, own = self._network.names, self._membership.state
        stalled, name = self._time.still_for > _NOTICEABLE, self._context.config.name
        if self._context.report.waiting_for or own.phase in ("gathering", "auditing"):
            return self._context.report.waiting_for
        if own.crowded:
            return "the audit to free room on the disk"
        if own.phase in ("running", "draining") and stalled:
            if self._injector.holds_time():
                return "a wipe or rollback to be written"
            if awake := self._processes.awake():
                return f"a turn to end at {_some([names[node] for node in awake])}"
            unheard = {shard.rank for shard in self._membership.silent_for(_NOTICEABLE)}
            return name(sorted(unheard)) or "other machines"
        if own.phase != "draining":
            return ""
        if self._injector.healing() or self._injector.rolling_back():
            return "faults to end"
        if unsettled := self._processes.unsettled():
            return f"open requests or chains at {_some([names[node] for node in unsettled])}"
        return "other machines"

    def first_open(self) -> int:
        """The earliest time for a live fault or heal at which it has the effect that it would have in a scenario.

        No write that it catches has begun yet, and the drain has skipped no look after it.
        """
        if self._options.stay_up:
            return self._time.unused()
        return max(
            self._time.unused() + self._network.disk + 1,
            self._membership.most.at,
            self._membership.state.stand.at,
        )

    def step(self) -> float:
        """Returns the wall seconds until the next step is needed, unless the nodes reach their limit first."""
        own, most, time = self._membership.state, self._membership.most, self._time
        own.closing |= most.closing
        if own.closing:
            self._injector.schedule.await_only_until(time.unused() + _DOWN_AWAITS)
        self._count_hindrance()
        if own.crowded or most.crowded:  # that wait has its own limit
            time.still_for = 0.0
        if own.closing and own.phase == "running" and self.load_stopped is None:
            time.may_end_at = self.load_stopped = min(time.may_end_at, time.unused())
            own.stand = Stand(time.may_end_at)  # the others must let it get there
            time.close_window(time.may_end_at)
        if most.auditing:
            own.interrupted |= most.interrupted or own.phase != "draining"
            self.over = True
        elif self._bridge.spoils_the_run():
            return _LOOK_AGAIN  # until the council goes back to the checkpoint
        elif self._stuck():
            waited = max(time.still_for, self._hindered_for)
            log(f"giving up after {waited:.0f} s of waiting for {self.waiting_for()}")
            own.interrupted = self.over = True
        elif self.ending is not None or time.has_passed(time.may_end_at):
            self._drain()
        if (goal := max(self._bridge.skip_to(), self._out_of_reach())) > max(self._skipped_to, time.unused()):
            self._skipped_to = goal
            self._injector.skip_to(goal)
        self._injector.real.note_outages(self._bridge.take_outages())
        if self.ending is not None:
            self._injector.real.end_long_stops()
        self._count_deliveries()
        if self._context.serves and len(self._context.hosts) > 1:
            speed = min(own.usual_speed or _GUESSED_SPEED, self._options.speed or self._options.fastest)
            time.margin = int(_MARK_AHEAD * speed * 1e6)
            time.longest_stride = time.margin if self._options.stay_up and self.ending is None else NEVER
        # With no pace, an idle machine would go on to its next event, however far off that is.
        hurry, stand = self._hurry_to(), self._standstill.next_stop()
        stop = min(self._injector.next_stop(), hurry + self._network.base_timeout if hurry else NEVER)
        if waits := own.crowded and time.held_before == NEVER:  # a checkpoint needs it to go a little further
            stop = min(stop, time.now())
        seconds = 0.0 if self.over else time.step(min(stop, stand), self._speed(bool(hurry) or stand < NEVER))
        if self.ending is not None:
            return min(seconds, _LOOK_AGAIN)
        return _LOOK_AGAIN if waits else seconds

    def _lacks_a_shard(self) -> bool:
        return not all(shard.is_live for shard in self._context.feed.map().shards) or bool(
            self._bridge.silent()
        )

    def _count_hindrance(self) -> None:
        """Simulated time goes on while `down` waits for these, so nothing else bounds the wait."""
        before, self._looked_at = self._looked_at, self._wall()
        if (ending := self.ending) is None or not self._membership.state.closing:
            return
        if (
            self._lacks_a_shard()
            or self._injector.rolling_back()
            or ending.stand.at > ending.drain.last_change + _DOWN_AWAITS
        ):
            self._hindered_for += self._looked_at - before

    def _hopeful(self) -> bool:
        return self._hindered_for < _DOWN_HOPES

    def _stuck(self) -> bool:
        """`down` does not wait long for a majority. A moment without one may be only an election."""
        closing, still_for = self._membership.state.closing, self._time.still_for
        still_for /= (stretch := self._context.feed.map().stretch)
        if not closing or self._context.right_to_serve.is_held():
            self._had_right_at = self._looked_at
        if min(still_for, (self._looked_at - self._had_right_at) / stretch) > _NO_MAJORITY:
            return self._context.serves or still_for > _STUCK
        if self._hindered_for > _DOWN_GIVES_UP:
            return True
        return still_for > _STUCK and (closing or not self._options.stay_up)

    def _hurry_to(self) -> int:
        """The time of this shard's for which one that has started, or this one's own sites, wait. Or else 0."""
        own = self._membership.state
        goals = self._membership.most.hurry_to, own.hurry_to * (own.phase == "running")
        held = self._context.right_to_serve.not_before()  # NEVER until it is known, and so always in a `run`
        goal = max(0 if held == NEVER else held, *goals)
        return goal if self._time.reached() < goal else 0

    def _out_of_reach(self) -> int:
        """The time at which a machine has joined, if this one has hurried there for too long, or else 0.

        That machine made its reservation at an earlier speed, which may have been a hundred times the present one.
        """
        origin, wall = self._membership.most.origin, monotonic()
        self._hurried_since = min(self._hurried_since, wall) if origin > self._time.unused() else inf
        return origin if self._options.stay_up and wall > self._hurried_since + _HURRY else 0

    def _speed(self, in_a_hurry: bool) -> float | None:
        """A real fault lasts in wall time. So the others keep the speed that they had, and do not race ahead idly."""
        real, own = self._injector.real, self._membership.state
        if not own.usual_speed:  # a host that joins during the fault cannot measure it
            own.usual_speed = self._membership.most.usual_speed
        if in_a_hurry:
            return None
        away = self._lacks_a_shard()
        if (away and self._hopeful()) or (real.healing() if self.ending is not None else real.in_force()):
            return self._options.speed or own.usual_speed or _GUESSED_SPEED
        if speed := self._time.steady_speed():
            own.usual_speed = min(speed, self._options.fastest)
        if self.ending is not None:  # which goes as fast as it can, whatever the user's speed
            return None
        if not self._options.stay_up:
            return self._options.speed
        speed = self._options.speed or self._options.fastest
        return slowed(speed, self._time.reached(), self._context.group(), self._membership.least.pace)

    def _drain(self) -> None:
        context, own = self._context, self._membership.state
        if self.ending is None:
            own.phase, self.ending = "draining", Ending(context, self._processes, self._injector, self._time)
            self._processes.drain(stop_asking=own.closing)
        self.over = self.ending.is_over(self._membership.census.all, self._hopeful())
        self._time.may_end_at = self.ending.stand.at
        if own.stand != self.ending.stand:
            own.stand = self.ending.stand
            self._membership.send_now()

    def _count_deliveries(self) -> None:
        deliveries, wall = self._deliveries, monotonic()
        if not deliveries or wall > deliveries[-1][0] + _RATE_EVERY:
            deliveries.append((wall, self._processes.total(counter_layout.DELIVERED)))
            while deliveries[0][0] < wall - _RATE_OVER:
                deliveries.popleft()


def _some(names: list[str]) -> str:
    return ", ".join(names[:5]) + (f" and {len(names) - 5} more" if len(names) > 5 else "")
