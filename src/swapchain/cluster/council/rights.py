"""The leader's dealings with every host: it takes their reports, brings them up to date and lets them serve.

A right to serve runs from the sending of a report, and is granted only once a quorum has confirmed the leader after
that report came. So it has run out `right_s` after the last report came, or after any later leader was elected.
"""

from collections import deque
from dataclasses import dataclass
from typing import Generic

from swapchain.cluster.council.messages import Answer, Dismiss, Report
from swapchain.cluster.council.quorum import Word
from swapchain.cluster.council.records import Standing
from swapchain.cluster.council.replica import Replica
from swapchain.cluster.council.rules import C, Heard, R, S, View


@dataclass(slots=True)
class Follower:
    """One life of a host."""

    life: int
    since: float  # when its first report came
    sent: int  # the index up to which it has been sent the log
    barrier: int  # it gets no right until this index is committed
    sound_at: float  # when it last reported a working disk
    standing: Standing = Standing.NEW
    reported_at: float = float("-inf")  # by its own clock
    joined: int = 0


class Rights(Generic[S, C, R]):
    def __init__(self, replica: Replica[S, C, R], now: float) -> None:
        self.followers: dict[int, Follower] = {}
        self._replica = replica
        self._since = now
        self._reports: dict[int, Heard[R]] = {}
        self._unconfirmed: deque[tuple[float, int, Follower, float]] = deque()  # in the order of their coming
        self._earned: dict[int, float] = {}  # by rank, when the latest confirmed report was sent
        self._ended: set[int] = set()  # the lives that others have followed
        self._announced = replica.log.applied.index

    def view(self, now: float) -> View[R]:
        replica = self._replica
        return View(
            replica.rank, replica.log.seats().history, now, self._since, self._reports, replica.timing,
            replica.life,
        )  # fmt: skip

    def on_report(self, rank: int, word: Word, report: Report[R], now: float) -> bool:
        """True if it says something new."""
        replica, (life, standing), follower = self._replica, word, self.followers.get(rank)
        if not self._is_fresh(report, life, follower, now):
            replica.send(rank, Answer(replica.term, now, life, None, None))
            return False
        if self._is_replaced(rank, life, standing, report.joined):
            replica.send(rank, Dismiss(life))
            return False
        if follower is None or follower.life != life:
            sound_at = self._since
            if follower:
                sound_at = follower.sound_at
                self._ended.add(follower.life)
            follower = self.followers[rank] = Follower(
                life, now, report.commit, replica.log.last_index, sound_at
            )
            self._earned.pop(rank, None)
        elif report.sent_at < follower.reported_at:
            return False
        elif self.view(now).lapsed(rank):  # what was proposed in its absence must reach it first
            follower.barrier = replica.log.last_index
        follower.standing, follower.reported_at, follower.joined = standing, report.sent_at, report.joined
        follower.sent = report.commit if report.gap else max(follower.sent, report.commit)
        if report.sound:
            follower.sound_at = now
        self._unconfirmed.append((now, rank, follower, report.sent_at))
        before = self._reports.get(rank)
        earlier_at = (
            self._since if before is None else before.earlier_at if before.life == life else before.at
        )
        self._reports[rank] = Heard(life, report.body, now, earlier_at)
        return before is None or (before.life, before.body) != (life, report.body)

    def answer(self, confirmed: float, now: float) -> None:
        """Grant what has been earned, and tell every host that is there of what is newly committed."""
        commit = self._replica.log.applied.index
        while self._unconfirmed and self._unconfirmed[0][0] <= confirmed:
            _, rank, follower, sent_at = self._unconfirmed.popleft()
            if follower is self.followers[rank]:
                self._earned[rank] = sent_at
        for rank in [rank for rank in self._earned if self.followers[rank].barrier <= commit]:
            self._send(rank, self._earned.pop(rank), now)
        if self._announced < commit:
            self._announced, view = commit, self.view(now)
            for rank, follower in self.followers.items():
                if follower.sent < commit and not view.lapsed(rank):
                    self._send(rank, None, now)

    def _is_fresh(self, report: Report[R], life: int, follower: Follower | None, now: float) -> bool:
        """Its sender must hear this leader. Another life must show that it outlived the coming of the known one."""
        if report.term != self._replica.term or now - report.echo > self._replica.timing.election_s:
            return False
        return follower is None or follower.life == life or report.echo > follower.since

    def _is_replaced(self, rank: int, life: int, standing: Standing, joined: int) -> bool:
        """A life that is sure has been named. If the log now names another, that one came later.

        Only voters are named. Of two other lives, the one that joined first is the earlier.
        """
        other = self.followers.get(rank)
        if other and other.life != life and 0 < joined < (other.joined or joined + 1):
            return True
        named = self._replica.log.seats().lives.get(rank, life)
        return life in self._ended or (standing is Standing.SURE and named != life)

    def _send(self, rank: int, right_from: float | None, now: float) -> None:
        replica, follower = self._replica, self.followers[rank]
        excerpt = replica.log.excerpt(follower.sent, with_pending=False)
        replica.send(rank, Answer(replica.term, now, follower.life, excerpt, right_from))
        follower.sent = excerpt.commit
