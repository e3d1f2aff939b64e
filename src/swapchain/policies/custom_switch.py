"""Asks a researcher's own switch, and checks all that it returns. Its mistakes cost pairs, and are counted."""

from collections.abc import Iterator
from itertools import product

from swapchain.plugins.own_code import OwnCode
from swapchain.plugins.plugin import Plugin, WrongAnswer
from swapchain.policies.actions import Action
from swapchain.policies.custom_actions import ActionQuestion, Call
from swapchain.policies.node_view import NodeState
from swapchain.policies.switch_view import Claim, Demand, SwitchView
from swapchain.policies.view import Segment


class CustomSwitch:
    """`name` is `module:function`. It is tried out at once, so that a slip in it stops a run before it starts."""

    def __init__(self, name: str, own_code: OwnCode) -> None:
        self._plugin = Plugin("protocol.switch", name, own_code)
        state = NodeState("relay")
        with self._plugin.trial():
            for view in _samples():
                self(view, state)

    def __call__(self, view: SwitchView, state: NodeState) -> list[Action]:
        """The actions that make sense. A switch that fails is taken to wait."""
        return [kind(*arguments) for kind, *arguments in _WhoIsServed(view).calls(self._plugin, state)]


class _WhoIsServed(ActionQuestion):
    def __init__(self, view: SwitchView) -> None:
        super().__init__([half for halves in view.halves.values() for half in halves])
        self._view = view
        self.labels |= {id(demand): demand.key for demand in view.demands}

    def case(self) -> str:
        return (
            f"with {sum(map(len, self._view.halves.values()))} halves and {len(self._view.demands)} demands"
        )

    def view(self) -> SwitchView:
        view = self._view
        halves = {link: each[:] for link, each in view.halves.items()}
        return SwitchView(halves, view.demands[:], view.now, view.seed)

    def checked(self, action: object) -> Call:
        if not isinstance(action, Claim):
            return super().checked(action)
        if not any(action.demand is demand for demand in self._view.demands):
            raise WrongAnswer("a Claim for something that is no demand of its view")
        halves = [self.shown(half, "Claim") for half in action.halves]
        links = [
            link for link in action.demand.links if any(half in self._view.halves[link] for half in halves)
        ]
        if len(links) < len(halves):
            raise WrongAnswer("a Claim whose halves are not each on another of its demand's links")
        return Claim, action.demand, tuple(halves)


def _samples() -> Iterator[SwitchView]:
    """Views of a relay with three sites, which every switch can be expected to handle."""
    demands = [
        Demand(key, ends, ends, 1, 1, 1.0, 1.0, 3000, 2000, 1000)
        for key, ends in enumerate([("a", "b"), ("a", "c")])
    ]
    for counts in list(product(range(2), repeat=3))[1:]:
        halves = {
            name: [Segment(0, side, 0, 1, 1000, 1000, 0.99)] * counts[side] for side, name in enumerate("abc")
        }
        yield SwitchView(halves, demands)
