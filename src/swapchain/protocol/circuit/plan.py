"""What a circuit's table asks of one node, unpacked once and used for every circuit with that table."""

from math import log
from typing import Final

from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.planning.circuits.plan import circuit_stays
from swapchain.planning.circuits.table import CircuitTable
from swapchain.protocol.context import NodeContext
from swapchain.protocol.route_place import RoutePlace

_ANY_STORAGE: Final = float(1 << 50)


class SidePlan:
    """What the table asks of the node on the link to the place `far`."""

    def __init__(self, context: NodeContext, table: CircuitTable, place: int, far: int) -> None:
        network, link, neighbour = context.network, table.links[min(place, far)], table.nodes[far]
        self.far: Final = far
        self.port: Final = context.ports[neighbour]
        self.quantum_link: Final = context.pool.device.quantum_links[neighbour]
        self.period: int = link.period
        self.width: int = link.width
        self.start: int = link.start
        self.end: int = link.start + table.length
        self.memories: int = link.left if place < far else link.right
        # How long after a load the other side's herald has come, at the latest.
        self.herald: int = (
            network.spans[context.me][neighbour].back + network.jitter + 2 * network.clock_error
        )
        # By the number of links, less one: the Werner value of a segment on this side, before any storage.
        self.werners: Final[list[float]] = []
        for span in network.along(table.nodes[place:] if place < far else table.nodes[place::-1]):
            self.werners.append(span.werner * (self.werners[-1] if self.werners else 1.0))


class CircuitNodePlan(RoutePlace):
    """Node 0 is the sequencer. `sides` has the link towards it first."""

    def __init__(self, context: NodeContext, table: CircuitTable) -> None:
        network, nodes = context.network, table.nodes
        place = nodes.index(context.me)
        super().__init__(context, nodes, table.lead, [] if network.greedy else circuit_stays(table, place))
        self.hops: Final = len(nodes) - 1
        self.sides: Final = [
            SidePlan(context, table, place, far) for far in (place - 1, place + 1) if 0 <= far <= self.hops
        ]
        # Its memories must be ready before the first tick.
        self.first_load = min([side.start for side in self.sides]) - 1
        self.memories: int = table.memories(place)
        self.reach: tuple[int, int] = table.reaches[place]
        self.cutoff: int = table.cutoff
        self.grade: int = table.grade
        self.measured: bool = table.grade == MEASURED
        self.strict: bool = table.strict
        self.hold: int = 1 if self.measured else table.hold
        self.confirms: tuple[int, int] = table.confirms
        self.werner: float = table.werner
        # A pair's halves may be stored for so long, added up, before it falls to the fidelity that was asked for.
        spare = log(table.werner / table.min_werner) if table.min_werner > 0 < table.werner else _ANY_STORAGE
        self.most_stored: int = int(min(spare * network.coherence, _ANY_STORAGE))
        self.longest_lease: int = network.lifetime - 3 * network.clock_error - 1  # from the load
        self.to_sequencer: int = network.crossing(nodes[place::-1])
        self.to_follower: int = network.crossing(nodes[place:])
        self.round_trip: int = network.crossing(nodes) + network.crossing(nodes[::-1])
        # Whether an end's half lasts, and keeps its fidelity, through a handshake and as long again, or all the swaps.
        lasts = min(self.longest_lease, self.most_stored // 4)
        spent = self.round_trip + self.hold
        swapping = table.drain + 6 * network.clock_error  # from the first load until the last swap
        self.has_time: bool = self.measured or spent + max(spent, swapping) <= lasts
        # How long before a lease expires this node must swap or lease, for a pair that is worth its partners.
        out, back = table.confirms if table.grade == CONFIRMED and (self.strict or self.has_time) else (0, 0)
        self.notice: int = (
            max(self.to_sequencer + out, self.to_follower + back) + self.hold + 3 * network.clock_error
        )
        # At an end: how long the other end's confirm takes.
        way_back = self.round_trip - self.crossing
        self.confirm_delay: int = (
            table.confirms[0 if self.last else 1] if self.grade == CONFIRMED else way_back
        )
        self.length: int = table.length + max([link.start for link in table.links])
        self.lending: int = table.lending
        # How long after the last tick the node still swaps or leases. An end waits for the last swap's result.
        self.drain: int = table.drain + (way_back + 2 * network.clock_error if len(self.sides) == 1 else 0)
        # How long after the last tick every lease is over. Until then, relays pass results on.
        self.horizon: int = table.drain + 2 * self.round_trip + self.hold + network.longest_tail
