"""Starts an endpoint's circuits, and queues again the pairs that they fail to make."""

from typing import Final, final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import ID_NODES
from swapchain.planning.circuits.plan import CircuitPlan
from swapchain.protocol.circuit.end import CircuitEnd, EndOwner
from swapchain.protocol.circuit.end_half import EndHalf
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit.sequencer_end import SequencerEnd
from swapchain.protocol.circuit_messages import BookCircuit
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import Identities
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.nodes.chain_manager import ChainManager
from swapchain.protocol.nodes.pair_manager import PairManager
from swapchain.protocol.nodes.peers import Peers
from swapchain.protocol.nodes.relay import RelayNode
from swapchain.protocol.route_records import record_circuit_route
from swapchain.protocol.scheduling.flow import Booking, flow_of
from swapchain.protocol.scheduling.pair_queue import CircuitBooking, PairQueue
from swapchain.protocol.scheduling.scheduler import ChainScheduler

_PLANS_KEPT: Final = 256  # base timeouts. Detours and prices keep making new ones


@final
class _Kind:
    """The pairs with one peer that the same circuits can make."""

    def __init__(self, first: Booking, queue: PairQueue) -> None:
        self.queue: Final = queue
        self._need: Final = first.route_set.need
        self._stands_in: Final = first.route_set.stands_in
        self._bases: Final = first.job.bases

    def takes(self, booking: Booking) -> bool:
        route_set, bases = booking.route_set, booking.job.bases
        return (
            route_set.stands_in == self._stands_in and bases == self._bases and route_set.need == self._need
        )


@final
class CircuitManager(EndOwner):
    def __init__(
        self, node: RelayNode, context: NodeContext, identities: Identities, scheduler: ChainScheduler,
        pair_manager: PairManager, peers: Peers, chain_manager: ChainManager,
    ) -> None:  # fmt: skip
        super().__init__(pair_manager)
        # By peer. A list is replaced and never changed, since a queue may be added while the others are reviewed.
        self.queues: Final = IdentityMap[list[_Kind]]()
        self._node: Final = node
        self._context: Final = context
        self._identities: Final = identities
        self._scheduler: Final = scheduler
        self._peer_states: Final = peers.states
        self._chain_manager: Final = chain_manager
        # With the table's identity, and its route's tag in the trace.
        self._plans: Final[dict[CircuitPlan, tuple[int, int, CircuitNodePlan]]] = {}
        self._plans_until = 0

    def want(self, now: i64, bookings: list[Booking]) -> None:
        """Queue pairs that circuits are to make."""
        for booking in bookings:
            self._queue(booking)
        for peer in dict.fromkeys([booking.job.peer for booking in bookings]):
            self.review(now, peer)

    def _queue(self, booking: Booking) -> None:
        peer = booking.job.peer
        kinds = self.queues.get(peer) or []
        for kind in kinds:
            if kind.takes(booking):
                kind.queue.add(booking)
                return
        queue = PairQueue(self._context, self._scheduler)
        self.queues[peer] = [*kinds, _Kind(booking, queue)]
        queue.add(booking)

    def review(self, now: i64, peer: i64) -> None:
        kinds = self.queues.get(peer)
        if kinds is not None:
            for kind in kinds:
                kind.queue.review(now)
                if kind.queue.idle():
                    self._context.runtime.cancel(kind.queue)
                    self.queues[peer] = [each for each in self.queues[peer] if each is not kind]
            if not self.queues[peer]:
                del self.queues[peer]

    def book(self, now: i64, booking: CircuitBooking) -> None:
        context, plan = self._context, booking.plan
        assert plan is not None
        circuit = booking.chain = self._identities.take(now)
        if now >= self._plans_until:
            self._plans_until = now + _PLANS_KEPT * context.network.base_timeout
            self._plans.clear()
        if plan not in self._plans:
            tag = record_circuit_route(context, plan)
            self._plans[plan] = circuit, tag, CircuitNodePlan(context, plan.table)
        table_id, tag, node_plan = self._plans[plan]
        bases = list(booking.job.bases)
        booking.seniority = booking.seniority // ID_NODES * ID_NODES + context.me
        self._node.prune(now)
        end = SequencerEnd(context, booking, node_plan, self._identities, self._node.sharing, bases, self)
        self._node.circuits[circuit] = end
        context.trace.record(records.CIRCUIT, circuit, end.end, tag & 0xFFFF, end.peer, tag >> 16)
        booking.review = end.review
        booking.queue.on_booked(now, booking)
        payload = self._chain_manager.ledger_payload(now, self._peer_states[end.peer])
        port = node_plan.sides[0].port
        port.send(
            BookCircuit(
                circuit, table_id, plan.encoded_table, booking.start, booking.seniority, booking.job.bases,
                booking.urgent, payload,
            )
        )  # fmt: skip
        self._node.check_delays(now, node_plan)
        if port.down:
            self._node.report_link_down(now, node_plan.nodes[:2])

    def follow(self, plan: CircuitNodePlan, book: BookCircuit) -> CircuitEnd:
        bases = list(book.bases)
        return CircuitEnd(
            self._context, plan, book.identity, book.start, book.seniority, self._node.sharing, bases, self
        )

    def on_peer_restarted(self, now: i64, peer: int) -> int:
        """Close the circuits with the peer. Returns when their leases end, with those that have no pair yet."""
        leases_end = 0
        for end in self._node.circuits.values():
            if isinstance(end, CircuitEnd) and end.peer == peer:
                end.on_peer_restarted(now)
                leases_end = max([leases_end, *[half.expiry for half in end.halves.values() if half.leased]])
        return leases_end

    # What the ends and their halves call

    def may_lease(self, peer: int) -> bool:
        peer_state = self._peer_states.get(peer)
        return not self._context.boot if peer_state is None else peer_state.ready

    def on_miss(self, half: EndHalf) -> None:
        flow = None if half.job is None or half.plan.last else flow_of(half.job)
        booking = None if flow is None else flow.take_booking(half.chain)
        if booking is not None:
            # At once, or the circuit would find no pair wanted, and close with all its good segments.
            self._queue(booking)
            self._peer_states[half.peer].mark_dirty()
