"""The faults that a node carries out on itself, at their exact times: those on its links, and those with a `when`."""

from swapchain.formats.scenario_model import Fault
from swapchain.protocol.interfaces import NEVER, Timer
from swapchain.runtime.faults import ActiveFaults, arm, fired_in, on_links, span_of
from swapchain.runtime.node_runtime import NodeRuntime


class LocalFaults(Timer):
    def __init__(self, runtime: NodeRuntime) -> None:
        super().__init__()
        self._runtime = runtime
        self._faults: dict[int, Fault] = {}

    @property
    def armed(self) -> int:
        """After `InjectedCrash`, the fault whose moment it was."""
        return fired_in(self._runtime)

    def plan(self, faults: dict[int, Fault]) -> None:
        if faults != self._faults:
            self._faults = faults
            self.on_timer(self._runtime.clock())

    def on_timer(self, now: int) -> None:
        runtime, time = self._runtime, self._runtime.now
        holds, upcoming = ActiveFaults(runtime.node.network), NEVER
        waiting: dict[int, Fault] = {}
        for number, fault in self._faults.items():
            start, end = span_of(fault)
            if time < start:
                upcoming = min(upcoming, start)
            elif on_links(fault) and time < end:
                holds.change(time, number, fault, False)
                upcoming = min(upcoming, end)
            elif not on_links(fault):
                waiting[number] = fault
        arm(runtime, waiting)
        for neighbour in runtime.node.network.spans[runtime.me]:
            drop_outgoing, drop_incoming, slowed = holds.link(runtime.me, neighbour)
            runtime.set_link(neighbour, drop_outgoing, drop_incoming, slowed)
        runtime.cancel(self)
        if upcoming < NEVER:
            runtime.set_first_timer(self, upcoming + runtime.skew)
