"""What a node does for its host: it obeys orders, and posts its counters on the board."""

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.cluster import board
from swapchain.cluster.node.outside_clients import OutsideClients
from swapchain.cluster.orders import Channel, Faults, Refusals, StopAsking
from swapchain.cluster.saboteur import Saboteur
from swapchain.engines.station import Station


class HostLink:
    """The node's counters are those from `slot` on."""

    def __init__(self, station: Station, channel: Channel, counters: vec[i64], slot: int) -> None:
        self.saboteur = Saboteur(station)
        self.clients: OutsideClients | None = None
        self._station = station
        self._channel = channel
        self._counters = counters
        self._slot: i64 = slot
        self._obeyed: i64 = 0
        self._reasons = 0

    def has_orders(self) -> bool:
        return self._counters[self._slot + board.ORDERS] > self._obeyed

    def obey(self) -> None:
        while self.has_orders():
            order = self._channel.receive()
            self._obeyed += 1
            if isinstance(order, Faults):
                self.saboteur.plan(order.faults)
            elif isinstance(order, StopAsking) and self._station.site is not None:
                self._station.site.load.stop()
                if self.clients is not None:
                    self.clients.cancel_soon()

    def report(self) -> None:
        station, counters, slot = self._station, self._counters, self._slot
        counters[slot + board.MESSAGES], counters[slot + board.LATE] = station.messages, station.late_messages
        in_use: i64 = station.node.kit.bank.in_use()
        counters[slot + board.MEMORIES] += 1000 * in_use - counters[slot + board.MEMORIES] >> 4
        if (site := station.site) is not None:
            counters[slot + board.DELIVERED] = site.delivered_requests
            if len(site.refusal_notes) > self._reasons:
                self._reasons = len(site.refusal_notes)
                self._channel.send(Refusals(site.refusal_notes))
        if counters[slot + board.ASK_SETTLED]:
            counters[slot + board.SETTLED] = int(station.settled())
