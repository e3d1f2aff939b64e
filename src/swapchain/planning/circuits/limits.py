"""The times that follow from a circuit's table for one of its nodes."""

from typing import Final

from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.noise import PairState, RouteNoise, unweighed
from swapchain.planning.circuits.table import CircuitTable
from swapchain.planning.network import Network

_ANY_STORAGE: Final = float(1 << 50)


def table_noise(network: Network, table: CircuitTable) -> RouteNoise:
    x, y, z = table.state
    return RouteNoise(PairState(x, y, z), [network.noise[node] for node in table.nodes])


def storage_limit(noise: RouteNoise, min_werner: float) -> int:
    return int(min(noise.most_stored(min_werner), _ANY_STORAGE))


class Limits:
    """Node 0 is the sequencer."""

    def __init__(self, network: Network, table: CircuitTable, place: int) -> None:
        nodes, measured = table.nodes, table.grade == MEASURED
        self.hold: Final[int] = 1 if measured else table.hold
        self.noise: Final = table_noise(network, table)
        # A pair's halves may be stored for so long, weighed and added up, before it falls to the fidelity asked for.
        # Only the ends can tell that of a purified pair.
        self.most_stored: Final = storage_limit(self.noise, 0.0 if table.stages else table.min_werner)
        lifetimes = table.lifetimes or tuple([network.lifetimes[node] for node in nodes])
        self.lifetime: Final[int] = lifetimes[place]
        ends_last: int = min(lifetimes[0], lifetimes[-1])
        self.longest_lease: Final = ends_last - 3 * network.clock_error - 1  # from the load
        self.to_sequencer: Final = network.crossing(nodes[place::-1])
        self.to_follower: Final = network.crossing(nodes[place:])
        self.round_trip: Final = network.crossing(nodes) + network.crossing(nodes[::-1])
        # Whether an end's half lasts, and keeps its fidelity, through a handshake and as long again, or all the swaps.
        lasts = min(self.longest_lease, unweighed(self.most_stored // 2, self.noise.ends))
        spent = self.round_trip + self.hold
        swapping: int = table.drain + 6 * network.clock_error  # from the first load until the last swap
        swapping += table.drain if table.stages else 0  # rounds of purification wait long for each other
        # The follower's link may start long after the sequencer's, and its lease then has to come back.
        last = table.links[-1]
        far_lease: int = last.start - table.links[0].start + last.period + network.crossing(nodes[::-1])
        can_wait = spent + max(max(spent, swapping), far_lease) <= lasts
        self.has_time: Final[bool] = measured or (can_wait and not table.hasty)
        self.swap_time: Final = network.swap_times[nodes[place]] if 0 < place < len(nodes) - 1 else 0
        # How long before a lease expires this node must begin a swap or lease, for a pair that is worth its partners.
        out, back = table.confirms if table.grade == CONFIRMED else (0, 0)
        self.notice: Final[int] = (
            max(self.to_sequencer + out, self.to_follower + back)
            + self.hold
            + 3 * network.clock_error
            + self.swap_time
        )
