"""Carries the links between this machine and the others: one connection each way for each pair of machines.

An `Exchange` has the batches that nodes have sent, and then the bounds of all those links. A machine that falls
silent is waited for only so long. When it is back, whichever is behind skips to the other's time, as after a pause.
"""

import struct
from collections.abc import Callable
from contextlib import closing, suppress
from threading import Event, Lock, Thread
from time import monotonic, sleep
from typing import Final

from msgspec import Struct

from swapchain.cluster import _native
from swapchain.cluster.clock.bounds import Bounds
from swapchain.cluster.control import CarryLinks
from swapchain.cluster.line import Address, Line
from swapchain.cluster.net.inboxes import Inboxes, try_send
from swapchain.protocol.ports import NEVER

# All in wall seconds.
_PATIENCE: Final = 15.0  # going on without a machine changes a run's figures
_LIVE_PATIENCE: Final = 1.0  # outside clients are waiting
_TIMEOUT: Final = 1.0  # of a connection
_HEARTBEAT: Final = 0.05
_TRAILER: Final = struct.Struct(
    "<qq"
)  # of a batch in the bridge's inbox: its link here, and its first due time


class Exchange(Struct, array_like=True):
    """Two machines number the links between them alike."""

    batches: list[tuple[int, int, bytes]]  # the link, and the first due time
    untils: list[int]
    skip_to: int  # the sender went on alone until then


class _Peer:
    def __init__(self, rank: int, links: list[int]) -> None:
        self.rank = rank
        self.links = links  # by the bridge's numbers
        self.line: Line | None = None  # ours, for sending
        self.needs_line = Event()
        self.speaker: Line | None = None  # theirs
        self.lock = Lock()  # for what comes in
        self.heard = 0.0
        self.silent = False
        self.broken = False  # something may have been lost since `take_outages` last looked
        self.skip_to = 0
        self.sent: list[int] = []
        self.sent_at = 0.0
        self.dialled = 0.0


class Bridge:
    """Its threads run in the host. `placement` has every node's rank, and `places` are of this machine's nodes."""

    def __init__(
        self, bounds: Bounds, inboxes: Inboxes, placement: list[int], places: dict[int, int], rank: int
    ) -> None:
        self.skip_to = 0
        self._bounds = bounds
        self._rank = rank
        self._places = [places[span.near] for span in bounds.leaving]
        self._inbox, self._inboxes = inboxes.take(bounds.bridge, self._places)
        by_rank: dict[int, list[int]] = {}
        for link, span in sorted(enumerate(bounds.leaving), key=lambda e: sorted((e[1].near, e[1].far))):
            by_rank.setdefault(placement[span.far], []).append(link)
        self._peers = {other: _Peer(other, links) for other, links in by_rank.items()}
        self._routes = {link: (peer, n) for peer in self._peers.values() for n, link in enumerate(peer.links)}
        self._open = Event()

    def start(self, hosts: list[Address], key: bytes, live: bool) -> None:
        """Once this machine's nodes are up. A `live` cluster has outside clients."""
        for peer in self._peers.values():
            peer.heard = monotonic()
            peer.needs_line.set()
            _thread(self._dial, peer, hosts[peer.rank], key)
        if self._peers:
            _thread(self._send_all)
            _thread(self._watch, _LIVE_PATIENCE if live else _PATIENCE)
        self._open.set()

    def silent(self) -> list[int]:
        return [peer.rank for peer in self._peers.values() if peer.silent]

    def take_outages(self) -> set[tuple[int, int]]:
        """The directed links on which messages are being lost, or may have been since the last call."""
        links: set[tuple[int, int]] = set()
        for peer in self._peers.values():
            broken, peer.broken = peer.broken, False
            for link in peer.links if broken or peer.silent else ():
                span = self._bounds.leaving[link]
                links |= {(span.near, span.far), (span.far, span.near)}
        return links

    def listen(self, line: Line, rank: int) -> None:
        """Take in all that another machine sends on this line."""
        self._open.wait()
        peer, bounds = self._peers[rank], self._bounds
        peer.speaker = line
        while True:
            exchange: Exchange = line.receive(Exchange)
            with peer.lock:
                if peer.speaker is not line:
                    raise ConnectionAbortedError
                if peer.silent:
                    peer.silent, peer.broken, peer.skip_to = False, True, bounds.highest() + 1
                self.skip_to = max(self.skip_to, exchange.skip_to)
                for number, first_due, batch in exchange.batches:
                    place = self._places[link := peer.links[number]]
                    while not try_send(bounds, place, self._inboxes[place], batch):
                        pass
                    bounds.entered(link, first_due)
                bounds.set_entering(peer.links, exchange.untils, -2 - rank)
                peer.heard = monotonic()

    def _dial(self, peer: _Peer, address: Address, key: bytes) -> None:
        while True:
            peer.needs_line.wait()
            try:
                line = Line.call(address, key, _TIMEOUT)
                line.send(CarryLinks(self._rank))
            except OSError:
                sleep(_HEARTBEAT)
                continue
            peer.needs_line.clear()
            peer.sent, peer.dialled, peer.line = [], monotonic(), line
            self._bounds.wake(self._bounds.bridge)

    def _send_all(self) -> None:
        bounds = self._bounds
        unsent: dict[_Peer, list[tuple[int, int, bytes]]] = {peer: [] for peer in self._peers.values()}
        while True:
            bounds.sleep(bounds.bridge)
            untils, wall = bounds.read_leaving(), monotonic()
            for batch in _native.receive(self._inbox):
                link, first_due = _TRAILER.unpack_from(batch, len(batch) - _TRAILER.size)
                peer, number = self._routes[link]
                unsent[peer].append((number, first_due, batch[: -_TRAILER.size]))
            for peer, batches in unsent.items():
                theirs = [untils[link] for link in peer.links]
                if peer.line is None:
                    if peer.silent:
                        batches.clear()
                elif theirs != peer.sent or wall > peer.sent_at + _HEARTBEAT:
                    self._send(peer, peer.line, Exchange(batches, theirs, peer.skip_to))
                    peer.sent, peer.sent_at = theirs, wall
                    batches.clear()

    def _send(self, peer: _Peer, line: Line, exchange: Exchange) -> None:
        try:
            if (
                peer.silent
                and monotonic() > peer.heard + 2 * _TIMEOUT
                and monotonic() > peer.dialled + _TIMEOUT
            ):
                raise TimeoutError  # after a long cut, TCP would take as long again to try once more
            line.send(exchange)
        except OSError:
            with suppress(OSError), closing(line):
                peer.line, peer.broken = None, True
            peer.needs_line.set()

    def _watch(self, patience: float) -> None:
        """Only time that this thread was there to see counts as a machine's silence."""
        waited = dict.fromkeys(self._peers.values(), 0.0)
        while True:
            before = monotonic()
            sleep(_HEARTBEAT)
            self._bounds.wake(self._bounds.bridge)
            for peer in waited:
                waited[peer] = 0.0 if peer.heard > before else waited[peer] + _HEARTBEAT
                if waited[peer] >= patience and not peer.silent and peer.lock.acquire(blocking=False):
                    peer.silent = True
                    self._bounds.set_entering(peer.links, [NEVER] * len(peer.links), -2 - peer.rank)
                    peer.lock.release()


def _thread(work: Callable[..., None], *arguments: object) -> None:
    Thread(target=work, args=arguments, daemon=True).start()
