"""Keeps one ledger on two disks. It moves entries and does not read them.

Each end sends the entries of its own stream once they are on its own disk, and acknowledges the other's once
those are. So an entry is *agreed*, on both disks, when it is the other's and durable here, or ours and
acknowledged.

An end that restarts cannot know that its disk is current, so it reconciles:

    ASKING     it does not know what the other end holds of its stream
    RESTORING  it has cut off any dead branch, and takes back what it lacks of both streams
    MARKING    it has appended an `Era`, so that no older disk of its own can pass for this one
    READY      the `Era` is agreed; it may append and answer

Every letter names both ends' start times. One from an earlier life, or to one, is not taken in: otherwise a
delayed entry could land on a place that a wiped author has filled anew.
"""

from typing import Final

from swapchain.formats.entries import Entry, Era
from swapchain.protocol.kit import Kit
from swapchain.protocol.ledger_messages import Letter, Repair
from swapchain.protocol.ports import NEVER
from swapchain.protocol.stream import Stream, outlives

ASKING: Final = 0
RESTORING: Final = 1
MARKING: Final = 2
READY: Final = 3

_PER_LETTER: Final = 12  # entries; a letter then fits one datagram
_WINDOW: Final = 512  # entries on their way at once
_UNKNOWN: Final = -1


class Ledger:
    def __init__(
        self, kit: Kit, peer: int, on_disk: tuple[list[Entry], list[Entry]], round_trip: int
    ) -> None:
        network = kit.network
        mine = 0 if kit.me < peer else 1
        fresh = kit.boot == 0
        self.peer = peer
        self.own = Stream(mine, on_disk[mine])
        self.copy = Stream(1 - mine, on_disk[1 - mine])
        self.stage = READY if fresh else ASKING
        self.acknowledged = 0 if fresh else _UNKNOWN
        self.waiting_since = NEVER  # for an answer to what was sent
        self.unheard = False  # the peer is retrying, so our answers may be lost on a path that it never takes
        self._kit = kit
        self._peer_boot = 0
        self._peer_stage = READY if fresh else ASKING
        self._peer_own = 0 if fresh else _UNKNOWN
        self._needed = NEVER  # of the peer's stream, to catch up: its least length in a letter to this life
        self._letters = 0  # sent
        self._latest = 0  # the highest number among the peer's letters
        self._sent = 0
        self._restored = 0
        self._urgent_until = 0  # the peer should acknowledge our entries before this one at once
        self._hurry_until = 0  # and we, the peer's
        self._reported = self.copy.durable
        self._again = False
        self._complaint = False

        # An acknowledgement waits a while for a letter to ride on; a retry waits for that and the way there and back.
        writing = network.disk + network.commit_gap
        self._linger = round_trip * 3 // 2 + 3 * writing + network.grace
        self.patience = self._linger + round_trip + writing + 2 * network.grace
        self._backoff = self.patience
        self._reply_at = NEVER if fresh else 0
        self._retry_at = NEVER

    def append(self, entry: Entry, urgent: bool) -> None:
        self.own.append(entry)
        if urgent:
            self._urgent_until = self.own.length

    def agreed(self) -> int:
        """How much of our own stream is on both disks."""
        return min(self.acknowledged, self.own.durable)

    def reconciling(self) -> bool:
        return self.stage != READY or self._peer_stage != READY

    def settled(self) -> bool:
        complete = self.acknowledged >= self.own.length and self._reported == self.copy.length
        return complete and not self.reconciling() and self._reply_at == NEVER

    def next_deadline(self) -> int:
        return min(self._reply_at, self._retry_at)

    def trim(self) -> None:
        """Drop from memory what has been told, unless the peer may still need it."""
        if self._peer_stage == READY:
            self.own.trim(min(self.own.told, self.acknowledged))
            self.copy.trim(self.copy.told)

    def on_stored(self, now: int, own: int, copy: int) -> None:
        self.own.durable, self.copy.durable = own, copy
        if copy > self._reported:
            self._reply_at = min(
                self._reply_at, now if self._reported < self._hurry_until else now + self._linger
            )

    def on_letter(self, now: int, letter: Letter) -> None:
        boot: int = letter.boot
        if boot < self._peer_boot:
            return
        if boot > self._peer_boot:
            self._fence(boot)
        news, self._latest = letter.number > self._latest, max(self._latest, letter.number)
        if letter.to_boot != self._kit.boot:
            self._reply_at = now if news else self._reply_at
            return
        self._peer_stage = max(self._peer_stage, letter.stage)
        if letter.stage != ASKING:
            self._peer_own = max(self._peer_own, letter.own)
            self._needed = min(self._needed, letter.own)
        if letter.entries:
            self.copy.accept(letter.first, letter.entries)
        if self.stage < MARKING:
            self._reconcile(now, letter)
        if self.stage != ASKING and letter.stage != ASKING and letter.copy > self.acknowledged:
            self.acknowledged = letter.copy
            self._answered(now)
            if self.stage == MARKING and self.acknowledged >= self.own.length:
                self.stage, self._reply_at = READY, now
        self._plan_reply(now, letter, news)

    def retry_now(self, now: int) -> None:
        """The route has changed, so what is on its way has probably been lost."""
        if self._retry_at != NEVER:
            self._retry_at = now

    def complain(self, now: int) -> None:
        """Something else that the peer sent was lost. It will answer this letter, and check its path as it does."""
        self._complaint, self._reply_at = True, now

    def next_letter(self, now: int, backlog: int, free_ride: bool = False) -> Letter | None:
        """A letter that is due. With a `free_ride`, also an acknowledgement that could have waited."""
        if now >= self._retry_at:
            self._sent, self._again, self._reply_at, self._retry_at = 0, True, now, NEVER
            self._backoff = min(2 * self._backoff, max(self.patience, 4 * self._kit.network.beat))
        first = max(self._sent, self.acknowledged)
        window = _PER_LETTER if self._again else _WINDOW
        end = min(first + _PER_LETTER, self.acknowledged + window, self.own.durable)
        if self.acknowledged == _UNKNOWN:
            end = first
        repair = self._repair() if self._peer_stage < MARKING else None
        due = now >= self._reply_at or (free_ride and self._reply_at != NEVER)
        if end <= first and not due and (repair is None or not repair.entries):
            return None
        self._recall(self.own, first if first < end else NEVER)
        self._sent = max(first, end)
        self._reported, self._reply_at = self.copy.durable, NEVER
        if self._expecting():
            self._retry_at = min(self._retry_at, now + self._backoff)
            self.waiting_since = min(self.waiting_since, now)
        urgent = first < self._urgent_until or self.reconciling()
        again, self._complaint = self._retrying() or self._complaint, False
        self._letters += 1
        return Letter(
            self._kit.boot, self._peer_boot, self._letters, self.stage, self.own.length, self.copy.durable, first,
            self.own.between(first, end), repair, urgent, again, backlog,
        )  # fmt: skip

    def _expecting(self) -> bool:
        return self._sent > self.acknowledged or self.reconciling()

    def _answered(self, now: int) -> None:
        self._backoff, self._again = self.patience, False
        expecting = self._expecting()
        self._retry_at = now + self.patience if expecting else NEVER
        self.waiting_since = now if expecting else NEVER

    def _fence(self, boot: int) -> None:
        """The peer has restarted: forget all that its last life said of itself."""
        self._peer_boot, self._peer_stage = boot, ASKING
        self.acknowledged = self._peer_own = _UNKNOWN
        self._sent = self._restored = self._latest = 0
        self._needed = NEVER
        self._backoff, self._again = self.patience, False
        self.own.forget_early()
        self.copy.forget_early()

    def _reconcile(self, now: int, letter: Letter) -> None:
        repair = letter.repair
        if repair is None:
            return
        before = self.own.length
        if self.stage == ASKING:
            # Where a stream and its copy have parted, an end that has already aligned is right. If neither
            # has, the copy is, unless it is plainly from an old disk.
            aligned = letter.stage != ASKING
            if aligned or not outlives(self.own.length, self.own.eras, repair.eras):
                self.own.align(repair.length, repair.eras)
            if aligned or outlives(letter.own, repair.own_eras, self.copy.eras):
                self.copy.align(letter.own, repair.own_eras)
            self.stage, self._reply_at = RESTORING, now
        self.own.accept(repair.first, repair.entries)
        if self.own.length > before:
            self._reply_at = now
        if self.own.length >= repair.length and letter.stage != ASKING and self.copy.length >= self._needed:
            self.own.forget_early()
            self.append(Era(self._kit.boot), True)
            self.stage = MARKING

    def _plan_reply(self, now: int, letter: Letter, news: bool) -> None:
        self.unheard = letter.again
        if letter.again and news:
            self._restored = 0
        if self._retry_at != NEVER and not self._expecting():
            self._answered(now)
        end: int = letter.first + len(letter.entries)
        if letter.entries and end > self.copy.durable:
            if letter.urgent or letter.again:
                self._hurry_until = max(self._hurry_until, end)
        elif news and (letter.entries or letter.stage == ASKING or (letter.again and not self._retrying())):
            self._reply_at = now  # if both ends are retrying, each one's retries answer the other's

    def _retrying(self) -> bool:
        return self._again and self._expecting()

    def _repair(self) -> Repair:
        first = max(self._restored, self._peer_own)
        end = (
            first
            if self._peer_own == _UNKNOWN
            else min(first + _PER_LETTER, self._peer_own + _WINDOW, self.copy.length)
        )
        self._recall(self.copy, first if first < end else NEVER)
        self._restored = max(first, end)
        copy = self.copy
        return Repair(copy.length, copy.eras.copy(), first, copy.between(first, end), self.own.eras.copy())

    def _recall(self, stream: Stream, needed_from: int) -> None:
        if needed_from < stream.base:
            stream.recall(self._kit.world.read()[self.peer][stream.number])
