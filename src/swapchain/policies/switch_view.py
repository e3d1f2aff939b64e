"""What a node knows of the pairs that its links have made for themselves, and of the circuits that want them."""

from collections.abc import Callable, Iterable
from typing import Final

from swapchain.policies.actions import Action
from swapchain.policies.node_view import NodeView
from swapchain.policies.view import Segment


class Demand:
    """A circuit's wish for one half on each of its `links`. Times are microseconds."""

    def __init__(
        self, key: int, ends: tuple[str, str], links: tuple[str, ...], pairs: int, room: int, priority: float,
        weight: float, waited: int, idle: int, pair_time: int,
    ) -> None:  # fmt: skip
        self.key: Final = key  # its place in the view
        self.ends: Final = ends
        self.links: Final = links  # by the neighbours' names
        self.pairs: Final = pairs  # that wait at its sequencer, as far as the node has heard
        self.room: Final = room  # for so many claims
        self.priority: Final = priority  # of the request whose turn it is
        self.weight: Final = weight  # its requests' priorities, added up as it was booked
        self.waited: Final = waited  # the oldest of those requests
        self.idle: Final = idle  # since the node last claimed on these links for these sites
        self.pair_time: Final = pair_time  # for one pair, if the circuit had its route to itself


class SwitchView(NodeView):
    def __init__(
        self, halves: dict[str, list[Segment]], demands: list[Demand], now: int = 0, seed: int = 0
    ) -> None:
        super().__init__(now, seed)
        self.halves: Final = halves  # that the node may claim, by neighbour and oldest first
        self.demands: Final = demands


class Claim(Action):
    """Give a circuit a half on each of the demand's links: the one that is named, or else the oldest."""

    def __init__(self, demand: Demand, halves: Iterable[Segment] = ()) -> None:
        self.demand: Final = demand
        self.halves: Final = tuple(halves)


Switch = Callable[[SwitchView], Iterable[Action]]
