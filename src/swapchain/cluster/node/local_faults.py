"""The faults that a node carries out on itself, at their exact times: those on its links, and those with a `when`.

It is also told of those that will kill or pause it, since they may catch a write under way.
"""

from mypy_extensions import i64

from swapchain.cluster.node.runtime import SocketRuntime
from swapchain.formats.scenario_model import Fault
from swapchain.protocol.interfaces import NEVER, Timer
from swapchain.runtime.faults import ActiveFaults, arm, fired_in, on_links, span_of


class LocalFaults(Timer):
    def __init__(self, runtime: SocketRuntime) -> None:
        super().__init__()
        self._runtime = runtime
        self._faults: dict[int, Fault] = {}
        self._seen = 0  # all that begins or ends by this time has been carried out

    @property
    def armed(self) -> int:
        """After `InjectedCrash`, the fault whose moment it was."""
        return fired_in(self._runtime)

    def plan(self, faults: dict[int, Fault]) -> None:
        if faults != self._faults:
            self._faults, self._seen = faults, self._runtime.now
            self.on_timer(self._runtime.clock())

    def catch_up(self) -> None:
        """What has begun or ended during a pause comes before all that the node is late with."""
        if self.due <= self._runtime.clock():
            self.on_timer(self._runtime.clock())

    def on_timer(self, now: i64) -> None:
        runtime, time = self._runtime, self._runtime.now
        holds, upcoming, threatened = ActiveFaults(runtime.node.network), NEVER, NEVER
        waiting: dict[int, Fault] = {}
        for number, fault in self._faults.items():
            start, end = span_of(fault)
            if time < start:
                upcoming = min(upcoming, start)
            elif fault.when:
                waiting[number] = fault
            elif on_links(fault):
                if time < end:
                    holds.change(time, number, fault, False)
                    upcoming = min(upcoming, end)
                if fault.do != "slow" and self._seen < start < end:
                    for sender, receiver in holds.links_of(fault):
                        if receiver == runtime.me:
                            runtime.lose_from(sender, start)
            if fault.when or (time < start and not on_links(fault)):
                threatened = min(threatened, start)
        self._seen = time
        arm(runtime, waiting)
        for neighbour in runtime.node.network.spans[runtime.me]:
            drop_outgoing, drop_incoming, slowed = holds.link(runtime.me, neighbour)
            runtime.set_link(neighbour, drop_outgoing, drop_incoming, slowed)
        runtime.expect_faults(threatened)
        runtime.cancel(self)
        if upcoming < NEVER:
            runtime.set_first_timer(self, upcoming + runtime.skew)
