"""Counts the open-loop requests that the measurement window lacks, because their site stayed down to its end."""

from collections import Counter

from swapchain.audit.context import RunContext
from swapchain.audit.traces import TraceState
from swapchain.formats.scenario_model import micros


def count_unsubmitted(context: RunContext, trace_states: list[TraceState], window: tuple[int, int]) -> int:
    """Of those that were due in the window. A row with a rate counts as its expected number."""
    scenario = context.scenario
    start, stop = window[0], min(window[1], micros(scenario.duration_ms))
    since = {
        node: max(time, start)
        for node, time in _down_since(context, window[1]).items()
        if not any(time < boot < window[1] for boot in trace_states[node].boots)
    }
    count: float = sum(since.get(row.ask.src, stop) <= micros(row.at_ms) < stop for row in scenario.arrivals)
    for demand in scenario.demand:
        first, last = map(micros, demand.span_ms(scenario.duration_ms))
        count += (
            demand.rate_per_s * max(min(last, stop) - max(first, since.get(demand.ask.src, stop)), 0) / 1e6
        )
    return round(count)


def _down_since(context: RunContext, time: int) -> dict[int, int]:
    """The nodes that are dead or paused just before this time, and since when they have been."""
    holds, since = Counter[int](), dict[int, int]()
    for event in context.faults:
        for node in event.nodes if event.time < time and not event.links else ():
            holds[node] = max(holds[node] + (-1 if event.undone else 1), 0)
            if holds[node]:
                since.setdefault(node, event.time)
            else:
                since.pop(node, None)
    return since
