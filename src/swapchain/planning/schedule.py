"""The schedule as planners see it: a row of *stages*, within each of which no link changes by much.

A plan is made for a *window* of stages, with the longest delays and the lowest fidelity that each link has in it. So a
fine table costs no more plans than a coarse one. journal/links-that-change.md has the reasons.
"""

from bisect import bisect_right
from typing import Final

from swapchain.formats.link_timeline import LinkTimeline
from swapchain.formats.scenario_model import Link

Window = tuple[int, int]  # the first stage and the last
NO_WINDOW: Final = (-1, -1)  # of the map, which has each link at its best
END: Final = 1 << 60  # of the last stage

# By how much a link's values may differ within a stage.
_CHANCE_FACTOR: Final = 1.25
_DELAY_FACTOR: Final = 1.02
_FIDELITY_STEP: Final = 0.002


class Schedule:
    def __init__(self, links: tuple[Link, ...]) -> None:
        self.timelines: Final = {(link.a, link.b): LinkTimeline(link) for link in links if link.changes}
        self.starts: Final = _stage_starts(list(self.timelines.values()))

    def stage(self, time: int) -> int:
        return max(bisect_right(self.starts, time) - 1, 0)

    def end(self, stage: int) -> int:
        return self.starts[stage + 1] if stage + 1 < len(self.starts) else END

    def timeline(self, a: int, b: int) -> LinkTimeline | None:
        return self.timelines.get((a, b)) or self.timelines.get((b, a))

    def along(self, path: tuple[int, ...]) -> list[LinkTimeline]:
        """Of those of its links that change."""
        hops = len(path) - 1 if self.timelines else 0
        timelines = [self.timeline(path[i], path[i + 1]) for i in range(hops)]
        return [timeline for timeline in timelines if timeline is not None]

    def links_during(self, window: Window) -> list[Link]:
        since, until = self.starts[window[0]], self.end(window[1]) - 1
        return [timeline.during(since, until) for timeline in self.timelines.values()]

    def worse_from(self, planned: list[Link], since: int, until: int, of_pairs: bool) -> int:
        """When one of the links is first slower than planned or, `of_pairs`, noisier. END if not in that time."""
        first = END
        for link in planned:
            for time, real in self._rows(link, since, until):
                noisier = of_pairs and real.success > 0 and real.fidelity < link.fidelity
                if noisier or real.delay_ab_ms > link.delay_ab_ms or real.delay_ba_ms > link.delay_ba_ms:
                    first = min(first, time)
        return first

    def unlike_from(self, planned: list[Link], since: int, until: int) -> int:
        """When one of the links first differs from the plan by more than a stage allows. END if not in that time."""
        first = END
        for link in planned:
            for time, real in self._rows(link, since, until):
                if time < first and not _Spread(link).takes(real):
                    first = time
        return first

    def _rows(self, link: Link, since: int, until: int) -> list[tuple[int, Link]]:
        timeline = self.timeline(link.a, link.b)
        if timeline is None:
            return []
        return [(max(timeline.times[row], since), timeline.links[row]) for row in timeline.rows(since, until)]


class _Spread:
    """The least and the most that each of a link's values has been in a stage."""

    def __init__(self, link: Link) -> None:
        self._least = self._most = _values(link)

    def takes(self, link: Link) -> bool:
        """Add the link's values. Returns whether all are still close enough."""
        values = _values(link)
        least = self._least = [min(self._least[i], value) for i, value in enumerate(values)]
        most = self._most = [max(self._most[i], value) for i, value in enumerate(values)]
        return (
            most[0] <= _CHANCE_FACTOR * least[0]
            and (most[1] <= least[1] + _FIDELITY_STEP or not most[0])
            and most[2] <= _DELAY_FACTOR * least[2]
            and most[3] <= _DELAY_FACTOR * least[3]
        )


def _values(link: Link) -> list[float]:
    return [float(link.success), float(link.fidelity), float(link.delay_ab_ms), float(link.delay_ba_ms)]


def _stage_starts(timelines: list[LinkTimeline]) -> list[int]:
    by_time: dict[int, list[tuple[int, int]]] = {}
    for number, timeline in enumerate(timelines):
        for row in range(1, len(timeline.times)):
            by_time.setdefault(timeline.times[row], []).append((number, row))
    starts = [0]
    spreads: dict[int, _Spread] = {}  # of the links that have changed in the latest stage
    for time in sorted(by_time):
        for number, row in by_time[time]:
            links = timelines[number].links
            if not spreads.setdefault(number, _Spread(links[row - 1])).takes(links[row]):
                starts.append(time)
                spreads.clear()
                break
    return starts
