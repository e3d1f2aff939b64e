"""A site's ledger with each of its peers, and the schedule that listens to it."""

from typing import Final, cast, final

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.planning.planner import Planner
from swapchain.protocol.agreement.end import PairEnd
from swapchain.protocol.applications import Applications
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import Outlines
from swapchain.protocol.ledger.peer_state import DirtyList, PeerState
from swapchain.protocol.ledger.replica import LedgerReplica
from swapchain.protocol.ledger.restore import Download
from swapchain.protocol.ledger.verdicts import Follower, Sequencer
from swapchain.protocol.scheduling.admission import Admission
from swapchain.protocol.scheduling.flow import Flow, flows_of
from swapchain.protocol.scheduling.own_admission import AdmitRule, OwnAdmission
from swapchain.protocol.scheduling.peer_schedule import PeerSchedule
from swapchain.protocol.scheduling.scheduler import ChainScheduler


def schedule_of(peer_state: PeerState) -> PeerSchedule:
    return cast(PeerSchedule, peer_state.listener)


@final
class Peers:
    """A peer gets both when it is first met. `leased` are the site's pairs, which a sequencer looks at."""

    def __init__(
        self, context: NodeContext, planner: Planner, scheduler: ChainScheduler, applications: Applications,
        states: IdentityMap[PeerState], leased: IdentityMap[PairEnd],
    ) -> None:  # fmt: skip
        self.states: Final = states
        self.dirty: Final = DirtyList()
        self._context: Final = context
        self._router: Final = planner.router
        self._scheduler: Final = scheduler
        self._applications: Final = applications
        self._leased: Final = leased
        self._downloads: Final[set[Download]] = set()
        admit = planner.own_admit
        self._admit: Final = (
            None if admit is None else AdmitRule(context, admit, scheduler.prices, self.open_flows)
        )

    def state(self, peer: i64) -> PeerState:
        peer_state = self.states.get(peer)
        return self.open(peer, {}) if peer_state is None else peer_state

    def open(self, peer: int, on_disk: Outlines) -> PeerState:
        context, applications = self._context, self._applications
        path = self._router.fastest(context.me, peer)
        slowest = context.network.at_its_slowest()
        round_trip = slowest.crossing(path) + slowest.crossing(path[::-1])
        ledger = LedgerReplica(context, peer, on_disk, round_trip, self._downloads)
        if context.boot:
            context.trace.record(records.SYNC, ledger.own.length, ledger.copy.length, 0, peer)
        base_timeout, send = context.network.base_timeout, self._scheduler.failover.send
        admission = (
            Admission(base_timeout) if self._admit is None else OwnAdmission(base_timeout, self._admit)
        )
        schedule = PeerSchedule(context, self._scheduler, peer, admission, ledger.load, ledger.peer_load)
        peer_state: PeerState
        if context.me < peer:
            peer_state = Sequencer(context, ledger, schedule, applications, self.dirty, send, self._leased)
        else:
            peer_state = Follower(context, ledger, schedule, applications, self.dirty, send)
        self.states[peer] = peer_state
        return peer_state

    def open_flows(self) -> list[Flow]:
        return flows_of([job for state in self.states.values() for job in state.jobs.values()])

    def open_requests(self) -> list[int]:
        """The identities of those that have no outcome here yet, accepted or not."""
        found: list[int] = []
        for state in self.states.unordered():
            if len(state.jobs):
                for job in state.jobs.unordered():
                    found.append(job.id)
            if self._context.boot:
                for request in state.held.values():
                    found.append(request.id)
            if (waiting := schedule_of(state).admission.waiting) is not None:
                found.extend(waiting.applicants)
        return found

    def settled(self) -> bool:
        waiting = any(schedule_of(state).admission.waiting is not None for state in self.states.values())
        return not waiting and all(peer_state.settled() for peer_state in self.states.values())
