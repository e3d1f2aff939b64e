"""One host's bid to lead."""

from typing import Generic

from swapchain.cluster.council.messages import Ask, Vote
from swapchain.cluster.council.quorum import Word, remembers
from swapchain.cluster.council.replica import Replica
from swapchain.cluster.council.rules import C, Era, R, S


class Election(Generic[S, C, R]):
    """It begins with a poll, and raises the term only if that is won. So a host that is cut off disturbs nobody.

    A vote counts only from a life that had begun before the term was raised: one that the log names, or that answered
    the poll. So all the lives in a quorum were there at one moment, and one vote cannot be forgotten, made up for, and
    then added to that of a host which has lost its folder since.
    """

    def __init__(self, replica: Replica[S, C, R], now: float) -> None:
        self.polling = True
        self._replica = replica
        self._votes: dict[int, Word] = {}
        self._earlier_lives: set[int] = set()  # that had begun when it stood
        self._witnesses: set[int] = set()  # who are asked too, once the voters have proved too few
        self._highest = replica.term  # that any voter is known to have
        self._began = self._ask_at = now

    def tick(self, now: float) -> None:
        if now >= self._ask_at:
            replica, seats = self._replica, self._replica.log.seats()
            self._ask_at = now + replica.timing.report_s
            term, pending = (
                None if self.polling else replica.term,
                (each.term for each in replica.log.pending),
            )
            ask = Ask(term, self._began, replica.log.last(), seats.history, tuple(pending))
            silent = {*seats.voters, *seats.former, *self._witnesses} - {replica.rank, *self._votes}
            for rank in sorted(silent):
                replica.send(rank, ask)

    def on_vote(self, rank: int, word: Word, vote: Vote) -> None:
        if not (self.polling or word[0] in self._earlier_lives):
            return
        if vote.poll == self._began if self.polling else vote == Vote(self._replica.term, None):
            self._votes[rank] = word
            self._highest = max(self._highest, vote.term)
            if not self._witnesses and (witnesses := self._replica.witnesses(self._votes)):
                self._witnesses, self._ask_at = witnesses, self._began

    def has_quorum(self) -> bool:
        replica = self._replica
        if self.polling or replica.term_is_saved():
            self._votes[replica.rank] = replica.word()
        return replica.is_quorum(self._votes)

    def era(self) -> Era:
        """Once it is won. A new era begins unless every majority of the voters has a sure one among those who voted."""
        seats = self._replica.log.seats()
        if remembers(seats, self._votes):
            return seats.era
        return Era(self._replica.term, (seats.voters, seats.former) if seats.former else (seats.voters,))

    def stand(self, now: float) -> None:
        """Once the poll is won."""
        polled = (life for life, _ in self._votes.values())
        self._earlier_lives = {*polled, *self._replica.log.seats().lives.values()}
        self._replica.enter((self._highest[0] + 1, self._replica.life))
        self.polling, self._votes, self._ask_at = False, {}, now
        self.tick(now)
