"""What a need requires of a route, and the routes that could meet that."""

from typing import Final

from swapchain.formats.entries import CONFIRMED, LEASED, MEASURED
from swapchain.planning.circuits.timing import FOREVER
from swapchain.planning.need import Need
from swapchain.planning.network import Avoid, Network, Path
from swapchain.planning.prices import Prices
from swapchain.planning.routes.custom_route import CustomRoute
from swapchain.planning.routes.router import Router
from swapchain.planning.timetables.timing import Requirements


def _grade(need: Need) -> int:
    return MEASURED if need.measure else LEASED if need.leased else CONFIRMED


class Reach:
    def __init__(self, network: Network, router: Router, own_route: CustomRoute | None) -> None:
        self.network: Final = network
        self.router: Final = router
        self.own_route: Final = own_route

    def requirements(self, src: int, dst: int, need: Need, avoid: Avoid, slack: int) -> Requirements:
        messages = self.router.round_trip(src, dst, avoid)
        hops = self.router.message_hops(src, dst, avoid) if self.network.jitter else (0, 0)
        return Requirements(_grade(need), need.hold, messages, slack, need.min_fidelity, need.within, hops)

    def possible(self, src: int, dst: int, requirements: Requirements, avoid: Avoid) -> list[Path]:
        """Each end's lease has to cross the route, and the other end's confirm to come back, before the hold."""
        if self.own_route is not None:
            return self.own_route.paths(src, dst, avoid, self.network.window)
        network, first, last = self.network, FOREVER, FOREVER
        if requirements.grade != MEASURED:
            first, last = network.lifetimes[src], network.lifetimes[dst]
        held = requirements.hold + 5 * network.clock_error
        out, back = first - held - requirements.confirms[1], last - held - requirements.confirms[0]
        if requirements.within:  # the booking goes one way, and then a lease the other
            time = requirements.within - held - min(requirements.confirms)
            out, back = min(out, time - requirements.messages[1]), min(back, time - requirements.messages[0])
        return self.router.possible(src, dst, (out, back), avoid)

    def cheapest_path(self, path: Path, scale: float, prices: Prices, avoid: Avoid) -> Path:
        """Between the same sites. `scale` turns a surcharge into a share of a link's cost."""
        if self.own_route is not None:
            return ()
        memories = self.network.memories
        shares = {node: scale * extra / memories[node] for node, extra in prices.surcharges.items()}
        return self.router.cheapest(path[0], path[-1], shares, avoid)
