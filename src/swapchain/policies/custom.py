"""Asks a researcher's own policy, and checks all that it returns. Its mistakes cost pairs, and are counted."""

from collections.abc import Iterator
from itertools import product
from numbers import Integral
from typing import Final

from swapchain.plugins.own_code import OwnCode
from swapchain.plugins.plugin import Plugin, WrongAnswer
from swapchain.policies.actions import Action, Clear, Pause, Purify, Swap
from swapchain.policies.custom_actions import ActionQuestion, Call
from swapchain.policies.node_view import NodeState
from swapchain.policies.view import LEFT, RIGHT, Segment, View

_MOST_RELAYS: Final = 1 << 16  # more than any route has


class CustomPolicy:
    """`name` is `module:function`. It is tried out at once, so that a slip in it stops a run before it starts."""

    def __init__(self, name: str, own_code: OwnCode) -> None:
        self._plugin = Plugin("protocol.policy", name, own_code)
        state = NodeState("relay")
        with self._plugin.trial():
            for view in _samples():
                self(view, state)

    def __call__(self, view: View, state: NodeState | None = None) -> list[Action]:
        """The actions that make sense. A policy that fails is taken to wait."""
        calls = _WhatNext(view).calls(self._plugin, state or NodeState("relay"))
        clears = {call[1]: call for call in calls if call[0] is Clear}  # one message a side
        calls = [call for call in calls if call[0] is not Clear] + [*clears.values()]
        return [kind(*arguments) for kind, *arguments in calls]


class PolicyAtNode:
    def __init__(self, policy: CustomPolicy, state: NodeState) -> None:
        self._policy, self._state = policy, state

    def __call__(self, view: View) -> list[Action]:
        return self._policy(view, self._state)


class _WhatNext(ActionQuestion):
    def __init__(self, view: View) -> None:
        super().__init__(view.left + view.right)
        self._view = view

    def case(self) -> str:
        view = self._view
        return (
            f"at place {view.place} of {view.hops} hops, with {len(view.left)} and {len(view.right)} halves"
        )

    def view(self) -> View:
        view = self._view
        return View(view.place, view.hops, view.reach, view.left[:], view.right[:], view.seed, view.now)

    def checked(self, action: object) -> Call:
        if isinstance(action, Swap):
            left, right = self.shown(action.left, "Swap"), self.shown(action.right, "Swap")
            if (left.side, right.side) != (LEFT, RIGHT):
                raise WrongAnswer("a Swap that is not of a left segment and then a right one")
            return Swap, left, right
        if isinstance(action, Purify):
            kept, spent = self.shown(action.kept, "Purify"), self.shown(action.spent, "Purify")
            if kept is spent or kept.far != spent.far:
                raise WrongAnswer("a Purify that is not of two segments with the same far end")
            if not kept.purifiable:
                raise WrongAnswer("a Purify of segments that are not purifiable")
            return Purify, kept, spent
        if isinstance(action, Pause):
            return Pause, _side(action.side, "Pause")
        if isinstance(action, Clear):
            if not isinstance(action.relays, Integral) or action.relays < 0:
                raise WrongAnswer(f"a Clear of {action.relays!r:.80} relays")
            return Clear, _side(action.side, "Clear"), min(int(action.relays), _MOST_RELAYS)
        return super().checked(action)


def _side(side: object, action: str) -> int:
    if not isinstance(side, Integral) or int(side) not in (LEFT, RIGHT):
        raise WrongAnswer(f"a {action} of the side {side!r:.80}, which is neither LEFT nor RIGHT")
    return int(side)


def _samples() -> Iterator[View]:
    """Views of two hops, which every policy can be expected to handle."""
    for lefts, rights in product(range(2), repeat=2):
        left = [Segment(0, LEFT, 0, 1, 2000, 1000, 0.98)] * lefts
        right = [Segment(0, RIGHT, 2, 1, 1000, 0, 0.99)] * rights
        yield View(1, 2, (0, 2), left, right)
