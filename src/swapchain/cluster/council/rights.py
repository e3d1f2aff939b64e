"""The leader's dealings with every host: it takes their reports, brings them up to date and lets them serve.

A right to serve runs from the sending of a report, and is granted only once a quorum has confirmed the leader after
that report came. So it has run out `right_s` after the last report came, or after any later leader was elected.

Starved hosts get longer rights. A later leader must know for how long to wait, so the log has a bound for each.
That is raised before the first longer right is granted, and lowered only once none is left.
"""

from collections import deque
from dataclasses import dataclass
from typing import Generic

from msgspec.structs import replace

from swapchain.cluster.council.messages import Answer, Dismiss, Report
from swapchain.cluster.council.progress import Tracker
from swapchain.cluster.council.quorum import Word
from swapchain.cluster.council.records import Seats, Standing
from swapchain.cluster.council.replica import Replica
from swapchain.cluster.council.rules import CLOCK_DRIFT, C, Heard, R, S, View

Right = tuple[float, int]  # when its report was sent, and its stretch


@dataclass(slots=True)
class Follower:
    """One life of a host."""

    life: int
    name: int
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
        self._tracker = Tracker(replica.rank, replica.hosts, replica.timing.report_s, now)
        self._unconfirmed: deque[tuple[float, int, Follower, Right]] = deque()  # in the order of their coming
        self._earned: dict[int, Right] = {}  # by rank, for the latest confirmed report
        logged = replica.log.applied.seats, *(entry.seats for entry in replica.log.pending if entry.seats)
        self._inherited_s = self._extra_s(
            max(self._wanted(replica.rank), *(seats.stretch for seats in logged))
        )
        self._longer_s = {  # by rank, for those whose inherited rights may be longer still
            rank: max(self._inherited_s, *(self._extra_s(seats.stretch_of(rank)) for seats in logged))
            for rank in {rank for seats in logged for rank in seats.longer}
        }
        self._ended: set[int] = set()  # the lives that others have followed
        self._announced = replica.log.applied.index

    def view(self, now: float) -> View[R]:
        replica = self._replica
        unheard_s = [its for rank, its in self._longer_s.items() if rank not in self._reports]
        return View(
            replica.rank, replica.log.seats().history, now, self._since, self._reports, replica.timing,
            replica.life, replica.stretch.factor, max([self._inherited_s, *unheard_s]),
            replica.log.applied.seats.era, self._tracker.hosts, self._wanted(replica.rank),
        )  # fmt: skip

    def note_progress(self, now: float) -> None:
        self._tracker.turn(self._replica.stretch.factor, now)

    def on_report(self, rank: int, life: int, word: Word, report: Report[R], now: float) -> bool:
        """True if it says something new."""
        replica, (name, standing), follower = self._replica, word, self.followers.get(rank)
        if not self._is_fresh(report, life, follower, now):
            replica.send(rank, Answer(replica.term, now, life, None, None))
            return False
        if self._is_replaced(rank, life, word, report.joined):
            replica.send(rank, Dismiss(life))
            return False
        if follower is None or follower.life != life:
            sound_at = self._since
            if follower:
                sound_at = follower.sound_at
                self._ended.add(follower.life)
            follower = self.followers[rank] = Follower(
                life, name, now, report.commit, replica.log.last_index, sound_at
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
        wanted, before = self._wanted(rank), self._reports.get(rank)
        stretch = min(
            wanted, replica.log.applied.seats.stretch_of(rank), replica.log.seats().stretch_of(rank)
        )
        self._unconfirmed.append((now, rank, follower, (report.sent_at, stretch)))
        last_at = self._last_at(rank)
        earlier_at = before.earlier_at if before and before.life == life else last_at
        extra_s = max(self._extra_s(wanted), last_at - now)
        self._tracker.hear(rank, report.echo, now)
        self._reports[rank] = Heard(life, report.body, now, earlier_at, extra_s)
        return before is None or (before.life, before.body) != (life, report.body)

    def answer(self, confirmed: float, now: float) -> None:
        """Grant what has been earned, and tell every host that is there of what is newly committed."""
        commit = self._replica.log.applied.index
        while self._unconfirmed and self._unconfirmed[0][0] <= confirmed:
            _, rank, follower, right = self._unconfirmed.popleft()
            if follower is self.followers[rank]:
                self._earned[rank] = right
        for rank in [rank for rank in self._earned if self.followers[rank].barrier <= commit]:
            self._send(rank, self._earned.pop(rank), now)
        if self._announced < commit:
            self._announced, view = commit, self.view(now)
            for rank, follower in self.followers.items():
                if follower.sent < commit and not view.lapsed(rank):
                    self._send(rank, None, now)

    def with_bounds(self, seats: Seats, now: float) -> Seats:
        """For the log."""
        replica, logged = self._replica, self._replica.log.applied.seats
        if replica.stretch.factor == logged.stretch == 1 and not logged.longer:
            return replace(seats, stretch=1, longer={})
        bounds = {rank: self._bound(rank, logged.stretch_of(rank), now) for rank in range(replica.hosts)}
        least = min(bounds.values())
        return replace(
            seats, stretch=least, longer={rank: its for rank, its in bounds.items() if its > least}
        )

    def _bound(self, rank: int, logged: int, now: float) -> int:
        wanted = self._wanted(rank)
        return wanted if wanted >= logged or self._last_at(rank) <= now + self._extra_s(wanted) else logged

    def _wanted(self, rank: int) -> int:
        return self._replica.stretch.for_host(rank, self._replica.log.seats().voters)

    def _last_at(self, rank: int) -> float:
        """The host's rights so far end as a usual one would whose report had come then."""
        if heard := self._reports.get(rank):
            return heard.at + heard.extra_s
        return self._since + self._longer_s.get(rank, self._inherited_s)

    def _extra_s(self, stretch: int) -> float:
        return (stretch - 1) * self._replica.timing.right_s * (1 + CLOCK_DRIFT)

    def _is_fresh(self, report: Report[R], life: int, follower: Follower | None, now: float) -> bool:
        """Its sender must hear this leader. Another life must show that it outlived the coming of the known one."""
        if report.term != self._replica.term or now - report.echo > self._replica.election_s():
            return False
        return follower is None or follower.life == life or report.echo > follower.since

    def _is_replaced(self, rank: int, life: int, word: Word, joined: int) -> bool:
        """A life that is sure has been named. If the log now names another, that one came later.

        Only voters are named. Of two other lives, the one that joined first is the earlier.
        """
        other, (name, standing) = self.followers.get(rank), word
        if other and other.life != life and 0 < joined < (other.joined or joined + 1):
            return True
        named = self._replica.log.seats().lives.get(rank, name)
        return life in self._ended or (standing is Standing.SURE and named != name)

    def _send(self, rank: int, right: Right | None, now: float) -> None:
        replica, follower = self._replica, self.followers[rank]
        excerpt = replica.log.excerpt(follower.sent, with_pending=False)
        right_from, stretch = right or (None, 1)
        replica.send(rank, Answer(replica.term, now, follower.life, excerpt, right_from, stretch))
        follower.sent = excerpt.commit
