"""Starts the trains that an endpoint plans, and books again for the chains that make no pair."""

from collections.abc import Callable
from typing import Final

from librt.strings import BytesWriter, write_i64_le
from librt.vecs import append, vec
from mypy_extensions import i64

from swapchain.formats import records
from swapchain.planning.network import Network
from swapchain.protocol.chain.end import ChainEnd, EndListener, EndRole
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import Identities
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.ledger.peer_state import PeerState
from swapchain.protocol.ledger.verdicts import Follower, Sequencer
from swapchain.protocol.messages import Book, route_along
from swapchain.protocol.nodes.pair_manager import PairManager
from swapchain.protocol.nodes.relay import RelayNode
from swapchain.protocol.peer_messages import Confirm, PeerMessage, Query, Watermark, encode_peer_message
from swapchain.protocol.priority_mix import level_of
from swapchain.protocol.scheduling.job import Booking, Job
from swapchain.protocol.scheduling.route_set import RouteState
from swapchain.protocol.scheduling.scheduler import ChainScheduler
from swapchain.protocol.trains import LONGEST_TRAIN, chain_of


class ChainManager(EndListener):
    def __init__(
        self, node: RelayNode, context: NodeContext, identities: Identities, scheduler: ChainScheduler,
        pair_manager: PairManager, peer_states: IdentityMap[PeerState], new_peer_state: Callable[[int], PeerState],
    ) -> None:  # fmt: skip
        super().__init__(node.roles, pair_manager)
        self._node: Final = node
        self._pair_manager: Final = pair_manager
        self._context: Final = context
        self._identities: Final = identities
        self._scheduler: Final = scheduler
        self._failover: Final = scheduler.failover
        self._peer_states: Final = peer_states
        self._new_peer_state: Final = new_peer_state
        self._awaiting = vec[EndRole]()  # heralded before their request was on the disk

    def book(self, now: int, first: Booking) -> None:
        """Start a train of this chain and those behind it."""
        context, route_state = self._context, first.route_state
        assert isinstance(route_state, RouteState)
        peer_state, node_plan, bookings = (
            self._peer_states[first.job.peer],
            route_state.node_plan,
            first.uncoupled(),
        )
        expiry, requests = first.start + route_state.lasts, BytesWriter()
        for booking in bookings:
            job = booking.job
            expiry = min(expiry, job.deadline - 2 * context.network.clock_error)
            job.add_booking(self._identities.take(now), booking)
            write_i64_le(requests, job.id)
        self._node.prune(now)
        level = level_of(first.job.priority)
        context.priorities.on_booking(now, level)
        payload = self.ledger_payload(now, peer_state)
        table = route_state.encoded_table(self._failover.avoid)
        route_state.table_id = route_state.table_id or first.chain
        book = Book(
            first.chain, route_state.table_id, table, first.start, expiry, requests.getvalue(), first.urgent,
            payload, level,
        )  # fmt: skip
        end_role = EndRole(context, node_plan, book, self)
        end_role.begin()
        for car, booking in enumerate(bookings):
            assert end_role.ends[car].chain == booking.chain
            end_role.ends[car].planned = booking.job
        node_plan.downstream.port.send(book)
        self._node.check_delays(now, node_plan)
        if node_plan.downstream.port.down:
            self._node.report_link_down(now, node_plan.nodes[:2])

    def recall(self, now: int, network: Network) -> None:
        """Give up the chains that were planned for shorter delays, or would keep urgent ones waiting.

        The aborts reach each node before the next bookings do.
        """
        for role in self.roles.values():
            if isinstance(role, EndRole) and role.live & ~role.contributed:
                self._recall(now, role, network)

    def _recall(self, now: int, role: EndRole, network: Network) -> None:
        cars: i64 = 0
        for end in role.ends:
            if end.planned is not None and end.half.bit & role.live & ~role.contributed:
                booking = end.planned.take_booking(end.chain)
                if booking is not None and (
                    role.node_plan.is_too_quick(network) or self._scheduler.recalls(now, booking)
                ):
                    cars |= end.half.bit
                    self._scheduler.on_recalled(now, booking)
                elif booking is not None:
                    end.planned.add_booking(end.chain, booking)
        role.fail(now, records.UNWANTED, cars)

    def ledger_payload(self, now: int, peer_state: PeerState) -> bytes:
        """A booking carries any ledger update that is waiting for the peer."""
        update = peer_state.ledger.next_update(now, self._scheduler.backlog(now, peer_state.peer), True)
        peer_state.mark_dirty()
        return b"" if update is None else encode_peer_message(update)

    def on_stored(self, now: int) -> None:
        if len(self._awaiting):
            awaiting, self._awaiting = self._awaiting, vec[EndRole]()
            for end_role in awaiting:
                end_role.on_stored(now)

    def on_confirms(self, now: int, first: Confirm) -> None:
        confirm: Confirm | None = first
        while confirm is not None:
            if (end_role := self._train_of(confirm.holder)) is not None:
                end_role.on_confirm(now, confirm)
            confirm = confirm.next

    def on_peer_message(self, now: int, sender: int, message: PeerMessage) -> None:
        if isinstance(message, Query):
            if (end_role := self._train_of(message.chain)) is not None:
                end_role.end(message.chain).on_query(now)
        else:
            peer_state = self._peer_state(sender)
            if isinstance(peer_state, Follower):
                peer_state.on_poll(now)
            elif isinstance(peer_state, Sequencer) and isinstance(message, Watermark):
                peer_state.on_watermark(now, message)

    # What an `EndRole` calls

    def job(self, end: ChainEnd) -> Job | None:
        job = end.planned
        return (
            self._pair_manager.stored_job(end) if job is None or job.told_outcome or not job.durable else job
        )

    def await_job(self, end_role: EndRole) -> None:
        self._awaiting = append(self._awaiting, end_role)

    def probe(self, now: int, path: tuple[int, ...]) -> None:
        self._node.forward(now, route_along(path, b"", suspect=True))

    def on_miss(self, now: int, end_role: EndRole, cars: i64, cause: int, hint: int, usual: int) -> None:
        first: Booking | None = None
        for car in range(len(end_role.ends) - 1, -1, -1):
            end = end_role.ends[car]
            job = end.planned if end.half.bit & cars else None
            if job is not None and (booking := job.take_booking(end.chain)) is not None:
                booking.declines = booking.declines if cause == records.DECLINED else 0
                booking.behind, first = first, booking
        if first is None:
            return
        if cause in (records.DECLINED, records.NO_HERALD):
            if usual:
                self._scheduler.on_mixed(now, first.job.peer, usual)
            self._scheduler.on_declined(now, first, hint)
            return
        if first.route_state is not None and cause == records.UNWANTED:
            first.route_state.usable_from = max(first.route_state.usable_from, hint)
        for booking in first.uncoupled():
            self._scheduler.enqueue(booking)

    def _train_of(self, chain: i64) -> EndRole | None:
        for car in range(i64(LONGEST_TRAIN)):
            role = self.roles.get(chain_of(chain, -car))
            if role is not None:
                return role if isinstance(role, EndRole) and car < len(role.ends) else None
        return None

    def _peer_state(self, peer: int) -> PeerState:
        peer_state = self._peer_states.get(peer)
        return self._new_peer_state(peer) if peer_state is None else peer_state
