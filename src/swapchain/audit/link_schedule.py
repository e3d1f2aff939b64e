"""What `network.schedule` says of some halves' links, at the times that matter for each.

A node follows the schedule by its own clock, so each question is about a stretch of true time.
"""

from collections.abc import Callable

import numpy as np

from swapchain.audit.rows import Rows
from swapchain.formats.link_timeline import LinkTimeline
from swapchain.formats.scenario_model import Link, Scenario, micros


class LinkSchedule:
    """Link i has the sides 2i, at its node `a`, and 2i + 1."""

    def __init__(self, scenario: Scenario) -> None:
        self._links = scenario.links
        self.timelines = {i: LinkTimeline(link) for i, link in enumerate(scenario.links) if link.changes}
        self._clock_errors = [micros(hardware.clock_error_ms) for hardware in scenario.node_hardware()]

    def highest_chance(self, usual: Rows, links: Rows, since: Rows, until: Rows) -> Rows:
        for number, timeline in self.timelines.items():
            own = np.flatnonzero(links == number)
            usual[own] = -_least(timeline, lambda link: -link.success, since[own], until[own])
        return usual

    def least_delay(self, usual: Rows, sides: Rows, since: Rows, until: Rows) -> Rows:
        """Of a message to each side."""
        for number, timeline in self.timelines.items():
            for side, delay in enumerate((_delay_to_a, _delay_to_b)):
                own = np.flatnonzero(sides == 2 * number + side)
                usual[own] = _least(timeline, delay, since[own], until[own])
        return usual

    def fidelity(self, usual: Rows, links: Rows, loaded: Rows) -> Rows:
        """Of the pairs that the links' lower nodes loaded then: the lowest that those nodes' clocks may have shown."""
        for number, timeline in self.timelines.items():
            own, link = np.flatnonzero(links == number), self._links[number]
            error = self._clock_errors[min(link.a, link.b)]
            usual[own] = _least(timeline, _fidelity_if_open, loaded[own] - error, loaded[own] + error)
        return usual


def _delay_to_a(link: Link) -> int:
    return micros(link.delay_ba_ms)


def _delay_to_b(link: Link) -> int:
    return micros(link.delay_ab_ms)


def _fidelity_if_open(link: Link) -> float:
    return link.fidelity if link.success else 1.0


def _least(timeline: LinkTimeline, value: Callable[[Link], float], since: Rows, until: Rows) -> Rows:
    if not len(since):
        return since
    rows = timeline.rows(int(since.min()), int(np.maximum(since, until).max()))
    times, values = (
        timeline.times[rows.start + 1 : rows.stop],
        np.array([value(timeline.links[row]) for row in rows]),
    )
    first, last = np.searchsorted(times, [since, until], "right")
    least: Rows = values.take(first)
    for i in np.flatnonzero(last > first):
        least[i] = values[first[i] : last[i] + 1].min()
    return least
