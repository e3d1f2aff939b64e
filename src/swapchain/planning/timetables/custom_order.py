"""Asks a researcher's own swap order, and checks all that it returns."""

from collections.abc import Iterable
from math import isfinite
from numbers import Real
from typing import Any

from swapchain.planning.network import Network
from swapchain.planning.orders import Schedule, parallel
from swapchain.planning.tries import Hop
from swapchain.plugins.own_code import OwnCode
from swapchain.plugins.plugin import Plugin, Question, WrongAnswer


class CustomOrder:
    """`name` is `module:function`. It is tried out at once, so that a mistake in it stops a run before it starts."""

    def __init__(self, network: Network, name: str, own_code: OwnCode) -> None:
        self._plugin = Plugin("protocol.order", name, own_code)
        with self._plugin.trial():
            for span in [span for spans in network.spans for span in spans.values()][:1]:
                for hops in range(2, 13):
                    self([Hop(network, span, 1, 1)] * hops)

    def __call__(self, hops: list[Hop]) -> list[Schedule]:
        """After a mistake, all links load at once."""
        schedules = self._plugin.ask(_WhichSchedules(hops.copy())) or parallel(hops)
        return [Schedule(loads.copy(), swaps and swaps.copy()) for loads, swaps in schedules]


class _WhichSchedules(Question[list[Schedule]]):
    def __init__(self, hops: list[Hop]) -> None:
        self._hops = hops

    def case(self) -> str:
        return f"on {len(self._hops)} hops"

    def put_to(self, function: Any) -> list[Schedule]:
        result = function(self._hops.copy())
        choices: Any = result if isinstance(result, list) and result else [result]
        if not all(type(choice) is Schedule for choice in choices):
            raise WrongAnswer(f"must return a Schedule or a list of them, not {result!r:.80}")
        return [_checked(choice, len(self._hops)) for choice in choices]


def _checked(schedule: Any, links: int) -> Schedule:
    loads = _times(schedule.loads, "loads", links, "link")
    if schedule.swaps is None:
        return Schedule(loads)
    return Schedule(loads, _times(schedule.swaps, "swaps", links - 1, "relay"))


def _times(given: Any, field: str, count: int, each: str) -> list[int]:
    times: list[Any] = list(given) if isinstance(given, Iterable) else []
    if len(times) != count:
        raise WrongAnswer(f"must give {count} {field}, one for each {each} of the route, not {given!r:.80}")
    for time in times:
        if not isinstance(time, Real) or not isfinite(float(time)) or abs(float(time)) > 1e15:
            raise WrongAnswer(f"gave {time!r} among its {field}; they must be times in microseconds")
    return [round(float(time)) for time in times]
