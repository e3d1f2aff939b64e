"""The requests between this site and one peer, as their ledger has them.

An entry changes the requests here as soon as it is appended or arrives, and the `LedgerListener` hears of it at once.
The applications hear of it later, from the `Notifier`, when it is on both disks.
"""

from typing import Final, cast, final

from msgspec.structs import replace
from mypy_extensions import i64

from swapchain.formats.entries import (
    CANCEL_TAG,
    DELIVERED,
    DELIVERED_TAG,
    ENDED_TAG,
    EPOCH_TAG,
    JUMP_TAG,
    OPEN,
    OPENED_TAG,
    REQUEST_TAG,
    VOID_TAG,
    Cancel,
    Delivered,
    Ended,
    Jump,
    Mailing,
    Opened,
    Request,
    Summary,
    Void,
)
from swapchain.protocol.agreement.end import PairEnd
from swapchain.protocol.applications import Applications
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import is_made_by
from swapchain.protocol.interfaces import Timer
from swapchain.protocol.job import Job
from swapchain.protocol.ledger.notifier import Notifier
from swapchain.protocol.ledger.repair_messages import Shown
from swapchain.protocol.ledger.replay import Replay, fits
from swapchain.protocol.ledger.replica import READY, LedgerReplica
from swapchain.protocol.ledger.update import LedgerUpdate
from swapchain.protocol.ledger_listener import LedgerListener
from swapchain.protocol.open_jobs import OpenJobs
from swapchain.protocol.packed_entry import PackedEntry, pack

# A restart replays the entries since the latest summary. A new one is due after so many entries, and after some more
# for each request or pair that it would list, so that summaries stay a small part of the disk.
_SUMMARY_EVERY: Final = 256
_FOR_EACH_OPEN: Final = 4


@final
class DirtyList:
    """The peer states that an event has touched, as a linked list."""

    def __init__(self) -> None:
        self.last: PeerState | None = None

    def pop(self) -> "PeerState | None":
        peer_state = self.last
        if peer_state is not None:
            self.last, peer_state.next_dirty, peer_state.dirty = peer_state.next_dirty, None, False
        return peer_state


class PeerState(Timer):
    """What both ends of a ledger do alike. `Sequencer` and `Follower` add each end's share in the verdicts."""

    def __init__(
        self,
        context: NodeContext,
        ledger: LedgerReplica,
        listener: LedgerListener,
        applications: Applications,
        dirty_list: DirtyList,
    ) -> None:
        super().__init__()
        # The fields that every request needs come first, so that they share few cache lines.
        self.ledger: Final = ledger
        self.peer: Final = ledger.peer

        # The endpoint sends the updates, and its `WriteBatcher` writes the entries.
        self._dirty_list: Final = dirty_list
        self.next_dirty: PeerState | None = None
        self.dirty = False
        self.unwritten = False  # This ledger waits for the next write.
        self.summary_owed = False  # A summary is to be written even if no entry is.
        self.writing_summary = False
        self._damaged = False  # It has had `orphans`.
        self._restarted: Final = context.boot != 0
        # After a restart, the ledger is not ready until it has been reconciled with the peer and then replayed.
        self.ready = ledger.stage == READY
        self.next_unwritten: PeerState | None = None
        self.next_writing: PeerState | None = None
        # The lengths that its own stream and its copy will have after the write under way.
        self.writing: tuple[i64, i64] = (0, 0)
        self._summarised: i64 = 0  # how many entries the latest summary covers

        self.listener: Final = listener
        self.me: Final[i64] = context.me
        self.jobs: Final = OpenJobs()  # A request stays here until its outcome has been told.
        self.notifier: Final = Notifier(ledger.own, self.jobs, applications)
        self._read: i64 = 0  # how many entries of the peer's stream have been taken in
        # The requests that are not yet on this site's disk, as a linked list.
        self._first_unstored: Job | None = None
        self._last_unstored: Job | None = None

        self._context: Final = context
        self._applications: Final = applications
        self.mailing = None if ledger.summary is None else ledger.summary.mailing
        self._reconciled: i64 = -1  # the length of the copy when the ledger was reconciled
        self.held: dict[
            tuple[str, int], Request
        ] = {}  # by key and serial, the requests that wait for `ready`
        self._resent: dict[str, Job] = {}  # by key, those of them that the ledger turned out to have
        self._judged: set[int] = set()  # the chains that had a verdict and no report at the restart
        # The pairs that an earlier incarnation showed to a client without a verdict.
        self.shown: list[Shown] = []
        # How far outside clients had been told by then: the sequencer's entries but for epochs, the highest number,
        # and that of the last `Jump`.
        self.told: tuple[int, int, int] = (0, 0, 0)
        self.jumps: list[Jump] = []
        if ledger.summary is not None:  # The site's count of delivered requests need not wait for the replay.
            self.notifier.set_delivered(ledger.summary.delivered)

        # If both disks were lost, a `Delivered` or an `Ended` can be left without its request, which a backup may yet
        # bring back. No summary holds such orphans, so a ledger that has had any gets no more summaries.
        self.orphans: dict[int, list[PackedEntry]] = {}  # by request

    def mark_dirty(self) -> None:
        """Ask the endpoint to look here for writes and updates when this event is done."""
        if not self.dirty:
            self.dirty = True
            self.next_dirty, self._dirty_list.last = self._dirty_list.last, self

    def on_timer(self, now: i64) -> None:
        self.mark_dirty()

    def next_deadline(self) -> i64:
        return self.ledger.next_deadline()

    def settled(self) -> bool:
        return self.ready and not self.jobs and not self.held and self.ledger.settled()

    def find(self, key: str) -> Job | None:
        """A request that a built-in client has sent again after a restart. The gateway knows outside clients' keys.

        Such a client has not heard its outcome, so no summary has left its request out.
        """
        return self._resent.get(key) if self._restarted else None

    def summary_due(self) -> bool:
        new = self.ledger.own.told + self.ledger.copy.told - self._summarised
        if new < _SUMMARY_EVERY or self._damaged or not self.ready:
            return False
        size = len(self.jobs) + len(self.notifier.unmatched)
        return new >= _SUMMARY_EVERY + _FOR_EACH_OPEN * size

    def owe_summary(self) -> None:
        self.summary_owed = not self._damaged

    def store_mailing(self, mailing: Mailing) -> None:
        """The state of the programs' messages goes to the disk as a part of the next summary."""
        self.mailing = mailing
        self.owe_summary()
        self.mark_dirty()

    def summary_pending(self) -> bool:
        return self.summary_owed or self.writing_summary

    def summarise(self) -> Summary:
        own, copy = self.ledger.own, self.ledger.copy
        self._summarised, self.summary_owed, self.writing_summary = own.told + copy.told, False, True
        summary = self.notifier.summarise(own, copy) if self.ready else self.ledger.summary or Summary()
        marked = self._context.boot if self.ready or self._reconciled >= 0 else summary.marked
        if self.ready and self.jumps:
            summary.jumps = tuple([jump for jump in self.jumps if jump.place < summary.lengths[0]])
        return replace(summary, marked=marked, mailing=self.mailing)

    def has_untold(self, key: str) -> bool:
        """Whether the peer's request of that key has come, and this end has yet to learn that it is on both disks."""
        copy = self.ledger.copy
        for index in range(copy.told, self._read):
            entry = copy.at(index)
            if entry.tag == REQUEST_TAG and entry.job is not None and entry.job.request.key == key:
                return True
        return False

    def submit(self, now: i64, packed: PackedEntry, urgent: bool) -> Job:
        """Append a request, which leaves once it is durable. The peer acknowledges an `urgent` one at once."""
        job = self._take_request(now, packed, True, self.ledger.own.length)
        self._enter(packed, urgent)
        return job

    def submit_early(self, now: i64, packed: PackedEntry, leaves_by: i64) -> Job:
        """Append a request that may leave with any update or booking, even before it is durable."""
        job = self._take_request(now, packed, True, self.ledger.own.length)
        self.ledger.append_early(packed, leaves_by, False, job.serial == 0)
        self.mark_dirty()
        return job

    def append(self, now: i64, entry: Cancel | Void | Ended | Jump, urgent: bool = False) -> None:
        self.append_packed(now, pack(entry), urgent)

    def append_packed(self, now: i64, packed: PackedEntry, urgent: bool) -> None:
        """Any entry but a request. A verdict may come with its `job`, which then need not be looked up."""
        self._take_in(now, self._enter(packed, urgent))

    def append_early(
        self, now: i64, packed: PackedEntry, leaves_by: i64, urgent: bool, awaited: bool
    ) -> None:
        """The same for a report or a `Delivered` that may leave before it is durable."""
        self.ledger.append_early(packed, leaves_by, urgent, awaited)
        self.mark_dirty()
        self._take_in(now, packed)

    def on_update(self, now: i64, update: LedgerUpdate) -> None:
        if not self.ready:  # The disk is about to store entries that nothing has read.
            self._applications.may_be_used(self.peer)
        self.ledger.on_update(now, update)
        self.listener.on_peer_load(now)
        self.mark_dirty()
        if self.ready or self._catch_up(now):
            self._read_copy(now)
            self._notify(now)

    def on_stored(self, now: i64) -> None:
        self.ledger.on_stored(now, self.writing[0], self.writing[1])
        self.writing_summary = False
        self.mark_dirty()
        if not self.ready:
            if self._reconciled >= 0 and not self.summary_owed:
                self.ledger.own.marked = self._context.boot
            if not self._catch_up(now):
                return
            self._read_copy(now)
        self._start_stored(now)
        self._notify(now)

    def on_open(self, now: i64, end_role: PairEnd, job: Job) -> None:
        """A pair has opened here."""
        raise NotImplementedError

    def on_miss(self, now: i64, end_role: PairEnd) -> None:
        """A chain is over and has not opened here, so it can never be delivered."""

    def missed(self) -> dict[int, int]:
        """At the follower: the open request of each chain that is over, and may have opened at the sequencer only."""
        return {}

    def on_reconciled(self) -> None:
        """The replay is done. The unanswered reports and the cancels that it found are applied next."""

    def fail(self, now: i64, job: Job, reason: i64) -> None:
        raise NotImplementedError

    def on_request(self, now: i64, job: Job) -> None:
        """A request has entered the ledger."""

    def on_report(self, now: i64, report: PackedEntry) -> None:
        """The follower has reported that a pair opened there."""

    def on_cancel(self, now: i64, cancel: Cancel) -> None:
        raise NotImplementedError

    def on_unanswered(self, now: i64, report: PackedEntry) -> None:
        """The ledger is reconciled, and holds this report with no verdict."""
        raise NotImplementedError

    def _catch_up(self, now: i64) -> bool:
        """Replay a reconciled ledger, once the peer has all of it on disk and this end has noted its `Epoch` as agreed.

        Without that note, an old disk of the peer's could bring back an entry that left here early and was lost.
        """
        ledger = self.ledger
        if ledger.stage == READY and self._reconciled < 0:
            self._reconciled, self.summary_owed = ledger.copy.durable, True
        elif ledger.own.marked == self._context.boot and ledger.peer_durable >= self._reconciled >= 0:
            self._replay(now)
        return self.ready

    def _read_copy(self, now: i64) -> None:
        copy = self.ledger.copy
        while self._read < copy.length:
            self._read += 1
            packed = copy.at(self._read - 1)
            if packed.tag == REQUEST_TAG:
                self._take_request(now, packed, False, self._read - 1)
            else:
                self._take_in(now, packed)
            if packed.job is not None and not packed.job.serial:
                self.ledger.word_first_until = self._read

    def _enter(self, packed: PackedEntry, urgent: bool) -> PackedEntry:
        self.ledger.append(packed, urgent)
        self.mark_dirty()
        return packed

    def _take_request(self, now: i64, packed: PackedEntry, mine: bool, index: i64) -> Job:
        job = self._open_job(now, packed, mine, index)
        self._await_disk(job)
        return job

    def _await_disk(self, job: Job) -> None:
        if self._last_unstored is None:
            self._first_unstored = job
        else:
            self._last_unstored.next_unstored = job
        self._last_unstored = job

    def _inherit_verdicts(self, now: i64, job: Job) -> None:
        """A request has come after its verdicts. They count as in a replay, and already have their positions."""
        for verdict in self.orphans.pop(job.id):
            self._verdict(now, verdict)
            self.notifier.count(now, verdict, -1, False)

    def _take_in(self, now: i64, packed: PackedEntry) -> None:
        """Apply any entry but a request."""
        if packed.tag == OPENED_TAG:
            if not (self._restarted and packed.chain in self._judged):
                self.on_report(now, packed)
        elif packed.tag == CANCEL_TAG:
            self.on_cancel(now, cast(Cancel, packed.entry()))
        elif packed.tag == JUMP_TAG:
            self.jumps.append(cast(Jump, packed.entry()))
        elif packed.tag != EPOCH_TAG:
            self._verdict(now, packed)

    def _open_job(self, now: i64, packed: PackedEntry, mine: bool, index: i64) -> Job:
        job = packed.job = Job(self.peer, packed.data, mine, index)
        self.jobs.add(job)
        self.listener.on_request(now, job)
        self.on_request(now, job)
        if not job.serial and not self.notifier.outside:
            self.notifier.outside = True
            self._applications.may_be_used(self.peer)
        if self._restarted and job.id in self.orphans:
            self._inherit_verdicts(now, job)
        return job

    def _verdict(self, now: i64, packed: PackedEntry) -> None:
        if packed.job is None:
            packed.job = self.jobs.get(packed.request)
        job = packed.job
        if job is None and packed.tag != VOID_TAG:
            self.orphans.setdefault(packed.request, []).append(packed)
            self._damaged, self.summary_owed = True, False
        if job is None or job.outcome != OPEN:
            return
        if packed.tag == DELIVERED_TAG:
            job.delivered += 1
            if job.delivered == job.pairs:
                job.outcome = DELIVERED
            self.listener.on_delivered(now, job, packed.chain)
        elif packed.tag == ENDED_TAG:
            ended = cast(Ended, packed.entry())
            job.outcome, job.reason = ended.outcome, ended.reason
            self.listener.on_ended(now, job)
        else:
            self.listener.on_void(now, job, packed.chain)

    def _start_stored(self, now: i64) -> None:
        later, self._first_unstored, self._last_unstored = self._first_unstored, None, None
        while (job := later) is not None:
            later, job.next_unstored = job.next_unstored, None
            job.durable = job.index < (self.ledger.own if job.mine else self.ledger.copy).durable
            if job.durable:
                self.listener.on_durable(now, job)
            else:
                self._await_disk(job)

    def _notify(self, now: i64) -> None:
        """Tell the applications what is agreed, and the follower's stream before the verdicts that answer it.

        Nothing is told while the peer restores, since it may then have verdicts on its disk before their requests.
        """
        ledger = self.ledger
        if ledger.peer_restoring():
            return
        if self.me > self.peer:
            self.notifier.notify(now, ledger.own, ledger.agreed(), ledger.copy)
        self.notifier.notify(now, ledger.copy, min(ledger.copy.durable, ledger.peer_durable), ledger.own)
        self.notifier.notify(now, ledger.own, ledger.agreed(), ledger.copy)
        ledger.trim()

    def _replay(self, now: i64) -> None:
        """Rebuild the state, silently, from the latest summary and all that has been agreed since."""
        ledger, notifier, me = self.ledger, self.notifier, self.me
        self._read, nodes = min(ledger.copy.durable, ledger.peer_durable), len(self._context.network.names)
        ledger.own.told, ledger.copy.told = ledger.own.length, self._read
        stored = ledger.summary
        start = stored if stored is not None and fits(stored, ledger.own, ledger.copy) else Summary()
        notifier.position, notifier.outside, self.jumps = start.position, start.outside, list(start.jumps)
        notifier.set_delivered(start.delivered)
        for each in start.requests:
            job = self._reopen(now, each.request, is_made_by(each.request.id, me, nodes), each.index)
            job.delivered = job.told_pairs = each.pairs
        replay = Replay(ledger.own, ledger.copy, me, start, nodes)
        for stream, index, entry in replay.entries():
            if isinstance(entry, Request):
                self._reopen(now, entry, stream is ledger.own, index)
            elif isinstance(entry, (Delivered, Ended)):
                packed = pack(entry)
                self._verdict(now, packed)
                notifier.verdict(now, packed, False)
            elif isinstance(entry, Jump):
                self.jumps.append(entry)
        for job in self.jobs.values():
            self._await_disk(job)
            job.told_accepted = True
        self.ready, self._judged, notifier.unmatched = True, set(replay.unmatched.verdicts), replay.unmatched
        self.listener.on_replayed(now, self.jobs.values())
        if self.me < self.peer:
            self._jump_past_the_lost(now)
        self.on_reconciled()
        for chain, request in replay.unmatched.unanswered():
            self.on_unanswered(now, pack(Opened(chain, request, 0, 0)))
        for request, reason in replay.cancels.items():
            self.on_cancel(now, Cancel(request, reason))
            notifier.cancelled(now, Cancel(request, reason))
        self._start_stored(now)
        self._summarised = start.lengths[0] + start.lengths[1]
        if self.summary_due():
            self.owe_summary()
        notifier.caught_up(now, start)

    def _jump_past_the_lost(self, now: i64) -> None:
        """At the sequencer, if either site has told its clients more than the reconciled ledger holds."""
        old, own = self.ledger.peers_old_leases, self.ledger.own
        theirs = (0, 0, 0) if old is None else old.told
        least = max(self.told[1], theirs[1]) + 2  # since a client may resume from the number before a jump
        last = self.jumps[-1].least if self.jumps else 0
        is_shorter = max(self.told[0], theirs[0]) > own.length - len(own.epochs)
        if (is_shorter or max(self.told[2], theirs[2]) > last) and last != least:
            self.append(now, Jump(own.length, least), True)

    def _reopen(self, now: i64, request: Request, mine: bool, index: i64) -> Job:
        job = self._open_job(now, pack(request), mine, index)
        if mine and (request.key, request.serial) in self.held:
            self._resent[request.key] = job
        return job
