"""The requests between this end and one peer, as their ledger has them.

An entry changes this end's picture as soon as it is appended or arrives. The applications hear of it later,
from the `Teller`, once it is on both disks.
"""

from typing import Final

from swapchain.formats.entries import DELIVERED, OPEN, Cancel, Delivered, Ended, Entry, Opened, Request, Void
from swapchain.protocol.admission import Admission
from swapchain.protocol.booker import Booker, Booking
from swapchain.protocol.half import Half
from swapchain.protocol.job import Job
from swapchain.protocol.kit import Kit
from swapchain.protocol.ledger import READY, Ledger
from swapchain.protocol.ledger_messages import Letter
from swapchain.protocol.ports import Alarm, Applications
from swapchain.protocol.replay import Replay
from swapchain.protocol.teller import Teller

_KEYS_KEPT: Final = 100_000  # of ended requests, in each ledger


class Account(Alarm):
    """`Sequencer` and `Follower` add each end's own share in settling."""

    def __init__(
        self, kit: Kit, ledger: Ledger, booker: Booker, applications: Applications, due: list["Account"]
    ) -> None:
        super().__init__()
        self.kit = kit
        self.ledger = ledger
        self.peer = ledger.peer
        self.ready = ledger.stage == READY
        self.jobs: dict[int, Job] = {}  # until their outcome has been told
        self.bookings: dict[int, Booking] = {}  # by chain: this end's, until they are settled
        self.held: dict[tuple[str, int], Request] = {}  # by key and serial, until the ledger is reconciled
        self.orphans: set[int] = set()  # requests that old verdicts name, but that were lost with both disks
        self.admission = Admission(kit.network)
        self.teller = Teller(self.peer, self.jobs, applications)
        self.touched = False
        self._booker = booker
        self._due = due
        self._by_key: dict[str, Job] = {}
        self._unstored: list[Job] = []
        self._read = 0  # entries of the copy that have been taken in

    def touch(self) -> None:
        """Ask the endpoint to look here for writes and letters when this event is done."""
        if not self.touched:
            self.touched = True
            self._due.append(self)

    def ring(self, now: int) -> None:
        self.touch()

    def next_deadline(self) -> int:
        return self.ledger.next_deadline()

    def settled(self) -> bool:
        return self.ready and not self.jobs and not self.held and self.ledger.settled()

    def find(self, key: str) -> Job | None:
        """The latest request that was submitted here under this key."""
        return self._by_key.get(key)

    def forget(self, key: str) -> None:
        """A client that has its outcome promises not to send this key again."""
        self._by_key.pop(key, None)

    def append(self, now: int, entry: Entry, urgent: bool = False) -> None:
        index = self.ledger.own.length
        self.ledger.append(entry, urgent)
        self.touch()
        self._take_in(now, entry, True, index)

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
            self._take_in(now, copy.at(self._read - 1), False, self._read - 1)
        self._tell(now)

    def on_stored(self, now: int, own: int, copy: int) -> None:
        self.ledger.on_stored(now, own, copy)
        self.touch()
        if self.ready:
            self._start_stored(now)
            self._tell(now)

    def on_open(self, now: int, half: Half, job: Job) -> None:
        """A pair has opened here."""
        raise NotImplementedError

    def on_miss(self, now: int, half: Half) -> None:
        """A chain is over and has not opened here, so it can never be delivered."""
        booking = self.bookings.pop(half.chain, None)
        if booking is not None:
            self._booker.enqueue(booking)

    def fail(self, now: int, job: Job, reason: int) -> None:
        raise NotImplementedError

    def on_request(self, now: int, job: Job) -> None:
        """A request has entered the ledger."""

    def on_report(self, now: int, entry: Opened | Cancel) -> None:
        """An entry that the follower wrote for the sequencer."""

    def on_replayed(self, now: int, unanswered: list[Opened | Cancel]) -> None:
        """The ledger is reconciled, and holds these reports with no verdict."""

    def _take_in(self, now: int, entry: Entry, mine: bool, index: int) -> None:
        if isinstance(entry, Request):
            self._open_job(now, entry, mine, index)
            self._unstored.append(self.jobs[entry.id])
        elif isinstance(entry, (Opened, Cancel)):
            self.on_report(now, entry)
        elif isinstance(entry, (Delivered, Void, Ended)):
            self._verdict(now, entry)

    def _open_job(self, now: int, request: Request, mine: bool, index: int) -> None:
        job = Job(self.peer, request, mine, index)
        self.jobs[job.id] = job
        self.admission.on_request(now)
        self.on_request(now, job)
        if mine:
            self._remember_key(job)

    def _remember_key(self, job: Job) -> None:
        """The table is in order of submission. Now and then, it forgets the oldest of the ended requests."""
        self._by_key.pop(job.request.key, None)
        self._by_key[job.request.key] = job
        if len(self._by_key) > 2 * _KEYS_KEPT + len(self.jobs):
            known = list(self._by_key.items())
            unfinished = [item for item in known[:-_KEYS_KEPT] if not item[1].told_outcome]
            self._by_key = dict(unfinished + known[-_KEYS_KEPT:])

    def _verdict(self, now: int, entry: Delivered | Void | Ended) -> None:
        job = self.jobs.get(entry.request)
        booking = None if isinstance(entry, Ended) else self.bookings.pop(entry.chain, None)
        if job is None or job.outcome != OPEN:
            return
        if isinstance(entry, Ended):
            job.outcome, job.reason = entry.outcome, entry.reason
            self.admission.on_ended()
            for chain in [chain for chain, other in self.bookings.items() if other.job is job]:
                del self.bookings[chain]
        elif isinstance(entry, Delivered):
            job.delivered += 1
            self.admission.on_pair(now)
            if job.delivered == job.pairs:
                job.outcome = DELIVERED
                self.admission.on_ended()
            if booking is not None:
                self._booker.on_delivered(now, booking)
        elif booking is not None:
            self._booker.enqueue(booking)

    def _start_stored(self, now: int) -> None:
        waiting: list[Job] = []
        for job in self._unstored:
            job.durable = job.index < (self.ledger.own if job.mine else self.ledger.copy).durable
            if not job.durable:
                waiting.append(job)
            elif job.request.planner == self.kit.me:
                self._booker.top_up(now, job)
        self._unstored = waiting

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
                self._open_job(now, entry, stream is ledger.own, index)
            elif isinstance(entry, (Delivered, Ended)):
                if entry.request not in self.jobs:
                    self.orphans.add(entry.request)
                self._verdict(now, entry)
                self.teller.verdict(now, entry, False)
        self._unstored = list(self.jobs.values())
        for job in self.jobs.values():
            job.told_accepted = True
        self.ready = True
        self.admission.reset(now)
        self.on_replayed(now, replay.unanswered())
        self._start_stored(now)
        self.teller.caught_up(now)
