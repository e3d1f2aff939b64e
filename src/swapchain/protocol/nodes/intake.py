"""Answers a site's new requests: each is refused with a reason, waits for a while, or enters its ledger.

A request waits while its ledger is being reconciled after a restart, or because `Admission` finds its route too busy.
"""

from typing import Final, final

from librt.vecs import pop
from mypy_extensions import i64

from swapchain.formats.entries import (
    NO_ROUTE,
    OVERLOADED,
    TOO_FAR,
    UNREACHABLE,
)
from swapchain.planning.planner import Planner
from swapchain.protocol.applications import Applications
from swapchain.protocol.backoff import backed_off
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.job import Job
from swapchain.protocol.ledger.peer_state import PeerState
from swapchain.protocol.messages import route_along
from swapchain.protocol.nodes.peers import Peers, schedule_of
from swapchain.protocol.nodes.relay import RelayNode
from swapchain.protocol.peer_messages import (
    IdleCheck,
    encode_peer_message,
)
from swapchain.protocol.scheduling.applicant import Applicant, applicant_of
from swapchain.protocol.scheduling.flow import flow_of
from swapchain.protocol.scheduling.pass_keeper import PassKeeper
from swapchain.protocol.scheduling.peer_schedule import PeerSchedule
from swapchain.protocol.scheduling.refused_clients import RefusedClients
from swapchain.protocol.scheduling.route_set import RouteSet
from swapchain.protocol.scheduling.scheduler import ChainScheduler

_MOST_HELD: Final = 20_000  # for one unreconciled ledger, which would take no more open requests either
_PATIENT: Final = 16  # A request waits for its booking only if it has so many times as long as that may take.
_SILENT: Final = "the other site does not answer"
_TOO_BUSY: Final = "the request would not be served before its deadline"


@final
class Intake:
    def __init__(
        self, node: RelayNode, context: NodeContext, planner: Planner, scheduler: ChainScheduler, peers: Peers,
        passes: PassKeeper | None, applications: Applications,
    ) -> None:  # fmt: skip
        self._offers: Final = scheduler.offers
        self._failover: Final = scheduler.failover
        self._peers: Final = peers
        self._scheduler: Final = scheduler
        self._context: Final = context
        self._me: Final = context.me
        self._restarted: Final = context.boot != 0
        self._base_timeout: Final[i64] = context.network.base_timeout
        self._passes: Final = passes
        self._refused: RefusedClients | None = None  # until there is any
        self._node: Final = node
        self._planner: Final = planner
        self._applications: Final = applications

    def submit(self, now: i64, request: Applicant) -> None:
        """The applications are told `refused` or `accepted`. A key that is known gets its first request's answers."""
        route_set = self._offers.serving(request)
        # One that an earlier incarnation took may be in the ledger, even if the planner would now not serve it.
        if route_set.reason and (route_set.reason == NO_ROUTE or not self._resent(request)):
            self._refuse_for_good(now, request, route_set.reason, route_set.offer.note)
            return
        peer_state = self._peers.state(request.peer)
        known = peer_state.find(request.key.decode()) if self._restarted else None
        if not peer_state.ready:
            self._hold(now, peer_state, request)
        elif known is not None and known.serial == request.serial:
            peer_state.notifier.repeat(now, known)
        elif not route_set.reason and (note := self._offers.too_soon(now, route_set, request)) is not None:
            self._refuse_for_good(now, request, TOO_FAR, note)
        elif not self._refuse(now, peer_state, route_set, request):
            self._apply(now, peer_state, route_set, request)

    def submit_held(self, now: i64, peer_state: PeerState) -> None:
        """The ledger has been reconciled, so the requests that waited for that can be answered."""
        held, peer_state.held = peer_state.held, {}
        for request in held.values():
            self.submit(now, applicant_of(peer_state.peer, request))

    def enter_to_cancel(self, now: i64, peer: i64, request: i64) -> Job | None:
        """Put a request into the ledger that waits for admission, unless it has to be refused."""
        peer_state = self._peers.state(peer)
        schedule = schedule_of(peer_state)
        applicant = schedule.admission.withdraw(request)
        if applicant is None:
            return None
        peer_state.mark_dirty()
        if self._refuse(now, peer_state, self._offers.serving(applicant), applicant):
            return None
        schedule.share_load(now)
        return peer_state.submit(now, applicant.packed(self._me), False)

    def refuse_waiting(self, now: i64, retry: i64, note: str, outside: bool) -> None:
        for peer_state in self._peers.states.values():
            for applicant in schedule_of(peer_state).admission.dismiss(outside):
                self._tell_refused(now, applicant, UNREACHABLE, retry, note)

    def answer_waiting(self, now: i64, peer_state: PeerState, schedule: PeerSchedule) -> None:
        """Admit or refuse those of a peer's waiting requests whose time has come."""
        admission = schedule.admission
        admission.backlog = schedule.backlog(now)
        while (
            applicant := (admitted := admission.next_admitted(now)) or admission.next_refused(now)
        ) is not None:
            route_set = self._offers.serving(applicant)
            if self._refuse(now, peer_state, route_set, applicant):
                continue
            if admitted is None and not self._fits_a_pass(now, schedule, route_set, applicant):
                self._refuse_as_overloaded(now, schedule, applicant)
            else:
                self._enter(now, peer_state, schedule, route_set, applicant)
        if (route := admission.route_to_check(now)) is not None:
            check = encode_peer_message(IdleCheck(peer_state.peer, not peer_state.jobs, False))
            self._node.forward(now, route_along(route.nodes + route.nodes[-2::-1], check, suspect=True))
        self._context.runtime.set_timer_by(peer_state, admission.next_deadline())

    def _resent(self, request: Applicant) -> bool:
        """Whether a built-in client made the request before this site's restart."""
        return request.serial != 0 and stamp_of(request.id) < self._context.first_stamp

    def _hold(self, now: i64, peer_state: PeerState, request: Applicant) -> None:
        """Wait for the ledger to be reconciled. A request that it may already have can never be refused."""
        key = request.key.decode(), int(request.serial)
        new = request.serial != 0 and not self._resent(request) and key not in peer_state.held
        if new and len(peer_state.held) >= _MOST_HELD:
            self._tell_refused(now, request, UNREACHABLE, 2 * self._base_timeout, _SILENT)
        else:
            peer_state.held.setdefault(key, request.request)

    def _tell_refused(self, now: i64, request: Applicant, reason: i64, retry: i64, note: str) -> None:
        self._applications.refused(now, request.peer, request.request, reason, retry, note)

    def _refuse_for_good(self, now: i64, request: Applicant, reason: i64, note: str) -> None:
        self._tell_refused(now, request, reason, 0, note + self._offers.alternatives(request, reason))

    def _refuse(self, now: i64, peer_state: PeerState, route_set: RouteSet, request: Applicant) -> bool:
        """Refuse the request if a fault or the lack of a plan stands in its way. Returns whether it did."""
        if route_set.reason:
            self._refuse_for_good(now, request, route_set.reason, route_set.offer.note)
            return True
        base_timeout = self._base_timeout
        broken = route_set.first(self._failover.avoid) is None
        if self._passes is not None and route_set.scheduled:
            reason, retry, note = self._passes.refusal(now, route_set, request)
            if reason:
                self._tell_refused(now, request, reason, retry, note)
                return True
            broken = broken and route_set.fits
        if disk_refusal := self._context.runtime.disk_refusal():
            reason, retry, note = disk_refusal, 20 * base_timeout, "this site's disk takes no more writes"
        elif self._restarted and request.id in peer_state.orphans:
            # Entered again, it would inherit those verdicts.
            reason, retry, note = UNREACHABLE, base_timeout, "the request was lost with both sites' disks"
        elif broken and self._failover.may_be_pause(now, route_set.usual_route.nodes, request.deadline):
            return False
        elif broken:
            retry = backed_off(
                2 * base_timeout, now - self._failover.broken_since(route_set.usual_route.nodes)
            )
            reason, note = UNREACHABLE, "every route that would fit is broken"
        elif now - peer_state.ledger.waiting_since > 4 * peer_state.ledger.patience + 8 * base_timeout:
            retry = backed_off(2 * base_timeout, now - peer_state.ledger.waiting_since)
            reason, note = UNREACHABLE, _SILENT
        else:
            return False
        schedule_of(peer_state).admission.reset(now)
        self._tell_refused(now, request, reason, retry, note)
        return True

    def _apply(self, now: i64, peer_state: PeerState, route_set: RouteSet, applicant: Applicant) -> None:
        """Ask admission about a request that could be served."""
        schedule = schedule_of(peer_state)
        admission = schedule.admission
        while len(admission.unserved):
            admission.unserved, unserved = pop(admission.unserved)
            self._expect_back(unserved, now)
        since = now if self._refused is None else self._refused.take(now, applicant)
        route = route_set.first(self._failover.avoid)
        applicant.apply(
            now, route_set.usual_route if route is None else route, route_set.most_chains(), since
        )
        admission.backlog = schedule.backlog(now)
        if admission.admits_new(now, applicant) or self._fits_a_pass(now, schedule, route_set, applicant):
            self._enter(now, peer_state, schedule, route_set, applicant)
        elif admission.keep_waiting(now, applicant):
            peer_state.mark_dirty()
        else:
            self._refuse_as_overloaded(now, schedule, applicant)

    def _expect_back(self, applicant: Applicant, returns: i64) -> None:
        if self._refused is None:
            self._refused = RefusedClients()
        self._refused.add(applicant, returns)

    def _fits_a_pass(
        self, now: i64, schedule: PeerSchedule, route_set: RouteSet, applicant: Applicant
    ) -> bool:
        passes = self._passes if self._planner.own_admit is None else None
        return passes is not None and passes.has_room(now, route_set, applicant, schedule.admission.forecast)

    def _refuse_as_overloaded(self, now: i64, schedule: PeerSchedule, applicant: Applicant) -> None:
        retry = schedule.admission.retry_hint(now, applicant)
        self._expect_back(applicant, now + retry)
        note = _TOO_BUSY if self._planner.own_admit is None else "protocol.admit did not let the request in"
        self._tell_refused(now, applicant, OVERLOADED, retry, note)

    def _enter(
        self,
        now: i64,
        peer_state: PeerState,
        schedule: PeerSchedule,
        route_set: RouteSet,
        applicant: Applicant,
    ) -> None:
        schedule.admission.on_admitted(now, applicant)
        planner = self._choose_planner(now, applicant.peer, schedule, route_set)
        books, ledger, packed = planner == self._me, peer_state.ledger, applicant.packed(planner)
        schedule.share_load(now)
        if route_set.books_early:
            # A built-in client does not wait to hear that its request is accepted, so that may ride on its booking.
            rides = books and applicant.serial != 0 and applicant.deadline > now + _PATIENT * ledger.linger
            job = peer_state.submit_early(now, packed, now + ledger.linger if rides else now)
        else:
            # Its pairs wait for the peer's acknowledgement, so that must come at once.
            job = peer_state.submit(now, packed, books)
        flow = flow_of(job)
        if flow is not None:  # Otherwise it has inherited the verdicts of a lost ledger, and is over.
            flow.route_set = route_set
            if route_set.books_early and books and ledger.sends_early():
                self._scheduler.top_up(now, flow)

    def _choose_planner(self, now: i64, peer: i64, schedule: PeerSchedule, route_set: RouteSet) -> i64:
        """The busier end plans: it alone knows when its memories are free, and whose turn it is."""
        me = self._me
        if route_set.only_sequencer_books:
            return min(me, peer)
        if route_set.hurried:  # the time has been reckoned for this end's timetables
            return me
        if route_set.scheduled:  # circuits may take over in a later stage
            return peer if peer < me and self._planner.offer(peer, me, route_set.need).serves() else me
        backlog = schedule.own_backlog(now)
        if not self._scheduler.booking_end.gives_way(now, peer, backlog, schedule.peer_load.backlog):
            return me
        there = self._planner.offer(peer, me, route_set.need)
        return peer if (peer < me if there.circuits else there.plans) else me
