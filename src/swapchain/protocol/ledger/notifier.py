"""Tells a site's applications what one ledger holds, in its order, and only once it is on both disks.

No verdict or cancel is told before its request, although the request's acknowledgement may be late or lost. A write
holds all that its site has read, so a verdict or cancel that is on both disks shows that its request is there too.
"""

from typing import Final, cast, final

from mypy_extensions import i64

from swapchain.formats.entries import (
    CANCEL_TAG,
    DELIVERED_TAG,
    ENDED_TAG,
    OPENED_TAG,
    REQUEST_TAG,
    VOID_TAG,
    Cancel,
    Summary,
    Unfinished,
)
from swapchain.protocol.applications import Applications
from swapchain.protocol.job import Job
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.ledger.unmatched import Unmatched
from swapchain.protocol.open_jobs import OpenJobs
from swapchain.protocol.packed_entry import PackedEntry


def cancel_reason(earlier: i64, cancel: Cancel) -> i64:
    """Both ends may cancel a request. Which reason counts must not depend on which stream is read first."""
    return max(earlier, i64(cancel.reason))


@final
class Notifier:
    """`jobs` is the table of the `PeerState`. The notifier removes a request from it once it has told the outcome."""

    def __init__(self, own: Stream, jobs: OpenJobs, applications: Applications) -> None:
        self._peer: Final = own.peer
        self._own: Final = own.number
        self._jobs: Final = jobs
        self._applications: Final = applications
        self.position: i64 = 0  # of the next delivered pair
        self.unmatched = Unmatched(Summary())
        # The next three go into each `Summary`, which explains them.
        self.outside = False
        self._delivered: i64 = 0
        self._pairs: i64 = 0

    def set_delivered(self, requests: i64) -> None:
        self._applications.count_delivered(requests - self._delivered)
        self._delivered = requests

    def notify(self, now: i64, stream: Stream, agreed: i64, other: Stream) -> None:
        """Go on through a stream, as far as it is agreed, and through the `other` up to each request that it names."""
        while stream.told < agreed:
            entry = stream.at(stream.told)
            stream.told += 1
            if entry.tag == REQUEST_TAG:
                if entry.job is not None:
                    self.accepted(now, entry.job)
                continue
            if entry.tag == OPENED_TAG:
                self.unmatched.on_report(entry.chain, entry.request)
                continue
            job = self._jobs.get(entry.request) if entry.tag == CANCEL_TAG else entry.job
            if job is not None and job.mine == (other.number == self._own) and job.index >= other.told:
                self.notify(now, other, min(job.index + 1, other.durable), stream)
            if entry.tag == DELIVERED_TAG:
                self.unmatched.on_verdict(entry.chain)
                self.verdict(now, entry, True)
            elif entry.tag == ENDED_TAG:
                self.verdict(now, entry, True)
            elif entry.tag == VOID_TAG:
                self.unmatched.on_verdict(entry.chain)
                self.unmatched.forget_old()
                self._applications.voided(now, self._peer, entry.request, entry.chain)
            elif entry.tag == CANCEL_TAG:
                self.cancelled(now, cast(Cancel, entry.entry()))

    def accepted(self, now: i64, job: Job) -> None:
        if not job.told_accepted:
            job.told_accepted = True
            self._applications.accepted(now, job)

    def cancelled(self, now: i64, cancel: Cancel) -> None:
        job = self._jobs.get(cancel.request)
        if job is None:
            return
        earlier = job.told_cancel_reason
        job.told_cancel_reason = cancel_reason(earlier, cancel)
        if not earlier:
            self._applications.cancelled(now, job)

    def verdict(self, now: i64, entry: PackedEntry, announce: bool) -> None:
        """Take a `Delivered` or an `Ended`. One from before a restart is counted, and not announced again."""
        position = self.position
        if entry.tag == DELIVERED_TAG:
            self.position += 1
        self.count(now, entry, position, announce)

    def count(self, now: i64, entry: PackedEntry, position: i64, announce: bool) -> None:
        """Count a verdict towards its request."""
        delivered, job = entry.tag == DELIVERED_TAG, entry.job
        if job is None or job.told_outcome:
            return
        if announce:
            self.accepted(now, job)
        if delivered:
            job.told_pairs += 1
            self._pairs += i64(job.mine)
            if announce:
                self._applications.delivered(now, job, entry, position)
        if not delivered or job.told_pairs == job.pairs:
            job.told_accepted = job.told_outcome = True
            self._jobs.remove(job)
            if delivered and job.mine:
                self.set_delivered(self._delivered + 1)
            if announce:
                self._applications.ended(now, job)

    def repeat(self, now: i64, job: Job) -> None:
        """Give the answers so far again, to a client that has sent its key again."""
        if job.told_accepted:
            self._applications.accepted(now, job)
        if job.told_outcome:
            self._applications.ended(now, job)

    def summarise(self, own: Stream, copy: Stream) -> Summary:
        """Summarise the entries that have been told, and show the summary to the applications."""
        first, second = (own, copy) if own.number == 0 else (copy, own)
        told = [job for job in self._jobs.values() if job.index < (own if job.mine else copy).told]
        summary = Summary(
            (first.told, second.told),
            (first.epoch_before(first.told), second.epoch_before(second.told)),
            self.position,
            tuple(
                [Unfinished(job.request, job.index, job.told_pairs, job.told_cancel_reason) for job in told]
            ),
            tuple(self.unmatched.unanswered()),
            tuple(self.unmatched.verdicts),
            self.outside,
            delivered=self._delivered,
            pairs=self._pairs,
            in_order=True,
        )
        self._applications.summarised(self._peer, summary)
        return summary

    def caught_up(self, now: i64, start: Summary) -> None:
        self._pairs += start.pairs
        self._applications.count_replayed(self._pairs, self.position)
        self._applications.caught_up(now, self._peer, start)
