"""Shows a researcher's own routing rule what one site has heard of the load."""

from typing import Final

from swapchain.planning.network import Avoid, Path
from swapchain.planning.prices import Prices
from swapchain.planning.routes.custom_route import CustomRoute
from swapchain.planning.schedule import Window
from swapchain.protocol.context import NodeContext


class RouteRule:
    def __init__(self, context: NodeContext, rule: CustomRoute, prices: Prices) -> None:
        self._me: Final = context.me
        self._rule: Final = rule
        self._surcharges: Final = prices.surcharges
        self._state: Final = context.new_state("route")

    def paths(self, now: int, peer: int, avoid: Avoid, waits: dict[Path, int], window: Window) -> list[Path]:
        return self._rule.paths_now(self._state, now, self._me, peer, avoid, self._surcharges, waits, window)
