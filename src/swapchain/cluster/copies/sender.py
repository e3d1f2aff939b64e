"""Sends a shard's batches to its holders, and tells the sites what is confirmed. It runs in the write log's appender.

A batch is sent before the owner's own disk syncs it, and the next need not wait for its answers. So a write takes one
round trip and one sync, however many sites and holders there are.
"""

import os
import traceback
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress
from math import inf
from threading import Lock, Thread
from time import monotonic_ns, sleep
from typing import Final

from msgspec import Raw, msgpack

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.copies.messages import Ack, Attach, Batch, CopyReport, Stamp
from swapchain.cluster.copies.own_copy import OwnCopy
from swapchain.cluster.copies.owner import Link, Owner
from swapchain.cluster.copies.sources import CALL_S
from swapchain.cluster.map import Shard
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.writes.slots import UNUSABLE, Slots
from swapchain.formats.folder import RunFolder
from swapchain.storage.store import NumberedWrite

# In wall seconds.
_TICK: Final = 0.02
_LONGEST_TICK: Final = 0.2  # a process that had no turn for longer has not been waiting for its holders
_PING: Final = 0.2
_HANGS_AFTER: Final = 10.0


class Sender:
    """`tell` is given each new report."""

    def __init__(
        self, shard: Shard, folder: RunFolder, slots: Slots, feed: MapFeed, addresses: AddressBook, key: bytes,
        tell: Callable[[CopyReport], None],
    ) -> None:  # fmt: skip
        self._slots, self._feed, self._addresses, self._key, self._tell = slots, feed, addresses, key, tell
        self._tip = OwnCopy(folder.path).stamp().tip
        self._clock = AwakeClock(_LONGEST_TICK)
        self._state = Lock()  # for the next two, and the clock
        self._owner = Owner(feed.map().in_force(shard.number, shard.epoch) or shard, monotonic_ns())
        self._synced = deque[tuple[int, list[int], int]]()  # each a batch, its slots and its mark's count
        self._order = Lock()  # for the next three, and for sending, which a silent holder can block
        self._connections: dict[Link, RpcConnection] = {}
        self._mark = slots.wanted_mark()
        self._last = _last_writes(folder, slots)  # by slot, and then for the relays
        self._last += [Raw(msgpack.encode(NumberedWrite.none(n))) for n in shard.nodes if n not in slots.of]
        self._batch, self._ping = 0, True
        self._logged_at = 0.0  # or when no write was last waiting for that
        _start(self._watch)

    def send(self, slots: list[int], writes: list[bytes]) -> bool:
        """Before they are appended to the log. False if there was nothing to send."""
        mark = self._slots.wanted_mark()
        if not (writes or self._ping or mark != self._mark):
            return False
        raw = [Raw(write) for write in writes]
        with self._order:
            for slot, write in zip(slots, raw, strict=True):
                self._last[slot] = write
            marked, self._mark, self._ping = mark != self._mark, mark, False
            self._batch = self._send(raw, marked, list(self._connections.values()))
        return True

    def synced(self, slots: list[int]) -> None:
        """The log has what was last sent."""
        with self._state:
            self._logged_at = self._clock()
            if not slots and self._synced and self._synced[-1][2] == self._mark[0]:
                return
            self._synced.append((self._batch, slots, self._mark[0]))
            self._release()

    def _send(self, writes: list[Raw], stamped: bool, connections: list[RpcConnection]) -> int:
        with self._state:
            batch, shard = Batch(self._owner.next_batch(), writes), self._owner.shard
        if stamped:
            batch.stamp = Stamp(self._tip, shard.epoch, shard.version, self._mark[1])
            batch.nodes = shard.nodes
        on_trial = self._connections.get(trial) if (trial := self._owner.trial) else None
        for connection in connections:
            try:
                if connection is on_trial and not connection.has_room():
                    raise BlockingIOError  # no write waits for it, so its trial begins again
                connection.send(batch)
            except OSError:
                connection.interrupt()
        return batch.number

    def _release(self) -> None:
        """The map fences the owner's own copy too."""
        owner, synced = self._owner, self._synced
        while synced and synced[0][0] <= owner.confirmed:
            if not self._feed.map().in_force(owner.shard.number, owner.shard.epoch):
                return
            _, slots, mark = synced.popleft()
            self._slots.acknowledge(slots)
            self._slots.confirm_mark(mark)

    def _watch(self) -> None:
        owner, served, told, pinged_at = self._owner, set[Link](), None, 0.0
        while True:
            with self._state:
                owner.tick(self._feed.map(), now := self._clock())
                self._release()
                links = set(owner.receivers())
                listed, hangs = bool(owner.confirmed), self._log_hangs(now)
                report = CopyReport(listed, owner.wants, owner.whole(), owner.misses(now), hangs)
            for link in links - served:
                _start(self._keep, link)
            served = links
            for link, connection in self._connections.copy().items():
                if link not in links:
                    connection.interrupt()
            if report != told:
                self._tell(told := report)
            if now > pinged_at + _PING:
                pinged_at, self._ping = now, True
                self._slots.wake_appender()
            sleep(_TICK)

    def _log_hangs(self, now: float) -> bool:
        """In a sync, or for want of a lap that the mover has freed. Errors and silent holders are reported apart."""
        if not self._slots.pending() or self._slots.error() or self._order.locked():
            self._logged_at = now
        return now > self._logged_at + _HANGS_AFTER * self._feed.map().patience

    def _keep(self, link: Link) -> None:
        owner = self._owner

        def is_wanted() -> bool:
            return link in owner.receivers()

        while is_wanted():
            address, call_s = self._addresses[link.rank], CALL_S * self._feed.map().patience
            with suppress(OSError), closing(RpcConnection.call(address, self._key, call_s)) as connection:
                connection.keeps_waiting = is_wanted
                connection.ask(Attach(owner.shard.number, owner.shard.epoch), None)
                link.attached = True
                with self._order:
                    self._connections[link] = connection
                    self._send(self._last, True, [connection])
                    self._send([], False, list(self._connections.values()))  # or the others would seem behind
                while True:
                    ack = connection.receive(Ack)
                    with self._state:
                        owner.acknowledge(link, ack, self._clock())
                        self._release()
            self._connections.pop(link, None)
            link.attached, link.whole_from, link.answers_since = False, inf, inf
            sleep(_TICK)


def _last_writes(folder: RunFolder, slots: Slots) -> list[Raw]:
    """One that is durable is read from the disk, since its site may be filling the slot. The disk may need mending."""
    own, found = OwnCopy(folder.path), list[Raw]()
    for site, slot in slots.of.items():
        while len(found) == slot:
            if not slots.durable(slot):
                found.append(Raw(slots.write_in(slot)))
                continue
            with suppress(OSError):
                writes = own.last_writes([site], [site])
                found += [Raw(msgpack.encode(write)) for write in writes if write[1:3] == slots.last(slot)]
                if len(found) == slot and slots.durable(slot):
                    slots.doubt(slot, UNUSABLE)
            sleep(_PING * (len(found) == slot))
    return found


def _start(work: Callable[..., None], *arguments: object) -> None:
    def run() -> None:
        try:
            work(*arguments)
        except Exception:  # a shard whose writes never end would look merely slow
            traceback.print_exc()
            os._exit(1)

    Thread(target=run, daemon=True).start()
