"""What each node's memory time costs, as a multiple of its cost in a first plan, which knows nothing of the load."""

from typing import Final

_IDLE_RELAY: Final = 0.2
_IDLE_SITE: Final = 0.5  # a client waits for as long as its site keeps the half


class Prices:
    def __init__(self, is_endpoint: list[bool]) -> None:
        self.surcharges: Final[dict[int, float]] = {}  # over the price of an idle node
        self._is_endpoint: Final = is_endpoint

    def of(self, node: int) -> float:
        return (_IDLE_SITE if self._is_endpoint[node] else _IDLE_RELAY) + self.surcharges.get(node, 0.0)
