"""A site: the node that connects its applications with its ledgers, its scheduler, its pairs and its disk.

The parts do not drive each other. Each leaves what it wants sent or written, and `flush` collects that after every
event. A request comes in through `Intake`, `Peers` has each peer's ledger and schedule, the chain and circuit managers
start what the scheduler has booked, and `PairManager` brings the pairs that open to the applications and the ledger.
"""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.formats import records
from swapchain.formats.entries import (
    CANCELLED,
    OPEN,
    Request,
)
from swapchain.planning.planner import Planner
from swapchain.planning.routes.router import touches
from swapchain.protocol.agreement.end import PairEnd
from swapchain.protocol.applications import Applications
from swapchain.protocol.chain.end import EndRole
from swapchain.protocol.chain.role import ChainRole
from swapchain.protocol.circuit.end import CircuitEnd
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit.role import CircuitRole
from swapchain.protocol.circuit_messages import BookCircuit
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import Identities, first_stamp, stamp_of
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.job import Job
from swapchain.protocol.ledger.peer_state import PeerState
from swapchain.protocol.ledger.repair_messages import OldLeases
from swapchain.protocol.ledger.replica import LedgerReplica
from swapchain.protocol.ledger.update import LedgerUpdate, decode_peer_message
from swapchain.protocol.ledger.write_batcher import WriteBatcher
from swapchain.protocol.messages import Book, BookRoute
from swapchain.protocol.node_plan import NodePlan
from swapchain.protocol.nodes.chain_manager import ChainManager
from swapchain.protocol.nodes.circuit_manager import CircuitManager
from swapchain.protocol.nodes.intake import Intake
from swapchain.protocol.nodes.pair_manager import PairManager
from swapchain.protocol.nodes.peers import Peers, schedule_of
from swapchain.protocol.nodes.relay import RelayNode
from swapchain.protocol.nodes.restart_wait import RestartWait
from swapchain.protocol.open_jobs import OpenJobs
from swapchain.protocol.peer_messages import (
    Confirm,
    ForPrograms,
    IdleCheck,
    LinkDown,
    Surcharge,
)
from swapchain.protocol.routing.failover import Failover
from swapchain.protocol.routing.known_delays import KnownDelays
from swapchain.protocol.scheduling.applicant import Applicant, applicant_of
from swapchain.protocol.scheduling.flow import Booking
from swapchain.protocol.scheduling.pair_queue import CircuitBooking
from swapchain.protocol.scheduling.pass_keeper import PassKeeper
from swapchain.protocol.scheduling.scheduler import ChainScheduler


@final
class Endpoint(RelayNode):
    def __init__(self, context: NodeContext, planner: Planner, applications: Applications) -> None:
        super().__init__(context, planner.policy)
        self.identities: Final = Identities(context.me, self.first_stamp, len(context.network.names))
        self.peer_states: Final = IdentityMap[PeerState]()
        self.applications: Final = applications
        self.failover: Final = Failover(context, planner.router, self.forward)
        self._delays: Final = KnownDelays(context, planner, self.forward, self._on_delays_changed)
        self.scheduler: Final = ChainScheduler(
            context, self._delays, self.failover, self.identities, self._open_jobs
        )
        self._writer: Final = WriteBatcher(context)
        pairs = self._pair_manager = PairManager(self, self.failover, applications, self.peer_states)
        self.peers: Final = Peers(
            context, planner, self.scheduler, applications, self.peer_states, pairs.pairs
        )
        self._chain_manager: Final = ChainManager(
            self, context, self.identities, self.scheduler, pairs, self.peers
        )
        self._circuit_manager: Final = CircuitManager(
            self, context, self.identities, self.scheduler, pairs, self.peers, self._chain_manager
        )
        self._passes: PassKeeper | None = None
        if context.network.schedule.timelines:
            self._passes = PassKeeper(
                context, self._delays, self.scheduler, self.peers.open_flows, self._on_pass
            )
        self._intake: Final = Intake(
            self, context, planner, self.scheduler, self.peers, self._passes, applications
        )
        peers = list(planner.router.reachable(context.me)) if context.boot else []
        self._restart_wait: Final = RestartWait(context, peers)
        if context.boot:  # an empty disk names no peers, so every site is asked
            on_disk = context.runtime.outlines()
            for peer in peers:
                self.peers.open(peer, on_disk).mark_dirty()

    # What applications do

    def submit(self, now: i64, peer: i64, request: Request) -> None:
        """The applications are told `refused` or `accepted`. A key that is known gets its first request's answers."""
        self._intake.submit(now, applicant_of(peer, request))

    def apply(self, now: i64, applicant: Applicant) -> None:
        """The same, for a caller that is compiled and has no need of a `Request`."""
        self._intake.submit(now, applicant)

    def cancel(self, now: i64, job: Job) -> None:
        """The request fails as `cancelled`, unless it ends otherwise first. Its leases are kept."""
        if job.outcome == OPEN:
            self.peer_states[job.peer].fail(now, job, CANCELLED)

    def cancel_waiting(self, now: i64, peer: i64, request: i64) -> None:
        """A request that waits for admission is entered and cancelled at once, so that its key cannot revive it."""
        job = self._intake.enter_to_cancel(now, peer, request)
        if job is not None:
            self.cancel(now, job)

    def usable(self, now: i64, chain: i64) -> bool:
        return self._pair_manager.usable(now, chain) is not None

    def measure(self, now: i64, chain: i64, basis: i64) -> i64:
        """Use a pair. Returns the bit before any correction, or -1 if the pair is not `usable`."""
        end = self._pair_manager.usable(now, chain)
        if end is None:
            return -1
        bit = self._context.pool.measure(end.memory, end.holder, basis, self.me > end.peer)
        end.on_used(now)
        return bit

    def teleport(self, now: i64, chain: i64, basis: i64, bit: i64) -> i64:
        """Use a pair to send an eigenstate. Returns the Pauli outcome, or -1 if the pair is not `usable`."""
        end = self._pair_manager.usable(now, chain)
        if end is None:
            return -1
        outcome = self._context.pool.teleport(end.memory, end.holder, basis, bit, self.me > end.peer)
        end.on_used(now)
        return outcome

    def take(self, now: i64, chain: i64) -> i64:
        """Use a `usable` pair by moving its half into the site's processor. Returns the half's hidden bits."""
        end = self._pair_manager.pairs[chain]
        bits = self._context.pool.move_to_processor(end.memory, end.holder)
        end.on_used(now)
        return bits

    def fidelity(self, now: i64, chain: i64) -> float:
        """Of a `usable` pair, if both its halves have been stored until now."""
        end = self._pair_manager.pairs[chain]
        assert end.terms is not None
        noise = end.place.noise
        return noise.fidelity(noise.kept_until(end.terms.stored, now, self._context.network.clock_error))

    def about_to_open(self) -> list[PairEnd]:
        """The pairs that this end has leased and knows the identity of, and that have not opened here."""
        return [end for end in self._pair_manager.pairs.values() if not end.opened]

    # What the engine does

    def stored(self, now: i64) -> None:
        """The oldest write is durable."""
        self._writer.on_stored(now)
        self._chain_manager.on_stored(now)
        self._pair_manager.on_stored(now)

    def refuse_waiting(self, now: i64, retry: i64, note: str, outside: bool = True) -> None:
        """Outside clients' requests that wait for admission, or built-in clients', are refused as `unreachable`."""
        self._intake.refuse_waiting(now, retry, note, outside)

    def flush(self, now: i64) -> None:
        """After each event: send the bookings, answers and ledger updates that are due, and start a write."""
        self._send_bookings(now)
        while (peer_state := self.peers.dirty.pop()) is not None:
            schedule = schedule_of(peer_state)
            if self.boot and peer_state.ready and peer_state.held:
                self._intake.submit_held(now, peer_state)
                self._send_bookings(now)
            if schedule.admission.waiting is not None:
                self._intake.answer_waiting(now, peer_state, schedule)
                self._send_bookings(now)
            if len(self._circuit_manager.queues):
                self._circuit_manager.review(now, peer_state.peer)
                self._send_bookings(now)
            backlog = schedule.own_backlog(now)
            while (update := peer_state.ledger.next_update(now, backlog)) is not None:
                suspect = update.again or peer_state.ledger.unheard
                self.forward(now, schedule.quickest().routed(update, suspect))
            self._writer.add(peer_state)
            self._context.runtime.set_timer_by(peer_state, peer_state.next_deadline())
        self._writer.flush(now)

    def _send_bookings(self, now: i64) -> None:
        scheduler = self.scheduler
        while not scheduler.idle:
            if len(scheduler.for_circuits):
                bookings, scheduler.for_circuits = scheduler.for_circuits, vec[Booking]()
                self._circuit_manager.want(now, list(bookings))
            elif scheduler.must_recall:
                scheduler.must_recall = False
                self._chain_manager.recall(now, self._delays.planner.network)
            elif (booking := scheduler.next(now)) is None:
                if not len(scheduler.for_circuits):
                    return
            elif self._passes is not None and not self._passes.lets_go(now, booking):
                continue
            elif isinstance(booking, CircuitBooking):
                self._circuit_manager.book(now, booking)
            else:
                self._chain_manager.book(now, booking)

    def settled(self) -> bool:
        return super().settled() and self.peers.settled()

    # What the network does

    def planner_restarted(self, planner: i64, chain: i64) -> bool:
        peer_state = self.peer_states.get(planner)
        return peer_state is not None and stamp_of(chain) < first_stamp(
            peer_state.ledger.peer_boot, self._context.network.clock_error
        )

    def jumps_queue(self, planner: i64, book: BookRoute) -> bool:
        """Only an urgent request's does, or this end's own chains would fill each gap that it names.

        Any retry is marked urgent too. But only a first booking comes before its request is known.
        While requests wait for admission, a whole crowd may be pressed, and its holds would leave the route idle.
        """
        if not book.urgent or not isinstance(book, Book):
            return False
        peer_state = self.peer_states.get(planner)
        if peer_state is None:
            return True
        if peer_state.ledger.load.kept_out or peer_state.ledger.peer_load.kept_out:
            return False
        job = peer_state.jobs.get(book.request)
        return job is None or self.scheduler.is_pressed(job)

    def on_postponed(self, now: i64, planner: i64, delay: i64) -> None:
        self.scheduler.booking_end.on_postponed(now, planner, delay)

    def make_role(self, node_plan: NodePlan, book: Book) -> ChainRole:
        if not node_plan.last:
            return super().make_role(node_plan, book)
        return EndRole(
            self._context,
            node_plan,
            book.identity,
            book.start,
            book.expiry,
            book.request,
            self._chain_manager,
        )

    def make_circuit_role(self, plan: CircuitNodePlan, book: BookCircuit) -> CircuitRole:
        return (
            self._circuit_manager.follow(plan, book) if plan.last else super().make_circuit_role(plan, book)
        )

    def on_peer_message(self, now: i64, sender: i64, payload: bytes) -> None:
        message = decode_peer_message(payload)
        if isinstance(message, LedgerUpdate):
            peer_state = self.peer_state(sender)
            reconciling = peer_state.ledger.reconciling()
            if message.boot > peer_state.ledger.peer_boot:
                reconciling = True
                self._on_peer_restarted(now, peer_state)
                self.applications.peer_restarted(now, sender, message.boot)
            peer_state.on_update(now, message)
            if reconciling:
                self._on_reconciling(now, peer_state.ledger)
        elif isinstance(message, Confirm):
            if isinstance(role := self.roles.get(message.holder), EndRole):
                role.on_confirm(now, message)
            elif isinstance(circuit := self.circuits.get(message.holder), CircuitEnd):
                circuit.on_confirm(now, message)
        elif isinstance(message, LinkDown) and message.recovered:
            self._on_link_up(now, message.path, message.slowed)
        elif isinstance(message, IdleCheck):
            peer_state = self.peer_state(message.peer)
            peer_state.mark_dirty()
            schedule_of(peer_state).admission.on_checked(now, message.busy)
        elif isinstance(message, Surcharge):
            self.scheduler.prices.hear(now, sender, message.thousandths / 1000)
        elif isinstance(message, LinkDown):
            self.report_link_down(now, message.path)
        elif isinstance(message, ForPrograms):
            self.applications.message(now, sender, message.data)
        else:
            self._chain_manager.on_peer_message(now, sender, message)

    def review_prices(self, now: i64) -> None:
        self.price.review(now, self.scheduler.site_backlog(now))
        self.scheduler.prices.hear(now, self._context.me, self.price.surcharge)
        self.scheduler.prices.forget_old(now)

    def report_link_down(self, now: i64, path: tuple[int, ...]) -> None:
        if path[0] != self.me:  # this site only relays for that one
            return super().report_link_down(now, path)
        if len(path) == 2:
            self._context.monitors[path[1]].waiting[path[0]] = path
        if (path[-2], path[-1]) not in self.failover.avoid:
            self._retry_across(now, path)
        if self.failover.on_link_down(now, path):
            for role in list(self.roles.values()):
                if role.node_plan.place == 0 and touches(role.node_plan.nodes, self.failover.avoid):
                    # Its booking may have carried a ledger update.
                    self._retry(now, self.peer_state(role.node_plan.nodes[-1]))
                    role.fail(now, records.UNWANTED)
            for circuit in self.circuits.values():
                if (
                    not circuit.closed
                    and circuit.plan.place == 0
                    and touches(circuit.plan.nodes, self.failover.avoid)
                ):
                    self._retry(now, self.peer_state(circuit.plan.nodes[-1]))
                    circuit.fail(now, records.UNWANTED)

    def report_link_up(self, now: i64, path: tuple[int, ...]) -> None:
        if path[0] != self.me:
            super().report_link_up(now, path)
        else:
            self._on_link_up(now, path, self._context.monitors[path[-1]].slowed())

    def _on_link_up(self, now: i64, path: tuple[int, ...], slowed: tuple[int, int]) -> None:
        self._delays.on_report(now, path, slowed[0], slowed[1])
        if self.failover.on_link_up(now, path):
            self._retry_across(now, path)
            self.scheduler.retry_stranded(now)

    def _on_delays_changed(self, now: i64) -> None:
        """What this end has booked for other delays makes way for new plans."""
        planner = self._delays.planner
        self.scheduler.on_links_changed(now)
        self._chain_manager.recall(now, planner.network)
        for circuit in self.circuits.values():
            if circuit.plan.is_outdated(planner.network):
                circuit.fail(now, records.UNWANTED)

    def _on_pass(self, now: i64, peer: i64) -> None:
        if (peer_state := self.peer_states.get(peer)) is not None:
            admission = schedule_of(peer_state).admission
            admission.reset(now)
            admission.forecast.on_pass(now)
            peer_state.mark_dirty()

    def _retry_across(self, now: i64, path: tuple[int, ...]) -> None:
        """Send again the unanswered ledger updates that travel over the last link of a path."""
        far, link = path[-1], frozenset([(path[-2], path[-1])])
        for peer_state in [self.peer_state(far)] if self.failover.is_peer(far) else self.peer_states.values():
            if peer_state.ledger.waiting_since != NEVER and touches(
                self.failover.quickest(peer_state.peer).path, link
            ):
                self._retry(now, peer_state)

    def _retry(self, now: i64, peer_state: PeerState) -> None:
        peer_state.ledger.retry_now(now)
        peer_state.mark_dirty()

    def peer_state(self, peer: i64) -> PeerState:
        return self.peers.state(peer)

    def _on_peer_restarted(self, now: i64, peer_state: PeerState) -> None:
        """Give up the chains with the peer that are not leased, and note the rest for it."""
        peer, unopened = peer_state.peer, peer_state.missed()
        for role in self.roles.values():
            if isinstance(role, EndRole) and role.node_plan.onward[-1] == peer:
                role.fail(now, records.UNWANTED)
        end = max(now + 1, self._circuit_manager.on_peer_restarted(now, peer))
        end = max(end, self._pair_manager.note_leases(peer, unopened))
        peer_state.ledger.old_leases = OldLeases(end, unopened, list(peer_state.shown), told=peer_state.told)

    def _on_reconciling(self, now: i64, ledger: LedgerReplica) -> None:
        self.scheduler.on_peer_stage(now, ledger.peer, ledger.peer_restoring())
        if ledger.peers_old_leases is not None:
            self._restart_wait.on_answer(ledger.peer, ledger.peers_old_leases.end)

    def _open_jobs(self, peer: i64) -> OpenJobs | None:
        peer_state = self.peer_states.get(peer)
        return None if peer_state is None else peer_state.jobs
