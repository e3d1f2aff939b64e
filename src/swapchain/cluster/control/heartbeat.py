"""Hosts exchange heartbeats with their states several times a second. None is in charge, and any may go missing."""

import socket
from base64 import urlsafe_b64encode
from contextlib import suppress
from threading import Event, Thread
from time import monotonic
from typing import Final, Literal

from cryptography.fernet import Fernet, InvalidToken
from msgspec import DecodeError, Raw, Struct, msgpack

from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.net.rpc import Address
from swapchain.cluster.net.tls import derive
from swapchain.protocol.interfaces import NEVER

Phase = Literal["gathering", "starting", "ready", "running", "draining", "auditing"]
STARTING: Final = ("gathering", "starting", "ready")

_EVERY: Final = 0.1  # wall seconds
_MOST_HEARTBEATS: Final = 200  # a second, so that they take longer to go round very many hosts
_FRESH: Final = 2.0  # wall seconds; a heartbeat must echo one of ours that is no older


class HostState(Struct, array_like=True):
    """What a host reports about itself in each heartbeat."""

    phase: Phase = "gathering"
    closing: bool = False  # `down` has been asked for
    interrupted: bool = False
    settled_since: int = NEVER
    reported: int = 0
    healing: bool = False
    done: bool = False  # as far as this host is concerned, the drain may end
    faults: bytes = b""  # the digest of the live faults that it knows
    written: int | None = None  # see `WriteLogService.written`; None until its disks are known to be current
    usual_speed: float = 0.0  # before any real fault; 0 until it is known


class Heartbeat(Struct, array_like=True):
    sent: float  # on the sender's monotonic clock
    echo: float  # the receiver's last `sent`
    unused: int  # a host that joins must not go on from an earlier time
    state: HostState
    written: int | None  # what the receiver, perhaps in an earlier incarnation, last said of its disks


class _Envelope(Struct, array_like=True):
    """Every version of swapchain must be able to read this much. It travels as a Fernet token."""

    rank: int
    receiver: int
    identity: dict[str, str]
    heartbeat: Raw


_decode_envelope: Final = msgpack.Decoder(_Envelope).decode


class Member:
    def __init__(self, address: Address) -> None:
        self.address = address
        self.heartbeat: Heartbeat | None = None
        self.heard = -1e9  # wall time
        self.heard_awake = -1e9  # the same moment, in the time that this host has been awake
        self.mismatch = ""  # why its heartbeats are rejected
        self.started = False  # it is part of a run whose nodes have started, perhaps another run
        self.stamp = 0.0  # its last `sent`
        self.written: int | None = None


class Membership:
    """`identity` names all that the hosts of a run must share: a host that differs is not listened to."""

    def __init__(
        self, rank: int, addresses: list[Address], key: bytes, identity: dict[str, str], time: Timekeeper
    ) -> None:
        self.state = HostState()
        self.peers = {other: Member(address) for other, address in enumerate(addresses) if other != rank}
        self._rank = rank
        self._fernet = Fernet(urlsafe_b64encode(derive(key, "heartbeats")))
        self._identity = identity
        self._time = time
        self._urgent = Event()
        self._listening_since = 0.0
        self._awake = 0.0  # wall seconds, less those for which this host was suspended

    def start(self, port: socket.socket) -> None:
        self._listening_since = monotonic()
        Thread(target=self._listen, args=(port,), daemon=True).start()
        Thread(target=self._send_heartbeats, args=(port,), daemon=True).start()

    def send_now(self) -> None:
        self._urgent.set()

    def present(self) -> dict[int, HostState]:
        """This host, and those that it has lately heard and been heard by."""
        since = monotonic() - _FRESH
        others = {
            rank: p.heartbeat.state for rank, p in self.peers.items() if p.heartbeat and p.heard > since
        }
        return others | {self._rank: self.state}

    def heard_within(self, seconds: float) -> dict[int, HostState]:
        """Of the other hosts. Only time that this one was there to see counts as their silence."""
        since = self._awake - seconds
        return {
            rank: p.heartbeat.state for rank, p in self.peers.items() if p.heartbeat and p.heard_awake > since
        }

    def hears_a_run(self) -> bool:
        """Whether some other host is past its start, and every host that is up has had time to be heard."""
        begun = any(s.phase not in STARTING for rank, s in self.present().items() if rank != self._rank)
        return begun and monotonic() > self._listening_since + _FRESH

    def confirms_current(self, written: int) -> bool:
        """Whether the others remember this machine's disks, and as no newer than this."""
        said = [
            p.heartbeat.written
            for p in self.peers.values()
            if p.heartbeat and p.heartbeat.written is not None
        ]
        return bool(said) and written >= max(said)

    def _unused(self) -> int:
        return self._time.origin if self.state.phase in STARTING else self._time.mark.time

    def _send_heartbeats(self, port: socket.socket) -> None:
        period = min(max(_EVERY, len(self.peers) / _MOST_HEARTBEATS), _FRESH / 4)
        while True:
            began = monotonic()
            self._urgent.clear()
            identity = self._identity | {"started": "" if self.state.phase == "gathering" else "yes"}
            for rank, peer in self.peers.items():
                heartbeat = Heartbeat(monotonic(), peer.stamp, self._unused(), self.state, peer.written)
                envelope = _Envelope(self._rank, rank, identity, Raw(msgpack.encode(heartbeat)))
                with suppress(OSError):
                    # No wall clock is consulted, here or at the receiver.
                    port.sendto(self._fernet.encrypt_at_time(msgpack.encode(envelope), 0), peer.address)
            self._urgent.wait(period)
            self._awake += min(monotonic() - began, 2 * period)

    def _listen(self, port: socket.socket) -> None:
        by_address = {peer.address: peer for peer in self.peers.values()}
        while True:
            with suppress(OSError):
                datagram, source = port.recvfrom(65536)
                if not self._take(datagram) and source in by_address:
                    by_address[source].mismatch = "has another key, rank or version of swapchain"

    def _take(self, datagram: bytes) -> bool:
        """False if it is not from this run, or not for this host."""
        try:
            envelope = _decode_envelope(self._fernet.decrypt(datagram))
            if envelope.receiver != self._rank or envelope.rank not in self.peers:
                return False
            self._accept(self.peers[envelope.rank], envelope)
        except (InvalidToken, DecodeError):
            return False
        return True

    def _accept(self, peer: Member, envelope: _Envelope) -> None:
        wall = monotonic()
        peer.started = bool(envelope.identity.get("started"))
        for what, ours in self._identity.items():
            if (theirs := envelope.identity.get(what)) != ours:
                peer.mismatch = f"has another {what} ({theirs}, and this machine has {ours})"
                return
        heartbeat = msgpack.decode(envelope.heartbeat, type=Heartbeat)
        peer.stamp, peer.mismatch = heartbeat.sent, ""
        if 0 <= wall - heartbeat.echo < _FRESH:  # so a stale or replayed heartbeat changes nothing
            peer.heartbeat, peer.heard, peer.heard_awake = heartbeat, wall, self._awake
            if heartbeat.state.written is not None:
                peer.written = heartbeat.state.written
