"""Loads a researcher's own function, and says in plain words what went wrong with it."""

import sys
import traceback
from importlib import import_module
from typing import Any

from swapchain.errors import BadInput


class Plugin:
    """The function that a scenario's `key` names as `module:function`."""

    def __init__(self, key: str, name: str) -> None:
        self._key = key
        self._name = name
        module, _, function = name.partition(":")
        if "" not in sys.path:
            sys.path.append("")  # the current folder; last, so that no file in it can hide a library
        try:
            self.function: Any = getattr(import_module(module), function)
        except Exception as error:
            missing = isinstance(error, ModuleNotFoundError)
            hint = "; it must be in the current folder or on PYTHONPATH" if missing else ""
            raise self.error(f"cannot be loaded: {type(error).__name__}: {error}{hint}") from error

    def error(self, problem: str) -> BadInput:
        return BadInput(f"{self._key}: {self._name} {problem}")

    def failure(self, case: str, error: Exception) -> BadInput:
        """For an exception that the caller of the function has caught."""
        frames = traceback.extract_tb(error.__traceback__)[1:]
        place = f" ({frames[-1].filename}, line {frames[-1].lineno})" if frames else ""
        return self.error(f"failed {case}: {type(error).__name__}: {error}{place}")
