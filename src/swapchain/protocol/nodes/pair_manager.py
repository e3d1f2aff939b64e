"""An endpoint's leased pairs, whoever made them: it lets applications use them, and tells the ledgers of them."""

from typing import Final, final

from librt.vecs import append, vec
from mypy_extensions import i64

from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.protocol.agreement.end import PairEnd, PairOwner
from swapchain.protocol.applications import Applications, Pair
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.job import Job
from swapchain.protocol.ledger.peer_state import PeerState
from swapchain.protocol.nodes.relay import RelayNode
from swapchain.protocol.peer_messages import PeerMessage
from swapchain.protocol.routing.failover import Failover


@final
class PairManager(PairOwner):
    def __init__(
        self,
        node: RelayNode,
        failover: Failover,
        applications: Applications,
        peer_states: IdentityMap[PeerState],
    ) -> None:
        self.pairs: Final = IdentityMap[PairEnd]()  # by identity, for as long as a lease binds
        self._node: Final = node
        self._failover: Final = failover
        self._applications: Final = applications
        self._peer_states: Final = peer_states
        self._unannounced = vec[PairEnd]()

    def usable(self, now: i64, pair: i64) -> PairEnd | None:
        end = self.pairs.get(pair)
        return end if end is not None and end.usable(now) else None

    def stored_job(self, end: PairEnd) -> Job | None:
        """The end's request, if it is on this site's disk. A `confirmed` chain needs it there only for its confirm."""
        peer_state = self._peer_states.get(end.peer)
        job = None if peer_state is None else peer_state.jobs.get(end.request)
        return (
            job
            if job is not None and (job.durable or (end.grade == CONFIRMED and end.peer_can_query()))
            else None
        )

    def on_stored(self, now: i64) -> None:
        if len(self._unannounced):
            ends, self._unannounced = self._unannounced, vec[PairEnd]()
            for end in ends:
                if not end.over:
                    end.announce(now)

    def note_leases(self, peer: i64, unopened: dict[int, int]) -> i64:
        """For a peer that has restarted, note the pairs that may have opened only there. Returns when leases end."""
        leases_end = 0
        for end in self.pairs.values():
            if end.peer == peer:
                leases_end = max(leases_end, end.expiry)
                if not end.opened and end.may_be_open_at_peer():
                    unopened[end.chain] = end.request
        return leases_end

    # What a `PairEnd` calls

    def send(self, now: i64, end: PairEnd, message: PeerMessage, by: i64, copied: bool) -> bool:
        first, second = self._failover.confirm_routes(end.peer, end.place, by - now, copied)
        if first is not None:
            self._node.forward(now, first.routed(message))
        if second is not None:
            self._node.forward(now, second.routed(message))
        return first is not None

    def way_back(self, peer: i64) -> i64:
        return self._failover.way_back(peer)

    def on_named(self, end: PairEnd) -> None:
        self.pairs[end.chain] = end
        if end.job is None:
            end.job = self.stored_job(end)

    def await_write(self, end: PairEnd) -> None:
        self._unannounced = append(self._unannounced, end)

    def on_open(self, now: i64, end: PairEnd, job: Job) -> None:
        peer_state, terms = self._peer_states[end.peer], end.terms
        assert terms is not None
        peer_state.notifier.accepted(now, job)
        if end.grade != MEASURED:
            pair = Pair(
                end.chain, end.peer, job, end.grade, now, end.closes, terms.correction, end.fidelity,
                end.memory, end.holder,
            )  # fmt: skip
            self._applications.opened(now, pair)
        peer_state.on_open(now, end, job)

    def on_withdrawn(self, end: PairEnd) -> None:
        del self.pairs[end.chain]

    def on_over(self, now: i64, end: PairEnd) -> None:
        self.pairs.pop(end.chain)
        peer_state = None if end.opened else self._peer_states.get(end.peer)
        if peer_state is not None:
            if end.terms is not None and end.grade == CONFIRMED:
                self._suspect_confirm_path(now, peer_state)
            peer_state.on_miss(now, end)

    def _suspect_confirm_path(self, now: i64, peer_state: PeerState) -> None:
        """The commit came, and the peer's confirm did not."""
        self._failover.suspect_way_back(now, peer_state.peer)
        peer_state.ledger.report_loss(now)
        peer_state.mark_dirty()
