"""Has this machine's reservation recorded by a majority of the machines, and records theirs.

A host asks for one reservation at a time, in its heartbeats. The others store it, and say so in theirs.
`models/join.pml` is the model.

A folder is known to be old by its reservation. So a host also asks for a new one soon after each write to a ledger or
a mirror here, and a snapshot from before that write cannot pass for the folder. A folder from a history that a
restore has given up is known by its reservation too: see `Reservation.has_parted_from`.
"""

from collections.abc import Callable
from pathlib import Path
from threading import Lock, Thread
from time import monotonic
from typing import Final

from msgspec.structs import replace

from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.control.heartbeat import Membership
from swapchain.cluster.control.reservations import NO_MIRROR, Reservation, Reservations
from swapchain.cluster.mirror.state import MirrorState

_LOOK_EVERY: Final = 0.02  # wall seconds
_RENEW_AFTER: Final = 0.05  # wall seconds for each machine, since every machine syncs each reservation


class Majority:
    """If there can be `takeovers`, a host records nothing until it is sure that it has forgotten none."""

    def __init__(
        self, folder: Path, rank: int, membership: Membership, mirror: MirrorState, takeovers: bool = False
    ) -> None:
        self._needs_to_be_sure = takeovers
        self._takeovers = len(membership.takeovers)
        self.stored = Reservations(folder, max([rank, *membership.peers]) + 1)
        self.last_mirrored: Callable[[], object] | None = None  # given if there are outside clients
        self._may_be_set_back = (mark := HighWaterMark(folder)).copied or not mark.time
        self._had_stopped = (folder / "engine.json").exists()
        membership.reserved = lambda of: self.stored.by_rank[of]
        self._asked_with: object = None
        self._asked_at = 0.0
        self._rank = rank
        self._membership = membership
        self._mirror = mirror
        self._origin: int | None = None
        self._asked: Reservation | None = None
        self._recorded: Reservation | None = None  # the last that this host has asked for and got
        self._lock = Lock()  # for the next two
        self._wanted_limit = 0
        self._usable_limit = 0
        for other, peer in membership.peers.items():
            peer.stored = self.stored.by_rank[other]

    def start(self) -> None:
        """From now on this host records the others' reservations, whether or not it has joined."""
        Thread(target=self._work, daemon=True).start()

    def begin(self, origin: int) -> None:
        """This host has learnt what its machine had reserved, and goes on from this time."""
        self._origin = origin
        self._membership.news.set()

    def only_renew(self) -> None:
        """For a spare, whose limit and mirror stay as they were, for the heirs."""
        last = self.stored.by_rank[self._rank]
        self.reserve(last.limit)
        self.begin(last.epoch[0])

    def reserve(self, limit: int) -> int:
        """Ask for this limit of the clock. Returns how much of it may be used now."""
        with self._lock:
            if limit != self._wanted_limit:
                self._wanted_limit, self._usable_limit = limit, min(limit, self._usable_limit)
                self._membership.news.set()
            return self._usable_limit

    def holds_back(self, time: int) -> bool:
        return time >= self._usable_limit

    def awaited(self) -> list[int]:
        """The machines that have not recorded the reservation, if it lacks a majority."""
        if (asked := self._asked) is None:
            return []
        membership = self._membership
        have = {rank for rank, beat in membership.alive().items() if beat.stored == asked}
        return [] if membership.is_majority(have) else sorted(membership.peers.keys() - have)

    def _work(self) -> None:
        while True:
            self._membership.news.wait(_LOOK_EVERY)
            self._membership.news.clear()
            try:
                self._record_others()
                self._advance()
            except OSError:  # a disk that fails records nothing, and is tried again
                continue

    def _record_others(self) -> None:
        if self._needs_to_be_sure and not self._membership.state.sure:
            return
        peers = self._membership.peers
        asked = {rank: peer.asks for rank, peer in peers.items()}
        if new := {rank: r for rank, r in asked.items() if r is not None and r != peers[rank].stored}:
            self.stored.store(new)
            for rank, reservation in new.items():
                peers[rank].stored = reservation
                self._membership.send_to(rank)

    def _advance(self) -> None:
        if self._origin is None or self.awaited():
            return
        if self._asked is not None:
            self._recorded, self._asked = self._asked, None
            with self._lock:
                self._usable_limit = min(self._recorded.limit, self._wanted_limit)
        last, recorded = self._recorded or self.stored.by_rank[self._rank], self._recorded is not None
        epoch = self._origin, last.epoch[1] + 1
        wanted = replace(last, limit=self._wanted_limit)
        if not recorded and self._may_be_set_back and self.last_mirrored and self._knows_its_end(last):
            wanted = replace(wanted, epoch=epoch).forked()
        ticket, mirror = self._mirror.wanted()
        if recorded and mirror != NO_MIRROR:
            if mirror == last.mirror and last.mirror_epoch[0] == self._origin:
                self._mirror.grant(ticket)
                self._membership.state.mirrored = True
            else:
                wanted = replace(
                    wanted, mirror_epoch=epoch, mirror=mirror, takeovers=self._takeovers, uncertain=False
                )
        if wanted != last or not recorded or self._must_renew():
            self._ask(replace(wanted, epoch=epoch))

    def _knows_its_end(self, last: Reservation) -> bool:
        """In a backup of a cluster that was up, a folder that has yet to be heard of may end later than this one."""
        beats = [peer.heartbeat for peer in self._membership.peers.values()]
        return self._had_stopped or all(beat and beat.stored.epoch <= last.epoch for beat in beats)

    def _must_renew(self) -> bool:
        due = monotonic() > self._asked_at + _RENEW_AFTER * len(self.stored.by_rank)
        return due and not self._membership.state.closing and self._contents() != self._asked_with

    def _contents(self) -> object:
        return self.last_mirrored and (self._membership.state.written, self.last_mirrored())

    def _ask(self, reservation: Reservation) -> None:
        contents = self._contents()
        if (written := self._membership.state.written) is not None:
            reservation = replace(reservation, written=written)
        self.stored.store({self._rank: reservation})
        self._asked_with, self._asked_at = contents, monotonic()
        self._asked = self._membership.state.reservation = reservation
        self._membership.send_now()
