"""Answers the requests on a keeper's port, each caller in a thread of its own."""

from threading import Event

from swapchain.cluster.control.api import GetStatus, HostStatus
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.recovery.copies import Copies
from swapchain.cluster.recovery.messages import Accept, GetParcel, Holdings, Promise, Read, Request, Watch
from swapchain.cluster.recovery.peers import Peers
from swapchain.cluster.recovery.voter import Voter


class KeeperServer:
    def __init__(self, life: int, voter: Voter, sources: list[Copies], peers: Peers, news: Event) -> None:
        self.ran = 0  # the last generation for which a host was started here
        self.waiting_for = ""
        self._life = life
        self._voter = voter
        self._sources = sources
        self._peers = peers
        self._news = news

    def handle(self, connection: RpcConnection) -> None:
        request: Request = connection.receive(Request)
        if isinstance(request, Watch):
            self._peers.send_reports(connection)
        elif isinstance(request, Promise):
            connection.send(self._promise(request.number))
        elif isinstance(request, Accept):
            connection.send(self._life in request.plan.lives.values() and self._voter.accept(request.plan))
        elif isinstance(request, GetParcel | Read):
            self._send_parcel(connection, request)
        elif isinstance(request, GetStatus):  # while this machine has no host to answer
            kept = self._voter.votes.age()[2]
            connection.send(HostStatus("gathering", kept, 0.0, 0, 0, 0, 0, 0, 0.0, self.waiting_for))
        else:
            connection.send(self._voter.votes.plan)
        self._news.set()

    def _promise(self, number: int) -> Holdings | None:
        if (votes := self._voter.promise(number)) is None:
            return None
        parcels = {
            key: parcel
            for copies in self._sources
            for key, parcel in copies.held.items()
            if copies.is_whole(parcel)
        }
        held = [(parcel.saved, parcel.rank, list(parcel.nodes)) for parcel in parcels.values()]
        return Holdings(self._life, votes, self.ran == votes.age()[0], held)

    def _send_parcel(self, connection: RpcConnection, request: GetParcel | Read) -> None:
        for copies in self._sources:
            if parcel := copies.held.get((request.saved, request.rank)):
                if isinstance(request, GetParcel):
                    return connection.send(parcel)
                for piece in copies.read(request.extents):
                    connection.send(piece)
                return None
        raise ConnectionAbortedError
