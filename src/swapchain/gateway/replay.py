"""After a restart, tells the site what a reconciled ledger holds of outside requests since the index's mark.

Some of that was settled while the node was down, so the site has never been told it. It goes through the site,
like a live event, so that it is in the trace before any client can hear it.
"""

import os
from pathlib import Path

from swapchain.files.space import extend, when_it_works
from swapchain.formats.entries import DELIVERED, Delivered, Ended, Request, Summary, Void
from swapchain.gateway.events import EventPublisher
from swapchain.gateway.request_index import Mark
from swapchain.protocol.ledger.peer_state import PeerState
from swapchain.protocol.ledger.replay import Replay
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.packed_entry import pack
from swapchain.protocol.scheduling.job import Job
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
        when_it_works(lambda: os.pwrite(self._file, chain.to_bytes(8), 8 * peer))

    def close(self) -> None:
        os.close(self._file)


def replay_ledger(
    now: int,
    peer_state: PeerState,
    site: SiteApplications,
    publisher: EventPublisher,
    mark: Mark,
    last_chain: int,
    nodes: int,
) -> None:
    """Call this when the peer state has just `caught_up`. It reads the ledger from the disk, a part at a time."""
    peer, ledger, me = peer_state.peer, peer_state.ledger, peer_state.me
    start = mark.summary
    told = _pairs_told(ledger.own if me < peer else ledger.copy, start, last_chain)
    jobs: dict[int, Job] = {}  # the open ones, and the pairs that each is owed
    owed: dict[int, int] = {}

    def reopen(request: Request, pairs: int) -> None:
        jobs[request.id], owed[request.id] = (
            Job(peer, request, pack(request).data, False, 0),
            request.pairs - pairs,
        )
        if not request.serial:
            site.accepted(now, jobs[request.id])
            _, status = publisher.index.unfinished[str(request.id)]
            status.delivered, status.cursor = pairs, mark.cursors.get(status.request, 0)

    for each in start.requests:
        reopen(each.request, each.pairs)
    position, telling = start.position, False
    for _, _, entry in Replay(ledger.own, ledger.copy, me, start, nodes).entries():
        if isinstance(entry, Request):
            reopen(entry, 0)
        elif isinstance(entry, (Delivered, Void, Ended)) and (job := jobs.get(entry.request)):
            outside = not job.serial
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
    pairs = (each for each in verdicts.scan(verdicts.told, start.lengths[0]) if isinstance(each, Delivered))
    counts = (count for count, pair in enumerate(pairs, 1) if pair.chain == last_chain)
    return start.position + (next(counts, 0) if last_chain else 0)
