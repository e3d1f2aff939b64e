"""Keeps one ledger on two disks. It moves entries and does not read them.

Each update says how much of both streams is on its sender's disk, so each end knows which entries are *agreed*: on both
disks. It needs no window of its own: each entry that is not yet agreed holds up a request or one of its pairs.

Most entries may leave while their author still writes them. The word that they are durable then follows, at once if
someone waits for it, and otherwise with any later update. An end that lacks that word asks for it, as for an answer.
What outside clients will hear of is acknowledged only after that word, so its author is usually the last to tell.

An end that restarts cannot know that its disk is current, so it reconciles:

    ASKING     it does not know what the other end holds of its stream
    RESTORING  it has cut off any divergent suffix, and fetches what it lacks of both streams (`restore.py`)
    MARKING    it has appended an `Epoch`, so that no older disk of its own can pass for this one
    READY      the `Epoch` is agreed; it may append and answer

Until then the ledger may have one copy only, so neither end lets an answer wait, and a retry waits for just one
round trip. They keep that up for a short while after, for the requests that had to wait.

Every ledger update names both ends' start times. One from an earlier incarnation, or to one, is not taken in:
otherwise a delayed entry could land on a place that a wiped author has filled anew.
"""

from typing import Final, final

from librt.strings import BytesWriter
from mypy_extensions import i64

from swapchain.formats.entries import Epoch
from swapchain.protocol.backoff import backed_off
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER, Outlines
from swapchain.protocol.ledger.repair_messages import (
    Chunk,
    FetchEntries,
    LedgerRepair,
    OldLeases,
    Outline,
    whole,
)
from swapchain.protocol.ledger.restore import Download
from swapchain.protocol.ledger.stream import Stream, outlives
from swapchain.protocol.ledger.update import LedgerUpdate
from swapchain.protocol.ledger_listener import Load
from swapchain.protocol.packed_entry import PackedEntry, pack

ASKING: Final = 0
RESTORING: Final = 1
MARKING: Final = 2
READY: Final = 3

_PER_UPDATE: Final = 12  # entries; an update then fits one datagram
# A reconciling peer is sent no more entries at once, and fetches a longer backlog.
_FETCHED_FROM: Final = 512
_QUICK_RETRIES: Final = 4  # while reconciling, before silence is taken for more than a lost update
_CATCHING_UP: Final = 8  # base timeouts after reconciling
_WORD_WAITS: Final = 3  # times as long as an acknowledgement, since it starts to wait a crossing sooner
_UNKNOWN: Final = -1


@final
class LedgerReplica:
    """The fields that every update needs come first, so that they share few cache lines."""

    def __init__(
        self, context: NodeContext, peer: i64, on_disk: Outlines, round_trip: i64, downloads: set[Download]
    ) -> None:
        network = context.network
        mine = 0 if context.me < peer else 1
        fresh = context.boot == 0
        self.own: Final = Stream(context.runtime, peer, mine, on_disk)
        self.copy: Final = Stream(context.runtime, peer, 1 - mine, on_disk)
        self.stage: i64 = READY if fresh else ASKING
        self._peer_stage: i64 = READY if fresh else ASKING
        self._reply_at: i64 = NEVER if fresh else 0
        self._retry_at: i64 = NEVER
        self.acknowledged: i64 = 0 if fresh else _UNKNOWN
        self._sent: i64 = 0
        self._due_until: i64 = 0  # Our entries before this one leave as soon as they may.
        self._held_until: i64 = 0  # No entry leaves early until so many are durable.
        self._retries: i64 = 0  # since the last answer
        self.peer_durable: i64 = 0  # how much of its stream the peer's present incarnation has on disk
        self._next_early: i64 = 0  # A busy ledger's entries share updates, as they share writes.
        self._said: i64 = self.own.durable  # how much of our stream we have said to be durable
        self._reported: i64 = self.copy.durable  # and how much of the peer's
        self._awaited_from: i64 = NEVER  # The peer waits for word of our entries from this one on.
        self._awaited_until: i64 = 0
        self._urgent_until: i64 = 0  # The peer should acknowledge our entries before this one at once.
        self._hurry_until: i64 = 0  # We should do the same for the peer's entries before this one.
        # The peer's entries before this one are acknowledged only after its word.
        self.word_first_until: i64 = 0
        self._quick_until: i64 = 0  # the end of the catching up
        self.waiting_since: i64 = NEVER  # for an answer to what was sent
        self._updates: i64 = 0  # how many we have sent
        self._latest: i64 = 0  # the highest number among the peer's updates
        self._boot: Final[i64] = context.boot
        self.peer_boot: i64 = 0
        self.unheard = (
            False  # The peer is retrying, so our answers may be lost on a path that it never takes.
        )
        self._loss_to_report = False
        self.load: Final = Load()  # for this end's next update
        self.peer_load: Final = Load()  # as the peer's latest update gave it

        # An acknowledgement waits a while for an update to carry it. A retry waits for that and a round trip.
        writing = network.disk + network.commit_gap
        self.linger: Final[i64] = round_trip * 3 // 2 + 3 * writing + network.late_after
        self.patience: Final[i64] = self.linger + round_trip + writing + 2 * network.late_after
        self._longest_wait: Final[i64] = max(self.patience, i64(4 * network.base_timeout))
        self._early_gap: Final[i64] = network.commit_gap // 2

        # The rest is needed only after a restart of either end.
        self.peer: Final = peer
        self._context: Final = context
        self.summary: Final = None if fresh else context.runtime.summary(peer)  # the disk's, at the start
        self.own.marked = 0 if self.summary is None else self.summary.marked
        self.old_leases: OldLeases | None = None  # this end's, for a peer that has restarted
        self.peers_old_leases: OldLeases | None = None
        self._lease_parts: list[OldLeases] = []  # of those, until all have come
        self._leases_heard: i64 = 0  # the parts of this end's that the peer has
        self._all_downloads: Final = downloads  # the endpoint's
        self._downloads: list[Download] = []  # by stream, once the peer has said what it holds
        self._to_answer: list[FetchEntries] = []  # the peer's, last first
        self._least_trip: Final = round_trip
        self._round_trip = round_trip  # or the latest fetch's, if that took longer

    def append(self, entry: PackedEntry, urgent: bool) -> None:
        """It leaves once it is durable. An `urgent` one is acknowledged at once."""
        self.append_early(entry, NEVER, urgent, True)
        self._held_until = self.own.length

    def append_early(self, entry: PackedEntry, leaves_by: i64, urgent: bool, awaited: bool) -> None:
        """It may leave with any update. If it is `awaited`, the peer hears as soon as it is durable.

        A crash can leave such an entry on the peer's disk only, so it must name no request that is not on both.
        """
        if awaited:
            self._awaited_from = min(self._awaited_from, self.own.length)
            self._awaited_until = self.own.length + 1
        self.own.append(entry)
        if self.sends_early():
            self._reply_at = min(self._reply_at, max(leaves_by, self._next_early))
        else:
            self._due_until = self.own.length
        if urgent:
            self._urgent_until = self.own.length

    def sends_early(self) -> bool:
        return self.own.durable >= self._held_until and not self.reconciling()

    def agreed(self) -> i64:
        """How much of our own stream is on both disks."""
        return min(self.acknowledged, self.own.durable)

    def reconciling(self) -> bool:
        return self.stage != READY or self._peer_stage != READY

    def peer_restoring(self) -> bool:
        return self._peer_stage != READY

    def settled(self) -> bool:
        complete = self.acknowledged >= self.own.length and self._reported == self.copy.length
        return complete and not self._expecting() and self._reply_at == NEVER

    def next_deadline(self) -> i64:
        return min(self._reply_at, self._retry_at)

    def trim(self) -> None:
        """Drop from memory what has been told, and need not be sent again."""
        self.own.trim(min(self.own.told, self.acknowledged))
        self.copy.trim(self.copy.told)

    def unwritten_frames(self) -> i64:
        return i64(self.own.unwritten()) + i64(self.copy.unwritten())

    def write_frames(self, out: BytesWriter) -> None:
        if self.own.unwritten():
            self.own.write_frame(out)
        if self.copy.unwritten():
            self.copy.write_frame(out)

    def on_stored(self, now: i64, own: i64, copy: i64) -> None:
        self.own.durable, self.copy.durable = own, copy
        if self.stage == RESTORING:
            self.own.trim(own)
            self.copy.trim(copy)
        if own > self._awaited_from:
            if self._sent > self._awaited_from:
                self._reply_at = now
            self._due_until = max(self._due_until, own)
            self._awaited_from = own if own < self._awaited_until else i64(NEVER)
        elif min(own, self._sent) > self._said:
            self._reply_at = min(self._reply_at, now + _WORD_WAITS * self.linger)
        self._plan_acknowledgement(now)

    def _to_acknowledge(self) -> i64:
        if self.peer_durable < self.word_first_until and not self.reconciling():
            return min(self.copy.durable, max(self.peer_durable, self._reported))
        return self.copy.durable

    def _plan_acknowledgement(self, now: i64) -> None:
        if self._to_acknowledge() > self._reported:
            self._reply_at = min(
                self._reply_at, now if self._reported < self._hurry_until else now + self.linger
            )

    def on_update(self, now: i64, update: LedgerUpdate) -> None:
        boot, load = update.boot, self.peer_load
        load.backlog, load.crowding = update.backlog, update.crowding
        load.kept_out, load.light = update.kept_out, update.light
        if boot < self.peer_boot:
            return
        if boot > self.peer_boot:
            self._fence(boot)
        is_new, self._latest = update.number > self._latest, max(self._latest, update.number)
        if update.to_boot != self._boot:
            self._reply_at = now if is_new else self._reply_at
            return
        if self.reconciling():
            self._quick_until = now + _CATCHING_UP * self._context.network.base_timeout
        self._peer_stage = max(self._peer_stage, update.stage)
        end = self.copy.accept_encoded(update.first, update.entries)
        if update.repair is not None:
            self._reconcile(now, update.stage, update.repair)
        if update.stage != ASKING and update.durable > self.peer_durable:
            was_awaited, self.peer_durable = self.peer_durable < self.word_first_until, update.durable
            if was_awaited:
                self._plan_acknowledgement(now)
            if self._retry_at != NEVER and not self._lacks_answer():
                self._answered(now)
        if update.stage != ASKING and update.copy > self.acknowledged:
            self.acknowledged = update.copy
            self._answered(now)
            if self.stage == MARKING and self.acknowledged >= self.own.length:
                self.stage, self._reply_at = READY, now
        self._plan_reply(now, update, end, is_new)

    def retry_now(self, now: i64) -> None:
        """The route has changed, so what is on its way has probably been lost."""
        if self._retry_at != NEVER:
            self._retry_at = now

    def report_loss(self, now: i64) -> None:
        """Something else that the peer sent was lost. It will answer this update, and check its path as it does."""
        self._loss_to_report, self._reply_at = True, now

    def next_update(self, now: i64, backlog: i64, free_ride: bool = False) -> LedgerUpdate | None:
        """An update that is due. With a `free_ride`, also an acknowledgement that could have waited."""
        if now >= self._retry_at:
            self._sent, self._reply_at, self._retry_at = 0, now, NEVER
            self._retries += 1
        first = max(self._sent, self.acknowledged)
        end = min(first + _PER_UPDATE, self.own.length if self.sends_early() else self.own.durable)
        if self._retries and not self._quick(now):  # one update is enough to find out whether the path works
            end = min(end, self.acknowledged + _PER_UPDATE)
        due = now >= self._reply_at or (free_ride and self._reply_at != NEVER)
        repair: LedgerRepair | None = None
        if self.reconciling():
            if free_ride:  # a booking may be declined, or take a slower route
                return None
            fetching = self._peer_stage < MARKING and self.own.durable - self.acknowledged > _FETCHED_FROM
            end = min(end, self.acknowledged + _FETCHED_FROM)
            if self.acknowledged == _UNKNOWN or fetching:
                end = first
            if min(self.stage, self._peer_stage) < MARKING:
                repair = self._repair(now)
                due = due or bool(repair.fetches) or repair.chunk is not None
        elif first >= self._due_until and not due:
            return None
        if end <= first and not due:
            return None
        if end > self.own.durable and not free_ride:
            self._next_early = now + self._early_gap
        self._sent, self._said, self._due_until = max(first, end), self.own.durable, self.own.length
        self._reported, self._reply_at = self._to_acknowledge(), NEVER
        if self._expecting():
            self._retry_at = min(self._retry_at, now + self._timeout(now))
            self.waiting_since = min(self.waiting_since, now)
        urgent = first < self._urgent_until or self._quick(now)
        again, self._loss_to_report = self._retrying() or self._loss_to_report, False
        self._updates += 1
        return LedgerUpdate(
            self._boot, self.peer_boot, self._updates, self.stage, self._reported, first,
            self.own.encoded(first, end) if first < end else b"", repair, urgent, again, backlog,
            self.load.kept_out, self.load.crowding, self.load.light, self._said,
        )  # fmt: skip

    def _expecting(self) -> bool:
        return self._lacks_answer() or self.copy.length > self.peer_durable

    def _lacks_answer(self) -> bool:
        return self._sent > self.acknowledged or self.reconciling()

    def _quick(self, now: i64) -> bool:
        return now < self._quick_until or self.reconciling()

    def _timeout(self, now: i64) -> i64:
        """How long to wait for an answer."""
        return backed_off(self._usual_timeout(now), now - self.waiting_since if self._retries else i64(0))

    def _usual_timeout(self, now: i64) -> i64:
        """It doubles with each retry, up to a limit."""
        if not self._quick(now) and not self._retries and not self._lacks_answer():
            return self.patience + (_WORD_WAITS - 1) * self.linger
        if not self._quick(now):
            return min(self.patience << min(self._retries, 16), self._longest_wait)
        network = self._context.network
        # The peer starts its write after the one that is under way or, once both are ready, with its next group.
        writing = network.disk + (network.disk if self.reconciling() else network.commit_gap)
        wait, doublings = self._fetch_timeout() + writing, min(max(self._retries - _QUICK_RETRIES, 0), 16)
        return min(wait << doublings, max(wait, max(self.patience, i64(network.message_timeout))))

    def _fetch_timeout(self) -> i64:
        return self._round_trip + self._context.network.late_after

    def _answered(self, now: i64) -> None:
        self._retries = 0
        expecting = self._expecting()
        self._retry_at = now + self._timeout(now) if expecting else i64(NEVER)
        self.waiting_since = now if expecting else i64(NEVER)
        if self.stage != RESTORING:
            return
        for download in self._downloads:
            if (fetch := download.oldest()) is not None:
                self._retry_at = min(self._retry_at, max(now, fetch.asked + self._fetch_timeout()))

    def _fence(self, boot: i64) -> None:
        """The peer has restarted: forget all that its last incarnation said of itself."""
        self.peer_boot, self._peer_stage = boot, ASKING
        self.acknowledged = _UNKNOWN
        self.peer_durable = 0
        self._sent = self._latest = self._retries = 0
        self._to_answer.clear()
        self._lease_parts, self._leases_heard = [], 0
        self._close_downloads()
        self.copy.forget_early()

    def _close_downloads(self) -> None:
        for download in self._downloads:
            download.close()
        self._downloads = []

    def _reconcile(self, now: i64, peer_stage: i64, repair: LedgerRepair) -> None:
        self._leases_heard = max(self._leases_heard, i64(repair.leases_heard))
        if (
            self.stage == ASKING
            and repair.outlines is not None
            and self._has_all_leases(now, repair.old_leases)
        ):
            self._align(peer_stage != ASKING, repair.outlines[0], repair.outlines[1])
            self.stage, self._reply_at = RESTORING, now
            self._answered(now)
        if self.stage == RESTORING and peer_stage != ASKING:
            self._restore(now, repair)
        if repair.fetches:
            self._to_answer = repair.fetches[::-1] + self._to_answer
            self._answered(now)

    def _has_all_leases(self, now: i64, part: OldLeases | None) -> bool:
        """With this part of the peer's old leases. Otherwise this end goes on asking."""
        if part is None:
            return True
        if part.number != len(self._lease_parts):
            return False
        self._lease_parts.append(part)
        if part.more:
            self._reply_at = now
            self._answered(now)
            return False
        self.peers_old_leases, self._lease_parts = whole(self._lease_parts), []
        return True

    def _align(self, peer_aligned: bool, peers_own: Outline, peers_copy: Outline) -> None:
        """Where a stream and its copy have parted, an end that has already aligned is right.

        If neither has, the copy is, unless it is plainly from an old disk.
        """
        if peer_aligned or not outlives(self.own.outline(), peers_copy):
            self.own.align(peers_copy)
        if peer_aligned or outlives(peers_own, self.copy.outline()):
            self.copy.align(peers_own)

    def _restore(self, now: i64, repair: LedgerRepair) -> None:
        if not self._downloads:
            # Any update to this incarnation covers all that was agreed with an earlier one, so the targets never move.
            own = Download(self.own, repair.copy, self._all_downloads)
            copy = Download(self.copy, repair.own, self._all_downloads)
            self._downloads = [own, copy] if self.own.number == 0 else [copy, own]
        chunk = repair.chunk
        if chunk is not None:
            self._round_trip = max(self._least_trip, now - chunk.fetch.asked)
            self._downloads[chunk.fetch.stream].on_chunk(chunk)
            self._answered(now)
        if all(download.complete() for download in self._downloads):
            self._close_downloads()
            self.append(pack(Epoch(self._boot)), True)
            self.stage, self._retry_at = MARKING, now + self._timeout(now)

    def _plan_reply(self, now: i64, update: LedgerUpdate, end: i64, is_new: bool) -> None:
        """The entries that the update has brought `end` before that index."""
        self.unheard = update.again
        if self._retry_at != NEVER and not self._expecting():
            self._answered(now)
        has_entries = end > update.first
        if has_entries and end > self.copy.durable:
            if update.urgent or update.again:
                self._hurry_until = max(self._hurry_until, end)
        elif is_new and (has_entries or update.stage == ASKING or (update.again and not self._retrying())):
            self._reply_at = now  # if both ends are retrying, each one's retries answer the other's

    def _retrying(self) -> bool:
        return self._retries > 0 and self._expecting()

    def _repair(self, now: i64) -> LedgerRepair:
        own, copy = self.own, self.copy
        outlines = (own.outline(), copy.outline()) if self._peer_stage == ASKING else None
        fetches: list[FetchEntries] = []
        for download in self._downloads:
            fetches += download.fetches(now, self._fetch_timeout())
        chunk: Chunk | None = None
        if self._to_answer:
            fetch = self._to_answer.pop()
            chunk = Chunk(
                fetch, (own if fetch.stream == own.number else copy).between(fetch.first, fetch.end)
            )
        old = self.old_leases
        part = old.part(self._leases_heard) if outlines and old is not None else None
        heard = len(self._lease_parts)
        return LedgerRepair(self._offered(), copy.length, outlines, fetches, chunk, part, heard)

    def _offered(self) -> i64:
        """How much of our own stream the peer may fetch: all but an `Epoch` that is not yet stored.

        Other entries count at once, as the copy's do. Otherwise the peer could get verdicts without their reports.
        """
        return max(self.own.durable, self.own.length - int(self.stage == MARKING))
