"""Finds the route set that is to serve a request, by chains or by circuits, and remembers the sets."""

from collections.abc import Callable
from typing import Final, final

from msgspec.structs import replace
from mypy_extensions import i64

from swapchain.formats.entries import CONFIRMED, Request
from swapchain.planning.circuits.choice import BATCH
from swapchain.planning.deadlines import alternatives, graded_for, is_ample, too_soon
from swapchain.planning.need import Need
from swapchain.planning.plan_set import NO_CIRCUITS
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import is_made_by, stamp_of
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.open_jobs import OpenJobs
from swapchain.protocol.request_terms import RequestTerms
from swapchain.protocol.routing.failover import Failover
from swapchain.protocol.routing.known_delays import KnownDelays
from swapchain.protocol.routing.pricing import HeardPrices
from swapchain.protocol.scheduling.chain_routes import ChainRouteSet
from swapchain.protocol.scheduling.circuit_routes import CircuitRouteSet
from swapchain.protocol.scheduling.recent_terms import RecentTerms
from swapchain.protocol.scheduling.route_set import RouteSet
from swapchain.protocol.scheduling.stand_ins import StandIns


@final
class _RecentPeak:
    """The most requests that were lately open with one peer.

    Clients whose requests end together ask again one by one, and the first of them finds no other request open. If
    that one got chains and the later ones a circuit, each kind would be in the other's way.
    """

    def __init__(self) -> None:
        self._most: i64 = 0
        self._lasts: i64 = 0  # for so many more requests
        self._latest: i64 = 0  # the identity of a request, which counts once however often it is asked about

    def note(self, request: i64, open_now: i64) -> i64:
        """Returns the peak, with this request."""
        if request > self._latest:
            self._latest, self._lasts = request, self._lasts - 1
        if open_now >= self._most or self._lasts < 0:
            self._most, self._lasts = open_now, 2 * open_now
        return self._most


@final
class SiteOffers:
    """`open_jobs` gives the requests that are open with a peer, if the two sites have a ledger."""

    def __init__(
        self, context: NodeContext, delays: KnownDelays, prices: HeardPrices, failover: Failover,
        open_jobs: Callable[[int], OpenJobs | None],
    ) -> None:  # fmt: skip
        self._context: Final = context
        self._delays: Final = delays
        self._planner: Final = delays.nominal  # No fault changes what a request is offered.
        self._prices: Final = prices
        self._failover: Final = failover
        self._open_jobs: Final = open_jobs
        self._peaks: Final = IdentityMap[_RecentPeak]()  # by peer
        self._route_sets: dict[tuple[int, Need], ChainRouteSet] = {}
        self._recent = RecentTerms()
        self._stand_ins: Final = StandIns(context, delays, self._prices)

    def route_set(self, peer: int, request: Request) -> RouteSet:
        """As `serving`, for a request of either site."""
        mine = not is_made_by(request.id, peer, len(self._context.network.names))
        return self.serving(
            RequestTerms(
                request.id, peer, mine, request.serial, request.measure, request.pairs, request.deadline, request.hold,
                request.confirmed, request.min_fidelity, request.priority,
            )
        )  # fmt: skip

    def serving(self, request: RequestTerms) -> RouteSet:
        """The set that is to serve a request, with the delays that the links have now."""
        route_set = self._offered_set(request)
        return route_set if self._delays.planner is self._planner else self.stand_in_for(route_set)

    def _offered_set(self, request: RequestTerms) -> RouteSet:
        """Circuits or timetables, whichever suit the request beside the others that are open between the two sites."""
        chains, peer = self.chain_set(request), request.peer
        if chains.scheduled and chains.offer.choice is not None:
            return self._chosen_for_stage(chains, request)
        size = self._usual_size(request)
        fewest = chains.offer.fewest_for_circuits(size)
        if fewest == NO_CIRCUITS:
            return chains
        pairs = size * self._requests_at_once(chains, request)
        if pairs < fewest:
            return chains
        me, allowed = self._context.me, request.deadline - stamp_of(request.id)
        offer = self._planner.offer(me, peer, chains.need, pairs, size)
        if not is_ample(self._context.network, offer, self._asker(request), allowed):
            offer = self._planner.offer(me, peer, chains.need)
        if offer.circuits and chains.circuits is None:
            alone = all(key[0] == peer for key in self._route_sets)
            chains.circuits = CircuitRouteSet(self._context, self._delays, self._prices, chains, offer, alone)
        return chains.circuits if offer.circuits and chains.circuits is not None else chains

    def _chosen_for_stage(self, chains: ChainRouteSet, request: RequestTerms) -> RouteSet:
        """Circuits may win at the edges of a pass, and timetables in its middle."""
        planner, peer, allowed = self._delays.for_offers, chains.peer, request.deadline - stamp_of(request.id)
        size = self._usual_size(request)
        pairs = size * self._requests_at_once(chains, request)
        offer = planner.offer(self._context.me, peer, chains.need, pairs, size)
        if not (
            offer.plans and offer.circuits and is_ample(planner.network, offer, self._asker(request), allowed)
        ):
            return chains
        if chains.circuits is None:
            alone = all(key[0] == peer for key in self._route_sets)
            chains.circuits = CircuitRouteSet(self._context, self._delays, self._prices, chains, offer, alone)
            chains.circuits.offer, chains.circuits.fits = (
                chains.offer,
                False,
            )  # so it plans anew before its first use
        chains.circuits.first(self._failover.avoid)
        return chains.circuits

    def _usual_size(self, request: RequestTerms) -> i64:
        """The pairs of a request. A batch among smaller requests goes their way, or each would hinder the other."""
        if request.pairs < BATCH or (jobs := self._open_jobs(request.peer)) is None:
            return request.pairs
        new = i64(request.id not in jobs)
        pairs, requests = jobs.pairs + new * request.pairs, len(jobs) + new
        return min((pairs + requests - 1) // requests, request.pairs)

    def _requests_at_once(self, chains: ChainRouteSet, request: RequestTerms) -> i64:
        """Between the two sites, with this one."""
        peer, jobs = request.peer, self._open_jobs(request.peer)
        requests: i64 = 1 if jobs is None else len(jobs) + int(request.id not in jobs)
        if chains.circuits is None:
            return requests
        if peer not in self._peaks:
            self._peaks[peer] = _RecentPeak()
        return self._peaks[peer].note(request.id, requests)

    def _asker(self, request: RequestTerms) -> i64:
        return self._context.me if request.mine else request.peer

    def chain_set(self, request: RequestTerms) -> ChainRouteSet:
        """The request's timetables."""
        allowed = request.deadline - stamp_of(request.id)
        route_set = self._recent.find(request, allowed)
        return self._plan_chain_set(request, allowed) if route_set is None else route_set

    def _plan_chain_set(self, request: RequestTerms, allowed: i64) -> ChainRouteSet:
        """Either end may book a request, so both work out its grade from the site that was asked."""
        me, peer, planner = self._context.me, request.peer, self._planner
        src, dst = (me, peer) if request.mine else (peer, me)
        need = graded_for(planner, src, dst, _need_of(request), allowed)
        route_set = self._set_for(peer, need)
        usual = need == planner.graded(src, dst, _need_of(request))
        if usual and is_ample(planner.network, planner.offer(src, dst, need), src, allowed):
            self._recent.add(request, allowed, route_set)
        return route_set

    def _set_for(self, peer: int, need: Need) -> ChainRouteSet:
        route_set = self._route_sets.get((peer, need))
        if route_set is None:
            if len(self._route_sets) >= self._planner.most_offers:
                for old in self._route_sets.values():
                    old.circuits = None  # they refer to each other
                self._route_sets.clear()
                self._stand_ins.clear()
                self._recent = RecentTerms()
            offer = self._planner.offer(self._context.me, peer, need, 0)
            route_set = self._route_sets[peer, need] = ChainRouteSet(
                self._context, self._delays, self._prices, peer, need, offer
            )
        return route_set

    def stand_in_for(self, route_set: RouteSet) -> RouteSet:
        """Circuits that purify, while a link is too slow for this set's timetables, or else the set itself."""
        return self._stand_ins.serving(route_set, self._failover.avoid)

    def chain_sets(self) -> list[ChainRouteSet]:
        return list(self._route_sets.values())

    def forget_crowding(self, peer: int) -> None:
        for route_set in self._route_sets.values():
            if route_set.peer == peer:
                route_set.forget_crowding()

    def best_hold(self, peer: int, request: Request, holds: tuple[int, ...]) -> int:
        """The first of these falling holds that fits. But a shorter one is better than `leased` or purified pairs."""
        ranked: list[tuple[bool, bool, int]] = []
        for hold in holds:
            offer = self.route_set(peer, replace(request, hold=hold)).offer
            if offer.serves():
                ranked.append((offer.grade() == CONFIRMED, not offer.purifies(), hold))
                if ranked[-1][0] and ranked[-1][1]:
                    break
        return max(ranked)[2] if ranked else holds[-1]

    def too_soon(self, now: i64, route_set: RouteSet, request: RequestTerms) -> str | None:
        """Why not even an idle network could give a pair in the time that this site's request allows.

        An outside request's deadline runs from its stamp. In a burst that is borrowed from the future, which must not
        decide a refusal that is final.
        """
        stamp, me = stamp_of(request.id), self._context.me
        allowed = request.deadline - (min(now, stamp) if request.serial else stamp)
        if allowed >= route_set.ample:
            return None
        if is_ample(self._context.network, route_set.offer, me, allowed):
            route_set.ample = allowed
            return None
        return too_soon(self._planner, me, request.peer, _need_of(request), route_set.offer, allowed) or None

    def alternatives(self, request: RequestTerms, reason: i64) -> str:
        allowed = request.deadline - stamp_of(request.id)
        return alternatives(self._planner, self._context.me, request.peer, _need_of(request), allowed, reason)


def _need_of(request: RequestTerms) -> Need:
    return Need(request.measure, max(request.hold, 1), request.confirmed, request.min_fidelity, False, 0, -1)
