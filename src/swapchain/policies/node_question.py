"""A question that a node puts to a researcher's own function, with a view that has the node's state for it."""

from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from swapchain.plugins.plugin import Plugin, Question
from swapchain.plugins.saved_state import load_state
from swapchain.policies.node_view import NodeState, NodeView

_T = TypeVar("_T")


@dataclass(eq=False)
class _Outcome(Generic[_T]):
    answer: _T
    saved: bytes

    def __eq__(self, other: object) -> bool:
        """Equal states may be saved differently, by which of their values are one object."""
        return (
            isinstance(other, _Outcome)
            and self.answer == other.answer
            and (self.saved == other.saved or repr(load_state(self.saved)) == repr(load_state(other.saved)))
        )


class NodeQuestion(Question[_Outcome[_T]]):
    _node = ""
    _saved = b""

    def view(self) -> NodeView:
        """A fresh one, which is the same whenever the question is put."""
        raise NotImplementedError

    def answer_of(self, function: Any, view: Any) -> _T:
        """Returns data that can be compared, or raises `WrongAnswer`."""
        raise NotImplementedError

    def in_words(self, answer: _T) -> str:
        """The same in every process."""
        return repr(answer)

    def ask(self, plugin: Plugin, state: NodeState) -> _T | None:
        """None after a mistake, which leaves the state as it was."""
        self._node, self._saved = state.node, state.saved
        outcome = plugin.ask(self)
        if outcome is None:
            return None
        state.saved = outcome.saved
        return outcome.answer

    def put_to(self, function: Any) -> _Outcome[_T]:
        view = self.view()
        view.before_call(self._node, self._saved)
        return _Outcome(self.answer_of(function, view), view.after_call())

    def as_text(self, answer: _Outcome[_T] | None) -> str:
        return "" if answer is None else self.in_words(answer.answer)
