"""What every view has, whichever function a node shows it to: the node, the time, random numbers and a state."""

from random import Random
from typing import Any, Final

from swapchain.plugins.saved_state import load_state, save_state


class NodeState:
    """What one node keeps for one function. It is part of the node, so checkpoints have it and a crash loses it."""

    def __init__(self, node: str, seed: int = 0) -> None:
        self.node: Final = node
        self.saved = b""
        self._seed: Final = seed
        self._calls = 0

    def next_seed(self) -> int:
        self._calls += 1
        return self._seed << 48 | self._calls


class NodeView:
    def __init__(self, now: int, seed: int) -> None:
        self.now: Final = now  # by the node's clock
        self.seed: Final = seed  # another for each view, and the same in every run with the scenario's seed
        self.node = ""
        self._random: Random | None = None
        self._saved = b""
        self._state: dict[Any, Any] | None = None

    @property
    def random(self) -> Random:
        if self._random is None:
            self._random = Random(self.seed)
        return self._random

    @property
    def state(self) -> dict[Any, Any]:
        """As the function's last call at this node left it."""
        if self._state is None:
            self._state = load_state(self._saved)
        return self._state

    def before_call(self, node: str, saved: bytes) -> None:
        self.node, self._saved = node, saved

    def after_call(self) -> bytes:
        return self._saved if self._state is None else save_state(self._state)
