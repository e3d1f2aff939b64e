"""Loads a researcher's own swap order, and checks all that it returns."""

from collections.abc import Iterable
from math import isfinite
from numbers import Real
from typing import Any

from swapchain.planning.orders import Schedule
from swapchain.planning.tries import Hop
from swapchain.plugins import Plugin


class CustomOrder:
    """`name` is `module:function`."""

    def __init__(self, name: str) -> None:
        self._plugin = Plugin("protocol.order", name)

    def schedules(self, hops: list[Hop]) -> list[Schedule]:
        try:
            result = self._plugin.function(hops.copy())
        except Exception as error:
            raise self._plugin.failure(f"on {len(hops)} hops", error) from error
        choices: Any = result if isinstance(result, list) and result else [result]
        if not all(type(choice) is Schedule for choice in choices):
            raise self._plugin.error(f"must return a Schedule or a list of them, not {result!r:.80}")
        return [self._checked(choice, len(hops)) for choice in choices]

    def _checked(self, schedule: Any, links: int) -> Schedule:
        loads = self._times(schedule.loads, "loads", links, "link")
        if schedule.swaps is None:
            return Schedule(loads)
        return Schedule(loads, self._times(schedule.swaps, "swaps", links - 1, "relay"))

    def _times(self, given: Any, field: str, count: int, each: str) -> list[int]:
        times: list[Any] = list(given) if isinstance(given, Iterable) else []
        if len(times) != count:
            raise self._plugin.error(
                f"must give {count} {field}, one for each {each} of the route, not {given!r:.80}"
            )
        for time in times:
            if not isinstance(time, Real) or not isfinite(float(time)) or abs(float(time)) > 1e15:
                raise self._plugin.error(
                    f"gave {time!r} among its {field}; they must be times in microseconds"
                )
        return [round(float(time)) for time in times]
