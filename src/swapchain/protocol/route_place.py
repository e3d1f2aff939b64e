"""A node's place on a route: what taking or declining a booking needs to know, for a chain and a circuit alike."""

from typing import Final

from mypy_extensions import i64

from swapchain.noise import RouteNoise
from swapchain.planning.booking.calendar import demand_of
from swapchain.planning.network import Network
from swapchain.planning.timetables.stays import Stay
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import LinkPort


class RoutePlace:
    """Node 0 is the end that books. Its booking leaves `lead` before the start. `network` has its table's delays."""

    def __init__(
        self, context: NodeContext, network: Network, nodes: tuple[int, ...], lead: int, stays: list[Stay],
        emitter_stays: list[Stay], noise: RouteNoise,
    ) -> None:  # fmt: skip
        place = nodes.index(context.me)
        # Every booking reads these, so they lie together at the start of the object.
        self.demand: Final = demand_of(network, context.me, stays, emitter_stays)
        self.last: Final = place == len(nodes) - 1
        self.is_slowed: Final = len(network.extra_delays) > 0
        self.next_port: Final[LinkPort | None] = None if self.last else context.ports[nodes[place + 1]]
        self.first_load: i64 = 0  # from the start
        self.previous: Final[i64] = nodes[place - 1] if place else -1
        self.planner: Final[i64] = nodes[0]
        self.far_end: Final[i64] = nodes[0] if self.last else nodes[-1]  # at an end, the other one
        self.storage_weight: Final[float] = noise.weights[place]
        # What the table says of its pairs:
        self.grade: i64 = 0
        self.hold: i64 = 0
        self.ends_weight: Final[float] = noise.ends
        self.noise: Final = noise
        self.slowed: Final = network.extra_delays
        self.emitter_stays: Final = emitter_stays
        self.next: Final[i64] = -1 if self.last else nodes[place + 1]
        self.place: Final[i64] = place
        self.nodes: Final[tuple[int, ...]] = nodes
        # At an end: the route as it leads to the other end, and a message's delay along it.
        self.onward: tuple[int, ...] = nodes[::-1] if self.last else nodes
        self.crossing: i64 = network.crossing(self.onward) if self.last or not place else 0
        # How soon a booking that is declined here can be back, and how soon it can then start.
        back = network.crossing(nodes[place::-1]) + 2 * network.clock_error
        self.rebooking: i64 = back + network.crossing(nodes[: place + 1]) + network.margin
        self.restart: i64 = back + lead + 2

    def is_too_quick(self, network: Network) -> bool:
        """Whether it allows some link less time than that has in the network."""
        planned = {(a, b): extra for a, b, extra in self.slowed}
        return any([extra > planned.get((a, b), 0) for a, b, extra in network.slowed_along(self.nodes)])

    def is_outdated(self, network: Network) -> bool:
        """Whether this node has booked it, for other delays than those of the network."""
        return self.place == 0 and self.slowed != network.slowed_along(self.nodes)
