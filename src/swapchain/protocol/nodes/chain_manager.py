"""Starts the chains that an endpoint plans, and tells its scheduler and ledgers what becomes of every chain."""

from collections.abc import Callable
from typing import Final

from librt.vecs import append, vec

from swapchain.formats import records
from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.protocol.applications import Applications, Pair
from swapchain.protocol.chain.end import EndListener, EndRole
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import Identities
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.ledger.peer_state import PeerState
from swapchain.protocol.ledger.verdicts import Follower, Sequencer
from swapchain.protocol.messages import Book, route_along
from swapchain.protocol.nodes.relay import RelayNode
from swapchain.protocol.peer_messages import Confirm, PeerMessage, Query, Watermark, encode_peer_message
from swapchain.protocol.route_place import RoutePlace
from swapchain.protocol.scheduling.job import Booking, Job
from swapchain.protocol.scheduling.route_set import RouteState
from swapchain.protocol.scheduling.scheduler import ChainScheduler


class ChainManager(EndListener):
    def __init__(
        self, node: RelayNode, context: NodeContext, identities: Identities, scheduler: ChainScheduler,
        applications: Applications, peer_states: IdentityMap[PeerState], new_peer_state: Callable[[int], PeerState],
    ) -> None:  # fmt: skip
        super().__init__(node.roles)
        self._node: Final = node
        self._context: Final = context
        self._identities: Final = identities
        self._scheduler: Final = scheduler
        self._failover: Final = scheduler.failover
        self._applications: Final = applications
        self._peer_states: Final = peer_states
        self._new_peer_state: Final = new_peer_state
        self._awaiting = vec[EndRole]()  # heralded before their request was on the disk

    def book(self, now: int, booking: Booking) -> None:
        """Start a chain."""
        context, job, route_state = self._context, booking.job, booking.route_state
        assert isinstance(route_state, RouteState)
        peer_state, node_plan = self._peer_states[job.peer], route_state.node_plan
        tail = context.network.longest_tail + node_plan.closes_early
        lasts = min(node_plan.expires, node_plan.opens + node_plan.hold + tail)
        expiry = min(booking.start + lasts, job.deadline - 2 * context.network.clock_error)
        end_role = EndRole(
            context, node_plan, self._identities.take(now), booking.start, expiry, job.id, self
        )
        self._node.prune(now)
        end_role.begin()
        end_role.planned = job
        job.add_booking(end_role.chain, booking)
        payload = self.ledger_payload(now, peer_state)
        table = route_state.encoded_table(self._failover.avoid)
        route_state.table_id = route_state.table_id or end_role.chain
        node_plan.downstream.port.send(
            Book(
                end_role.chain,
                route_state.table_id,
                table,
                end_role.start,
                expiry,
                job.id,
                booking.urgent,
                payload,
            )
        )
        if node_plan.downstream.port.down:
            self._node.report_link_down(now, node_plan.nodes[:2])

    def ledger_payload(self, now: int, peer_state: PeerState) -> bytes:
        """A booking carries any ledger update that is waiting for the peer."""
        update = peer_state.ledger.next_update(now, self._scheduler.backlog(now), True)
        peer_state.mark_dirty()
        return b"" if update is None else encode_peer_message(update)

    def on_stored(self, now: int) -> None:
        if len(self._awaiting):
            awaiting, self._awaiting = self._awaiting, vec[EndRole]()
            for end_role in awaiting:
                end_role.on_linked(now)

    def on_peer_message(self, now: int, sender: int, message: PeerMessage) -> None:
        if isinstance(message, Confirm):
            end_role = self.roles.get(message.chain)
            if isinstance(end_role, EndRole):
                end_role.on_confirm(now, message)
        elif isinstance(message, Query):
            end_role = self.roles.get(message.chain)
            if isinstance(end_role, EndRole):
                end_role.on_query(now)
        else:
            peer_state = self._peer_state(sender)
            if isinstance(peer_state, Follower):
                peer_state.on_poll(now)
            elif isinstance(peer_state, Sequencer) and isinstance(message, Watermark):
                peer_state.on_watermark(now, message)

    # What an `EndRole` calls

    def job(self, end_role: EndRole) -> Job | None:
        job = end_role.planned
        if job is None or job.told_outcome:
            job = self._peer_state(end_role.peer).jobs.get(end_role.request)
        return job if job is not None and job.durable else None

    def await_job(self, end_role: EndRole) -> None:
        self._awaiting = append(self._awaiting, end_role)

    def confirm(self, now: int, end_role: EndRole, confirm: Confirm, copied: bool) -> bool:
        # A timetable leaves the hold to spare even where the two clocks differ most.
        return self._send(
            now,
            end_role,
            confirm,
            min(2 * end_role.context.network.clock_error + 1, end_role.node_plan.hold),
            copied,
        )

    def query(self, now: int, end_role: EndRole) -> bool:
        return self._send(now, end_role, Query(end_role.chain), self._failover.way_back(end_role.peer), True)

    def probe(self, now: int, path: tuple[int, ...]) -> None:
        self._node.forward(now, route_along(path, b"", suspect=True))

    def _send(self, now: int, end_role: EndRole, message: PeerMessage, spare: int, copied: bool) -> bool:
        """Send a message to the other end by the paths that bring it there `spare` before the window closes."""
        return self.send_by(now, end_role.node_plan, message, end_role.closes - spare, copied)

    def send_by(self, now: int, place: RoutePlace, message: PeerMessage, by: int, copied: bool) -> bool:
        first, second = self._failover.confirm_routes(place.onward[-1], place, by - now, copied)
        if first is not None:
            self._node.forward(now, first.routed(message))
        if second is not None:
            self._node.forward(now, second.routed(message))
        return first is not None

    def on_open(self, now: int, end_role: EndRole, job: Job) -> None:
        peer_state, node_plan = self._peer_states[end_role.peer], end_role.node_plan
        peer_state.notifier.accepted(now, job)
        if node_plan.grade != MEASURED:
            pair = Pair(
                end_role.chain, end_role.peer, job, end_role.grade, min(now,
                end_role.start + node_plan.opens), end_role.closes,
                end_role.correction, end_role.fidelity, end_role.downstream.memory, end_role.chain,
            )  # fmt: skip
            self._applications.opened(now, pair)
        if end_role.fell_back():
            self.suspect_confirm_path(now, peer_state)
        peer_state.on_open(now, end_role, job)

    def on_miss(self, now: int, end_role: EndRole, cause: int, hint: int) -> None:
        peer_state = self._peer_state(end_role.peer)
        booking = None if end_role.planned is None else end_role.planned.take_booking(end_role.chain)
        if booking is not None and cause != records.DECLINED:
            booking.declines = 0
        if booking is not None and cause in (records.DECLINED, records.NO_HERALD):
            self._scheduler.on_declined(now, booking, hint)
            booking = None
        elif booking is not None and booking.route_state is not None and cause == records.UNWANTED:
            booking.route_state.usable_from = max(booking.route_state.usable_from, hint)
        if end_role.correction >= 0 and end_role.node_plan.grade == CONFIRMED:
            self.suspect_confirm_path(now, peer_state)
        if booking is not None:
            self._scheduler.enqueue(booking)
        peer_state.on_miss(now, end_role)

    def suspect_confirm_path(self, now: int, peer_state: PeerState) -> None:
        """The commit came, and the peer's confirm did not."""
        self._failover.suspect_way_back(now, peer_state.peer)
        peer_state.ledger.report_loss(now)
        peer_state.mark_dirty()

    def _peer_state(self, peer: int) -> PeerState:
        peer_state = self._peer_states.get(peer)
        return self._new_peer_state(peer) if peer_state is None else peer_state
