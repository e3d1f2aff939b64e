"""Starts the chains that an endpoint plans, and books again for those that make no pair."""

from typing import Final, final

from librt.vecs import append, vec
from mypy_extensions import i64

from swapchain.formats import records
from swapchain.planning.network import Network
from swapchain.protocol.chain.end import EndListener, EndRole
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import Identities
from swapchain.protocol.job import Job
from swapchain.protocol.ledger.peer_state import PeerState
from swapchain.protocol.ledger.verdicts import Follower, Sequencer
from swapchain.protocol.messages import Book, route_along
from swapchain.protocol.nodes.pair_manager import PairManager
from swapchain.protocol.nodes.peers import Peers, schedule_of
from swapchain.protocol.nodes.relay import RelayNode
from swapchain.protocol.peer_messages import PeerMessage, Query, Watermark, encode_peer_message
from swapchain.protocol.priority_mix import level_of
from swapchain.protocol.scheduling.chain_routes import RouteState
from swapchain.protocol.scheduling.flow import Booking
from swapchain.protocol.scheduling.scheduler import ChainScheduler


@final
class ChainManager(EndListener):
    def __init__(
        self, node: RelayNode, context: NodeContext, identities: Identities, scheduler: ChainScheduler,
        pair_manager: PairManager, peers: Peers,
    ) -> None:  # fmt: skip
        super().__init__(node.roles, pair_manager)
        self._node: Final = node
        self._pair_manager: Final = pair_manager
        self._context: Final = context
        self._identities: Final = identities
        self._scheduler: Final = scheduler
        self._failover: Final = scheduler.failover
        self._peers: Final = peers
        self._awaiting = vec[EndRole]()  # heralded before their request was on the disk

    def book(self, now: i64, booking: Booking) -> None:
        """Start a chain."""
        context, job, route_state = self._context, booking.job, booking.route_state
        assert isinstance(route_state, RouteState)
        peer_state, node_plan = self._peers.states[job.peer], route_state.node_plan
        tail = context.network.longest_tail + node_plan.closes_early
        lasts = min(node_plan.expires, node_plan.opens + node_plan.hold + tail)
        expiry = min(booking.start + lasts, job.deadline - 2 * context.network.clock_error)
        end_role = EndRole(
            context, node_plan, self._identities.take(now), booking.start, expiry, job.id, self
        )
        self._node.prune(now)
        end_role.begin()
        end_role.planned = booking.flow
        booking.flow.add_booking(end_role.chain, booking)
        level = level_of(job.priority)
        context.priorities.on_booking(now, level)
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
                level,
            )
        )
        self._node.check_delays(now, node_plan)
        if node_plan.downstream.port.down:
            self._node.report_link_down(now, node_plan.nodes[:2])

    def recall(self, now: i64, network: Network) -> None:
        """Give up the chains that were planned for shorter delays, or would keep urgent ones waiting.

        The aborts reach each node before the next bookings do.
        """
        for role in self.roles.values():
            if (
                isinstance(role, EndRole)
                and role.planned is not None
                and not role.over
                and not role.contributed
            ):
                booking = role.planned.take_booking(role.chain)
                if booking is not None and (
                    role.node_plan.is_too_quick(network) or self._scheduler.recalls(now, booking)
                ):
                    role.fail(now, records.UNWANTED)
                    self._scheduler.on_recalled(now, booking)
                elif booking is not None:
                    role.planned.add_booking(role.chain, booking)

    def ledger_payload(self, now: i64, peer_state: PeerState) -> bytes:
        """A booking carries any ledger update that is waiting for the peer."""
        update = peer_state.ledger.next_update(now, schedule_of(peer_state).own_backlog(now), True)
        peer_state.mark_dirty()
        return b"" if update is None else encode_peer_message(update)

    def on_stored(self, now: i64) -> None:
        if len(self._awaiting):
            awaiting, self._awaiting = self._awaiting, vec[EndRole]()
            for end_role in awaiting:
                end_role.on_linked(now)

    def on_peer_message(self, now: i64, sender: i64, message: PeerMessage) -> None:
        if isinstance(message, Query):
            end_role = self.roles.get(message.chain)
            if isinstance(end_role, EndRole):
                end_role.end.on_query(now)
        else:
            peer_state = self._peers.state(sender)
            if isinstance(peer_state, Follower):
                peer_state.on_poll(now)
            elif isinstance(peer_state, Sequencer) and isinstance(message, Watermark):
                peer_state.on_watermark(now, message)

    # What an `EndRole` calls

    def job(self, end_role: EndRole) -> Job | None:
        job = None if end_role.planned is None else end_role.planned.job
        if job is None or job.told_outcome or not job.durable:
            return self._pair_manager.stored_job(end_role.end)
        return job

    def await_job(self, end_role: EndRole) -> None:
        self._awaiting = append(self._awaiting, end_role)

    def probe(self, now: i64, path: tuple[int, ...]) -> None:
        self._node.forward(now, route_along(path, b"", suspect=True))

    def on_miss(self, now: i64, end_role: EndRole, cause: i64, hint: i64, usual: i64) -> None:
        booking = None if end_role.planned is None else end_role.planned.take_booking(end_role.chain)
        if booking is not None and cause != records.DECLINED:
            booking.declines = 0
        if booking is not None and cause in (records.DECLINED, records.NO_HERALD):
            if usual:
                self._scheduler.on_mixed(now, booking.job.peer, usual)
            self._scheduler.on_declined(now, booking, hint)
            booking = None
        elif booking is not None and booking.route_state is not None and cause == records.UNWANTED:
            booking.route_state.usable_from = max(booking.route_state.usable_from, hint)
        if booking is not None:
            self._scheduler.on_failed(now, booking)
