"""A site's applications, as the endpoint sees them: the built-in clients, and any outside clients.

All that they send and are told goes into the trace first, for the auditor.
"""

from typing import Final, Protocol, cast, final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import DELIVERED, REASONS, Delivered, Request, Summary
from swapchain.hardware.trace import Trace
from swapchain.protocol.applications import Applications, Pair
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.job import Job
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.protocol.nodes.peers import Peers
from swapchain.protocol.packed_entry import PackedEntry, corrected
from swapchain.runtime import tally
from swapchain.runtime.workload import Workload

_SEARCH_EVERY: Final = 1_000_000  # microseconds at most, since a peer's request may come late


class Listener(Protocol):
    """Acts for the outside clients. It hears what `Applications` are told of requests with serial 0."""

    def refused(self, now: i64, peer: i64, request: Request, reason: i64, retry: i64, note: str) -> None: ...
    def accepted(self, now: i64, peer: i64, request: Request) -> None: ...
    def opened(self, now: i64, pair: Pair) -> None: ...
    def delivered(self, now: i64, peer: i64, request: i64, pair: Delivered, position: i64) -> None: ...
    def voided(self, now: i64, peer: i64, request: i64, chain: i64) -> None: ...
    def cancelled(self, now: i64, peer: i64, request: i64) -> None: ...
    def ended(self, now: i64, peer: i64, request: i64, outcome: i64, reason: i64) -> None: ...
    def message(self, now: i64, peer: i64, data: bytes) -> None: ...
    def peer_restarted(self, now: i64, peer: i64, boot: i64) -> None: ...
    def may_be_used(self, peer: i64) -> None: ...
    def summarised(self, peer: i64, summary: Summary) -> None: ...
    def caught_up(self, now: i64, peer: i64, start: Summary) -> None: ...


def result(pair: Delivered, follower: bool) -> tuple[int, int]:
    """The basis and the bit that one end's application gets of a `measure` pair."""
    if not follower:
        return pair.bases[0], pair.bits[0]
    return pair.bases[1], corrected(pair.bits[1], pair.bases[1], pair.correction)


@final
class SiteApplications(Applications):
    def __init__(self, me: i64, trace: Trace, workload: Workload) -> None:
        self._trace: Final = trace
        self.workload: Final = workload
        self.tally: Final = tally.Tally()
        self._me: Final = me
        self.delivered_requests: i64 = 0  # submitted here, in this incarnation
        self.delivered_in_ledgers: i64 = 0  # in any, as far as the ledgers have been replayed
        self._oldest: i64 = 0  # the open request that `oldest_request` last gave, until it is answered
        self._by_age: list[int] = []  # the others that its last search found, the oldest last
        self._still_open: set[int] = set()  # of those
        self._next_search: i64 = 0
        self._is_retelling = False  # the listener goes through a ledger's past, which has been counted
        self._peers: Peers | None = None
        self.listener: Listener | None = None
        self.refusal_notes: dict[str, str] = {}

    def attach(self, runtime: Runtime, endpoint: Endpoint) -> None:
        self.tally.unreplayed = len(endpoint.peer_states) if endpoint.boot else 0
        self._peers = endpoint.peers
        self.workload.start(runtime, endpoint)

    def oldest_request(self, now: i64) -> i64:
        """The identity of the oldest open request, for the live metrics, or 0 if none is open.

        A later request is younger than all that a search has found, so the next search waits until those have ended.
        """
        if now >= self._next_search:
            self._oldest, self._next_search = 0, now + _SEARCH_EVERY
            self._still_open.clear()
        if not self._oldest and self._peers is not None:
            if len(self._still_open) == 0:
                self._by_age = self._peers.open_requests()
                if len(self._by_age) > 0:
                    self._by_age.sort(reverse=True)
                    self._still_open.update(self._by_age)
            while not self._oldest and len(self._still_open) > 0:
                if (request := self._by_age.pop()) in self._still_open:
                    self._still_open.remove(request)
                    self._oldest = request
        return self._oldest

    def _on_closed(self, request: i64) -> None:
        if request == self._oldest:
            self._oldest = 0
        elif len(self._still_open) > 0:
            self._still_open.discard(request)

    def settled(self) -> bool:
        return self.workload.settled()

    def refused(self, now: i64, peer: i64, request: Request, reason: i64, retry: i64, note: str) -> None:
        self._trace.record(records.REFUSE, request.id, retry, 0, peer, reason)
        self.refusal_notes[REASONS[reason]] = note
        self._on_closed(request.id)
        self.tally.add(tally.BY_REFUSAL + reason)
        if request.serial:
            self.workload.on_answer(now, request.id, retry if retry else -1)
        elif self.listener is not None:
            self.listener.refused(now, peer, request, reason, retry, note)

    def accepted(self, now: i64, job: Job) -> None:
        self._trace.record(records.ACCEPT, job.id, 0, 0, job.peer)
        if not job.serial and self.listener is not None:
            self.listener.accepted(now, job.peer, job.request)

    def opened(self, now: i64, pair: Pair) -> None:
        claim, flags = int(pair.fidelity * records.FIDELITY_UNIT), pair.correction + 4 * pair.grade
        self._trace.record(records.OPEN, pair.holder, pair.job.id, pair.memory, pair.peer, claim, flags)
        if pair.job.serial:
            self.workload.use(now, pair)
        elif self.listener is not None:
            self.listener.opened(now, pair)

    def delivered(self, now: i64, job: Job, pair: PackedEntry, position: i64) -> None:
        peer, basis, bit = job.peer, i64(0), i64(0)
        if job.measure:
            basis, bit = pair.result(self._me > peer)
        high, low = position % records.POSITIONS >> 16, position & 0xFFFF
        self._trace.record(records.DELIVER, pair.chain, job.id, low, peer, high, bit + 2 * basis)
        if not self._is_retelling:
            self.tally.add_pair(job.mine)
        if not job.serial and self.listener is not None:
            self.listener.delivered(now, peer, job.id, cast(Delivered, pair.entry()), position)

    def voided(self, now: i64, peer: i64, request: i64, chain: i64) -> None:
        self._trace.record(records.VOID, chain, request, 0, peer)
        if self._me < peer and not self._is_retelling:
            self.tally.add(tally.VOIDS)
        if self.listener is not None:
            self.listener.voided(now, peer, request, chain)

    def cancelled(self, now: i64, job: Job) -> None:
        if self.listener is not None:
            self.listener.cancelled(now, job.peer, job.id)

    def ended(self, now: i64, job: Job) -> None:
        self._trace.record(records.OUTCOME, job.id, 0, 0, job.peer, job.reason, job.outcome)
        self._on_closed(job.id)
        if job.mine:
            self.delivered_requests += i64(job.outcome == DELIVERED)
            self.tally.add_outcome(job.outcome, now - stamp_of(job.id))
        if job.serial and job.mine:
            self.workload.on_answer(now, job.id, 0)
        elif not job.serial and self.listener is not None:
            self.listener.ended(now, job.peer, job.id, job.outcome, job.reason)

    def message(self, now: i64, peer: i64, data: bytes) -> None:
        if self.listener is not None:
            self.listener.message(now, peer, data)

    def peer_restarted(self, now: i64, peer: i64, boot: i64) -> None:
        if self.listener is not None:
            self.listener.peer_restarted(now, peer, boot)

    def may_be_used(self, peer: i64) -> None:
        if self.listener is not None:
            self.listener.may_be_used(peer)

    def summarised(self, peer: i64, summary: Summary) -> None:
        if self.listener is not None:
            self.listener.summarised(peer, summary)

    def count_delivered(self, more: i64) -> None:
        self.delivered_in_ledgers += more

    def count_replayed(self, own_pairs: i64, all_pairs: i64) -> None:
        self.tally.on_replayed(own_pairs, all_pairs)

    def caught_up(self, now: i64, peer: i64, start: Summary) -> None:
        self._next_search = 0  # the ledger may have older requests
        if self.listener is not None:
            self._is_retelling = True
            self.listener.caught_up(now, peer, start)
            self._is_retelling = False
