"""Hosts exchange heartbeats with their states several times a second. None is in charge, and any may go missing.

A heartbeat counts only if it echoes a recent stamp of its receiver, and is later than the last that counted. So
one that is delayed or replayed changes nothing, also across restarts. One that echoes no such stamp is answered.
"""

import secrets
import socket
from base64 import urlsafe_b64encode
from collections.abc import Callable, Collection
from contextlib import suppress
from threading import Event, Thread
from time import monotonic
from typing import Final, Literal

from cryptography.fernet import Fernet, InvalidToken
from msgspec import DecodeError, Raw, Struct, json, msgpack

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.clock.right_to_serve import uptime
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.config import Generation
from swapchain.cluster.control.reservations import Reservation
from swapchain.cluster.control.takeovers import Ballot, Takeover
from swapchain.cluster.net.tls import derive
from swapchain.cluster.run_identity import may_be_one_run
from swapchain.protocol.interfaces import NEVER

Phase = Literal["gathering", "starting", "ready", "running", "draining", "auditing"]
STARTING: Final = ("gathering", "starting", "ready")

_EVERY: Final = 0.1  # wall seconds
_MOST_HEARTBEATS: Final = 200  # a second, so that they take longer to go round very many hosts
_FRESH: Final = 2.0  # wall seconds; a heartbeat must echo one of ours that is no older
FRESH: Final = int(_FRESH * 1e9)
PARTED: Final = (
    "has a folder from another history of this run than this machine's. The cluster has been restored from a backup, "
    "and one of the two folders is from a history that this gave up. Move away the one that was put back last"
)


class Stand(Struct, array_like=True, frozen=True):
    """How far a host has got with the drain: see `host.ending`."""

    at: int = 0  # the run ends no earlier
    arrived: bool = False  # its nodes wait just before that time, and it sees no reason to go on
    settled: bool = False  # its clients are, or once they are `answered` its nodes
    answered: int | None = None  # see `DrainCounts`
    last_change: int = 0  # see `Drain`


class HostState(Struct, array_like=True):
    """What a host reports about itself in each heartbeat."""

    phase: Phase = "gathering"
    closing: bool = False  # `down` has been asked for
    interrupted: bool = False
    leaving: bool = False  # it has been told to stop by a signal
    stand: Stand = Stand()
    faults: bytes = b""  # the digest of the live faults that it knows
    written: int | None = None  # see `WriteLogService.written`; None until its disks are known to be current
    usual_speed: float = 0.0  # before any real fault; 0 until it is known
    origin: int = 0  # the time that it went on from
    left_behind: int = 0  # how many machines it goes on without
    held_up: bool = False  # it cannot join until it hears from some machine
    reservation: Reservation | None = None  # what it asks the others to record
    sure: bool = False  # it has heard enough others to have forgotten nothing that a majority recorded
    mirrored: bool = False  # a majority has recorded a mirror for this host
    silent: list[int] = []  # the machines that it would have taken over from
    unheard: list[int] = []  # those that have not lately been heard with a majority
    has_majority: bool = True  # it hears one, and is heard by it
    withdrawn: Ballot = (0, 0)  # see `Takeovers.withdraw`
    vouches: list[int] = []  # see `Copies.held`
    busy: tuple[float, float] = (0.0, 0.0)  # a `Tally`
    ailing: bool = False  # its disk is full or failing


class Heartbeat(Struct, array_like=True):
    """Its stamps and durations are wall nanoseconds."""

    sent: int  # the sender's stamp
    echo: int  # the receiver's last
    held: int  # how long the sender has had that
    is_answer: bool
    unused: int  # a host that joins must not go on from an earlier time
    acted: int  # see `Timekeeper.acted`
    reached: int  # it stamps no use earlier
    grant: int  # for so long the sender will not go on without the receiver
    state: HostState
    written: int | None  # what the receiver, perhaps in an earlier incarnation, last said of its disks
    stored: Reservation  # the receiver's, on the sender's disk


class _Envelope(Struct, array_like=True):
    """Every version of swapchain must be able to read this much. It travels as a Fernet token."""

    rank: int
    receiver: int
    identity: dict[str, str]
    heartbeat: Raw


_decode_envelope: Final = msgpack.Decoder(_Envelope).decode


def overhear(datagram: bytes, key: bytes, rank: int) -> tuple[int, dict[str, str]] | None:
    """The sender's rank and identity, if this is a heartbeat for the host of this rank, and of no generation."""
    with suppress(InvalidToken, DecodeError):
        envelope = _decode_envelope(_fernet(key, None).decrypt(datagram))
        if envelope.receiver == rank:
            return envelope.rank, envelope.identity
    return None


def mismatch(ours: dict[str, str], run_id: str, theirs: dict[str, str]) -> str:
    """Why a host of that identity is not listened to. Empty if it is."""
    for what, own in ours.items():
        if theirs.get(what) != own:
            return f"has another {what} ({theirs.get(what)}, and this machine has {own})"
    if not may_be_one_run(run_id, theirs.get("run", "")):
        return f"has the folder of another run ({theirs['run']}, and this machine has {run_id})"
    return ""


def _fernet(key: bytes, generation: Generation | None) -> Fernet:
    purpose = f"heartbeats {generation.number}" if generation else "heartbeats"
    return Fernet(urlsafe_b64encode(derive(key, purpose)))


class Member:
    def __init__(self) -> None:
        self.heartbeat: Heartbeat | None = None
        self.heard = -1e9  # wall time
        self.heard_awake = -1e9  # the same moment, in the time that this host has been awake
        self.counted_awake = -1e9  # likewise, when it last said that it had a majority
        self.mismatch = ""  # why its heartbeats are rejected
        self.started = False  # it is part of a run whose nodes have started, perhaps another run
        self.stamp = 0, 0  # its last `sent`, and our own stamp when that came
        self.asks: Reservation | None = None
        self.stored = Reservation()
        self.written: int | None = None
        self.mirrored = False  # it has said so at some time
        # In `uptime`. It takes up no takeover from this machine for so long after the first, and nor does this one
        # from it after the second. This machine's last host may have been heard until just now.
        self.lease, self.leased = -(1 << 62), uptime()


class Membership:
    """`identity` names all that the hosts of a run must share: a host that differs is not listened to.

    Nor is one that has taken up other `takeovers`. A `spare` has no simulated time.
    """

    def __init__(
        self, rank: int, addresses: AddressBook, key: bytes, identity: dict[str, str], time: Timekeeper,
        generation: Generation | None = None, takeovers: tuple[Takeover, ...] = (), spare: bool = False,
    ) -> None:  # fmt: skip
        self.state = HostState()
        self.run_id = ""  # a host that has none, or only its beginning, takes the first that it hears
        self.takeovers = takeovers  # all that are known to be decided
        self.superseded = Event()  # those are more than this host has taken up
        self._taken_up = len(takeovers)
        self._spare = spare
        self._addresses = addresses
        ranks = generation.ranks if generation else range(len(addresses))
        self.peers = {other: Member() for other in ranks if other != rank}
        self.awaited = ""  # in words, whom this host needs in order to join
        self.working = Event()  # while it is not set, the host is as silent as a stopped one
        self.working.set()
        self.news = Event()  # of some reservation
        self.patience: Callable[[int], float] = lambda rank: 0.0  # see `Grants.grant_to`
        self.reserved: Callable[[int], Reservation] = lambda rank: Reservation()  # as this machine has stored
        self._offset = secrets.randbits(61)  # so that no stamp of an earlier incarnation looks recent
        self._rank = rank
        self._fernet = _fernet(key, generation)
        self._identity = identity
        self._time = time
        self._urgent = Event()
        self._listening_since = 0.0
        self._awake = 0.0  # wall seconds, less those for which this host was suspended

    def start(self, port: socket.socket) -> None:
        self._port, self._listening_since = port, monotonic()
        Thread(target=self._listen, daemon=True).start()
        Thread(target=self._send_heartbeats, daemon=True).start()

    def send_now(self) -> None:
        self._urgent.set()

    def send_to(self, rank: int, answering: int | None = None) -> None:
        if not self.working.is_set():
            return
        peer, time, state, sent = self.peers[rank], self._time, self.state, self._stamp()
        echo, since = peer.stamp if answering is None else (answering, sent)
        grant = int(self.patience(rank) * 1e9)
        idle = self._spare or state.phase in STARTING
        unused, acted = (time.origin, 0) if idle else (time.unused(), time.acted())
        # One that is starting may open pairs from its origin on, before its next heartbeat is heard.
        reached = (
            NEVER if self._spare or state.phase == "gathering" else time.origin if idle else time.reached()
        )
        heartbeat = Heartbeat(
            sent, echo, sent - since, answering is not None, unused, acted, reached, grant, state, peer.written,
            peer.stored,
        )  # fmt: skip
        identity = self._identity | {"started": "" if state.phase == "gathering" else "yes"}
        identity |= {"takeovers": json.encode(self.takeovers).decode(), "taken up": str(self._taken_up)}
        identity |= {"run": self.run_id}
        identity |= {"reserved": json.encode([self.reserved(self._rank), self.reserved(rank)]).decode()}
        envelope = _Envelope(self._rank, rank, identity, Raw(msgpack.encode(heartbeat)))
        with suppress(OSError):
            # No wall clock is consulted, here or at the receiver.
            self._port.sendto(
                self._fernet.encrypt_at_time(msgpack.encode(envelope), 0), self._addresses[rank]
            )

    def hear_of(self, takeovers: tuple[Takeover, ...]) -> None:
        """From now on this host's heartbeats only pass the news on."""
        if len(takeovers) > len(self.takeovers):
            self.takeovers = takeovers
            for rank in self.peers:
                self.send_to(rank)
            self.superseded.set()

    def is_majority(self, others: Collection[int]) -> bool:
        """Together with this host."""
        return 2 * (len(others) + 1) > len(self.peers) + 1

    def meets_every_majority(self, others: Collection[int]) -> bool:
        """Without this host, whose folder may be old."""
        return not self.peers or not self.is_majority(self.peers.keys() - others)

    def sent_after(self, heartbeat: Heartbeat) -> int:
        """In this machine's `uptime`."""
        return heartbeat.echo + heartbeat.held - self._offset

    def alive(self) -> dict[int, Heartbeat]:
        """The heartbeats that were certainly sent within the time for which a new host listens."""
        return self.sent_since(uptime() - FRESH)

    def sent_since(self, since: int) -> dict[int, Heartbeat]:
        """In this machine's `uptime`."""
        beats = {rank: peer.heartbeat for rank, peer in self.peers.items()}
        return {rank: beat for rank, beat in beats.items() if beat and self.sent_after(beat) > since}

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

    def silent_for(self, seconds: float) -> list[int]:
        """A machine that has no majority counts as silent, also for the few that hear it."""
        since = self._awake - seconds
        return [rank for rank, peer in self.peers.items() if since > max(peer.counted_awake, 0)]

    def has_listened(self, times: int = 1) -> bool:
        """Whether every host that is up has had time to be heard, and none counts on this machine's last host."""
        return monotonic() > self._listening_since + times * _FRESH

    def confirms_current(self, written: int) -> bool:
        """Whether the others remember this machine's disks, and as no newer than this."""
        said = [
            p.heartbeat.written
            for p in self.peers.values()
            if p.heartbeat and p.heartbeat.written is not None
        ]
        return bool(said) and written >= max(said)

    def _stamp(self) -> int:
        return uptime() + self._offset

    def _send_heartbeats(self) -> None:
        period = min(max(_EVERY, len(self.peers) / _MOST_HEARTBEATS), _FRESH / 4)
        while True:
            self.working.wait()
            began = monotonic()
            self._urgent.clear()
            present = self.present()
            self.state.has_majority = self.is_majority(present.keys() & self.peers)
            self.state.unheard = [r for r in self.peers if r not in present or not present[r].has_majority]
            for rank in self.peers:
                self.send_to(rank)
            self._urgent.wait(period)
            self._awake += min(monotonic() - began, 2 * period)

    def _listen(self) -> None:
        while True:
            with suppress(OSError):
                datagram, source = self._port.recvfrom(65536)
                if not self._take(datagram):
                    for peer in (
                        peer for rank, peer in self.peers.items() if self._addresses[rank] == source
                    ):
                        peer.mismatch = "has another key, rank or version of swapchain"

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

    def _parting(self, envelope: _Envelope) -> str:
        """The later writes of a history that has been given up would otherwise pass for the newest."""
        theirs = json.decode(envelope.identity.get("reserved", "[]"), type=list[Reservation])
        ours = map(self.reserved, (envelope.rank, self._rank))
        return PARTED if any(map(Reservation.has_parted_from, ours, theirs)) else ""

    def _accept(self, peer: Member, envelope: _Envelope) -> None:
        peer.started = bool(envelope.identity.get("started"))
        peer.mismatch = mismatch(self._identity, self.run_id, envelope.identity) or self._parting(envelope)
        if peer.mismatch:
            return
        if len(run_id := envelope.identity.get("run", "")) > len(self.run_id):
            self.run_id = run_id
        new, last, now = msgpack.decode(envelope.heartbeat, type=Heartbeat), peer.heartbeat, self._stamp()
        takeovers = json.decode(envelope.identity["takeovers"], type=tuple[Takeover, ...])
        if is_fresh := 0 <= now - new.echo < FRESH:
            self.hear_of(takeovers)
        if not new.is_answer and (not is_fresh or len(takeovers) < len(self.takeovers)):
            self.send_to(envelope.rank, new.sent)
        if not int(envelope.identity["taken up"]) == self._taken_up == len(self.takeovers):
            return
        if is_fresh and (last is None or (new.echo, new.sent) > (last.echo, last.sent)):
            peer.heartbeat, peer.heard, peer.heard_awake = new, monotonic(), self._awake
            peer.leased, peer.stamp = now - self._offset, (new.sent, now)
            if new.state.has_majority:
                peer.counted_awake = self._awake
            peer.mirrored |= new.state.mirrored
            if new.state.written is not None:
                peer.written = new.state.written
            if not new.is_answer:  # which may echo an older stamp than the sender's last incarnation did
                peer.asks = new.state.reservation
                if new.state.sure:
                    peer.lease = new.echo - self._offset
            if last is None or (new.stored, peer.asks) != (last.stored, last.state.reservation):
                self.news.set()
