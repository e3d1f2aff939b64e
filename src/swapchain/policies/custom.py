"""Asks a researcher's own policy, and checks all that it returns. Its mistakes cost pairs, and are counted."""

from collections.abc import Iterator
from functools import partial
from itertools import islice, product
from math import ceil
from numbers import Integral, Real
from typing import Any, Final

from swapchain.plugins.own_code import OwnCode
from swapchain.plugins.plugin import Plugin, WrongAnswer
from swapchain.policies.actions import Action, Clear, Discard, Pause, Purify, Swap, Wait
from swapchain.policies.node_question import NodeQuestion
from swapchain.policies.node_view import NodeState
from swapchain.policies.view import LEFT, RIGHT, Segment, View

_MOST_ACTIONS: Final = 10_000  # of one call
_MOST_RELAYS: Final = 1 << 16  # more than any route has
_LONGEST_WAIT: Final = float(1 << 50)

_Call = tuple[Any, ...]  # an action's class, and its arguments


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
        question = _WhatNext(view)
        calls = question.ask(self._plugin, state or NodeState("relay")) or []
        for problem in question.problems:
            self._plugin.blame(partial(question.describe, problem))
        clears = {call[1]: call for call in calls if call[0] is Clear}  # one message a side
        calls = [call for call in calls if call[0] is not Clear] + [*clears.values()]
        return [kind(*arguments) for kind, *arguments in calls]


class PolicyAtNode:
    def __init__(self, policy: CustomPolicy, state: NodeState) -> None:
        self._policy, self._state = policy, state

    def __call__(self, view: View) -> list[Action]:
        return self._policy(view, self._state)


class _WhatNext(NodeQuestion[list[_Call]]):
    def __init__(self, view: View) -> None:
        self.problems: list[str] = []  # of the actions that were left out
        self._view = view
        self._segments = {(segment.side, segment.key): segment for segment in view.left + view.right}

    def case(self) -> str:
        view = self._view
        return (
            f"at place {view.place} of {view.hops} hops, with {len(view.left)} and {len(view.right)} halves"
        )

    def describe(self, problem: str) -> str:
        return f"must return or yield a list of actions, but {self.case()} it gave {problem}"

    def view(self) -> View:
        view = self._view
        return View(view.place, view.hops, view.reach, view.left[:], view.right[:], view.seed, view.now)

    def answer_of(self, function: Any, view: View) -> list[_Call]:
        self.problems = []
        result = function(view)
        if not hasattr(result, "__iter__"):
            raise WrongAnswer(self.describe(f"{result!r:.80}"))
        actions, calls = list(islice(result, _MOST_ACTIONS + 1)), []
        if len(actions) > _MOST_ACTIONS:
            raise WrongAnswer(self.describe(f"more than {_MOST_ACTIONS:,}"))
        for action in actions:
            try:
                calls.append(self._checked(action))
            except WrongAnswer as problem:
                self.problems.append(str(problem))
        return calls

    def in_words(self, answer: list[_Call]) -> str:
        places = {id(segment): place for place, segment in self._segments.items()}
        return repr(
            [(kind.__name__, *(places.get(id(each), each) for each in rest)) for kind, *rest in answer]
        )

    def _checked(self, action: object) -> _Call:
        if isinstance(action, Swap):
            left, right = self._shown(action.left, "Swap"), self._shown(action.right, "Swap")
            if (left.side, right.side) != (LEFT, RIGHT):
                raise WrongAnswer("a Swap that is not of a left segment and then a right one")
            return Swap, left, right
        if isinstance(action, Purify):
            kept, spent = self._shown(action.kept, "Purify"), self._shown(action.spent, "Purify")
            if kept is spent or kept.far != spent.far:
                raise WrongAnswer("a Purify that is not of two segments with the same far end")
            if not kept.purifiable:
                raise WrongAnswer("a Purify of segments that are not purifiable")
            return Purify, kept, spent
        if isinstance(action, Discard):
            return Discard, self._shown(action.segment, "Discard")
        if isinstance(action, Pause):
            return Pause, _side(action.side, "Pause")
        if isinstance(action, Clear):
            if not isinstance(action.relays, Integral) or action.relays < 0:
                raise WrongAnswer(f"a Clear of {action.relays!r:.80} relays")
            return Clear, _side(action.side, "Clear"), min(int(action.relays), _MOST_RELAYS)
        if isinstance(action, Wait):
            return Wait, float(checked_wait(action))
        raise WrongAnswer(f"{action!r:.80} among them")

    def _shown(self, segment: object, action: str) -> Segment:
        if isinstance(segment, Segment) and (shown := self._segments.get((segment.side, segment.key))):
            return shown
        raise WrongAnswer(f"a {action} of something that is no segment of its view")


def checked_wait(wait: Wait) -> int:
    if not isinstance(wait.time, Real) or not wait.time >= 0:
        raise WrongAnswer(f"a Wait of {wait.time!r:.80} microseconds")
    return max(ceil(min(wait.time, _LONGEST_WAIT)), 1)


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
