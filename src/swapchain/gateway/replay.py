"""After a restart, tells the site once more what a reconciled ledger holds of outside requests.

Some of that was settled while the node was down, so the site has never been told it. It goes through the site,
like a live event, so that it is in the trace before any client can hear it.
"""

import os
from pathlib import Path

from swapchain.files.space import extend
from swapchain.formats.entries import DELIVERED, Delivered, Ended, Request, Void
from swapchain.gateway.events import EventPublisher
from swapchain.protocol.ledger.peer_state import PeerState
from swapchain.protocol.ledger.replay import Replay
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.packed_entry import pack
from swapchain.protocol.scheduling.job import Job
from swapchain.runtime.applications import SiteApplications


class ReplayPositions:
    """For each peer, the last outside pair whose delivery is in the trace. Like that, it is no part of the disk."""

    def __init__(self, path: Path, nodes: int) -> None:
        self._file = os.open(path, os.O_RDWR | os.O_CREAT, 0o644)
        extend(self._file, 8 * nodes)  # so that no later write meets a full disk

    def get(self, peer: int) -> int:
        return int.from_bytes(os.pread(self._file, 8, 8 * peer))

    def set(self, peer: int, chain: int) -> None:
        os.pwrite(self._file, chain.to_bytes(8), 8 * peer)

    def close(self) -> None:
        os.close(self._file)


def replay_ledger(
    now: int, peer_state: PeerState, site: SiteApplications, publisher: EventPublisher, last_chain: int
) -> None:
    """Call this when the peer state has just `caught_up`. It reads the ledger from the disk, a part at a time."""
    peer, ledger, me = peer_state.peer, peer_state.ledger, peer_state.me
    told = _pairs_told(ledger.own if me < peer else ledger.copy, last_chain)
    jobs: dict[int, Job] = {}  # the open ones, and the pairs that each is owed
    owed: dict[int, int] = {}
    position, telling = 0, False
    for _, _, entry in Replay(ledger.own, ledger.copy, me).entries():
        if isinstance(entry, Request):
            jobs[entry.id], owed[entry.id] = Job(peer, entry, pack(entry).data, False, 0), entry.pairs
            if not entry.serial:
                site.accepted(now, jobs[entry.id])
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


def _pairs_told(verdicts: Stream, last_chain: int) -> int:
    """The number of pairs up to and including that chain's."""
    pairs = (entry for entry in verdicts.scan(verdicts.told) if isinstance(entry, Delivered))
    return (
        next((count for count, pair in enumerate(pairs, 1) if pair.chain == last_chain), 0)
        if last_chain
        else 0
    )
