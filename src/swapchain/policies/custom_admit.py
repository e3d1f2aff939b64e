"""Asks a researcher's own `admit` whether a request may enter, and checks the answer."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from typing import Any, Final

from swapchain.formats.scenario_model import Scenario
from swapchain.plugins.own_code import OwnCode
from swapchain.plugins.plugin import Plugin, WrongAnswer
from swapchain.policies.actions import Wait
from swapchain.policies.custom_actions import checked_wait
from swapchain.policies.custom_queue import sample_requests
from swapchain.policies.node_question import NodeQuestion
from swapchain.policies.node_view import NodeState
from swapchain.policies.site_views import AdmitView, SeenRequest

ENTER: Final = 0
REFUSE: Final = -1


class CustomAdmit:
    def __init__(self, scenario: Scenario, own_code: OwnCode) -> None:
        self._plugin = Plugin("protocol.admit", scenario.protocol.admit, own_code)
        requests = sample_requests(scenario)
        state = NodeState(requests[0].src)
        with self._plugin.trial():
            for count, request in enumerate(requests):
                self.verdict(state, request.submitted, request, 10_000.0, 0, 0.0, requests[:count].copy)

    def verdict(
        self, state: NodeState, now: int, request: SeenRequest, pair_time: float, backlog: int, price: float,
        open_requests: Callable[[], list[SeenRequest]],
    ) -> int:  # fmt: skip
        """`ENTER`, `REFUSE` or the time after which to ask again. A mistake refuses the request."""
        shown = now, state.next_seed(), request, pair_time, backlog, price, cache(open_requests)
        verdict = _MayItEnter(request, shown).ask(self._plugin, state)
        return REFUSE if verdict is None else verdict


@dataclass
class _MayItEnter(NodeQuestion[int]):
    request: SeenRequest
    shown: tuple[Any, ...]

    def case(self) -> str:
        return f"on a request from {self.request.src} to {self.request.dst}"

    def view(self) -> AdmitView:
        return AdmitView(*self.shown)

    def answer_of(self, function: Any, view: AdmitView) -> int:
        result = function(view)
        if type(result).__name__ == "bool":  # NumPy's will do too
            return ENTER if result else REFUSE
        given = f"{result!r:.80}"
        try:
            if isinstance(result, Wait):
                return checked_wait(result)
        except WrongAnswer as problem:
            given = str(problem)
        raise WrongAnswer(f"must return True, False or a Wait, but {self.case()} it gave {given}")
