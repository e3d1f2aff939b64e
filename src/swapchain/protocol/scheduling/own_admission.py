"""Lets a researcher's own `admit` decide which of a site's new requests enter a ledger."""

from collections.abc import Callable
from typing import Final

from mypy_extensions import i64

from swapchain.planning.booking.route import Route
from swapchain.policies.custom_admit import ENTER, REFUSE, CustomAdmit
from swapchain.policies.site_views import SeenRequest
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.routing.pricing import HeardPrices
from swapchain.protocol.scheduling.admission import Admission
from swapchain.protocol.scheduling.applicant import Applicant
from swapchain.protocol.scheduling.flow import Flow
from swapchain.protocol.scheduling.seen import seen_job, seen_request
from swapchain.protocol.scheduling.waiting_list import WaitingList

# A wait is at least this part of those before it, so that short ones cannot stall a run.
_LEAST_WAIT: Final = 16


class AdmitRule:
    """One for all of a site's ledgers."""

    def __init__(
        self,
        context: NodeContext,
        rule: CustomAdmit,
        prices: HeardPrices,
        open_flows: Callable[[], list[Flow]],
    ) -> None:
        self._context: Final = context
        self._rule: Final = rule
        self._prices: Final = prices
        self._open_flows: Final = open_flows
        self._state: Final = context.new_state("admit")

    def verdict(self, now: i64, applicant: Applicant, backlog: i64) -> i64:
        names, route = self._context.network.names, applicant.route
        request = seen_request(applicant.request, names[route.nodes[0]], names[route.nodes[-1]], 0)
        price = sum([self._prices.surcharges.get(node, 0.0) for node in route.nodes], 0.0)
        return self._rule.verdict(self._state, now, request, route.pair_time, backlog, price, self._open)

    def _open(self) -> list[SeenRequest]:
        names, me = self._context.network.names, self._context.me
        return sorted([seen_job(flow.job, names, me) for flow in self._open_flows()])


class OwnAdmission(Admission):
    """An applicant's `gives_up` is when the rule is asked again."""

    def __init__(self, base_timeout: i64, rule: AdmitRule) -> None:
        super().__init__(base_timeout)
        self._rule: Final = rule

    def fresh(self) -> Admission:
        return OwnAdmission(self._base_timeout, self._rule)

    def admits_new(self, now: i64, applicant: Applicant) -> bool:
        full = self.forecast.requests >= applicant.most_open
        verdict = REFUSE if full else self._rule.verdict(now, applicant, self.backlog)
        again = now + max(verdict, (now - applicant.came) // _LEAST_WAIT)
        applicant.gives_up = again if verdict > 0 and again < applicant.deadline else now
        return verdict == ENTER

    def keep_waiting(self, now: i64, applicant: Applicant) -> bool:
        waiting = self.waiting or WaitingList()
        if applicant.gives_up <= now or len(waiting.applicants) >= applicant.most_open:
            return False
        waiting.add(applicant)
        self.waiting = waiting
        return True

    def next_admitted(self, now: i64) -> Applicant | None:
        while (waiting := self.waiting) is not None and now >= (first := waiting.first_to_give_up()).gives_up:
            if self.admits_new(now, first):
                return self._remove(waiting, first)
            if first.gives_up <= now:
                break
            waiting.postpone_first(first)
        return None

    def next_refused(self, now: i64) -> Applicant | None:
        waiting = self.waiting
        if waiting is None or now < waiting.first_to_give_up().gives_up:
            return None
        return self._remove(waiting, waiting.first_to_give_up())

    def next_deadline(self) -> i64:
        return NEVER if self.waiting is None else self.waiting.first_to_give_up().gives_up

    def route_to_check(self, now: i64) -> Route | None:
        return None
