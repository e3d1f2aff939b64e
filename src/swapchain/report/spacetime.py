"""The space-time diagram of one pair: a row for each node of its route, with time running to the right.

Marks and bars are records. Traces hold no messages, so those are drawn at their links' nominal delays from
the record that sends them, and dotted where no later record shows that they arrived.
"""

from itertools import pairwise
from typing import Any, Final

import polars as pl
from matplotlib.figure import Figure

from swapchain.formats import records as r
from swapchain.formats.entries import CONFIRMED
from swapchain.report.figures import BLUE, GREEN, GREY, INK, ORANGE, PURPLE, RED, SKY
from swapchain.report.labels import text_height, wrapped
from swapchain.report.pair_timeline import USES, PairTimeline
from swapchain.report.panels import COLUMN, arrange, new_panels

Point = tuple[float, float]

_BAR: Final = {"solid_capstyle": "butt", "zorder": 3}
_MARK: Final = {"ls": "", "zorder": 6, "mec": "white", "mew": 0.6, "clip_on": False}
# In the order of the legend.
_STYLES: Final[dict[str, dict[str, Any]]] = {
    "load": _MARK | {"marker": "o", "ms": 5, "color": BLUE},
    "half in memory": _BAR | {"lw": 3.5, "color": SKY},
    "spare or failed try": _BAR | {"lw": 2, "color": "#c3cad2", "zorder": 2.5},
    "herald": {"lw": 0.7, "color": GREY, "zorder": 2},
    "swap": _MARK | {"marker": "D", "ms": 6.5, "color": INK},
    "failed swap": _MARK | {"marker": "D", "ms": 6.5, "color": RED},
    "purification": _MARK | {"marker": "h", "ms": 7, "color": PURPLE},
    "lease sent": _MARK | {"marker": ">", "ms": 8, "color": ORANGE},
    "lease and results": {"lw": 1.6, "color": ORANGE, "zorder": 4},
    "lease held": _BAR | {"lw": 15, "color": "#fbe9c0", "zorder": 1.6},
    "commit decided": _MARK | {"marker": "*", "ms": 14, "color": PURPLE, "zorder": 7},
    "commit": {"lw": 1.8, "color": PURPLE, "zorder": 4},
    "commit learnt": _MARK | {"marker": "s", "ms": 6.5, "color": PURPLE},
    "confirm": {"lw": 1.1, "color": GREEN, "ls": "--", "zorder": 4},
    "not seen to arrive": {"lw": 1.5, "color": RED, "ls": ":", "zorder": 4},
    "window open": _BAR | {"lw": 15, "color": "#9fdcc6", "zorder": 1.8},
    "measured or used": _MARK | {"marker": "P", "ms": 6.5, "color": GREEN, "zorder": 6.5},
    "abort": _MARK | {"marker": "X", "ms": 9, "color": RED, "zorder": 7},
    "fade": {"ls": "", "marker": "x", "ms": 6, "color": INK, "zorder": 6},
    "fault": _BAR | {"lw": 22, "color": RED, "alpha": 0.16, "zorder": 1.5},
}
_MARKS: Final = {
    r.LOAD: "load",
    r.PURIFY: "purification",
    r.LEASE: "lease sent",
    r.DECIDE: "commit decided",
    r.COMMIT: "commit learnt",
    r.ABORT: "abort",
    **dict.fromkeys(USES, "measured or used"),
}
_GAP: Final = (float("nan"), float("nan"))
_ROW_HEIGHT: Final = 22.0  # points


def spacetime(timeline: PairTimeline, width: float = COLUMN) -> Figure:
    (axes,) = new_panels(width, "")
    names = [wrapped(timeline.context.names[node], 0.31 * width, bold=True) for node in timeline.route]
    strokes = Strokes(timeline).by_label
    for label, style in _STYLES.items():
        if points := [point for stroke in strokes[label] for point in (*stroke, _GAP)]:
            axes.plot(*zip(*points, strict=True), label=label, **style)
    start, stop = timeline.drawn_ms
    margin = 0.02 * (stop - start) or 1
    axes.set(xlim=(start - margin, stop + margin), ylim=(len(names) - 0.4, -0.6), xlabel="simulated time, ms")
    axes.set_yticks(range(len(names)), names)
    for node, tick in zip(timeline.route, axes.get_yticklabels(), strict=True):
        tick.set_fontweight("bold" if node in timeline.ends else "normal")
    axes.spines["left"].set_visible(False)
    axes.tick_params(axis="y", length=0)
    row_height = max(_ROW_HEIGHT, max(map(text_height, names)) + 5)
    key = list(zip(*axes.get_legend_handles_labels(), strict=True))
    return arrange([axes], max(row_height * (len(names) + 0.2), 4 * _ROW_HEIGHT), key)


def stroke_table(timeline: PairTimeline) -> pl.DataFrame:
    """The diagram's numbers. The points of one line share a `stroke`, and `row` counts along the route from 0."""
    strokes = [(label, stroke) for label, each in Strokes(timeline).by_label.items() for stroke in each]
    rows = [
        (label, number, ms, row, timeline.context.names[timeline.route[round(row)]])
        for number, (label, stroke) in enumerate(strokes, 1)
        for ms, row in stroke
    ]
    schema = {"mark": pl.String, "stroke": pl.Int64, "ms": pl.Float64, "row": pl.Float64, "node": pl.String}
    return pl.DataFrame(rows, schema, orient="row")


class Strokes:
    """What to draw under each label, as lists of (time, row) points."""

    def __init__(self, timeline: PairTimeline) -> None:
        self.by_label: dict[str, list[list[Point]]] = {label: [] for label in _STYLES}
        self._timeline = timeline
        self._row = {node: row for row, node in enumerate(timeline.route)}
        self._marks()
        self._halves()
        for end in timeline.ends:
            self._window(end)
            self._lease(timeline.route if end == timeline.route[0] else timeline.route[::-1])
        if timeline.grade == "confirmed" and len(timeline.ends) == 2:
            self._confirm(*timeline.ends)
            self._confirm(*timeline.ends[::-1])
        for interval in timeline.faults:
            start, stop = max(interval.start_ms, 0), min(interval.stop_ms, 2 * timeline.drawn_ms[1])
            for row in ((above + below) / 2 for above, below in timeline.hit(interval)):
                self._add("fault", (start, row), (stop, row))

    def _add(self, label: str, *points: Point) -> None:
        self.by_label[label].append(list(points))

    def _marks(self) -> None:
        for act in self._timeline.acts:
            label = ("swap" if act.c else "failed swap") if act.kind == r.SWAP else _MARKS.get(act.kind)
            if label and act.node in self._row:
                self._add(label, (act.ms, self._row[act.node]))

    def _halves(self) -> None:
        timeline = self._timeline
        for half in timeline.halves:
            load = half.load
            row, towards = self._row[load.node], self._row[load.b]
            # A relay's two halves lie on either side of its row, each towards its own link.
            level = row if load.node in timeline.ends else row + (0.07 if towards > row else -0.07)
            spare = half not in timeline.kept and half.end is not None and half.end.kind == r.RELEASE
            label = "spare or failed try" if spare else "half in memory"
            self._add(label, (load.ms, level), (half.until_ms, level))
            heard = load.ms + (timeline.delay_ms(load.node, load.b) or 0)
            lost = timeline.stops(load.node, load.b, load.ms, heard)
            self._add("not seen to arrive" if lost else "herald", (load.ms, row), (heard, towards))
            if half in timeline.kept:
                self._add("fade", (half.fades_ms, level))

    def _window(self, end: int) -> None:
        timeline, row = self._timeline, self._row[end]
        lease = timeline.lease(end)
        if lease is None or timeline.grade == "measured":
            return
        self._add("lease held", (lease.ms, row), (timeline.expiry_ms(lease), row))
        if opened := timeline.first(end, r.OPEN):
            self._add("window open", (opened.ms, row), (timeline.expiry_ms(lease), row))

    def _lease(self, route: list[int]) -> None:
        """One end's lease goes inward as far as the commit relay, and the commit goes on from there.

        A circuit has no commit relay: the lease goes all the way, and is the commit when it arrives.
        """
        timeline = self._timeline
        lease, learnt = timeline.lease(route[0]), timeline.first(route[-1], r.COMMIT)
        if lease is None:
            return
        decisions = {node: act.ms for node in route if (act := timeline.first(node, r.DECIDE))}
        commit_point = max(map(route.index, decisions), default=len(route) - 1 if learnt else 0)
        now = lease.ms
        for place, (here, there) in enumerate(pairwise(route)):
            delay, swap = timeline.delay_ms(here, there), timeline.first(there, r.SWAP)
            if delay is None:
                return
            label = (
                "lease and results" if place < commit_point else "commit" if learnt else "not seen to arrive"
            )
            arrives = now + delay
            if timeline.stops(here, there, now, arrives):
                self._add("not seen to arrive", (now, self._row[here]), (arrives, self._row[there]))
                return
            waits = max(
                arrives, swap.ms if swap else 0, decisions.get(there, 0) if place + 1 == commit_point else 0
            )
            self._add(label, (now, self._row[here]), (arrives, self._row[there]), (waits, self._row[there]))
            if not (swap and swap.c and (decisions or learnt or timeline.circuit)):
                return
            now = waits

    def _confirm(self, sender: int, receiver: int) -> None:
        timeline = self._timeline
        opened = timeline.first(receiver, r.OPEN)
        arrived = opened is not None and opened.flags >> 2 == CONFIRMED
        commit = timeline.first(sender, r.COMMIT)
        # A circuit's end may have had no time to send one. Then it does not open the pair either.
        if not commit or (timeline.circuit and not arrived and not timeline.first(sender, r.OPEN)):
            return
        start = commit.ms, self._row[sender]
        if (arrives := timeline.earliest_arrival_ms(sender, receiver, commit.ms)) is not None:
            self._add("confirm" if arrived else "not seen to arrive", start, (arrives, self._row[receiver]))
        elif opened and arrived:  # a copy that was sent once the fault was over
            self._add("confirm", start, (opened.ms, self._row[receiver]))
        else:
            self._add("not seen to arrive", *self._as_far_as_a_fault(sender, commit.ms))

    def _as_far_as_a_fault(self, sender: int, now: float) -> list[Point]:
        """A message along the pair's own route."""
        timeline, points = self._timeline, [(now, float(self._row[sender]))]
        for here, there in pairwise(timeline.route[:: 1 if sender == timeline.route[0] else -1]):
            sent, now = now, now + (timeline.delay_ms(here, there) or 0)
            points.append((now, self._row[there]))
            if timeline.stops(here, there, sent, now):
                break
        return points
