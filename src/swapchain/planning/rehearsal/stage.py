"""What a rehearsal's chains share: a clock, and each node's calendar and free memories."""

from collections.abc import Callable
from heapq import heappop, heappush
from typing import Final

from swapchain.planning.booking.calendar import Calendar, demand_of, slot_of
from swapchain.planning.booking.held_starts import HeldStarts
from swapchain.planning.booking.shortage import Shortage
from swapchain.planning.draws import Draws
from swapchain.planning.network import Network
from swapchain.planning.timetables.plan import Plan
from swapchain.planning.timetables.stays import emitter_stays, expected_stays, link_uses
from swapchain.planning.timetables.table import Timetable


class Place:
    """One node of the route."""

    def __init__(self, network: Network, table: Timetable, at: int) -> None:
        node = table.nodes[at]
        slot, site = slot_of(network), network.is_endpoint[node]
        self.site: Final = at in (0, len(table.tries))  # one that relays counts as a relay
        self.uses: Final = link_uses(network, table, at)
        stays = expected_stays(network, table, at, self.uses)
        self.demand: Final = demand_of(network, node, stays, emitter_stays(network, self.uses))
        self.calendar: Final = Calendar(network.memories[node], slot, not site, site, network.emitters[node])
        self.held: Final = HeldStarts(self.calendar)
        self.free = network.memories[node]
        self.from_first: Final = network.crossing(table.nodes[: at + 1])
        self.to_first: Final = network.crossing(table.nodes[at::-1])
        self._emitters: Final = network.emitters[node]
        self._tries: Final[list[int]] = []  # a heap of when each busy emitter comes free

    def most_tries(self, now: int) -> int:
        """Each needs a memory and an emitter."""
        while self._tries and self._tries[0] <= now:
            heappop(self._tries)
        return min(self.free, self._emitters - len(self._tries)) if self._emitters else self.free

    def emit(self, tries: int, until: int) -> None:
        for _ in range(tries if self._emitters else 0):
            heappush(self._tries, until)


class Stage:
    def __init__(self, network: Network, plan: Plan) -> None:
        table = plan.table
        self.plan: Final = plan
        self.network: Final = network
        self.table: Final = table
        self.slot: Final = slot_of(network)
        self.places: Final = [Place(network, table, at) for at in range(len(table.nodes))]
        self.shortage: Final = Shortage(table.tries[0].period)
        self.draws: Final = Draws(0)
        self.now = 0
        self.events = 0
        self._due: Final[list[tuple[int, int, Callable[[int], None], int]]] = []

    def at(self, time: int, act: Callable[[int], None], argument: int = 0) -> None:
        self.events += 1
        heappush(self._due, (max(time, self.now), self.events, act, argument))

    def step(self) -> None:
        self.now, _, act, argument = heappop(self._due)
        act(argument)

    def clear(self) -> None:
        """What is still due refers back to the stage, and a node has no garbage collector."""
        self._due.clear()

    def delay(self, source: int, target: int) -> int:
        first, second = self.places[source], self.places[target]
        return second.from_first - first.from_first if source < target else first.to_first - second.to_first
