"""Lays out a figure's panels and its key for a given width. Lengths are in points.

The margins are worked out from the labels, because Matplotlib's own layouts draw a figure twice, and misjudge
any text that the browser will set in another font.
"""

from collections.abc import Sequence
from math import ceil
from typing import Final

from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import Formatter, MaxNLocator

from swapchain.report.labels import LINE, POINTS, text_height, text_width, wrapped

COLUMN: Final = 3.4 * 72  # one column of a two-column paper, and about the width of a phone
WIDE: Final = 7.0 * 72  # both columns
_RIGHT: Final = 6.0
_BELOW: Final = 2 * LINE + 12  # the x axis's numbers and title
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


def new_panels(width: float, *titles: str) -> list[Axes]:
    """A new figure's panels, one for each title of a y axis. `arrange` then places them."""
    figure = Figure((width / 72, 1))
    panels = [figure.add_axes((0, 0, 1, 1), ylabel=title) for title in titles]
    for axes in panels:
        axes.yaxis.set_major_locator(MaxNLocator(5, steps=_STEPS))
        axes.xaxis.set_major_locator(MaxNLocator(5 if width == COLUMN else 8, steps=_STEPS))
        for axis in (axes.xaxis, axes.yaxis):
            axis.set_major_formatter(_Numbers())
    return panels


def arrange(
    panels: Sequence[Axes], height: float, key: Key, *, across: bool = False, above: float = 6
) -> Figure:
    """Gives each panel that height, one under another or else `across`, with the key below them all."""
    figure = panels[0].get_figure(root=True)
    assert figure is not None
    width, bottom = figure.get_figwidth() * 72, add_key(figure, key) + _BELOW
    lefts = [_left_margin(axes) for axes in panels]
    step = height + 12
    figure.set_figheight((bottom + height + step * (0 if across else len(panels) - 1) + above) / 72)
    for number, axes in enumerate(panels):
        numbers = max(map(text_width, _tick_labels(axes, "x")), default=0)
        right = max(_RIGHT, numbers / 2 + 1)
        if across:
            cell = width / len(panels)
            place(axes, number * cell + lefts[number], bottom, cell - lefts[number] - right, height)
        else:
            lower = len(panels) - 1 - number
            place(axes, max(lefts), bottom + step * lower, width - max(lefts) - right, height)
            title = text_height(axes.get_ylabel()) + 1
            axes.yaxis.set_label_coords((title - max(lefts)) / (width - max(lefts) - right), 0.5)
            if lower:
                axes.tick_params(labelbottom=False)
                axes.set_xlabel("")
        if (room := int(axes.get_position().width * width / (numbers + POINTS))) < len(axes.get_xticks()) - 2:
            axes.locator_params("x", nbins=max(room, 1))
    return figure


def place(axes: Axes, left: float, bottom: float, width: float, height: float) -> None:
    across, up = (length * 72 / axes.figure.dpi for length in axes.figure.bbox.size)
    axes.set_position((left / across, bottom / up, width / across, height / up))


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
    for line in legend.get_lines():
        line.set_linewidth(min(line.get_linewidth(), 7))
    return ceil(max(sum(text_height(label) + 0.25 * POINTS for label in column) for column in columns)) + 3


def _left_margin(axes: Axes) -> float:
    numbers = max(map(text_width, _tick_labels(axes, "y")), default=0)
    bold = any(label.get_fontweight() == "bold" for label in axes.get_yticklabels())
    return (
        numbers * (1.15 if bold else 1) + 9 + (text_height(axes.get_ylabel()) + 4 if axes.get_ylabel() else 0)
    )


def _tick_labels(axes: Axes, side: str) -> list[str]:
    axis = axes.xaxis if side == "x" else axes.yaxis
    return axis.get_major_formatter().format_ticks(list(axis.get_majorticklocs()))
