"""Asks a researcher's own `queue` which request gets the next pair, and checks the answer."""

from dataclasses import dataclass
from itertools import cycle, islice
from typing import Any, Final

from swapchain.formats.scenario_model import Ask, Scenario, micros
from swapchain.plugins.own_code import OwnCode
from swapchain.plugins.plugin import Plugin, WrongAnswer
from swapchain.policies.node_question import NodeQuestion
from swapchain.policies.node_view import NodeState
from swapchain.policies.site_views import QueueView, SeenRequest

_SAMPLES: Final = 4


class CustomQueue:
    def __init__(self, scenario: Scenario, own_code: OwnCode) -> None:
        self._plugin = Plugin("protocol.queue", scenario.protocol.queue, own_code)
        requests = sample_requests(scenario)
        state = NodeState(requests[0].src)
        with self._plugin.trial():
            for count, request in enumerate(requests):
                self.first(state, request.submitted, requests[: count + 1])

    def first(self, state: NodeState, now: int, waiting: list[SeenRequest]) -> int:
        """Its place in the list. After a mistake, the built-in rule's choice stands."""
        return _WhoIsNext(now, state.next_seed(), waiting).ask(self._plugin, state) or 0


@dataclass
class _WhoIsNext(NodeQuestion[int]):
    now: int
    seed: int
    waiting: list[SeenRequest]

    def case(self) -> str:
        return f"on a queue of {len(self.waiting)}"

    def view(self) -> QueueView:
        return QueueView(self.now, self.seed, self.waiting[:])

    def answer_of(self, function: Any, view: QueueView) -> int:
        result = function(view)
        for place, request in enumerate(self.waiting):
            if isinstance(result, SeenRequest) and result.id == request.id:
                return place
        raise WrongAnswer(f"must return one of view.waiting, but {self.case()} it gave {result!r:.80}")


def sample_requests(scenario: Scenario) -> list[SeenRequest]:
    """For a trial: a few that one of the scenario's sites could get, so that a function may look their names up."""
    sites = [number for number, node in enumerate(scenario.nodes) if node.endpoint]
    asks = [row.ask for row in scenario.demand] + [row.ask for row in scenario.arrivals]
    asks = [ask for ask in asks if ask.src == asks[0].src] or [Ask(sites[0], sites[-1])]
    return [
        SeenRequest(
            at, f"#{at}", scenario.nodes[ask.src].name, scenario.nodes[ask.dst].name, ask.kind, ask.pairs, 0,
            float(ask.priority), 1000 * at, 1000 * at + micros(ask.deadline_ms),
        )
        for at, ask in enumerate(islice(cycle(asks), _SAMPLES), 1)
    ]  # fmt: skip
