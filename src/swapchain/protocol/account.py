"""The requests between this end and one peer, as their ledger has them.

An entry changes this end's picture as soon as it is appended or arrives. The applications hear of it later,
from the `Teller`, once it is on both disks.
"""

from typing import Final, cast

from librt.vecs import append, pop, vec
from mypy_extensions import i64

from swapchain.formats.entries import (
    CANCEL_TAG,
    DELIVERED,
    DELIVERED_TAG,
    ENDED_TAG,
    ERA_TAG,
    OPEN,
    OPENED_TAG,
    REQUEST_TAG,
    VOID_TAG,
    Cancel,
    Delivered,
    Ended,
    Entry,
    Opened,
    Request,
    Void,
)
from swapchain.protocol.admission import Admission
from swapchain.protocol.booker import Booker
from swapchain.protocol.half import Half
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.job import Job
from swapchain.protocol.kit import Kit
from swapchain.protocol.ledger import READY, Ledger
from swapchain.protocol.mail import Letter
from swapchain.protocol.packed import Packed, pack
from swapchain.protocol.ports import Alarm, Applications
from swapchain.protocol.replay import Replay
from swapchain.protocol.teller import Teller

_KEYS_KEPT: Final = 100_000  # of ended requests, in each ledger


class Touched:
    """The accounts that an event has touched, as a linked list."""

    def __init__(self) -> None:
        self.last: Account | None = None

    def pop(self) -> "Account | None":
        account = self.last
        if account is not None:
            self.last, account.next_touched, account.touched = account.next_touched, None, False
        return account


class Account(Alarm):
    """`Sequencer` and `Follower` add each end's own share in settling."""

    def __init__(
        self, kit: Kit, ledger: Ledger, booker: Booker, applications: Applications, due: "Touched"
    ) -> None:
        super().__init__()
        self.kit: Final = kit
        self.ledger: Final = ledger
        self.peer = ledger.peer
        self.ready = ledger.stage == READY
        self.jobs: Final = IdentityMap[Job]()  # until their outcome has been told
        self.held: dict[tuple[str, int], Request] = {}  # by key and serial, until the ledger is reconciled
        # After a loss of both disks, verdicts may be left without what they answer. A backup may yet bring that back.
        self.orphans: dict[int, list[Packed]] = {}  # by request: each `Delivered` and `Ended`
        self._judged: set[int] = set()  # chains that had a verdict and no report at the restart
        self.admission: Final = Admission(kit.network.beat)
        self.teller: Final = Teller(self.peer, self.jobs, applications)
        self.touched = False
        self.next_touched: Account | None = None
        self.unwritten = False  # it waits for the writer's next group
        self.writing = (
            0,
            0,
        )  # the lengths of its stream and its copy, as the write under way will leave them
        self._booker: Final = booker
        self._due: Final = due
        self._by_key: dict[str, Job] = {}
        self._unstored = vec[Job]()
        self._read = 0  # entries of the copy that have been taken in

    def touch(self) -> None:
        """Ask the endpoint to look here for writes and letters when this event is done."""
        if not self.touched:
            self.touched = True
            self.next_touched, self._due.last = self._due.last, self

    def ring(self, now: int) -> None:
        self.touch()

    def next_deadline(self) -> int:
        return self.ledger.next_deadline()

    def settled(self) -> bool:
        unanswered = bool(self.held) or self.admission.waiting is not None
        return self.ready and not self.jobs and not unanswered and self.ledger.settled()

    def backlog(self, now: int) -> int:
        return max(self._booker.backlog(now), self.ledger.peer_backlog)

    def find(self, key: str) -> Job | None:
        """The latest request that was submitted here under this key."""
        return self._by_key.get(key)

    def forget(self, key: str) -> None:
        """A client that has its outcome promises not to send this key again."""
        self._by_key.pop(key, None)

    def submit(self, now: int, request: Request) -> Job:
        index = self.ledger.own.length
        return self._take_request(now, self._enter(request, False), request, True, index)

    def append(
        self,
        now: int,
        entry: Opened | Cancel | Delivered | Void | Ended,
        urgent: bool = False,
        job: Job | None = None,
    ) -> None:
        """A verdict may come with its `job`, which then need not be looked up."""
        packed = self._enter(entry, urgent)
        packed.job = job
        self._take_in(now, packed)

    def on_letter(self, now: int, letter: Letter) -> None:
        self.ledger.on_letter(now, letter)
        self.touch()
        if not self.ready:
            if self.ledger.stage != READY:
                return
            self._replay(now)
        copy = self.ledger.copy
        while self._read < copy.length:
            self._read += 1
            packed = copy.at(self._read - 1)
            if packed.tag == REQUEST_TAG:
                self._take_request(now, packed, cast(Request, packed.entry()), False, self._read - 1)
            else:
                self._take_in(now, packed)
        self._tell(now)

    def on_stored(self, now: int) -> None:
        self.ledger.on_stored(now, self.writing[0], self.writing[1])
        self.touch()
        if self.ready:
            self._start_stored(now)
            self._tell(now)

    def on_open(self, now: int, half: Half, job: Job) -> None:
        """A pair has opened here."""
        raise NotImplementedError

    def on_miss(self, now: int, half: Half) -> None:
        """A chain is over and has not opened here, so it can never be delivered."""

    def missed(self) -> dict[int, int]:
        """At the follower: the open request of each chain that is over, and may have opened at the sequencer only."""
        return {}

    def on_reconciled(self) -> None:
        """The replay is done. Its reports and cancels come next."""

    def fail(self, now: int, job: Job, reason: int) -> None:
        raise NotImplementedError

    def on_request(self, now: int, job: Job) -> None:
        """A request has entered the ledger."""

    def on_report(self, now: int, report: Packed) -> None:
        """The follower's `Opened`."""

    def on_cancel(self, now: int, cancel: Cancel) -> None:
        raise NotImplementedError

    def on_unanswered(self, now: int, report: Packed) -> None:
        """The ledger is reconciled, and holds this report with no verdict."""
        raise NotImplementedError

    def _enter(self, entry: Entry, urgent: bool) -> Packed:
        packed = pack(entry)
        self.ledger.append(packed, urgent)
        self.touch()
        return packed

    def _take_request(self, now: int, packed: Packed, request: Request, mine: bool, index: int) -> Job:
        job = self._open_job(now, packed, request, mine, index)
        self._unstored = append(self._unstored, job)
        return job

    def _inherit_verdicts(self, now: int, job: Job) -> None:
        """A request has come after its verdicts. They count as in a replay, and already have their positions."""
        for verdict in self.orphans.pop(job.id):
            self._verdict(now, verdict)
            self.teller.count(now, verdict, -1, False)

    def _take_in(self, now: int, packed: Packed) -> None:
        """Any entry but a request."""
        if packed.tag == OPENED_TAG:
            if not (self.kit.boot and packed.chain in self._judged):
                self.on_report(now, packed)
        elif packed.tag == CANCEL_TAG:
            self.on_cancel(now, cast(Cancel, packed.entry()))
        elif packed.tag != ERA_TAG:
            self._verdict(now, packed)

    def _open_job(self, now: int, packed: Packed, request: Request, mine: bool, index: int) -> Job:
        job = packed.job = Job(self.peer, request, packed.data, mine, index)
        self.jobs[job.id] = job
        self.admission.on_request(now, job)
        self.on_request(now, job)
        if mine:
            self._remember_key(request.key, job)
        if self.kit.boot and job.id in self.orphans:
            self._inherit_verdicts(now, job)
        return job

    def _remember_key(self, key: str, job: Job) -> None:
        """The table is in order of submission. Now and then, it forgets the oldest of the ended requests."""
        self._by_key.pop(key, None)
        self._by_key[key] = job
        if len(self._by_key) > 2 * _KEYS_KEPT + len(self.jobs):
            known = list(self._by_key.items())
            unfinished = [item for item in known[:-_KEYS_KEPT] if not item[1].told_outcome]
            self._by_key = dict(unfinished + known[-_KEYS_KEPT:])

    def _verdict(self, now: int, packed: Packed) -> None:
        if packed.job is None:
            packed.job = self.jobs.get(packed.request)
        job = packed.job
        if job is None and packed.tag != VOID_TAG:
            self.orphans.setdefault(packed.request, []).append(packed)
        if job is None or job.outcome != OPEN:
            return
        booking = job.take_booking(packed.chain)
        if packed.tag == DELIVERED_TAG:
            job.delivered += 1
            self.admission.forecast.on_pair(now)
            if job.delivered == job.pairs:
                self._end(now, job, DELIVERED, 0)
            if booking is not None:
                self._booker.on_delivered(now, booking)
        elif packed.tag == ENDED_TAG:
            ended = cast(Ended, packed.entry())
            self._end(now, job, ended.outcome, ended.reason)
        elif booking is not None:
            self._booker.enqueue(booking)

    def _end(self, now: int, job: Job, outcome: int, reason: int) -> None:
        job.outcome, job.reason = outcome, reason
        job.drop_bookings()
        self.admission.on_ended(now, job, self.backlog(now))

    def _start_stored(self, now: int) -> None:
        waiting: i64 = 0
        for job in self._unstored:
            job.durable = job.index < (self.ledger.own if job.mine else self.ledger.copy).durable
            if not job.durable:
                self._unstored[waiting] = job
                waiting += 1
            elif job.planner == self.kit.me:
                self._booker.top_up(now, job)
        while len(self._unstored) > waiting:
            self._unstored, _ = pop(self._unstored)

    def _tell(self, now: int) -> None:
        ledger = self.ledger
        self.teller.tell(now, ledger.own, ledger.agreed())
        self.teller.tell(now, ledger.copy, min(ledger.copy.durable, self._read))
        ledger.trim()

    def _replay(self, now: int) -> None:
        """Rebuild the picture, silently, from all that is agreed."""
        ledger = self.ledger
        self._read = ledger.copy.durable
        ledger.own.told, ledger.copy.told = ledger.own.length, self._read
        replay = Replay(ledger.own, ledger.copy, self.kit.me)
        for stream, index, entry in replay.entries():
            if isinstance(entry, Request):
                self._open_job(now, pack(entry), entry, stream is ledger.own, index)
            elif isinstance(entry, (Delivered, Ended)):
                packed = pack(entry)
                self._verdict(now, packed)
                self.teller.verdict(now, packed, False)
        self._unstored = vec[Job](self.jobs.values())
        for job in self.jobs.values():
            job.told_accepted = True
        self.ready, self._judged = True, replay.unreported()
        self.admission.reset(now)
        self.on_reconciled()
        for report in replay.unanswered():
            if isinstance(report, Cancel):
                self.on_cancel(now, report)
            else:
                self.on_unanswered(now, pack(report))
        self._start_stored(now)
        self.teller.caught_up(now)
