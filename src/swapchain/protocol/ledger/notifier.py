"""Tells a site's applications what one ledger holds, in its order, and only once it is on both disks."""

from typing import Final

from swapchain.formats.entries import CANCEL_TAG, DELIVERED_TAG, ENDED_TAG, REQUEST_TAG, VOID_TAG
from swapchain.protocol.applications import Applications
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.packed_entry import PackedEntry
from swapchain.protocol.scheduling.job import Job


class Notifier:
    """`jobs` is the `PeerState`'s table. A job leaves it here, when its outcome has been told."""

    def __init__(self, peer: int, jobs: IdentityMap[Job], applications: Applications) -> None:
        self._peer = peer
        self._jobs: Final = jobs
        self._applications: Final = applications
        self._position = 0  # of the next delivered pair

    def notify(self, now: int, stream: Stream, agreed: int) -> None:
        """Go on through a stream, as far as it is agreed."""
        while stream.told < agreed:
            entry = stream.at(stream.told)
            stream.told += 1
            if entry.tag == REQUEST_TAG:
                if entry.job is not None:
                    self.accepted(now, entry.job)
            elif entry.tag == DELIVERED_TAG or entry.tag == ENDED_TAG:
                self.verdict(now, entry, True)
            elif entry.tag == VOID_TAG:
                self._applications.voided(now, self._peer, entry.request, entry.chain)
            elif entry.tag == CANCEL_TAG:
                self.cancelled(now, entry.request)

    def accepted(self, now: int, job: Job) -> None:
        if not job.told_accepted:
            job.told_accepted = True
            self._applications.accepted(now, job)

    def cancelled(self, now: int, request: int) -> None:
        job = self._jobs.get(request)
        if job is not None:
            job.told_cancel = True
            self._applications.cancelled(now, job)

    def verdict(self, now: int, entry: PackedEntry, announce: bool) -> None:
        """A `Delivered` or an `Ended`. One from before a restart is counted, and not announced."""
        position = self._position
        if entry.tag == DELIVERED_TAG:
            self._position += 1
        self.count(now, entry, position, announce)

    def count(self, now: int, entry: PackedEntry, position: int, announce: bool) -> None:
        """Count a verdict towards its request."""
        delivered, job = entry.tag == DELIVERED_TAG, entry.job
        if job is None or job.told_outcome:
            return
        if announce:
            self.accepted(now, job)
        if delivered:
            job.told_pairs += 1
            if announce:
                self._applications.delivered(now, job, entry, position)
        if not delivered or job.told_pairs == job.pairs:
            job.told_accepted = job.told_outcome = True
            self._jobs.pop(job.id)
            if announce:
                self._applications.ended(now, job)

    def repeat(self, now: int, job: Job) -> None:
        """For a client that has sent its key again."""
        if job.told_accepted:
            self._applications.accepted(now, job)
        if job.told_outcome:
            self._applications.ended(now, job)

    def caught_up(self, now: int) -> None:
        self._applications.caught_up(now, self._peer)
