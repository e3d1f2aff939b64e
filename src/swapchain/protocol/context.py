"""The context of one node: the hardware, calendar, links and runtime that all of its components share."""

from typing import Final
from zlib import crc32

from mypy_extensions import i64

from swapchain.hardware.device import Device
from swapchain.hardware.trace import Trace
from swapchain.planning.booking.calendar import Calendar, MemoryDemand, slot_of
from swapchain.planning.network import Network
from swapchain.policies.custom_switch import CustomSwitch
from swapchain.policies.node_view import NodeState
from swapchain.protocol.circuit_calendar import CircuitCalendar
from swapchain.protocol.emitters import Emitters
from swapchain.protocol.identities import first_stamp
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.memory_pool import MemoryPool
from swapchain.protocol.priority_mix import PriorityMix
from swapchain.protocol.transport.link_monitor import LinkMonitor, RestartNotice


class NodeContext:
    """`boot` is when this incarnation of the node began on the cluster clock: 0 only in a folder never used before."""

    def __init__(
        self, network: Network, me: int, boot: int, runtime: Runtime, device: Device, trace: Trace
    ) -> None:
        self.network: Final = network
        self.me: Final[i64] = me
        self.boot: Final[i64] = boot
        self.runtime: Final = runtime
        self.trace: Final = trace
        self.pool: Final = MemoryPool(device, network.memories[me])
        self.emitters: Final = Emitters(network, me, runtime) if network.emitters[me] else None
        self.slot: Final[i64] = slot_of(network)
        site = network.is_endpoint[me]
        self.calendar: Final = Calendar(network.memories[me], self.slot, not site, site, network.emitters[me])
        self.circuit_calendar: Final = CircuitCalendar(
            self.calendar, network.memories[me], self.slot, network.base_timeout
        )
        self.own_switch: CustomSwitch | None = None
        self.priorities: Final = PriorityMix(network.base_timeout)
        self.ports: Final = runtime.ports()
        self.monitors = {other: LinkMonitor(runtime, network, me, other) for other in network.spans[me]}
        if boot:
            runtime.set_timer(RestartNotice(self.ports.values()), runtime.clock())
        # An identity with an earlier stamp may have been known to, or made by, an earlier incarnation of this node.
        self.first_stamp: i64 = first_stamp(boot, network.clock_error)
        # A relay gives no lease. An end's old leases are over when their halves have faded; see also `RestartWait`.
        hardware = network.scenario.hardware.at(network.scenario.nodes[me])
        longest = round((hardware.fade_ms + hardware.fade_spread_ms) * 1000)
        self.usable_from: i64 = (
            boot + longest + 2 * network.clock_error + 1 if boot and network.is_endpoint[me] else 0
        )

    def new_state(self, function: str) -> NodeState:
        """For one of a researcher's own functions, such as "policy"."""
        seed = crc32(f"{self.network.scenario.seed} {function} {self.boot}".encode())
        return NodeState(self.network.names[self.me], seed << 16 | self.me)

    def earliest(self, now: i64, demand: MemoryDemand, soonest: i64, urgent: bool, circuit: bool) -> i64:
        """The first start, from `soonest` on, at which a chain or a circuit fits."""
        if circuit:
            return self.circuit_calendar.earliest(now, demand, soonest, urgent)
        self.circuit_calendar.last_chain = now
        if self.circuit_calendar.watcher is not None:
            self.runtime.set_timer_by(self.circuit_calendar.watcher, now)
        return self.calendar.earliest(now, demand, soonest, urgent)
