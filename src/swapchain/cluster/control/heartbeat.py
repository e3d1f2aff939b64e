"""Shards tell each other their states several times a second. That decides nothing: the map says which shards count.

A heartbeat names the epoch and the host's life of both ends, and counts only if it is later than the last. So one that
is delayed or replayed changes nothing.
"""

import socket
from base64 import urlsafe_b64encode
from collections.abc import Callable
from contextlib import suppress
from threading import Event, Lock, Thread
from time import monotonic
from typing import Final, Literal, get_args

from cryptography.fernet import Fernet, InvalidToken
from msgspec import DecodeError, Struct, msgpack

from swapchain.cluster.clock.right_to_serve import uptime
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.map import Shard
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import SHARD_GREETING, TO_SHARD, Address
from swapchain.cluster.net.tls import derive
from swapchain.protocol.interfaces import NEVER

Phase = Literal["gathering", "starting", "ready", "running", "draining", "auditing"]
PHASES: Final = get_args(Phase)
STARTING: Final = ("gathering", "starting", "ready")

_EVERY: Final = 0.1  # wall seconds
_MOST_HEARTBEATS: Final = 200  # a second, so that they take longer to go round very many shards
_PRESENT: Final = 2.0  # wall seconds


class Stand(Struct, array_like=True, frozen=True):
    """How far a shard has got with the drain: see `host.ending`."""

    at: int = 0  # the run ends no earlier
    arrived: bool = False  # its nodes wait just before that time, and it sees no reason to go on
    settled: bool = False  # its clients are, or once they are `answered` its nodes
    answered: int | None = None  # see `DrainCounts`
    last_change: int = 0  # see `Drain`


class HostState(Struct, array_like=True):
    """What a shard says about itself in each heartbeat."""

    phase: Phase = "gathering"
    closing: bool = False  # `down` has been asked for
    interrupted: bool = False
    leaving: bool = False  # it has been told to stop by a signal
    stand: Stand = Stand()
    faults: int = 0  # how many live faults and heals it began with
    usual_speed: float = 0.0  # before any real fault; 0 until it is known
    origin: int = 0  # the time that it went on from
    hurry_to: int = 0  # its clients wait until all have got there
    held_up: bool = False  # it cannot start until it hears from some machine
    busy: tuple[float, float] = (0.0, 0.0)  # a `Tally`


Name = tuple[int, int, int]  # a shard's number, its epoch and its host's life


class Heartbeat(Struct, array_like=True):
    sender: Name
    receiver: Name
    sent: int  # in the sender's `uptime`
    echo: int  # the last `sent` that it has had from the receiver
    unused: int  # a shard that starts must not go on from an earlier time
    acted: int  # see `Timekeeper.acted`
    reached: int  # it stamps no use earlier
    state: HostState


def _name(shard: Shard) -> Name:
    return shard.number, shard.epoch, shard.life


class Peer:
    def __init__(self, shard: Shard, awake: float) -> None:
        self.shard = shard
        self.heartbeat: Heartbeat | None = None
        self.heard = awake  # or else when it came into the map, in the time that this shard has been awake


class Membership:
    def __init__(
        self, own: Shard, feed: MapFeed, host: Callable[[int], Address], key: bytes, time: Timekeeper
    ) -> None:
        self.state = HostState()
        self._own, self._feed, self._host, self._time = _name(own), feed, host, time
        self._fernet = Fernet(urlsafe_b64encode(derive(key, "heartbeats")))
        self._peers: dict[int, Peer] = {}
        self._map: object = None  # that those are of
        self._following = Lock()
        self._urgent = Event()
        self._awake = 0.0  # wall seconds, less those for which this shard was suspended

    def start(self, incoming: socket.socket, port: socket.socket) -> None:
        Thread(target=self._listen, args=(incoming,), daemon=True).start()
        Thread(target=self._send_heartbeats, args=(port,), daemon=True).start()

    @property
    def peers(self) -> dict[int, Peer]:
        """The other shards that are not away, by number."""
        with self._following:
            if (map := self._feed.map()) is not self._map:
                known = {_name(peer.shard): peer for peer in self._peers.values()}
                self._map, self._peers = map, {}
                for shard in (s for s in map.shards if s.state != "away" and s.number != self._own[0]):
                    peer = self._peers[shard.number] = known.get(_name(shard)) or Peer(shard, self._awake)
                    peer.shard = shard
                self._urgent.set()
            return self._peers

    def send_now(self) -> None:
        self._urgent.set()

    def heartbeats(self, since: int = 0) -> dict[int, Heartbeat]:
        """The last of each peer, if by then it had heard what this shard said at this `uptime`."""
        beats = {number: peer.heartbeat for number, peer in self.peers.items()}
        return {number: beat for number, beat in beats.items() if beat and beat.echo >= since}

    def present(self) -> dict[int, HostState]:
        """This shard, and those that it has lately heard."""
        return self.heard_within(_PRESENT) | {self._own[0]: self.state}

    def heard_within(self, seconds: float) -> dict[int, HostState]:
        """Of the other shards. Only time that this one was there to see counts as their silence."""
        since = self._awake - seconds
        return {n: p.heartbeat.state for n, p in self.peers.items() if p.heartbeat and p.heard > since}

    def silent_for(self, seconds: float) -> list[Shard]:
        """Of the live shards."""
        return [p.shard for p in self.peers.values() if p.shard.is_live and p.heard < self._awake - seconds]

    def _send_heartbeats(self, port: socket.socket) -> None:
        while True:
            began = monotonic()
            self._urgent.clear()
            for peer in (peers := self.peers).values():
                with suppress(OSError):
                    port.sendto(self._datagram_for(peer), self._host(peer.shard.rank))
            self._urgent.wait(period := min(max(_EVERY, len(peers) / _MOST_HEARTBEATS), _PRESENT / 4))
            self._awake += min(monotonic() - began, 2 * period)

    def _datagram_for(self, peer: Peer) -> bytes:
        sent, time, state = uptime(), self._time, self.state
        idle = state.phase in STARTING
        unused, acted = (time.origin, 0) if idle else (time.unused(), time.acted())
        # One that is starting may open pairs from its origin on, before its next heartbeat is heard.
        reached = NEVER if state.phase == "gathering" else time.origin if idle else time.reached()
        echo = peer.heartbeat.sent if peer.heartbeat else 0
        beat = Heartbeat(self._own, _name(peer.shard), sent, echo, unused, acted, reached, state)
        # No wall clock is consulted, here or at the receiver.
        token = self._fernet.encrypt_at_time(msgpack.encode(beat), 0)
        return TO_SHARD.pack(SHARD_GREETING, peer.shard.number) + token

    def _listen(self, incoming: socket.socket) -> None:
        while True:
            with suppress(OSError, InvalidToken, DecodeError):
                new = msgpack.decode(self._fernet.decrypt(incoming.recv(1 << 16)), type=Heartbeat)
                peer = self.peers.get(new.sender[0])
                if peer and (new.sender, new.receiver) == (_name(peer.shard), self._own):
                    last = peer.heartbeat
                    if last is None or new.sent > last.sent:
                        peer.heartbeat, peer.heard = new, self._awake
                    if last is None or new.state.phase != last.state.phase:
                        self._urgent.set()
