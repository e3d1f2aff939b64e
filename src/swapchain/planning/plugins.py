"""Loads a researcher's own swap order, and checks all that it returns."""

import sys
import traceback
from collections.abc import Iterable
from importlib import import_module
from math import isfinite
from numbers import Real
from typing import Any

from swapchain.errors import BadInput
from swapchain.planning.orders import Schedule
from swapchain.planning.tries import Hop


def import_plugin(key: str, name: str) -> Any:
    """What `protocol.KEY = "module:function"` names."""
    module, _, function = name.partition(":")
    if "" not in sys.path:
        sys.path.append("")  # the current folder; last, so that no file in it can hide a library
    try:
        return getattr(import_module(module), function)
    except Exception as error:
        problem = f"{type(error).__name__}: {error}"
        if isinstance(error, ModuleNotFoundError):
            problem += "; it must be in the current folder or on PYTHONPATH"
        raise BadInput(f"protocol.{key}: {name} cannot be loaded: {problem}") from error


class CustomOrder:
    """`name` is `module:function`."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._function: Any = import_plugin("order", name)

    def schedules(self, hops: list[Hop]) -> list[Schedule]:
        try:
            result = self._function(hops.copy())
        except Exception as error:
            frame = traceback.extract_tb(error.__traceback__)[-1]
            place = "" if frame.name == "schedules" else f" ({frame.filename}, line {frame.lineno})"
            raise self._error(
                f"failed on {len(hops)} hops: {type(error).__name__}: {error}{place}"
            ) from error
        choices: Any = result if isinstance(result, list) and result else [result]
        if not all(type(choice) is Schedule for choice in choices):
            raise self._error(f"must return a Schedule or a list of them, not {result!r:.80}")
        return [self._checked(choice, len(hops)) for choice in choices]

    def _checked(self, schedule: Any, links: int) -> Schedule:
        loads = self._times(schedule.loads, "loads", links, "link")
        if schedule.swaps is None:
            return Schedule(loads)
        return Schedule(loads, self._times(schedule.swaps, "swaps", links - 1, "relay"))

    def _times(self, given: Any, field: str, count: int, each: str) -> list[int]:
        times: list[Any] = list(given) if isinstance(given, Iterable) else []
        if len(times) != count:
            raise self._error(
                f"must give {count} {field}, one for each {each} of the route, not {given!r:.80}"
            )
        for time in times:
            if not isinstance(time, Real) or not isfinite(float(time)) or abs(float(time)) > 1e15:
                raise self._error(f"gave {time!r} among its {field}; they must be times in microseconds")
        return [round(float(time)) for time in times]

    def _error(self, problem: str) -> BadInput:
        return BadInput(f"protocol.order: {self._name} {problem}")
