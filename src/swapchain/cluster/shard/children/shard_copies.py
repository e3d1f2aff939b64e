"""A shard's dealings with the other machines' copies, but for the sending, which is the appender's."""

from collections.abc import Callable, Collection
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Final

from msgspec import msgpack

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.copies.estate import Estate
from swapchain.cluster.copies.fetch import end_at
from swapchain.cluster.copies.heir import Found, Heir
from swapchain.cluster.copies.messages import CopyReport
from swapchain.cluster.copies.sources import Hosts, keepers
from swapchain.cluster.shard_context import ShardContext
from swapchain.files.presence import exists
from swapchain.storage import write_log
from swapchain.storage.last_write import LastWrite
from swapchain.storage.salvage import beside, copy_over, move_over
from swapchain.storage.store import NumberedWrite, Store

_IN_VAIN_AFTER: Final = 15.0  # wall seconds of calls to a machine that the council hears


class NotYet(Exception):
    """It must wait for another machine."""


class ShardCopies:
    def __init__(self, context: ShardContext) -> None:
        self.report = CopyReport()  # the appender's latest
        self.own = Estate(context.shard, context.home.path)
        self._context = context
        self._slots = context.slots
        self._call = partial(Hosts, context.hosts, context.config.key, context.feed)
        self._reserved = 0
        self._pool = ThreadPoolExecutor(4)
        self._fetches: dict[int, Future[set[int]]] = {}  # by site. Each gives the ranks that were silent

    def take(self, report: object) -> None:
        if isinstance(report, CopyReport):
            self.report = report
            self._context.report.wants, self._context.report.whole = report.wants, report.whole

    def gather(self, pause: Callable[[], object], note: Callable[[Found], None]) -> Found:
        """Each site's last write is then sent again, so the site starts only once that is confirmed."""
        context, clock, since = self._context, AwakeClock(_IN_VAIN_AFTER / 3), dict[int, float]()

        def wait(ranks: Collection[int]) -> None:
            nonlocal since
            map, now = context.feed.map(), clock()
            since = {rank: since.get(rank, now) for rank in sorted(ranks) if rank in map.lives}
            context.report.awaits = tuple(r for r in since if now > since[r] + _IN_VAIN_AFTER * map.patience)
            context.report.waiting_for = (
                f"the copy of its ledgers on {context.config.name(sorted(ranks), 'or')}"
            )

        map = context.feed.map()
        slow = [rank for rank, its in map.health.items() if its.slow]
        heir = Heir(context.shard, self.own, partial(self._call, pause), wait, map.review, slow)
        found = heir.gather(context.lineage.tip, list(self._slots.of), note)
        context.report.waiting_for, context.report.awaits = "", ()
        self._slots.copy_mark(found.mark)
        if unlisted := context.shard.unlisted:
            found.mark, found.was_old = max(found.mark, unlisted.mark), found.was_old or unlisted.outdated
        for write in found.last.values():
            self.send(write)
        return found

    def send(self, write: NumberedWrite) -> None:
        """In the place of its site, which is dead and has none under way."""
        slot = self._slots.of[write.site]
        self._slots.fill(slot, write.number, write.time, msgpack.encode(write))
        self._slots.hand_over(slot)

    def reserve(self, mark: int) -> int:
        """The holders' mark is one later still, since a rollback is a write at the time that the nodes have reached."""
        self._reserved = mark if self._slots.copy_mark(mark) else min(mark, self._reserved)
        return self._reserved - 1

    def is_fetching(self, site: int) -> bool:
        return site in self._fetches and not self._fetches[site].done()

    def restore(self, site: int, file: Path) -> bool:
        """Make the file end with the dead site's last write. False if no machine has all that leads there.

        If it lacks anything, a thread fetches that for a later call, so that time goes on. Hold the log's lock.
        """
        context, slot = self._context, self._slots.of[site]
        last, draft = self._slots.last(slot), beside(context.folder.disk(site), ".fetched")
        unconfirmed = [] if self._slots.durable(slot) else [self._slots.write_in(slot)]
        known = [msgpack.decode(write, type=NumberedWrite) for write in unconfirmed]

        def fetch() -> set[int]:
            with closing(self._call()) as hosts, closing(Store(draft)) as store:
                end_at(store, site, last, known, hosts.sources(keepers(shard, shard.rank)[1:]))
            return hosts.silent

        silent = fetched.result() if (fetched := self._fetches.pop(site, None)) else None
        if fetched and exists(draft):
            move_over(draft, file)
        else:
            silent = None
        with closing(Store(file)) as store:
            whole = end_at(store, site, last, known, [])
        if not whole:
            self.own.withdraw([site])
        awaited = "" if whole else context.config.name(sorted(silent or ()), "or")
        if whole or fetched:
            context.report.waiting_for = awaited and f"the copy of a ledger on {awaited}"
        if whole or silent == set():
            return whole
        shard = context.feed.map().shard(context.number) or context.shard
        if self.report.whole == shard.version:  # or the log would fill up with writes that no file can take
            write_log.cut(context.folder.disks, site, last[1])
        if not known:  # so that a later start knows what it lacks
            LastWrite(context.folder.disk(site)).note(last)
        copy_over(file, draft)
        self._fetches[site] = self._pool.submit(fetch)
        raise NotYet
