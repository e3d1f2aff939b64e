"""Settling: the follower reports what opened at its end, and the sequencer alone writes the verdicts.

Every pair that an application saw gets its verdict before its request ends. No pair opens without the sequencer's
lease, so the sequencer stops leasing for a request that is cancelled or past its deadline, and ends it when each
lease that it has sent is accounted for:

    aborted                        no pair, and no verdict
    opened here and reported       delivered
    opened at one end only         void
    opened at neither              no verdict

Silence never shows that a pair did not open at the follower. When a report is overdue, the sequencer polls the
follower for a watermark, which does. A sequencer that has restarted voids the pairs that either site has noted as shown
to a client, unless they have a verdict.
"""

from collections.abc import Callable
from typing import Final, final

from mypy_extensions import i64

from swapchain.formats.entries import (
    EXPIRED,
    FAILED,
    FIDELITY_PARTS,
    OPEN,
    Cancel,
    Delivered,
    Ended,
    Void,
)
from swapchain.protocol.agreement.end import PairEnd
from swapchain.protocol.applications import Applications
from swapchain.protocol.backoff import backed_off
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import MAX_STAMP_LEAD, stamp_of
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.job import Job
from swapchain.protocol.ledger.deadlines import Deadlines
from swapchain.protocol.ledger.peer_state import DirtyList, PeerState
from swapchain.protocol.ledger.repair_messages import Shown
from swapchain.protocol.ledger.replica import LedgerReplica
from swapchain.protocol.ledger_listener import LedgerListener
from swapchain.protocol.packed_entry import PackedEntry, pack_delivered, pack_opened
from swapchain.protocol.peer_messages import PeerMessage, Poll, Watermark

# A follower remembers so many chains. The sequencer has long since judged older ones.
_MOST_MISSED: Final = 1024
_LAST_PAIRS: Final = 4

Send = Callable[[int, int, PeerMessage], None]  # takes the time, the peer and the message


def _hurries(end: PairEnd, job: Job) -> bool:
    """Whether a pair's report and verdict leave before they are durable.

    Only those of a request's last few chains do. The many pairs of a circuit or of a long request share the update
    that follows each write.
    """
    return job.pairs - job.delivered <= _LAST_PAIRS and end.holder == end.chain


@final
class Follower(PeerState):
    """Reports each pair that opens at its site, and leaves the verdicts to the sequencer."""

    def __init__(
        self,
        context: NodeContext,
        ledger: LedgerReplica,
        listener: LedgerListener,
        applications: Applications,
        dirty_list: DirtyList,
        send: Send,
    ) -> None:
        super().__init__(context, ledger, listener, applications, dirty_list)
        self._send: Final = send
        self._missed: dict[int, int] = {}

    def missed(self) -> dict[int, int]:
        return {chain: request for chain, request in self._missed.items() if request in self.jobs}

    def on_miss(self, now: i64, end_role: PairEnd) -> None:
        if not end_role.aborted and end_role.may_be_open_at_peer():
            self._missed[end_role.chain] = end_role.request
            if len(self._missed) > _MOST_MISSED:
                del self._missed[next(iter(self._missed))]

    def on_open(self, now: i64, end_role: PairEnd, job: Job) -> None:
        result = end_role.bit if end_role.basis else i64(int(end_role.fidelity * FIDELITY_PARTS))
        report = pack_opened(end_role.chain, job.id, end_role.basis, result)
        if _hurries(end_role, job):
            self.append_early(now, report, now, False, False)
        else:
            self.append_packed(now, report, False)

    def fail(self, now: i64, job: Job, reason: i64) -> None:
        if not job.closing:
            self.append(now, Cancel(job.id, reason), True)

    def on_cancel(self, now: i64, cancel: Cancel) -> None:
        if cancel.request in self.jobs:
            self.jobs[cancel.request].closing = True

    def on_unanswered(self, now: i64, report: PackedEntry) -> None:
        job = self.jobs.get(report.request)
        if job is not None:
            self.listener.on_awaited(now, job, report.chain)

    def on_poll(self, now: i64) -> None:
        if self.ready:
            self._send(now, self.peer, Watermark(now, self.ledger.own.length))


@final
class Sequencer(PeerState):
    """A pair is delivered when it has opened here and the follower has reported it, in either order."""

    def __init__(
        self, context: NodeContext, ledger: LedgerReplica, listener: LedgerListener,
        applications: Applications, dirty_list: DirtyList, send: Send, leased: IdentityMap[PairEnd],
    ) -> None:  # fmt: skip
        super().__init__(context, ledger, listener, applications, dirty_list)
        self._review_at: i64 = NEVER
        self._clock_error: Final[i64] = context.network.clock_error
        self._deadlines: Final = Deadlines(self.jobs)
        self._leased: Final = leased  # all of the site's pairs whose leases still bind
        self._unreported: Final = IdentityMap[PairEnd]()  # opened or expired here, and not reported yet
        self._reported: Final = IdentityMap[PackedEntry]()  # by the follower, and still leased here
        self._watermark: Watermark | None = None  # the latest, until the entries that it counts have come
        self._complete_until: i64 = 0  # Every pair that opened at the follower before then has been reported.
        self._next_poll: i64 = 0
        self._polled_from: i64 = NEVER  # since when a poll has been due, and has had no answer
        self._send: Final = send
        # The pairs that an earlier incarnation may have opened: by chain, the request.
        self._in_doubt: dict[int, int] = {}
        self._old_leases_end: i64 = 0
        # The closing requests that wait for a watermark from after those leases, and the earliest that will do for one.
        self._await_watermark: list[Job] = []
        self._watermark_wanted: i64 = NEVER

    def next_deadline(self) -> i64:
        return min(self.ledger.next_deadline(), self._review_at)

    def settled(self) -> bool:
        return super().settled() and not self._unreported and not self._reported

    def on_timer(self, now: i64) -> None:
        self.mark_dirty()
        if now >= self._review_at:
            self._review(now)

    def on_request(self, now: i64, job: Job) -> None:
        self._review_at = min(self._review_at, job.deadline + self._clock_error)
        self._deadlines.add(job)

    def on_open(self, now: i64, end_role: PairEnd, job: Job) -> None:
        self._on_decided(now, end_role)

    def on_miss(self, now: i64, end_role: PairEnd) -> None:
        if end_role.job is not None and end_role.aborted:
            self._release(now, end_role.job)
        elif end_role.job is not None:
            self._on_decided(now, end_role)

    def on_cancel(self, now: i64, cancel: Cancel) -> None:
        job = self.jobs.get(cancel.request)
        if job is not None:
            self._close(now, job, cancel.reason)

    def on_report(self, now: i64, report: PackedEntry) -> None:
        chain = report.chain
        end_role = self._unreported.pop(chain)
        if end_role is not None:
            self._judge(now, end_role, report)
            return
        if chain in self._leased:
            self._reported[chain] = report
        else:  # this end has restarted, and cannot know whether the pair opened here
            self._judged.add(chain)
            self.append(now, Void(chain, report.request), True)

    def on_reconciled(self) -> None:
        old = self.ledger.peers_old_leases
        if old is not None:
            # The latest stamp of a chain that was booked before the restart.
            latest = self._context.boot + MAX_STAMP_LEAD + self._clock_error
            self._in_doubt = {chain: job for chain, job in old.unopened.items() if stamp_of(chain) <= latest}
            self._in_doubt.update(self._without_verdicts(self.shown + old.shown))
            self._old_leases_end = old.end
            self._review_by(old.end)

    def on_unanswered(self, now: i64, report: PackedEntry) -> None:
        self.on_report(now, report)

    def on_watermark(self, now: i64, watermark: Watermark) -> None:
        self._apply_watermark()
        self._watermark, self._polled_from = watermark, NEVER
        self._next_poll = min(self._next_poll, now + self.ledger.patience)
        self._review(now)

    def fail(self, now: i64, job: Job, reason: i64) -> None:
        """If the request cannot end at once, the ledger remembers the cancel and tells the follower of it."""
        if job.wants_pairs():
            self._close(now, job, reason)
            if job.outcome == OPEN:
                self.append(now, Cancel(job.id, reason), True)

    def _without_verdicts(self, shown: list[Shown]) -> dict[int, int]:
        """Those of these pairs that belong to open requests and have no verdict: by chain, the request."""
        shown = [each for each in shown if each[1] in self.jobs]
        unjudged, own = {chain: request for chain, request, _ in shown}, self.ledger.own
        for entry in own.scan(own.length, min([since for _, _, since in shown], default=own.length)):
            if isinstance(entry, (Delivered, Void)):
                unjudged.pop(entry.chain, None)
                if not unjudged:
                    break
        return unjudged

    def _on_decided(self, now: i64, end_role: PairEnd) -> None:
        """A leased half has opened here, or has expired."""
        report = self._reported.pop(end_role.chain) if len(self._reported) else None
        if report is not None:
            self._judge(now, end_role, report)
        else:
            self._unreported[end_role.chain] = end_role
            self._review_by(self._report_due(end_role))

    def _judge(self, now: i64, end_role: PairEnd, report: PackedEntry | None) -> None:
        """Write a pair's verdict, if it needs one. `report` is None only when it is certain that none will come."""
        job = end_role.job
        assert job is not None
        if report is not None and end_role.opened and job.outcome == OPEN:
            self._void_in_doubt(now)
            if job.leases > 1 and job.delivered + 1 == job.pairs:
                self._judge_replaced(now, job)
            basis_there, result_there = report.reported()
            bases = end_role.basis, basis_there
            bits = end_role.bit, result_there if basis_there else i64(0)
            # Both applications are told this one, so it must be true at both openings.
            fidelity = min(end_role.fidelity, 1.0 if basis_there else float(result_there) / FIDELITY_PARTS)
            pair = pack_delivered(
                end_role.chain, job.id, end_role.grade, end_role.correction, fidelity, bases, bits
            )
            pair.job = job
            urgent = job.mine or job.serial == 0  # a built-in client waits at its own site only
            if _hurries(end_role, job):
                self.append_early(
                    now, pair, now if urgent else i64(NEVER), urgent, not job.mine or job.serial == 0
                )
            else:
                self.append_packed(now, pair, urgent)
        elif report is not None or end_role.opened or self._report_may_be_lost(end_role):
            self.append(now, Void(end_role.chain, end_role.request), True)
        self._release(now, job)

    def _judge_unreported(self, now: i64, end_role: PairEnd) -> None:
        del self._unreported[end_role.chain]
        self._judge(now, end_role, None)

    def _judge_replaced(self, now: i64, job: Job) -> None:
        """A request's last pair ends it, so its other pairs get their verdicts first.

        It never has more chains than it is owed pairs. Any other chain was therefore over before one of the
        delivered ones was booked, and a report of it would have come before that one's.
        """
        for end_role in [end_role for end_role in self._unreported.values() if end_role.job is job]:
            self._judge_unreported(now, end_role)

    def _void_in_doubt(self, now: i64, only: Job | None = None) -> None:
        """The pairs' leases are over, so the follower will not open them after their verdicts."""
        if not (self._restarted and self._in_doubt):
            return
        for chain, request in list(self._in_doubt.items()):
            if only is None or only.id == request:
                del self._in_doubt[chain]
                job = self.jobs.get(request)
                if job is not None and job.outcome == OPEN and chain not in self._judged:
                    self._judged.add(chain)
                    self.append(now, Void(chain, request), True)

    def _report_may_be_lost(self, end_role: PairEnd) -> bool:
        """Whether the follower may have opened the pair, and crashed before its report was on disk."""
        restarted: i64 = max(self.ledger.copy.epochs.values(), default=-NEVER)
        # In a circuit, the half may be much older than its pair, which cannot open before it has an identity.
        earliest = max(end_role.start, stamp_of(end_role.chain) - MAX_STAMP_LEAD)
        return end_role.may_be_open_at_peer() and restarted + self._clock_error >= earliest

    def _release(self, now: i64, job: Job) -> None:
        job.leases -= 1
        if job.closing:
            self._end_if_settled(now, job)

    def _close(self, now: i64, job: Job, cancel_reason: i64) -> None:
        if job.wants_pairs():
            job.closing, job.cancel_reason = True, cancel_reason
            self._end_or_wait(now, job)

    def _end_or_wait(self, now: i64, job: Job) -> None:
        self._end_if_settled(now, job)
        if job.outcome == OPEN and self._complete_until < self._old_leases_over(job):
            self._await_watermark.append(job)
            self._watermark_wanted = min(self._watermark_wanted, self._old_leases_over(job))

    def _end_if_settled(self, now: i64, job: Job) -> None:
        if job.outcome != OPEN or job.leases:
            return
        if self._complete_until < self._old_leases_over(job):
            self._review_by(max(self._old_leases_over(job), self._next_poll))
        else:
            self._void_in_doubt(now, job)
            self.append(now, Ended(job.id, FAILED if job.cancel_reason else EXPIRED, job.cancel_reason), True)

    def _old_leases_over(self, job: Job) -> i64:
        """When the last lease that an earlier incarnation of this end may have sent for a request is over."""
        return min(self._old_leases_end, job.deadline) if stamp_of(job.id) < self._context.first_stamp else 0

    def _review(self, now: i64) -> None:
        """Act on the deadlines that have passed and on the latest watermark, and poll if that is not enough."""
        poll_at: i64 = NEVER
        self._review_at = NEVER
        self._apply_watermark()
        if self._restarted and self._in_doubt and self._is_due(now, self._old_leases_end):
            self._void_in_doubt(now)
        if len(self._unreported):
            poll_at = self._review_unreported(now)
        for job in self._jobs_to_end(now):
            if job.closing:
                self._end_or_wait(now, job)
            else:
                self._close(now, job, 0)
        poll_at = min(poll_at, self._watermark_wanted)
        self._polled_from = min(self._polled_from, now) if poll_at <= now else i64(NEVER)
        if self._is_due(now, max(poll_at, self._next_poll)):
            self._send(now, self.peer, Poll())
            self._next_poll = now + backed_off(self.ledger.patience, now - self._polled_from)
            self._review_by(self._next_poll)

    def _review_unreported(self, now: i64) -> i64:
        """Judge the pairs whose reports can no longer come. Returns when the first of the others is overdue."""
        overdue: i64 = NEVER
        for end_role in self._unreported.values():
            if end_role.closes <= self._complete_until:
                self._judge_unreported(now, end_role)
            else:
                overdue = min(overdue, self._report_due(end_role))
        return overdue

    def _jobs_to_end(self, now: i64) -> list[Job]:
        """Those that are past their deadlines or may have their watermark, oldest first."""
        jobs = self._deadlines.take_until(now - self._clock_error)
        if (first := self._deadlines.first()) is not None:
            self._review_by(first.deadline + self._clock_error)
        if self._complete_until >= self._watermark_wanted:
            jobs, self._await_watermark, self._watermark_wanted = jobs + self._await_watermark, [], NEVER
        return sorted(jobs, key=lambda job: job.id) if len(jobs) > 1 else jobs

    def _apply_watermark(self) -> None:
        watermark = self._watermark
        if watermark is not None and self.ready and self._read >= watermark.length:
            self._complete_until, self._watermark = max(self._complete_until, watermark.time), None

    def _report_due(self, end_role: PairEnd) -> i64:
        """Time enough for the follower's report to be lost once and sent again."""
        return end_role.expiry + 2 * self.ledger.patience

    def _is_due(self, now: i64, deadline: i64) -> bool:
        if now < deadline:
            self._review_by(deadline)
        return now >= deadline

    def _review_by(self, time: i64) -> None:
        if time < self._review_at:
            self._review_at = time
            self.mark_dirty()
