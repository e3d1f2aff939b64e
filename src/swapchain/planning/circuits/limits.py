"""The times that follow from a circuit's table for one of its nodes."""

from math import log
from typing import Final

from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.planning.circuits.table import CircuitTable
from swapchain.planning.network import Network

_ANY_STORAGE: Final = float(1 << 50)


class Limits:
    """Node 0 is the sequencer."""

    def __init__(self, network: Network, table: CircuitTable, place: int) -> None:
        nodes, measured = table.nodes, table.grade == MEASURED
        self.hold: Final[int] = 1 if measured else table.hold
        # A pair's halves may be stored for so long, added up, before it falls to the fidelity that was asked for.
        spare = log(table.werner / table.min_werner) if table.min_werner > 0 < table.werner else _ANY_STORAGE
        self.most_stored: Final = int(min(spare * network.coherence, _ANY_STORAGE))
        self.longest_lease: Final = network.lifetime - 3 * network.clock_error - 1  # from the load
        self.to_sequencer: Final = network.crossing(nodes[place::-1])
        self.to_follower: Final = network.crossing(nodes[place:])
        self.round_trip: Final = network.crossing(nodes) + network.crossing(nodes[::-1])
        # Whether an end's half lasts, and keeps its fidelity, through a handshake and as long again, or all the swaps.
        lasts = min(self.longest_lease, self.most_stored // 4)
        spent = self.round_trip + self.hold
        swapping: int = table.drain + 6 * network.clock_error  # from the first load until the last swap
        # The follower's link may start long after the sequencer's, and its lease then has to come back.
        last = table.links[-1]
        far_lease: int = last.start - table.links[0].start + last.period + network.crossing(nodes[::-1])
        self.has_time: Final[bool] = measured or spent + max(max(spent, swapping), far_lease) <= lasts
        # How long before a lease expires this node must swap or lease, for a pair that is worth its partners.
        out, back = table.confirms if table.grade == CONFIRMED and (table.strict or self.has_time) else (0, 0)
        self.notice: Final[int] = (
            max(self.to_sequencer + out, self.to_follower + back) + self.hold + 3 * network.clock_error
        )
