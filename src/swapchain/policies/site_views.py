"""What a site shows to `admit`, `queue` and `route`. Times are microseconds."""

from collections import defaultdict
from collections.abc import Callable
from typing import Final, NamedTuple

from swapchain.policies.node_view import NodeView


class SeenRequest(NamedTuple):
    id: int
    key: str
    src: str
    dst: str
    kind: str
    pairs: int
    delivered: int
    priority: float
    submitted: int
    deadline: int


class AdmitView(NodeView):
    def __init__(
        self, now: int, seed: int, request: SeenRequest, pair_time: float, backlog: int, price: float,
        open_requests: Callable[[], list[SeenRequest]],
    ) -> None:  # fmt: skip
        super().__init__(now, seed)
        self.request: Final = request
        self.pair_time: Final = pair_time  # that one pair takes on its idle route
        self.backlog: Final = backlog  # for how long pairs have lately waited to be booked, at either end
        self.price: Final = price  # summed over the route's nodes
        self._open_requests: Final = open_requests

    @property
    def open(self) -> list[SeenRequest]:
        """The site's accepted requests that have not ended, with all its peers. The oldest is first."""
        return self._open_requests()[:]


class QueueView(NodeView):
    def __init__(self, now: int, seed: int, waiting: list[SeenRequest]) -> None:
        super().__init__(now, seed)
        self.waiting: Final = waiting  # in the order of the built-in rule


class RouteView(NodeView):
    def __init__(
        self, now: int, seed: int, prices: dict[str, float], waits: dict[tuple[str, ...], int]
    ) -> None:
        super().__init__(now, seed)
        self.prices: Final = defaultdict(float, prices)  # by node, as the site has heard them
        self.waits: Final = defaultdict(int, waits)  # for room on each route that it has lately booked
