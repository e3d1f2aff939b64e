"""One node's row of a timetable, unpacked once and used for every chain on that route."""

from typing import Final

from mypy_extensions import i64

from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.planning.network import Network
from swapchain.planning.stays import LinkUse, expected_stays, link_uses
from swapchain.planning.timetable import Timetable
from swapchain.protocol.calendar import Claims
from swapchain.protocol.kit import Kit
from swapchain.protocol.spares import leases_meet


class Leg:
    """The row's part in one link."""

    def __init__(self, kit: Kit, table: Timetable, place: int, use: LinkUse) -> None:
        network, link, tries = kit.network, use.link, table.tries[use.link]
        neighbour = use.span.far
        self.port: Final = kit.ports[neighbour]
        self.fibre: Final = kit.bank.device.fibres[neighbour]
        self.load: i64 = table.loads[link]
        self.rounds: i64 = tries.rounds
        self.period: i64 = tries.period
        self.width: i64 = tries.width
        self.first_width: i64 = tries.first_width()
        self.firm: i64 = use.firm
        self.late: i64 = tries.late
        self.herald: i64 = use.herald
        self.timeout = self.herald + network.grace
        self.lifetime: i64 = network.lifetime
        # A `measure` pair's end leases the bit that it has measured, so it waits for the herald.
        self.may_ride: bool = place in (0, len(table.tries)) and table.grade != MEASURED
        self.gate: bool = place == table.gates[0 if link < place else 1]


class Row:
    """`behind` is the leg towards the planner and `ahead` the other. At an end, both are its one leg."""

    # Declared here, these lie next to the other fields that a relay reads for each chain.
    claims: Claims
    most_stored: i64
    notice: i64
    to_ends: i64

    def __init__(self, kit: Kit, table: Timetable) -> None:
        place, hops = table.nodes.index(kit.me), len(table.tries)
        uses = link_uses(kit.network, table, place)
        legs = [Leg(kit, table, place, use) for use in uses]
        self.behind: Final = legs[0]
        self.ahead: Final = legs[-1]
        self.previous: i64 = table.nodes[place - 1] if place else -1
        self.planner: i64 = table.nodes[0]
        self.last: bool = place == hops
        self.first_load: i64 = min([leg.load for leg in legs])
        self.swap: i64 = table.ready[place] if table.wait_to_swap else 0
        self.place: int = place
        self.nodes: tuple[int, ...] = table.nodes
        # At an end: the route as it leads to the other end, and a message's delay along it.
        self.onward: tuple[int, ...] = table.nodes[::-1] if self.last else table.nodes
        self.crossing = kit.network.crossing(self.onward) if len(legs) == 1 else 0
        self.spare_loop = spare_loop(table, self.last) if len(legs) == 1 else ()
        # The route of a second commit is written from the planner on, so that the planner hears of a dead link on it.
        self.spares = [table.nodes[:place] + spare for spare in table.spares if spare[0] == kit.me]
        # How soon a booking that is declined here can be back, and how soon its chain can then start.
        back = kit.network.crossing(table.nodes[place::-1]) + 2 * kit.network.error
        self.rebooking: int = back + kit.network.crossing(table.nodes[: place + 1]) + kit.network.margin
        self.restart: int = back + table.lead + 2
        self.ready: int = table.ready[place]
        self.grade: int = table.grade
        self.strict: bool = table.strict
        self.may_fall_back: bool = table.grade == CONFIRMED and not table.strict  # to `leased`
        self.opens: int = table.opens
        self.eager: bool = table.grade == MEASURED or kit.network.greedy  # it opens as soon as it can
        # A greedy timetable allows for tries until the memories fade, but most chains are done far sooner.
        self.takes: int = 0 if kit.network.greedy else table.opens
        self.delay: int = table.delay
        # An end queries when late rounds can no longer explain the silence, but leaves half the time for queries.
        querying = table.expires - table.opens - table.hold - 2 * self.crossing
        self.patience: int = kit.network.margin + min(table.delay, max(querying // 2, 0))
        self.hold: int = table.hold
        self.expires: int = table.expires
        self.werner: float = table.werner
        # Halves that were stored for longer, added up, could leave the pair below the fidelity that was asked for.
        self.most_stored = table.planned_storage(place) + table.leeway
        # How long before the expiry the window closes. A measured half has no memory to outlast.
        self.closes_early: int = 0 if table.grade == MEASURED else kit.network.error
        # A deadline can end a greedy lease before the timetable does. The node must act `notice` before the expiry.
        self.to_open = _time_to_open(kit.network, table, place) if kit.network.greedy else 0
        self.notice = self.to_open + max(self.hold, 1) + self.closes_early if kit.network.greedy else 0
        # How long before the expiry a lease must pass a relay, to reach the further end while the window is open.
        # A lease that is on time may seem two clock errors late here, which uses up what the timetable allows for them.
        further = max(kit.network.crossing(table.nodes[place:]), kit.network.crossing(table.nodes[place::-1]))
        self.to_ends = further + self.closes_early
        self.claims = Claims(
            kit.slot, [] if kit.network.greedy else expected_stays(kit.network, table, place, uses)
        )


def spare_loop(table: Timetable, last: bool) -> tuple[int, ...]:
    """From an end along the chain, and back by the second route of its commit. Empty if there is none."""
    nodes = table.nodes[::-1] if last else table.nodes
    loops = [nodes[: nodes.index(spare[0])] + spare for spare in table.spares if spare[-1] == nodes[0]]
    return loops[0] if loops else ()


def _time_to_open(network: Network, table: Timetable, place: int) -> int:
    """How long after a node's lease or swap the pair can open at both ends, if no other node is later."""
    nodes, longest = table.nodes, 0
    for gate in table.gates:
        delay = network.crossing(nodes[place : gate + 1] if place <= gate else nodes[gate : place + 1][::-1])
        longest = max(longest, delay + table.opens - leases_meet(network, table, gate))
    return longest
