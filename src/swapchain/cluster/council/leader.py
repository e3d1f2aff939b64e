"""What a host does while it leads: it adds the entries to the log."""

import dataclasses
from typing import Generic

from msgspec.structs import replace

from swapchain.cluster.council.messages import Ack, Report
from swapchain.cluster.council.quorum import Word
from swapchain.cluster.council.records import Entry, Seats
from swapchain.cluster.council.replica import Replica
from swapchain.cluster.council.replication import Replication
from swapchain.cluster.council.rights import Rights
from swapchain.cluster.council.rules import C, Era, R, Rules, S, crowd
from swapchain.cluster.council.seating import next_seats, remembering


class Leader(Generic[S, C, R]):
    def __init__(self, replica: Replica[S, C, R], rules: Rules[S, C, R], era: Era, now: float) -> None:
        self._replica = replica
        self._rules = dataclasses.replace(rules, next_voters=remembering(rules.next_voters))
        self._replication = Replication(replica)
        self._rights = Rights(replica, now)
        self._since = self._heartbeat_at = self._decide_from = now
        self._news = False  # there is something that `decide` has not seen
        self._sent = (0, 0)  # the last index and the commit, as the voters were told them
        seats = replica.log.seats()
        if not seats.history:
            seats = Seats(replica.life, seats.voters, (), {})
        # The commit of this entry settles all that earlier leaders left.
        replica.log.append(Entry(replica.term, replace(seats, era=era)))

    def must_resign(self, now: float) -> bool:
        """If no quorum has answered for long, or its own removal is committed."""
        replica, seats = self._replica, self._replica.log.applied.seats
        if not replica.log.pending and not seats.former and replica.rank not in seats.voters:
            return True
        if now - max(self._replication.confirmed, self._since) <= replica.election_s():
            return False
        self._replication.count(now)  # it may be a quorum by itself
        return self._replication.confirmed < now

    def propose(self, change: C) -> None:
        self._replica.log.append(Entry(self._replica.term, change=change))

    def on_ack(self, rank: int, word: Word, ack: Ack) -> None:
        self._replication.on_ack(rank, word, ack)

    def on_report(self, rank: int, life: int, word: Word, report: Report[R], now: float) -> None:
        self._news |= self._rights.on_report(rank, life, word, report, now)

    def tick(self, now: float) -> None:
        log = self._replica.log
        self._replication.count(now)
        self._rights.answer(self._replication.confirmed, now)
        if beat := now >= self._heartbeat_at:
            self._rights.note_progress(now)
        is_due = (beat or self._news) and now >= self._decide_from
        if not log.pending and (is_due or self._sent[1] < log.applied.index):
            self._decide(now)
        if beat or self._sent != (log.last_index, log.applied.index):
            self._heartbeat_at = now + self._replica.timing.heartbeat_s
            self._sent = log.last_index, log.applied.index
            self._replication.send(now)

    def _decide(self, now: float) -> None:
        replica, applied, view = self._replica, self._replica.log.applied, self._rights.view(now)
        # Each decision reads all reports, and nearly each report is news. So among many hosts, news is gathered.
        self._news, self._decide_from = (
            False,
            now + replica.timing.heartbeat_s * (1 - 1 / crowd(replica.hosts)),
        )
        if not applied.seats.former and replica.rank not in applied.seats.voters:
            return
        for change in self._rules.decide(applied.state, view):
            self.propose(change)
        seats = next_seats(applied.seats, self._rights.followers, view, self._rules, applied.state)
        seats = self._rights.with_bounds(replace(seats, era=applied.seats.era), now)
        if seats != applied.seats:
            replica.log.append(Entry(replica.term, seats))
