"""A scenario's own functions, as one planner has them."""

from typing import Any, ClassVar

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Scenario
from swapchain.plugins import seals
from swapchain.plugins.mistakes import Mistakes
from swapchain.plugins.names import FunctionName


class OwnCode:
    was_loaded: ClassVar[bool] = False  # any of it, in this process

    def __init__(self, scenario: Scenario) -> None:
        self.mistakes = Mistakes()
        self.trials: dict[str, list[tuple[str, str]]] = {}  # by function, as a `Seal` has them
        self._scenario = scenario
        self._seals = {seal.function: seal for seal in scenario.seals or ()}

    def load(self, name: FunctionName) -> Any:
        """A copy that no call has changed yet. A function that the scenario has no seal for is sealed now."""
        OwnCode.was_loaded = True
        return seals.load(self._seals.get(name.bare) or seals.seal(name.bare))

    def check_trial(self, key: str, name: FunctionName, answers: str) -> None:
        """Against the answers that it gave for this scenario when it was sealed."""
        trial, seal = f"{key} {self._scenario.digest().hex()[:16]}", self._seals.get(name.bare)
        self.trials.setdefault(name.bare, []).append((trial, answers))
        if seal and dict(seal.trials).get(trial, answers) != answers:
            raise BadInput(
                f"{key}: {name} gives other answers here than when it was sealed. They must not depend on the "
                "machine, a library's version, the clock, unseeded random numbers or the order of a set of texts. "
                "If your module sets something in a library, do that in the call"
            )
