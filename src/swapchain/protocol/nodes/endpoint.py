"""An endpoint: takes its applications' requests, and connects its ledgers, scheduler, chains and disk."""

from collections.abc import Callable
from typing import Final

from swapchain.formats import records
from swapchain.formats.entries import (
    CANCELLED,
    NO_ROUTE,
    OPEN,
    OVERLOADED,
    TOO_FAR,
    UNREACHABLE,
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
from swapchain.protocol.interfaces import NEVER, Outlines
from swapchain.protocol.ledger.peer_state import DirtyList, PeerState
from swapchain.protocol.ledger.repair_messages import OldLeases
from swapchain.protocol.ledger.replica import LedgerReplica
from swapchain.protocol.ledger.restore import Download
from swapchain.protocol.ledger.update import LedgerUpdate, decode_peer_message
from swapchain.protocol.ledger.verdicts import Follower, Sequencer
from swapchain.protocol.ledger.write_batcher import WriteBatcher
from swapchain.protocol.messages import Book, BookRoute, route_along
from swapchain.protocol.node_plan import NodePlan
from swapchain.protocol.nodes.chain_manager import ChainManager
from swapchain.protocol.nodes.circuit_manager import CircuitManager
from swapchain.protocol.nodes.pair_manager import PairManager
from swapchain.protocol.nodes.relay import RelayNode
from swapchain.protocol.nodes.restart_wait import RestartWait
from swapchain.protocol.peer_messages import (
    Confirm,
    ForPrograms,
    IdleCheck,
    LinkDown,
    Surcharge,
    encode_peer_message,
)
from swapchain.protocol.routing.failover import Failover
from swapchain.protocol.routing.known_delays import KnownDelays
from swapchain.protocol.scheduling.job import Job
from swapchain.protocol.scheduling.own_admission import AdmitRule, OwnAdmission
from swapchain.protocol.scheduling.pair_queue import CircuitBooking
from swapchain.protocol.scheduling.pass_keeper import PassKeeper
from swapchain.protocol.scheduling.refused_clients import RefusedClients
from swapchain.protocol.scheduling.route_set import RouteSet
from swapchain.protocol.scheduling.scheduler import ChainScheduler
from swapchain.protocol.scheduling.waiting_list import Applicant

_MOST_HELD: Final = 20_000  # for one unreconciled ledger, which would take no more open requests either
_MOST_SHOWN: Final = 512  # pairs, so that they fit a message
_SILENT: Final = "the other site does not answer"
_TOO_BUSY: Final = "the request would not be served before its deadline"


class Endpoint(RelayNode):
    def __init__(self, context: NodeContext, planner: Planner, applications: Applications) -> None:
        super().__init__(context, planner.policy)
        self.identities: Final = Identities(context.me, self.first_stamp, len(context.network.names))
        self.peer_states: Final = IdentityMap[PeerState]()
        self.applications: Final = applications
        self.failover: Final = Failover(context, planner.router, self.forward)
        self._delays: Final = KnownDelays(context, planner, self.forward, self._on_delays_changed)
        self.scheduler: Final = ChainScheduler(
            context, self._delays, self.failover, self.identities, self._open_requests
        )
        self._planner = planner
        self._writer: Final = WriteBatcher(context)
        pairs = self._pair_manager = PairManager(self, self.failover, applications, self.peer_states)
        self._chain_manager: Final = ChainManager(
            self, context, self.identities, self.scheduler, pairs, self.peer_states, self.peer_state
        )
        self._circuit_manager: Final = CircuitManager(
            self, context, self.identities, self.scheduler, pairs, self.peer_states, self._chain_manager
        )
        self._dirty: Final = DirtyList()
        self._refused: Final = RefusedClients()
        admit, prices = planner.own_admit, self.scheduler.prices
        self._admit: Final = None if admit is None else AdmitRule(context, admit, prices, self._open_jobs)
        self._downloads: set[Download] = set()
        self._passes: PassKeeper | None = None
        if context.network.schedule.timelines:
            self._passes = PassKeeper(context, self._delays, self.scheduler, self._open_jobs, self._on_pass)
        peers = list(planner.router.reachable(context.me)) if context.boot else []
        self._restart_wait: Final = RestartWait(context, peers)
        if context.boot:  # an empty disk names no peers, so every site is asked
            on_disk = context.runtime.outlines()
            for peer in peers:
                self._open_peer_state(peer, on_disk).mark_dirty()

    # What applications do

    def submit(self, now: int, peer: int, request: Request) -> None:
        """The applications are told `refused` or `accepted`. A key that is known gets its first request's answers."""
        route_set = self.scheduler.route_set(peer, request)
        # One that an earlier incarnation took may be in the ledger, even if the planner would now not serve it.
        if route_set.reason and (route_set.reason == NO_ROUTE or not self._resent(request)):
            self._refuse_for_good(now, peer, request, route_set.reason, route_set.offer.note)
            return
        peer_state = self.peer_state(peer)
        known = peer_state.find(request.key)
        if not peer_state.ready:
            self._hold(now, peer_state, request)
        elif known is not None and known.serial == request.serial:
            peer_state.notifier.repeat(now, known)
        elif not route_set.reason and (note := self.scheduler.too_soon(now, peer, route_set, request)):
            self._refuse_for_good(now, peer, request, TOO_FAR, note)
        elif not self._refuse(now, peer_state, route_set, request):
            self._apply(now, peer_state, route_set, request)

    def cancel(self, now: int, job: Job) -> None:
        """The request fails as `cancelled`, unless it ends otherwise first. Its leases are kept."""
        if job.outcome == OPEN:
            self.peer_states[job.peer].fail(now, job, CANCELLED)

    def cancel_waiting(self, now: int, peer: int, request: int) -> None:
        """A request that waits for admission is entered and cancelled at once, so that its key cannot revive it."""
        peer_state = self.peer_state(peer)
        applicant = peer_state.admission.withdraw(request)
        if applicant is not None:
            peer_state.mark_dirty()
            if not self._refuse(
                now, peer_state, self.scheduler.route_set(peer, applicant.request), applicant.request
            ):
                applicant.request.planner = self._context.me
                self.cancel(now, peer_state.submit(now, applicant.request))

    def usable(self, now: int, chain: int) -> bool:
        return self._pair_manager.usable(now, chain) is not None

    def measure(self, now: int, chain: int, basis: int) -> int:
        """Use a pair. Returns the bit before any correction, or -1 if the pair is not `usable`."""
        end = self._pair_manager.usable(now, chain)
        if end is None:
            return -1
        bit = self._context.pool.measure(end.memory, end.holder, basis, self.me > end.peer)
        end.on_used(now)
        return bit

    def teleport(self, now: int, chain: int, basis: int, bit: int) -> int:
        """Use a pair to send an eigenstate. Returns the Pauli outcome, or -1 if the pair is not `usable`."""
        end = self._pair_manager.usable(now, chain)
        if end is None:
            return -1
        outcome = self._context.pool.teleport(end.memory, end.holder, basis, bit, self.me > end.peer)
        end.on_used(now)
        return outcome

    def take(self, now: int, chain: int) -> int:
        """Use a `usable` pair by moving its half into the site's processor. Returns the half's hidden bits."""
        end = self._pair_manager.pairs[chain]
        bits = self._context.pool.move_to_processor(end.memory, end.holder)
        end.on_used(now)
        return bits

    def fidelity_by_time(self, chain: int) -> Callable[[int], float]:
        """Of a `usable` pair, if both its halves are stored until that time."""
        end = self._pair_manager.pairs[chain]
        assert end.terms is not None
        noise, stored, clock_error = end.place.noise, end.terms.stored, self._context.network.clock_error
        return lambda time: noise.fidelity(noise.kept_until(stored, time, clock_error))

    def about_to_open(self) -> list[PairEnd]:
        """The pairs that this end has leased and knows the identity of, and that have not opened here."""
        return [end for end in self._pair_manager.pairs.values() if not end.opened]

    # What the engine does

    def stored(self, now: int) -> None:
        """The oldest write is durable."""
        self._writer.on_stored(now)
        self._chain_manager.on_stored(now)
        self._pair_manager.on_stored(now)

    def refuse_waiting(self, now: int, retry: int, note: str, outside: bool = True) -> None:
        """Outside clients' requests that wait for admission, or built-in clients', are refused as `unreachable`."""
        for peer_state in self.peer_states.values():
            for applicant in peer_state.admission.dismiss(outside):
                self.applications.refused(now, peer_state.peer, applicant.request, UNREACHABLE, retry, note)

    def flush(self, now: int) -> None:
        self._send_bookings(now)
        while (peer_state := self._dirty.pop()) is not None:
            if self.boot and peer_state.ready and peer_state.held:
                held, peer_state.held = peer_state.held, {}
                for request in held.values():
                    self.submit(now, peer_state.peer, request)
                self._send_bookings(now)
            if peer_state.admission.waiting is not None:
                self._answer_waiting(now, peer_state)
                self._send_bookings(now)
            if len(self._circuit_manager.queues):
                self._circuit_manager.review(now, peer_state.peer)
                self._send_bookings(now)
            backlog = self.scheduler.backlog(now, peer_state.peer)
            while (update := peer_state.ledger.next_update(now, backlog)) is not None:
                suspect = update.again or peer_state.ledger.unheard
                self.forward(now, self.failover.quickest(peer_state.peer).routed(update, suspect))
            self._writer.add(peer_state)
            self._context.runtime.set_timer_by(peer_state, peer_state.next_deadline())
        self._writer.flush(now)

    def _send_bookings(self, now: int) -> None:
        scheduler = self.scheduler
        while True:
            if scheduler.for_circuits:
                bookings, scheduler.for_circuits = scheduler.for_circuits, []
                self._circuit_manager.want(now, bookings)
            elif scheduler.must_recall:
                scheduler.must_recall = False
                self._chain_manager.recall(now, self._delays.planner.network)
            elif (booking := scheduler.next(now)) is None:
                if not scheduler.for_circuits:
                    return
            elif self._passes is not None and not self._passes.lets_go(now, booking):
                continue
            elif isinstance(booking, CircuitBooking):
                self._circuit_manager.book(now, booking)
            else:
                self._chain_manager.book(now, booking)

    def settled(self) -> bool:
        return super().settled() and all(peer_state.settled() for peer_state in self.peer_states.values())

    # What the network does

    def planner_restarted(self, planner: int, chain: int) -> bool:
        peer_state = self.peer_states.get(planner)
        return peer_state is not None and stamp_of(chain) < first_stamp(
            peer_state.ledger.peer_boot, self._context.network.clock_error
        )

    def jumps_queue(self, planner: int, book: BookRoute) -> bool:
        """Only an urgent request's does, or this end's own chains would fill each gap that it names.

        Any retry is marked urgent too. But only a first booking comes before its request is known.
        While requests wait for admission, a whole crowd may be pressed, and its holds would leave the route idle.
        """
        if not book.urgent or not isinstance(book, Book):
            return False
        peer_state = self.peer_states.get(planner)
        if peer_state is None:
            return True
        if peer_state.ledger.kept_out or peer_state.ledger.peer_kept_out:
            return False
        job = peer_state.jobs.get(book.request)
        return job is None or self.scheduler.is_pressed(job)

    def on_postponed(self, now: int, planner: int, delay: int) -> None:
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

    def on_peer_message(self, now: int, sender: int, payload: bytes) -> None:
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
            self.peer_state(message.peer).admission.on_checked(now, message.busy)
            self.peer_state(message.peer).mark_dirty()
        elif isinstance(message, Surcharge):
            self.scheduler.prices.hear(now, sender, message.thousandths / 1000)
        elif isinstance(message, LinkDown):
            self.report_link_down(now, message.path)
        elif isinstance(message, ForPrograms):
            self.applications.message(now, sender, message.data)
        else:
            self._chain_manager.on_peer_message(now, sender, message)

    def review_prices(self, now: int) -> None:
        self.price.review(now, self.scheduler.site_backlog(now))
        self.scheduler.prices.hear(now, self._context.me, self.price.surcharge)
        self.scheduler.prices.forget_old(now)

    def report_link_down(self, now: int, path: tuple[int, ...]) -> None:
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

    def report_link_up(self, now: int, path: tuple[int, ...]) -> None:
        if path[0] != self.me:
            super().report_link_up(now, path)
        else:
            self._on_link_up(now, path, self._context.monitors[path[-1]].slowed())

    def _on_link_up(self, now: int, path: tuple[int, ...], slowed: tuple[int, int]) -> None:
        self._delays.on_report(now, path, slowed[0], slowed[1])
        if self.failover.on_link_up(now, path):
            self._retry_across(now, path)
            self.scheduler.retry_stranded(now)

    def _on_delays_changed(self, now: int) -> None:
        """What this end has booked for other delays makes way for new plans."""
        planner = self._delays.planner
        self.scheduler.on_links_changed(now)
        self._chain_manager.recall(now, planner.network)
        for circuit in self.circuits.values():
            if circuit.plan.is_outdated(planner.network):
                circuit.fail(now, records.UNWANTED)

    def _on_pass(self, now: int, peer: int) -> None:
        if (peer_state := self.peer_states.get(peer)) is not None:
            peer_state.admission.reset(now)
            peer_state.admission.forecast.on_pass(now)
            peer_state.mark_dirty()

    def _retry_across(self, now: int, path: tuple[int, ...]) -> None:
        """Send again the unanswered ledger updates that travel over the last link of a path."""
        far, link = path[-1], frozenset([(path[-2], path[-1])])
        for peer_state in [self.peer_state(far)] if self.failover.is_peer(far) else self.peer_states.values():
            if peer_state.ledger.waiting_since != NEVER and touches(
                self.failover.quickest(peer_state.peer).path, link
            ):
                self._retry(now, peer_state)

    def _retry(self, now: int, peer_state: PeerState) -> None:
        peer_state.ledger.retry_now(now)
        peer_state.mark_dirty()

    def peer_state(self, peer: int) -> PeerState:
        peer_state = self.peer_states.get(peer)
        return self._open_peer_state(peer, {}) if peer_state is None else peer_state

    def _open_peer_state(self, peer: int, on_disk: Outlines) -> PeerState:
        context = self._context
        path = self._planner.router.fastest(context.me, peer)
        slowest = context.network.at_its_slowest()
        round_trip = slowest.crossing(path) + slowest.crossing(path[::-1])
        ledger = LedgerReplica(context, peer, on_disk, round_trip, self._downloads)
        if context.boot:
            context.trace.record(records.SYNC, ledger.own.length, ledger.copy.length, 0, peer)
        peer_state: PeerState
        if context.me < peer:
            pairs = self._pair_manager.pairs
            peer_state = Sequencer(context, ledger, self.scheduler, self.applications, self._dirty, pairs)
        else:
            peer_state = Follower(context, ledger, self.scheduler, self.applications, self._dirty)
        if self._admit is not None:
            peer_state.admission = OwnAdmission(context.network.base_timeout, self._admit)
        self.peer_states[peer] = peer_state
        return peer_state

    def _on_peer_restarted(self, now: int, peer_state: PeerState) -> None:
        """Give up the chains with the peer that are not leased, and note the rest for it."""
        peer, unopened = peer_state.peer, peer_state.missed()
        for role in self.roles.values():
            if isinstance(role, EndRole) and role.node_plan.onward[-1] == peer:
                role.fail(now, records.UNWANTED)
        end = max(now + 1, self._circuit_manager.on_peer_restarted(now, peer))
        end = max(end, self._pair_manager.note_leases(peer, unopened))
        peer_state.ledger.old_leases = OldLeases(end, unopened, peer_state.shown[:_MOST_SHOWN])

    def _on_reconciling(self, now: int, ledger: LedgerReplica) -> None:
        self.scheduler.on_peer_stage(now, ledger.peer, ledger.peer_restoring())
        if ledger.peers_old_leases is not None:
            self._restart_wait.on_answer(ledger.peer, ledger.peers_old_leases.end)

    def _resent(self, request: Request) -> bool:
        return request.serial != 0 and stamp_of(request.id) < self.first_stamp

    def _hold(self, now: int, peer_state: PeerState, request: Request) -> None:
        """Wait for the ledger to be reconciled. A request that it may already have can never be refused."""
        key = request.key, request.serial
        new = request.serial != 0 and not self._resent(request) and key not in peer_state.held
        if new and len(peer_state.held) >= _MOST_HELD:
            retry = 2 * self._context.network.base_timeout
            self.applications.refused(now, peer_state.peer, request, UNREACHABLE, retry, _SILENT)
        else:
            peer_state.held.setdefault(key, request)

    def _refuse_for_good(self, now: int, peer: int, request: Request, reason: int, note: str) -> None:
        note += self.scheduler.alternatives(peer, request, reason)
        self.applications.refused(now, peer, request, reason, 0, note)

    def _refuse(self, now: int, peer_state: PeerState, route_set: RouteSet, request: Request) -> bool:
        if route_set.reason:
            self._refuse_for_good(now, peer_state.peer, request, route_set.reason, route_set.offer.note)
            return True
        base_timeout = self._context.network.base_timeout
        broken = route_set.first(self.failover.avoid) is None
        if self._passes is not None and route_set.scheduled:
            reason, retry, note = self._passes.refusal(now, route_set, request)
            if reason:
                self.applications.refused(now, peer_state.peer, request, reason, retry, note)
                return True
            broken = broken and route_set.fits
        if disk_refusal := self._context.runtime.disk_refusal():
            reason, retry, note = (
                disk_refusal,
                20 * base_timeout,
                "this site's disk takes no more writes",
            )
        elif self._context.boot and request.id in peer_state.orphans:
            # Entered again, it would inherit those verdicts.
            reason, retry, note = UNREACHABLE, base_timeout, "the request was lost with both sites' disks"
        elif broken and self.failover.may_be_pause(now, route_set.usual_route().nodes, request.deadline):
            return False
        elif broken:
            reason, retry, note = UNREACHABLE, 2 * base_timeout, "every route that would fit is broken"
        elif now - peer_state.ledger.waiting_since > 4 * peer_state.ledger.patience + 8 * base_timeout:
            reason, retry, note = UNREACHABLE, 2 * base_timeout, _SILENT
        else:
            return False
        peer_state.admission.reset(now)
        self.applications.refused(now, peer_state.peer, request, reason, retry, note)
        return True

    def _apply(self, now: int, peer_state: PeerState, route_set: RouteSet, request: Request) -> None:
        while peer_state.admission.unserved:
            unserved = peer_state.admission.unserved.pop()
            self._refused.add(peer_state.peer, unserved.request, unserved.since, now)
        since = self._refused.take(now, peer_state.peer, request)
        route_state = route_set.first(self.failover.avoid) or route_set.usual_route()
        applicant = Applicant(now, request, route_state, route_set.most_chains(), since)
        peer_state.admission.backlog = peer_state.backlog(now)
        if peer_state.admission.admits_new(now, applicant) or self._fits_a_pass(
            now, peer_state, route_set, applicant
        ):
            self._enter(now, peer_state, route_set, applicant)
        elif peer_state.admission.keep_waiting(now, applicant):
            peer_state.mark_dirty()
        else:
            self._refuse_as_overloaded(now, peer_state, applicant)

    def _fits_a_pass(
        self, now: int, peer_state: PeerState, route_set: RouteSet, applicant: Applicant
    ) -> bool:
        passes = self._passes if self._admit is None else None
        return passes is not None and passes.has_room(
            now, route_set, applicant, peer_state.admission.forecast
        )

    def _answer_waiting(self, now: int, peer_state: PeerState) -> None:
        admission = peer_state.admission
        admission.backlog = peer_state.backlog(now)
        while (
            applicant := (admitted := admission.next_admitted(now)) or admission.next_refused(now)
        ) is not None:
            route_set = self.scheduler.route_set(peer_state.peer, applicant.request)
            if self._refuse(now, peer_state, route_set, applicant.request):
                continue
            if admitted is None and not self._fits_a_pass(now, peer_state, route_set, applicant):
                self._refuse_as_overloaded(now, peer_state, applicant)
            else:
                self._enter(now, peer_state, route_set, applicant)
        if (route := admission.route_to_check(now)) is not None:
            check = encode_peer_message(IdleCheck(peer_state.peer, not peer_state.jobs, False))
            self.forward(now, route_along(route.nodes + route.nodes[-2::-1], check, suspect=True))
        self._context.runtime.set_timer_by(peer_state, admission.next_deadline())

    def _refuse_as_overloaded(self, now: int, peer_state: PeerState, applicant: Applicant) -> None:
        retry = peer_state.admission.retry_hint(now, applicant)
        self._refused.add(peer_state.peer, applicant.request, applicant.since, now + retry)
        note = _TOO_BUSY if self._admit is None else "protocol.admit did not let the request in"
        self.applications.refused(now, peer_state.peer, applicant.request, OVERLOADED, retry, note)

    def _enter(self, now: int, peer_state: PeerState, route_set: RouteSet, applicant: Applicant) -> None:
        peer_state.admission.on_admitted(now, applicant)
        request = applicant.request
        request.planner = self._choose_planner(now, peer_state, route_set)
        peer_state.submit(now, request, route_set)

    def _open_requests(self, peer: int) -> int:
        peer_state = self.peer_states.get(peer)
        return 0 if peer_state is None else len(peer_state.jobs)

    def _open_jobs(self) -> list[Job]:
        return [
            job for each in self.peer_states.values() for job in each.jobs.values() if job.outcome == OPEN
        ]

    def _choose_planner(self, now: int, peer_state: PeerState, route_set: RouteSet) -> int:
        """The busier end plans: it alone knows when its memories are free, and whose turn it is.

        Circuits are the sequencer's to book, because it alone knows how many pairs a request is still owed.
        """
        me, peer = self._context.me, peer_state.peer
        if route_set.by_circuit:
            return min(me, peer)
        if route_set.need.within:  # the time has been reckoned for this end's timetables
            return me
        if route_set.scheduled:  # circuits may take over in a later stage
            return peer if peer < me and self._planner.offer(peer, me, route_set.need).serves() else me
        backlog = self.scheduler.backlog(now, peer)
        if not self.scheduler.booking_end.gives_way(now, peer, backlog, peer_state.ledger.peer_backlog):
            return me
        there = self._planner.offer(peer, me, route_set.need)
        return peer if (peer < me if there.circuits else there.plans) else me
