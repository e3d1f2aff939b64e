"""Checks the actions that a researcher's own policy or switch returns."""

from functools import partial
from itertools import islice
from math import ceil
from numbers import Real
from typing import Any, Final

from swapchain.plugins.plugin import Plugin, WrongAnswer
from swapchain.policies.actions import Discard, Wait
from swapchain.policies.node_question import NodeQuestion
from swapchain.policies.node_view import NodeState, NodeView
from swapchain.policies.view import Segment

_MOST_ACTIONS: Final = 10_000  # of one call
_LONGEST_WAIT: Final = float(1 << 50)

Call = tuple[Any, ...]  # an action's class, and its arguments


def checked_wait(wait: Wait) -> int:
    if not isinstance(wait.time, Real) or not wait.time >= 0:
        raise WrongAnswer(f"a Wait of {wait.time!r:.80} microseconds")
    return max(ceil(min(wait.time, _LONGEST_WAIT)), 1)


class ActionQuestion(NodeQuestion[list[Call]]):
    """Its view has these `segments`."""

    def __init__(self, segments: list[Segment]) -> None:
        self._problems: list[str] = []  # of the actions that were left out
        self._segments = {(segment.side, segment.key): segment for segment in segments}
        # By `id`: what stands for each of the view's objects in every process.
        self.labels: dict[int, object] = {id(segment): place for place, segment in self._segments.items()}

    def calls(self, plugin: Plugin, state: NodeState) -> list[Call]:
        """Those that make sense."""
        calls = self.ask(plugin, state) or []
        for problem in self._problems:
            plugin.blame(partial(self._describe, problem))
        return calls

    def answer_of(self, function: Any, view: NodeView) -> list[Call]:
        self._problems = []
        result = function(view)
        if not hasattr(result, "__iter__"):
            raise WrongAnswer(self._describe(f"{result!r:.80}"))
        actions, calls = list(islice(result, _MOST_ACTIONS + 1)), []
        if len(actions) > _MOST_ACTIONS:
            raise WrongAnswer(self._describe(f"more than {_MOST_ACTIONS:,}"))
        for action in actions:
            try:
                calls.append(self.checked(action))
            except WrongAnswer as problem:
                self._problems.append(str(problem))
        return calls

    def in_words(self, answer: list[Call]) -> str:
        return repr([(kind.__name__, *map(self._label, rest)) for kind, *rest in answer])

    def _label(self, value: object) -> object:
        return (
            tuple(map(self._label, value)) if isinstance(value, tuple) else self.labels.get(id(value), value)
        )

    def checked(self, action: object) -> Call:
        if isinstance(action, Discard):
            return Discard, self.shown(action.segment, "Discard")
        if isinstance(action, Wait):
            return Wait, float(checked_wait(action))
        raise WrongAnswer(f"{action!r:.80} among them")

    def shown(self, segment: object, action: str) -> Segment:
        if isinstance(segment, Segment) and (shown := self._segments.get((segment.side, segment.key))):
            return shown
        raise WrongAnswer(f"a {action} of something that is no segment of its view")

    def _describe(self, problem: str) -> str:
        return f"must return or yield a list of actions, but {self.case()} it gave {problem}"
