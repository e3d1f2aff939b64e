"""Says how far time may go next, and decides whether the run is over. Every host does this for itself."""

from collections import deque
from time import monotonic
from typing import Final

from swapchain.cluster import counter_layout
from swapchain.cluster.clock.timekeeper import Timekeeper, rate_over
from swapchain.cluster.control.heartbeat import HostState, Membership
from swapchain.cluster.host.bridge_service import BridgeService
from swapchain.cluster.host.fault_injector import FaultInjector
from swapchain.cluster.host.grants import Grants
from swapchain.cluster.host.majority import Majority
from swapchain.cluster.host.node_processes import NodeProcesses
from swapchain.cluster.host_context import HostContext
from swapchain.files.space import log
from swapchain.protocol.interfaces import NEVER
from swapchain.runtime.faults import Drain, asking_ends

# All in wall seconds.
_RATE_OVER: Final = 1.0  # as the speed is, so that the two can be divided
_RATE_EVERY: Final = 0.1
_NOTICEABLE: Final = 1.0  # time has stood still for long enough to say why
_NO_MAJORITY: Final = 5.0
_STUCK: Final = 120.0  # and for long enough to give up, unless the cluster is to stay up

_GUESSED_SPEED: Final = 0.1  # if a machine fails before any has measured one
_RECONCILING: Final = 12  # base timeouts, in which the farthest sites reconcile after a takeover


class RunController:
    def __init__(
        self,
        context: HostContext,
        processes: NodeProcesses,
        injector: FaultInjector,
        time: Timekeeper,
        membership: Membership,
        bridge: BridgeService,
        majority: Majority,
        grants: Grants,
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
        self._majority = majority
        self._grants = grants
        self.drain: Drain | None = None
        # When to start the drain and, after that, when to look next whether it is over.
        self._next_check = NEVER if self._options.stay_up else asking_ends(network.scenario)
        self._ranks_present: set[int] = set()
        self._skipped_to = 0
        self._deliveries: deque[tuple[float, int]] = deque()

    def rate(self) -> float:
        return rate_over(self._deliveries)

    def waiting_for(self) -> str:
        """Why time stands still, or why the drain is not over. Empty if neither is so."""
        names, own = self._network.names, self._membership.state
        stalled, name = self._time.still_for > _NOTICEABLE, self._context.config.name
        if self._membership.awaited or own.phase == "auditing":
            return self._membership.awaited
        at_limit = stalled and self._majority.holds_back(self._time.now())
        if (at_limit or own.phase == "starting") and (ranks := self._majority.awaited()):
            return f"a majority, which needs {name(ranks, 'or')}"
        if ranks := self._grants.awaited:
            return f"the time from {name(ranks)}"
        if own.phase in ("running", "draining") and stalled:
            if awake := self._processes.awake():
                return f"a turn to end at {_some([names[node] for node in awake])}"
            return name(sorted({*self._context.ranks} - self._present().keys())) or "other machines"
        if own.phase != "draining":
            return ""
        if self._injector.healing():
            return "faults to end"
        if unsettled := self._processes.unsettled():
            return f"open requests or chains at {_some([names[node] for node in unsettled])}"
        return "other machines"

    def step(self) -> float:
        """Returns the wall seconds until the next step is needed, unless the nodes reach their limit first."""
        own, present, time = self._membership.state, self._present(), self._time
        own.left_behind = len(self._bridge.silent())
        own.closing |= any(state.closing for state in present.values())
        if own.closing and own.phase == "running" and self.load_stopped is None:
            self._next_check = self.load_stopped = min(self._next_check, time.unused())
            time.close_window(self._next_check)
        if ended := [state for state in present.values() if state.phase == "auditing"]:
            own.interrupted |= ended[0].interrupted or own.phase != "draining"
            self.over = True
        elif self._stuck():
            log(f"giving up after {time.still_for:.0f} s of waiting for {self.waiting_for()}")
            own.interrupted = self.over = True
        elif time.has_passed(self._next_check):
            self._check_drain()
        if self._bridge.skip_to() > max(self._skipped_to, time.unused()):
            self._skipped_to = self._bridge.skip_to()
            self._injector.skip_to(self._skipped_to)
        self._injector.real.note_outages(self._bridge.take_outages())
        if self.drain is not None:
            self._injector.real.end_long_stops()
        self._count_deliveries()
        if self._context.mirrored:
            speed = min(own.usual_speed or _GUESSED_SPEED, self._options.speed or self._options.fastest)
            time.margin = int(self._options.reserved_ahead * speed * 1e6)
        stop = min(self._injector.schedule.next_time(), self._next_check)
        return 0.0 if self.over else time.step(stop, self._speed())

    def _present(self) -> dict[int, HostState]:
        return {r: state for r, state in self._membership.present().items() if r not in self._context.spares}

    def _stuck(self) -> bool:
        """`down` does not wait long for a majority."""
        closing, still_for = self._membership.state.closing, self._time.still_for
        if closing and still_for > _NO_MAJORITY and self._majority.awaited():
            return True
        return still_for > _STUCK and (closing or not self._options.stay_up)

    def _behind(self) -> bool:
        """Whether some machine that has joined, or this one's own sites, wait for this one's time.

        After a takeover every client waits for it, until the ledgers are reconciled.
        """
        more = _RECONCILING * self._network.base_timeout if self._context.config.handover else 0
        origins = [state.origin + more for state in self._present().values() if state.phase == "running"]
        return self._time.reached() < max([self._context.right_to_serve.not_before(), *origins])

    def _speed(self) -> float | None:
        """A real fault lasts in wall time. So the others keep the speed that they had, and do not race ahead idly."""
        real, own = self._injector.real, self._membership.state
        if not own.usual_speed:  # a host that joins during the fault cannot measure it
            own.usual_speed = max(state.usual_speed for state in self._membership.present().values())
        if self._behind():
            return None
        if self._bridge.silent() or (real.healing() if self.drain is not None else real.in_force()):
            return self._options.speed or own.usual_speed or _GUESSED_SPEED
        if speed := self._time.steady_speed():
            own.usual_speed = min(speed, self._options.fastest)
        if self.drain is not None:  # which goes as fast as it can, whatever the user's speed
            return None
        return self._options.speed or (self._options.fastest if self._options.stay_up else None)

    def _check_drain(self) -> None:
        """No node here is at work, so what they say of themselves is true of one and the same time."""
        own, now, base_timeout = self._membership.state, self._time.reached(), self._network.base_timeout
        faulty = self._injector.schedule.last_undo >= now
        widened = not faulty and self._processes.ask_all_if_due()
        if self.drain is None:
            own.phase, self.drain = "draining", Drain(self._network, now)
            self._processes.drain(stop_asking=own.closing)
        elif not widened:
            own.settled_since = (
                NEVER if faulty or self._processes.unsettled() else min(own.settled_since, now)
            )
        self.drain.note(now, self._processes.total(counter_layout.MESSAGES), widened)
        own.reported, own.healing = now, self._injector.healing()
        present = self._present()
        arrived, self._ranks_present = present.keys() - self._ranks_present, set(present)
        states = present.values()
        # Time in which some machine was starting does not count against the allowance.
        unready = bool(arrived) or any(s.healing or s.phase != "draining" for s in states)
        # A message that was on its way when all were settled has arrived by now, and unsettled nobody.
        settled = min(s.reported for s in states) > max(s.settled_since for s in states)
        settled = settled and len(present) == len(self._context.ranks)
        own.done = self.drain.over(now, unready, settled)
        # Machines that share no link are at different times, so each uses up its own allowance.
        self.over = own.done and (settled or all(s.done for s in states))
        upcoming = min(self._context.bounds.earliest(), self._injector.schedule.next_time())
        idle = (own.settled_since == NEVER and not widened) or own.healing
        steps = (min(upcoming, self.drain.deadline()) - now) // base_timeout if idle else 1
        self._next_check = now + max(steps, 1) * base_timeout

    def _count_deliveries(self) -> None:
        deliveries, wall = self._deliveries, monotonic()
        if not deliveries or wall > deliveries[-1][0] + _RATE_EVERY:
            deliveries.append((wall, self._processes.total(counter_layout.DELIVERED)))
            while deliveries[0][0] < wall - _RATE_OVER:
                deliveries.popleft()


def _some(names: list[str]) -> str:
    return ", ".join(names[:5]) + (f" and {len(names) - 5} more" if len(names) > 5 else "")
