"""After a restart, tells the site what a reconciled ledger holds of outside requests since the index's mark.

Some of that was settled while the node was down, so the site has never been told it. It goes through the site,
like a live event, so that it is in the trace before any client can hear it.

That happens within one event, for which every node waits. So a site whose index is missing or behind, as an heir's is,
first brings that up to each ledger's last summary, while it is still starting.
"""

import os
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import cast

from swapchain.files.space import extend, when_it_works
from swapchain.formats.entries import DELIVERED, Delivered, Ended, Jump, Request, Summary, Void
from swapchain.gateway.events import EventPublisher
from swapchain.gateway.index_file import Mark
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.job import Job
from swapchain.protocol.ledger.replay import Replay, fits
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.packed_entry import PackedEntry, pack
from swapchain.runtime.applications import SiteApplications


class ReplayPositions:
    """For each peer, the last outside pair whose delivery is in the trace.

    Like the trace, it is no part of the disk, and so outlasts the loss of that.
    """

    def __init__(self, path: Path, nodes: int) -> None:
        self._file = os.open(path, os.O_RDWR | os.O_CREAT, 0o644)
        extend(self._file, 8 * nodes)  # so that no later write meets a full disk

    def get(self, peer: int) -> int:
        return int.from_bytes(os.pread(self._file, 8, 8 * peer))

    def set(self, peer: int, chain: int) -> None:
        try:
            self._write(peer, chain)
        except OSError:
            when_it_works(partial(self._write, peer, chain))

    def _write(self, peer: int, chain: int) -> None:
        os.pwrite(self._file, chain.to_bytes(8, "big"), 8 * peer)

    def close(self) -> None:
        os.close(self._file)


class _IndexOnly:
    """In the place of the site, for what an earlier incarnation has been told."""

    def __init__(self, publisher: EventPublisher, me: int, names: Sequence[str]) -> None:
        self._publisher, self._me, self._names = publisher, me, names

    def accepted(self, now: int, job: Job) -> None:
        self._publisher.accepted(job.request, self._names[job.peer], self._me, len(self._names))

    def delivered(self, now: int, job: Job, pair: PackedEntry, position: int) -> None:
        if not job.serial:
            self._publisher.delivered(cast(Delivered, pair.entry()), position, self._me > job.peer)

    def voided(self, now: int, peer: int, request: int, chain: int) -> None:
        self._publisher.voided(request, chain)

    def ended(self, now: int, job: Job) -> None:
        self._publisher.ended(job.id, job.outcome, job.reason)


def index_the_past(runtime: Runtime, publisher: EventPublisher, me: int, names: Sequence[str]) -> None:
    outlines, index = runtime.outlines(), publisher.index

    def catch_up(peer: int, last: Summary) -> None:
        own, copy = (Stream(runtime, peer, int(number), outlines) for number in (me > peer, me < peer))
        for stream in own, copy:
            stream.told = min(last.lengths[stream.number], stream.length)
        # One that is ahead of the disk may fit again once the ledger is reconciled.
        mark = index.resume(names[peer], lambda its: its.lengths >= last.lengths or fits(its, own, copy))
        mark = mark or Mark(Summary(), {})
        if mark.summary.lengths < last.lengths and fits(last, own, copy):
            replay_ledger(0, me, own, copy, _IndexOnly(publisher, me, names), publisher, mark, 0, len(names))
            index.save(names[peer], last)
            index.forget_unsaved(names[peer])

    for peer in sorted({peer for peer, _ in outlines} - {me}):
        if (last := runtime.summary(peer)) and last.outside:
            catch_up(peer, last)


def replay_ledger(
    now: int,
    me: int,
    own: Stream,
    copy: Stream,
    site: SiteApplications | _IndexOnly,
    publisher: EventPublisher,
    mark: Mark,
    last_chain: int,
    nodes: int,
) -> None:
    """From the mark up to what has been `told` of the streams. It reads them from the disk, a part at a time."""
    peer = own.peer
    start = mark.summary
    verdicts = own if me < peer else copy
    told = _pairs_told(verdicts, start, last_chain)
    jobs: dict[int, Job] = {}  # the open ones, and the pairs that each is owed
    owed: dict[int, int] = {}

    def reopen(request: Request, pairs: int) -> None:
        jobs[request.id], owed[request.id] = (
            Job(peer, pack(request).data, False, 0),
            request.pairs - pairs,
        )
        if not request.serial:
            site.accepted(now, jobs[request.id])
            status = publisher.unfinished(request.id).status
            status.delivered, status.cursor = pairs, mark.cursors.get(status.request, 0)

    for each in start.requests:
        reopen(each.request, each.pairs)
    position, telling, jumps = start.position, False, list(start.jumps)
    for _, place, entry in Replay(own, copy, me, start, nodes).entries():
        if isinstance(entry, Request):
            reopen(entry, 0)
        elif isinstance(entry, Jump):
            jumps.append(entry)
        elif isinstance(entry, (Delivered, Void, Ended)) and (job := jobs.get(entry.request)):
            outside = not job.serial
            publisher.reach(me, verdicts, place, jumps)
            if isinstance(entry, Delivered):
                # A site hears of pairs without a gap, so from the first outside pair that it has not been told
                # of, it is told of the built-in clients' too.
                telling = telling or (outside and position >= told)
                if telling:
                    site.delivered(now, job, pack(entry), position)
                elif outside:
                    publisher.delivered(entry, position, me > peer)
                owed[job.id] -= 1
            elif isinstance(entry, Void) and outside:
                site.voided(now, peer, job.id, entry.chain)
            if isinstance(entry, Ended) or not owed[job.id]:
                del jobs[job.id], owed[job.id]
                if outside:
                    job.outcome, job.reason = (
                        (entry.outcome, entry.reason) if isinstance(entry, Ended) else (DELIVERED, 0)
                    )
                    site.ended(now, job)
        position += isinstance(entry, Delivered)


def _pairs_told(verdicts: Stream, start: Summary, last_chain: int) -> int:
    """The number of pairs up to and including that chain's, or those before `start` if it comes no later."""
    position = start.position
    if last_chain:
        for entry in verdicts.scan(verdicts.told, start.lengths[0]):
            if isinstance(entry, Delivered):
                position += 1
                if entry.chain == last_chain:
                    return position
    return start.position
