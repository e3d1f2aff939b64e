"""One host's part in the council, with no socket, file, thread or clock.

The caller passes in messages with `step`, and says with `saved` that a save is done. After any number of those, and
several times in each `heartbeat_s`, it calls `tick` and does what `ready` returns. Times are seconds by one clock.
Any of those may raise `LostDecisions` or `Replaced`, and the host must then stop.

Every host reports (`reporter.py`), votes when it is asked, and takes a leader's entries (`log.py`). A voter that hears
no leader holds an election (`election.py`), and if it wins that, it leads (`leader.py`).
"""

from dataclasses import dataclass
from typing import Final, Generic

from swapchain.cluster.council.election import Election
from swapchain.cluster.council.leader import Leader
from swapchain.cluster.council.log import KEPT_ENTRIES
from swapchain.cluster.council.messages import (
    Ack,
    Answer,
    Append,
    Ask,
    Dismiss,
    Message,
    Redirect,
    Report,
    Vote,
)
from swapchain.cluster.council.quorum import Word
from swapchain.cluster.council.records import Stored, Term
from swapchain.cluster.council.replica import Replaced, Replica
from swapchain.cluster.council.reporter import Reporter
from swapchain.cluster.council.rules import MOST_VOTERS, C, Era, R, Rules, S, Timing

_GROWTH: Final = 1.25
_MOST_PATIENCE: Final = 8.0


@dataclass(slots=True)
class Ready(Generic[S, C, R]):
    save: Stored[S, C] | None  # write it durably, and then call `saved`. No other is given meanwhile
    messages: list[tuple[int, Message[S, C, R]]]  # each with its receiver. They need not wait for the save


class Council(Generic[S, C, R]):
    """`life` is a new random number above 0 at each start, and `stored` is the last save, or None.

    A successor gives the name of the sure host that it `follows`, if `stored` is certainly that host's last save.
    """

    def __init__(
        self, rules: Rules[S, C, R], rank: int, hosts: int, life: int, stored: Stored[S, C] | None, report: R,
        timing: Timing, kept: int = KEPT_ENTRIES, follows: int = 0,
    ) -> None:  # fmt: skip
        self.replica = Replica(rules, rank, hosts, life, stored, timing, kept, follows)
        self.reporter = Reporter(self.replica, report)
        self.foreign: set[int] = set()  # the ranks whose last message was of another history
        self._rules = rules
        self._leader: Leader[S, C, R] | None = None
        self._election: Election[S, C, R] | None = None
        self._followed: int | None = None  # the leader of this term, once it has been heard
        self._followed_at = self._elect_at = float("-inf")
        self._patience = 1.0  # times `election_s`
        self._told_stretch = 1  # by the latest `Append`
        self._echo: float | None = None  # the latest stamp of an `Append` in this term
        self._owed_vote: int | None = None  # until the term is saved
        self._is_ahead = False  # of a host that has asked for its vote, since it last had a leader

    @property
    def state(self) -> S:
        return self.replica.log.applied.state

    @property
    def era(self) -> Era:
        return self.replica.log.applied.seats.era

    @property
    def leads(self) -> bool:
        return self._leader is not None

    def report(self, body: R) -> None:
        self.reporter.report(body)

    def count_in(self, hosts: int) -> None:
        """There are at least so many ranks by now."""
        self.replica.hosts = max(self.replica.hosts, hosts)

    def propose(self, change: C) -> bool:
        """False unless this host leads. The change is lost if it stops leading too soon."""
        if self._leader:
            self._leader.propose(change)
        return self.leads

    def step(self, message: Message[S, C, R], now: float) -> None:
        sender, body, word = message.sender, message.body, (message.name, message.standing)
        history = self.replica.log.applied.seats.history
        parted = self.replica.lineage().contradicts(message.tip)
        if parted or (message.history != history and message.history and history):
            self.foreign.add(sender)
            if isinstance(body, Report):  # so that it knows too
                self.replica.send(sender, Redirect(None))
            return
        self.foreign.discard(sender)
        self.count_in(message.hosts)
        self.replica.stretch.turn(now)
        if sender != self.replica.rank:
            self.replica.stretch.hear(sender, message.stretch)
        match body:
            case Report() if self._leader:
                self._leader.on_report(sender, message.life, word, body, now)
            case Report():
                self.replica.send(sender, Redirect(self.reporter.leader(now)))
            case Answer():
                self._on_answer(sender, body, now)
            case Append():
                self._on_append(sender, body, now)
            case Ack():
                self._on_ack(sender, word, body, now)
            case Redirect() if body.leader is not None and self.reporter.leader(now) is None:
                self.reporter.on_hint(body.leader, now)
            case Ask():
                self._on_ask(sender, body, now)
            case Vote() if self._election:
                self._election.on_vote(sender, word, body)
            case Dismiss() if body.life == self.replica.life:
                raise Replaced

    def saved(self) -> None:
        replica = self.replica
        before = replica.saved_index(), replica.standing
        replica.end_save()
        self._pay_vote()
        if (replica.saved_index(), replica.standing) != before:
            self._acknowledge(gap=False)
        if replica.standing != before[1]:
            self.reporter.hurry()

    def tick(self, now: float) -> None:
        self.replica.stretch.turn(now)
        to_itself = self.replica.to_itself
        while True:
            if self._leader and self._leader.must_resign(now):
                self._leader = None
                self._wait(now)
            if not self._leader:
                self._seek_leader(now)
            if self._leader:
                self._leader.tick(now)
            self.reporter.tick(now)
            if not to_itself:
                return
            while to_itself:
                self.step(to_itself.pop(0), now)

    def ready(self, now: float) -> Ready[S, C, R]:
        messages, self.replica.outbox = self.replica.outbox, []
        return Ready(self.replica.begin_save(now), messages)

    def _seek_leader(self, now: float) -> None:
        if now >= self._elect_at:
            # The only one that can win may be a voter whose removal is not yet committed, or no voter at all.
            stands = self._is_ahead or self.replica.rank in self.replica.log.seats().voters
            self._election = Election(self.replica, now) if stands else None
            self._elect_at = now + self.replica.election_s() * self._patience
        if not (election := self._election):
            return
        election.tick(now)
        if election.polling and election.has_quorum():
            self._leave_term(now)
            self._wait_longer(now)
            election.stand(now)
            self._election = election
        if not election.polling and election.has_quorum():
            self._election, self._patience, self._is_ahead = None, 1, False
            self._leader = Leader(self.replica, self._rules, election.era(), now)
            self.reporter.on_hint(self.replica.rank, now)

    def _on_ask(self, sender: int, ask: Ask, now: float) -> None:
        replica, history = self.replica, self.replica.log.applied.seats.history
        borne_s = replica.timing.election_s * self._stretch_for_leader()
        loyal = self._followed not in (None, sender) and now - self._followed_at < borne_s
        if self._leader or loyal:
            return
        self._is_ahead |= replica.log.last() > ask.last
        if history not in (0, ask.history) or ask.last < replica.log.last():
            return
        if replica.log.has_given_up(ask.last[1], ask.pending):
            return
        if ask.term is None:
            replica.send(sender, Vote(replica.term, ask.began))
        elif ask.term >= replica.term:
            if ask.term > replica.term:
                self._advance(ask.term, now)
                self._wait_longer(now)
            self._owed_vote = sender
            self._pay_vote()

    def _on_append(self, sender: int, append: Append[S, C], now: float) -> None:
        if append.term < self.replica.term:
            return self.replica.send(sender, Ack(self.replica.term, float("-inf"), 0, 0, False))
        self._told_stretch = append.stretch
        self._follow(sender, append.term, now)
        self._echo = append.stamp if self._echo is None else max(self._echo, append.stamp)
        self.reporter.on_hint(sender, now)
        self._acknowledge(gap=not self.replica.log.merge(append.excerpt))

    def _on_ack(self, sender: int, word: Word, ack: Ack, now: float) -> None:
        if self._leader and ack.term == self.replica.term:
            self._leader.on_ack(sender, word, ack)
        elif self._leader and ack.term > self.replica.term:
            # If that is only from an election that failed, its followers are loyal, and elect it again at once.
            self._advance(ack.term, now)
            self._elect_at = now

    def _on_answer(self, sender: int, answer: Answer[S, C], now: float) -> None:
        """Committed entries hold whichever leader sends them, so one of an earlier term is heard too."""
        if sender != self.replica.rank and answer.term >= self.replica.term:
            self._follow(sender, answer.term, now)
        self.reporter.on_answer(sender, answer, now)

    def _follow(self, leader: int, term: Term, now: float) -> None:
        self._advance(term, now)
        self._followed, self._followed_at, self._election, self._patience = leader, now, None, 1
        self._is_ahead = False
        self._wait(now)

    def _advance(self, term: Term, now: float) -> None:
        if term > self.replica.term:
            self._leave_term(now)
            self.replica.enter(term)

    def _leave_term(self, now: float) -> None:
        self._leader = self._election = self._followed = self._echo = self._owed_vote = None
        self._wait(now)

    def _wait_longer(self, now: float) -> None:
        """Each election that it takes part in may last longer, until one has worked. Slow disks may be the cause."""
        self._patience = min(self._patience * _GROWTH, _MOST_PATIENCE)
        self._wait(now)

    def _wait(self, now: float) -> None:
        """Voters time out one after another, so that they seldom stand at once."""
        timing, voters = self.replica.timing, self.replica.log.applied.seats.voters
        place = voters.index(self.replica.rank) if self.replica.rank in voters else MOST_VOTERS
        wait_s = timing.election_s * self._patience + (place + 1) * timing.heartbeat_s / 2
        self._elect_at = now + self._stretch_for_leader() * wait_s

    def _stretch_for_leader(self) -> int:
        """Any host may be needed to elect one, but the one that it follows knows who is."""
        stretch = self.replica.stretch
        return stretch.factor if self._followed is None else max(stretch.own, self._told_stretch)

    def _pay_vote(self) -> None:
        if self._owed_vote is not None and self.replica.term_is_saved():
            self.replica.send(self._owed_vote, Vote(self.replica.term, None))
            self._owed_vote = None

    def _acknowledge(self, gap: bool) -> None:
        replica = self.replica
        if self._followed is not None and self._echo is not None:
            replica.send(
                self._followed, Ack(replica.term, self._echo, replica.log.held, replica.saved_index(), gap)
            )
