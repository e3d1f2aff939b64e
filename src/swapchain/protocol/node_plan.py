"""A node plan: what a timetable asks of one node, unpacked once and used for every chain on that route."""

from typing import Final, final

from mypy_extensions import i64

from swapchain.formats.entries import LEASED, MEASURED
from swapchain.noise import RouteNoise
from swapchain.planning.booking.shortage import Shortage
from swapchain.planning.network import Network
from swapchain.planning.timetables.stays import (
    LinkUse,
    emitter_stays,
    expected_stays,
    first_width,
    link_uses,
    most_storage,
)
from swapchain.planning.timetables.table import Timetable
from swapchain.protocol.context import NodeContext
from swapchain.protocol.route_place import RoutePlace

_RARELY: Final = 0.2  # a chance. A better link's failed tries are too few to be worth summing up


@final
class LinkPlan:
    """What the timetable asks of the node on one link."""

    def __init__(
        self, context: NodeContext, table: Timetable, place: int, use: LinkUse, noise: RouteNoise
    ) -> None:
        network, link, tries = context.network, use.link, table.tries[use.link]
        neighbour = use.span.far
        self.port: Final = context.ports[neighbour]
        self.quantum_link: Final = context.pool.device.quantum_links[neighbour]
        self.shortage: Final = Shortage(tries.period) if len(table.tries) == 1 else None
        self.load: i64 = table.loads[link]
        self.far_weight: float = noise.weights[
            link if link < place else link + 1
        ]  # of the neighbour's storage
        self.rarely_works: bool = use.span.success < _RARELY
        # A `measure` pair's end leases the bit that it has measured, so it waits for the herald.
        self.may_ride: bool = place in (0, len(table.tries)) and table.grade != MEASURED
        self.commit_point: bool = place == table.commit_points[0 if link < place else 1]
        # From the first commit point on, the end behind may have its commit. A `leased` pair has no confirm to
        # stand in for the other's, and often no time for a query.
        commits = place <= table.commit_points[1] if link < place else place >= table.commit_points[0]
        self.decisive: bool = commits and table.grade == LEASED
        self.width: i64 = tries.width
        self.first_width: i64 = first_width(tries)
        self.firm: i64 = use.firm
        self.try_time: i64 = use.span.try_time
        self.herald: i64 = use.herald
        self.timeout: i64 = use.herald + network.late_after
        # A first round that works reads none of the rest.
        self.rounds: i64 = tries.rounds
        self.period: i64 = tries.period
        self.late: i64 = tries.late
        self.emitter_time: i64 = use.span.emitter_time()


@final
class NodePlan(RoutePlace):
    """`upstream` is the link towards the planner and `downstream` the other. At an end, both are its one link."""

    # Declared here, these lie next to the other fields that a relay reads for each chain.
    most_stored: i64
    to_ends: i64
    has_second_routes: bool

    def __init__(self, context: NodeContext, table: Timetable) -> None:
        network, place = (
            context.network.during(table.window).slowed(table.slowed),
            table.nodes.index(context.me),
        )
        uses = link_uses(network, table, place)
        stays = expected_stays(network, table, place, uses)
        super().__init__(
            context,
            network,
            table.nodes,
            table.lead,
            stays,
            emitter_stays(network, uses),
            network.route_noise(table.nodes),
        )
        link_plans = [LinkPlan(context, table, place, use, self.noise) for use in uses]
        self.upstream: Final = link_plans[0]
        self.downstream: Final = link_plans[-1]
        self.first_load = min(self.upstream.load, self.downstream.load)
        self.swap: i64 = table.ready[place] if table.wait_to_swap else 0
        self.swap_time: i64 = network.swap_times[context.me]
        self.lifetime: i64 = network.lifetimes[context.me]
        self.second_route_loop = second_route_loop(table, self.last) if len(link_plans) == 1 else ()
        # The route of a second commit is written from the planner on, so that the planner hears of a broken link on it.
        self.second_routes = [
            table.nodes[:place] + each for each in table.second_routes if each[0] == context.me
        ]
        self.has_second_routes = bool(self.second_routes)
        self.ready: i64 = table.ready[place]
        self.grade = table.grade
        self.opens: i64 = table.opens
        self.delay: i64 = table.delay
        # An end queries when late rounds can no longer explain the silence, but leaves half the time for queries.
        querying = table.expires - table.opens - table.hold - 2 * self.crossing
        self.patience: i64 = context.network.margin + min(table.delay, max(querying // 2, 0))
        self.confirm_after: i64 = _confirm_after(network, table, self.last) if len(link_plans) == 1 else 0
        self.hold = table.hold
        self.expires: i64 = table.expires
        self.most_stored = most_storage(table, place, self.storage_weight)
        # How long before the expiry the window closes. A measured half has no memory to outlast.
        self.closes_early: i64 = 0 if table.grade == MEASURED else context.network.clock_error
        # How long before the expiry a lease must pass a relay, to reach the further end while the window is open.
        # A lease that is on time may seem two clock errors late here, which uses up what the timetable allows for them.
        further = max(network.crossing(table.nodes[place:]), network.crossing(table.nodes[place::-1]))
        self.to_ends = further + self.closes_early


def _confirm_after(network: Network, table: Timetable, last: bool) -> int:
    """How long after an end's commit the other's confirm has come, however late the leases met."""
    nodes = table.nodes[::-1] if last else table.nodes
    met = nodes.index(table.nodes[table.commit_points[int(last)]])
    later = network.crossing(nodes[met:]) - network.crossing(nodes[met::-1]) + met * network.jitter
    return later + network.crossing(nodes[::-1])


def second_route_loop(table: Timetable, last: bool) -> tuple[int, ...]:
    """From an end along the chain, and back by the second route of its commit. Empty if there is none."""
    nodes = table.nodes[::-1] if last else table.nodes
    loops = [
        nodes[: nodes.index(second_route[0])] + second_route
        for second_route in table.second_routes
        if second_route[-1] == nodes[0]
    ]
    return loops[0] if loops else ()
