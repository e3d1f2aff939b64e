"""The leader's dealings with the voters: it sends its log, and learns what is committed and that it still leads."""

from typing import Generic

from swapchain.cluster.council.messages import Ack, Append
from swapchain.cluster.council.quorum import Word
from swapchain.cluster.council.replica import Replica
from swapchain.cluster.council.rules import C, R, S


class Replication(Generic[S, C, R]):
    def __init__(self, replica: Replica[S, C, R]) -> None:
        self.confirmed = float("-inf")  # no other leader had been elected by this time
        self._replica = replica
        self._sent: dict[int, int] = {}  # an entry is sent once, and again only if the voter finds a gap
        self._acks: dict[int, tuple[float, int, Word]] = {}  # the latest echo, with the index saved by then

    def send(self, now: float) -> None:
        replica, log, seats = self._replica, self._replica.log, self._replica.log.seats()
        witnesses = replica.witnesses({rank: word for rank, (_, _, word) in self._acks.items()})
        for rank in {*seats.voters, *seats.former, *witnesses} - {replica.rank}:
            excerpt = log.excerpt(self._sent.get(rank, log.applied.index), with_pending=True)
            replica.send(
                rank, Append(replica.term, now, excerpt, replica.stretch.for_host(rank, seats.voters))
            )
            self._sent[rank] = log.last_index

    def on_ack(self, rank: int, word: Word, ack: Ack) -> None:
        known = self._acks.get(rank)
        if known is None or (ack.echo, ack.saved) >= known[:2]:
            self._acks[rank] = ack.echo, ack.saved, word
            if ack.gap:
                self._sent[rank] = ack.held

    def count(self, now: float) -> None:
        """Bring `confirmed` and the log's commit up to date."""
        replica, log = self._replica, self._replica.log
        self._acks[replica.rank] = now, replica.saved_index(), replica.word()
        said: dict[int, Word] = {}
        for rank, (echo, _, word) in sorted(self._acks.items(), key=lambda item: item[1], reverse=True):
            if echo <= self.confirmed:
                break
            said[rank] = word
            if replica.is_quorum(said):
                self.confirmed = echo
        for index in range(log.last_index, log.applied.index, -1):
            if (
                log.term_at(index) != replica.term
            ):  # such an entry can be on a quorum and still be overwritten
                break
            if replica.is_quorum(
                {rank: word for rank, (_, saved, word) in self._acks.items() if saved >= index}
            ):
                return log.commit(index)
