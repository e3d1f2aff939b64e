"""What all of a host's roles share: who it is, its term and log, how much of those is on disk, and what it sends."""

from collections.abc import Mapping
from math import inf
from typing import Any, Generic

from swapchain.cluster.council.log import Log
from swapchain.cluster.council.messages import Answer, Append, Message
from swapchain.cluster.council.quorum import Word, is_quorum
from swapchain.cluster.council.records import NO_TERM, Seats, Snapshot, Standing, Stored, Term
from swapchain.cluster.council.rules import MOST_VOTERS, C, R, Rules, S, Timing
from swapchain.cluster.council.stretch import Stretch
from swapchain.formats.lineage import Lineage


class Replaced(Exception):
    """Another host has taken this one's rank, as when a machine was given up while it was only paused."""


class Replica(Generic[S, C, R]):
    """One save is under way at a time, and the host goes on meanwhile. So a slow disk delays no heartbeat."""

    def __init__(
        self, rules: Rules[S, C, R], rank: int, hosts: int, life: int, stored: Stored[S, C] | None,
        timing: Timing, kept: int, follows: int,
    ) -> None:  # fmt: skip
        members = sorted(set(range(hosts)).difference(rules.gone(rules.initial)))
        blank = Snapshot(0, NO_TERM, Seats(0, tuple(members[:MOST_VOTERS]), (), {}), rules.initial)
        stored = stored or Stored(NO_TERM, False, blank, ())
        self.rank, self.life, self.timing = rank, life, timing
        self.name = follows or life  # by which the seats know it
        self.hosts = hosts  # the most ranks that it, or any host that it has heard, knows of
        self.stretch = Stretch(timing.report_s if hosts > 1 else inf)
        self.standing = Standing.SURE if follows else Standing.RESTARTED if stored.admitted else Standing.NEW
        self.term, self._rules = stored.term, rules
        self.log = Log(stored.snapshot, stored.pending, rules.apply, kept)
        self.outbox: list[tuple[int, Message[S, C, R]]] = []
        self.to_itself: list[Message[S, C, R]] = []
        self._on_disk = (NO_TERM, -1, -1)  # as `_progress` was
        self._saving: tuple[tuple[Term, int, int], Standing, float] | None = (
            None  # and what it earns, since when
        )

    def word(self) -> Word:
        return self.name, self.standing

    def election_s(self) -> float:
        return self.timing.election_s * self.stretch.factor

    def lineage(self) -> Lineage:
        return self._rules.lineage(self.log.applied.state)

    def members(self) -> set[int]:
        return set(range(self.hosts)).difference(self._rules.gone(self.log.applied.state))

    def is_quorum(self, said: Mapping[int, Word]) -> bool:
        return is_quorum(self.log.seats(), said, unanimous=True) and self.witnesses(said) <= said.keys()

    def witnesses(self, said: Mapping[int, Word]) -> set[int]:
        """Every member, if the voters among these would be a quorum only with them all. Otherwise none."""
        seats = self.log.seats()
        in_doubt = not is_quorum(seats, said, unanimous=False) and is_quorum(seats, said, unanimous=True)
        return self.members() if in_doubt else set()

    def send(self, rank: int, body: Any) -> None:
        history, tip = self.log.applied.seats.history, self.lineage().tip
        stretch = self.stretch.factor if isinstance(body, Append | Answer) else self.stretch.own
        message: Message[S, C, R] = Message(
            self.rank, self.life, self.name, self.standing, history, body, tip, stretch, self.hosts
        )
        if rank == self.rank:
            self.to_itself.append(message)
        else:
            self.outbox.append((rank, message))

    def enter(self, term: Term) -> None:
        self.term = term
        self.log.held = self.log.applied.index

    def term_is_saved(self) -> bool:
        return self._on_disk[0] == self.term

    def saved_index(self) -> int:
        """Up to where the disk is known to have the log of this term's leader."""
        return self._on_disk[1] if self.term_is_saved() else 0

    def saved_commit(self) -> int:
        return self._on_disk[2]

    def is_sound(self, now: float) -> bool:
        return self._saving is None or now - self._saving[2] < self.election_s()

    def begin_save(self, now: float) -> Stored[S, C] | None:
        if self._saving or self._progress() == self._on_disk:
            return None
        named = self.log.applied.seats.lives.get(self.rank) == self.name
        if self.standing is Standing.SURE and self.rank in self.log.applied.seats.lives and not named:
            raise Replaced
        standing = Standing.SURE if named else min(self.standing, Standing.RESTARTED)
        self._saving = self._progress(), standing, now
        return Stored(self.term, standing is not Standing.NEW, self.log.applied, self.log.pending)

    def end_save(self) -> None:
        assert self._saving
        self._on_disk, self.standing, _ = self._saving
        self._saving = None

    def _progress(self) -> tuple[Term, int, int]:
        """Whatever alters the log alters this."""
        return self.term, self.log.held, self.log.applied.index
