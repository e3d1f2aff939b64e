"""Lays out a figure's panels and its key for a given width. Lengths are in points.

Matplotlib sets the margins. It cannot choose a key's columns, or a figure's height.
"""

from collections.abc import Sequence
from math import ceil
from typing import Final

from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.layout_engine import ConstrainedLayoutEngine
from matplotlib.ticker import Formatter, MaxNLocator

from swapchain.report.labels import LINE, POINTS, text_height, text_width, wrapped

COLUMN: Final = 3.4 * 72  # one column of a two-column paper, and about the width of a phone
WIDE: Final = 7.0 * 72  # both columns
_X_AXIS: Final = 2 * LINE + 8  # its numbers and title
_HANDLE: Final = 2.6 * POINTS  # a key's sample, and the gap after it
_GAP: Final = 1.2 * POINTS  # between a key's columns
_STEPS: Final = (1, 2, 2.5, 5, 10)

Key = Sequence[tuple[Artist, str]]


class _Numbers(Formatter):
    """With thousands marked, and as many decimals for each tick as any of them needs."""

    def __call__(self, x: float, pos: int | None = None) -> str:
        return self.format_ticks([x])[0]

    def format_ticks(self, values: list[float]) -> list[str]:
        decimals = max((len(f"{value:.9f}".rstrip("0").partition(".")[2]) for value in values), default=0)
        return [f"{value:z,.{decimals}f}" for value in values]


def new_panels(width: float, *titles: str, across: bool = False) -> list[Axes]:
    """A new figure's panels, one for each title of a y axis, one under another or else `across`."""
    shape = (1, len(titles)) if across else (len(titles), 1)
    panels = list(Figure((width / 72, 1)).subplots(*shape, squeeze=False).flat)
    for axes, title in zip(panels, titles, strict=True):
        axes.set_ylabel(title)
        axes.yaxis.set_major_locator(MaxNLocator(5, steps=_STEPS))
        axes.xaxis.set_major_locator(MaxNLocator(5 if width == COLUMN else 8, steps=_STEPS))
        for axis in (axes.xaxis, axes.yaxis):
            axis.set_major_formatter(_Numbers())
    return panels


def arrange(panels: Sequence[Axes], height: float, key: Key, above: float = 0) -> Figure:
    """Gives each panel about that height, with the key below them all and some room `above`."""
    figure, grid = panels[0].get_figure(root=True), panels[0].get_gridspec()
    assert figure is not None and grid is not None
    below, inside = add_key(figure, key), grid.nrows * (height + LINE) + _X_AXIS
    figure.set_figheight((total := below + inside + above) / 72)
    for axes in panels[:-1] if grid.nrows > 1 else ():
        axes.set_xlabel("")
        axes.tick_params(labelbottom=False)
    figure.align_ylabels()
    # Once, and not at each saving.
    ConstrainedLayoutEngine(rect=(0, below / total, 1, inside / total), wspace=0.06).execute(figure)
    for axes in panels:
        ticks = list(axes.get_xticks())
        widest = max(map(text_width, axes.xaxis.get_major_formatter().format_ticks(ticks)), default=0)
        room = int(axes.get_position().width * figure.get_figwidth() * 72 / (widest + POINTS))
        if room < len(ticks) - 2:
            axes.locator_params("x", nbins=max(room, 1))
    return figure


def add_key(figure: Figure, key: Key) -> float:
    """Along the bottom, in as few rows as fit. Returns its height."""
    if not key:
        return 0
    width = figure.get_figwidth() * 72 - POINTS
    labels = [wrapped(label, width - _HANDLE) for _, label in key]
    for count in range(len(labels), 0, -1):
        rows, longer = divmod(len(labels), count)  # Matplotlib gives the first columns a row more
        starts = [number * rows + min(number, longer) for number in range(count + 1)]
        columns = [labels[starts[number] : starts[number + 1]] for number in range(count)]
        if sum(max(map(text_width, column)) + _HANDLE + _GAP for column in columns) - _GAP <= width:
            break
    legend = figure.legend(
        [handle for handle, _ in key],
        labels,
        loc="lower center",
        ncols=len(columns),
        handlelength=2,
        handletextpad=0.6,
        columnspacing=_GAP / POINTS,
        labelspacing=0.4,
        borderpad=0.2,
        borderaxespad=0.1,
    )
    legend.set_in_layout(False)
    for line in legend.get_lines():
        line.set_linewidth(min(line.get_linewidth(), 7))
    return ceil(max(sum(text_height(label) + 0.25 * POINTS for label in column) for column in columns)) + 3
