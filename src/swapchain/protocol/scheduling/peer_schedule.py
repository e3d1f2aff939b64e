"""Follows one ledger: it keeps a flow for each open request, and tells admission and the scheduler what happens."""

from typing import Final, final

from mypy_extensions import i64

from swapchain.formats.entries import OPEN
from swapchain.planning.routes.router import Avoid
from swapchain.protocol.context import NodeContext
from swapchain.protocol.job import Job
from swapchain.protocol.ledger_listener import LedgerListener, Load
from swapchain.protocol.routing.failover import PeerPath
from swapchain.protocol.scheduling.admission import Admission
from swapchain.protocol.scheduling.flow import Flow, flow_of, flows_of
from swapchain.protocol.scheduling.scheduler import ChainScheduler


@final
class PeerSchedule(LedgerListener):
    """The ledger's updates carry `load` to the peer, and fill `peer_load`.

    Word of a request that has no flow is passed over, so that nothing here can stop the ledger.
    """

    def __init__(
        self, context: NodeContext, scheduler: ChainScheduler, peer: i64, admission: Admission, load: Load,
        peer_load: Load,
    ) -> None:  # fmt: skip
        self._shared = False  # When the two loads were last shared, they had more in them than backlogs.
        self.admission = admission
        self.peer_load: Final = peer_load
        self._scheduler: Final = scheduler
        self._lane: Final = scheduler.queue.lane(peer)
        self._me: Final[i64] = context.me
        self._quickest: PeerPath | None = None
        self._avoided: Avoid | None = None  # the damage that it goes round
        self.load: Final = load
        self._context: Final = context

    def own_backlog(self, now: i64) -> i64:
        """About how long a new request would wait in this site's queue for the peer."""
        return max(self._scheduler.site_backlog(now), self._lane.backlog(now))

    def backlog(self, now: i64) -> i64:
        """The longer of the two sites' backlogs."""
        return max(self.own_backlog(now), self.peer_load.backlog)

    def quickest(self) -> PeerPath:
        """The path of the ledger's updates. A copy here spares each of them a look-up."""
        failover = self._scheduler.failover
        if self._quickest is None or self._avoided is not failover.avoid:
            self._quickest, self._avoided = failover.quickest(self._lane.peer), failover.avoid
        return self._quickest

    def share_load(self, now: i64) -> None:
        """Either site may book a request, so the lanes of both go by what the two know together."""
        theirs, lane, waiting = self.peer_load, self._lane, self.admission.waiting
        shares = waiting is not None or (theirs.kept_out | theirs.crowding | lane.crowding) != 0
        if shares or self._shared:
            self._share(now)
        self._shared = shares

    def _share(self, now: i64) -> None:
        mine, theirs, lane, waiting = self.load, self.peer_load, self._lane, self.admission.waiting
        mine.kept_out = (
            0 if waiting is None else int(1000 * waiting.weight(now, self._context.network.base_timeout))
        )
        mine.light = self.admission.light_waiting()
        self.admission.heavy_at_peer = float(max(theirs.kept_out - theirs.light, 0)) / 1000
        self._scheduler.queue.on_kept_out(lane, float(mine.kept_out + theirs.kept_out) / 1000)
        mine.crowding = i64(0) if lane.first is None else lane.crowding
        lane.peer_crowding = theirs.crowding

    def on_peer_load(self, now: i64) -> None:
        self.share_load(now)

    def on_request(self, now: i64, job: Job) -> None:
        flow = job.record = Flow(job, self._lane)
        self.admission.on_request(now, flow, self.peer_load.light)

    def on_durable(self, now: i64, job: Job) -> None:
        if job.planner != self._me:
            self._scheduler.note_deadline(now, job, self._lane)
        elif (flow := flow_of(job)) is not None:
            self._scheduler.top_up(now, flow)

    def on_delivered(self, now: i64, job: Job, chain: i64) -> None:
        flow = flow_of(job)
        if flow is None:
            return
        booking = flow.take_booking(chain)
        self.admission.on_pair(now, flow)
        if job.outcome != OPEN:
            self._end(now, flow)
        if booking is not None:
            self._scheduler.on_delivered(now, booking)

    def on_void(self, now: i64, job: Job, chain: i64) -> None:
        flow = flow_of(job)
        if flow is None or (booking := flow.take_booking(chain)) is None:
            return
        if flow.chains > job.pairs - job.delivered:
            flow.chains -= 1  # After a restart, more pairs may be awaited than the request is owed.
        else:
            self._scheduler.enqueue(booking)

    def on_ended(self, now: i64, job: Job) -> None:
        if (flow := flow_of(job)) is not None:
            self._end(now, flow)

    def on_replayed(self, now: i64, jobs: list[Job]) -> None:
        self.admission = self.admission.resumed(now, flows_of(jobs))

    def on_awaited(self, now: i64, job: Job, chain: i64) -> None:
        """No other chain may be booked in that pair's place until it has its verdict."""
        if job.planner == self._me and (flow := flow_of(job)) is not None:
            flow.add_booking(chain, self._scheduler.adopt(now, flow))

    def _end(self, now: i64, flow: Flow) -> None:
        flow.end()
        self._scheduler.on_ended(now, flow)
        self.admission.on_ended(now, flow, self.backlog(now))
