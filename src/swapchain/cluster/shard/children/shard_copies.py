"""A shard's dealings with the other machines' copies, but for the sending, which is the appender's."""

from collections.abc import Callable, Collection
from contextlib import closing
from functools import partial
from pathlib import Path

from msgspec import msgpack

from swapchain.cluster.copies.fetch import end_at
from swapchain.cluster.copies.heir import Found, Heir
from swapchain.cluster.copies.messages import CopyReport
from swapchain.cluster.copies.sources import Hosts, keepers
from swapchain.cluster.shard_context import ShardContext
from swapchain.storage.store import NumberedWrite, Store


class NotYet(Exception):
    """It must wait for another machine."""


class ShardCopies:
    def __init__(self, context: ShardContext) -> None:
        self.report = CopyReport()  # the appender's latest
        self._context = context
        self._slots = context.slots
        self._call = partial(Hosts, context.hosts, context.config.key, context.feed)
        self._reserved = 0

    def take(self, report: object) -> None:
        if isinstance(report, CopyReport):
            self.report = report
            self._context.report.wants, self._context.report.whole = report.wants, report.whole

    def gather(self, pause: Callable[[], object], note: Callable[[Found], None]) -> Found:
        """Each site's last write is then sent again, so the site starts only once that is confirmed."""
        context = self._context

        def wait(ranks: Collection[int]) -> None:
            context.report.waiting_for = (
                f"the copy of its ledgers on {context.config.name(sorted(ranks), 'or')}"
            )

        heir = Heir(context.shard, context.home.path, partial(self._call, pause), wait)
        found = heir.gather(context.lineage.tip, list(self._slots.of), note)
        context.report.waiting_for = ""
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

    def restore(self, site: int, file: Path, meanwhile: Callable[[], object]) -> bool:
        """Make the file end with the dead site's last write. False if no machine has all that leads there."""
        context, slot = self._context, self._slots.of[site]
        shard = context.feed.map().shard(context.number) or context.shard
        known = (
            []
            if self._slots.durable(slot)
            else [msgpack.decode(self._slots.write_in(slot), type=NumberedWrite)]
        )
        with closing(self._call(meanwhile)) as hosts, closing(Store(file)) as store:
            whole = end_at(
                store, site, self._slots.last(slot), known, hosts.sources(keepers(shard, shard.rank)[1:])
            )
        awaited = () if whole else sorted(hosts.silent)
        context.report.waiting_for = f"the copy of a ledger on {context.config.name(awaited, 'or')}" * bool(
            awaited
        )
        if awaited:
            raise NotYet
        return whole
