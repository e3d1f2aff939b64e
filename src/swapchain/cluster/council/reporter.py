"""Every host's dealings with the leader: it finds the leader, reports to it, and takes its answers."""

from typing import Final, Generic

from swapchain.cluster.council.log import LostDecisions
from swapchain.cluster.council.messages import Answer, Report
from swapchain.cluster.council.records import NO_TERM
from swapchain.cluster.council.replica import Replica
from swapchain.cluster.council.rules import C, R, S, crowd

_MISSED_ANSWERS: Final = 2  # after which it looks for another leader


class Reporter(Generic[S, C, R]):
    def __init__(self, replica: Replica[S, C, R], body: R) -> None:
        self.right_from = self.right_until = float("-inf")
        self._replica, self.body = replica, body
        self._commit, self._commit_from = 0, float("-inf")  # the last that it has reported, and since when
        self._latest = (NO_TERM, 0.0)  # the term and stamp of an answer
        self._leader: int | None = None  # that sent it
        self._answered_at = self._report_at = self._hurry_at = float("-inf")
        self._hint: int | None = None
        self._probe = replica.rank
        self._gap = False
        self._joined = 0
        self._sound = True  # as last reported. A disk that has recovered is reported at once, to keep a seat

    def leader(self, now: float) -> int | None:
        borne_s = _MISSED_ANSWERS * self._replica.timing.report_s * self._replica.stretch.factor
        return self._leader if now - self._answered_at < borne_s else None

    def report(self, body: R) -> None:
        if body != self.body:
            self.body = body
            self.hurry()

    def hurry(self) -> None:
        self._report_at = float("-inf")

    def on_hint(self, leader: int, now: float) -> None:
        """Hosts that name different leaders must not set off one report after another."""
        if leader not in (self._hint, self._leader) and now >= self._hurry_at:
            self._hurry_at = now + self._replica.timing.heartbeat_s
            self.hurry()
        self._hint = leader

    def tick(self, now: float) -> None:
        replica = self._replica
        if now >= self._report_at or (not self._sound and replica.is_sound(now)):
            self._report_at, self._sound = now + self._pause_s(now), replica.is_sound(now)
            if (commit := replica.log.applied.index) != self._commit:
                self._commit, self._commit_from = commit, now
            report = Report(self.body, now, *self._latest, commit, self._gap, self._sound, self._joined)
            for rank in self._receivers(now):
                replica.send(rank, report)

    def on_answer(self, rank: int, answer: Answer[S, C], now: float) -> None:
        replica = self._replica
        if answer.life != replica.life:
            return
        if (answer.term, answer.stamp) >= self._latest:
            self._latest, self._answered_at = (answer.term, answer.stamp), now
            self._leader = self._hint = rank
            if answer.excerpt is None:
                self.hurry()
        if answer.excerpt is None:
            return
        self._gap = not replica.log.merge(answer.excerpt)
        if answer.right_from is not None and not self._gap:
            # A leader that grants a right has all that was committed before the report, unless that was forgotten.
            if answer.right_from >= self._commit_from and answer.excerpt.commit < self._commit:
                raise LostDecisions
            self._joined = self._joined or answer.excerpt.commit
            if (until := answer.right_from + replica.timing.right_s * answer.stretch) > self.right_until:
                self.right_from, self.right_until = answer.right_from, until

    def _pause_s(self, now: float) -> float:
        """A search for the leader that lasts must leave the voters the time to elect one."""
        timing, stretch = self._replica.timing, self._replica.stretch.factor
        lasts = now - self._answered_at > timing.replace_s * stretch
        return timing.report_s * (crowd(self._replica.hosts) if lasts else 1)

    def _receivers(self, now: float) -> set[int]:
        """The voters that it knows of may all be gone. So it also tries every host in turn, and they point the way."""
        leader = self.leader(now)
        ranks = set() if self._hint is None else {self._hint}
        if leader is not None:
            return ranks | {leader}
        self._probe = (self._probe + 1) % self._replica.hosts
        return ranks | {*self._replica.log.seats().voters, self._probe}
