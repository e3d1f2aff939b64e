"""The style that all figures share, and their output as a file or as SVG for a page."""

import re
import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from io import StringIO
from pathlib import Path
from typing import Any, Final

import matplotlib.style
from cycler import cycler
from matplotlib.figure import Figure

from swapchain.errors import BadInput

FORMATS: Final = ("svg", "pdf", "png")

# Okabe and Ito's colours, which colour-blind readers can tell apart.
BLUE: Final = "#0072b2"
ORANGE: Final = "#e69f00"
GREEN: Final = "#009e73"
RED: Final = "#d55e00"
PURPLE: Final = "#cc79a7"
SKY: Final = "#56b4e9"
INK: Final = "#22282f"
GREY: Final = "#98a1ab"

_DIGITS: Final = re.compile(r"(?<=\.\d\d)\d+")

_STYLE: Final[dict[str, Any]] = {
    "text.parse_math": False,  # a name with dollar signs is a name
    "svg.fonttype": "none",
    "svg.hashsalt": "swapchain",
    "pdf.fonttype": 42,
    "savefig.dpi": 200,
    "font.size": 9,
    "font.sans-serif": ["DejaVu Sans", "Verdana"],
    "text.color": INK,
    "axes.edgecolor": GREY,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.titlelocation": "left",
    "axes.titlesize": 10,
    "axes.axisbelow": True,
    "axes.grid": True,
    "axes.grid.axis": "y",
    "axes.formatter.useoffset": False,
    "axes.prop_cycle": cycler(color=[BLUE, ORANGE, GREEN, RED, PURPLE, SKY, INK, GREY]),
    "grid.color": "#e6e9ed",
    "xtick.color": GREY,
    "ytick.color": GREY,
    "xtick.labelcolor": INK,
    "ytick.labelcolor": INK,
    "legend.frameon": False,
}


@contextmanager
def styled() -> Iterator[None]:
    """Draw and save inside this. The user's own Matplotlib settings neither apply nor change."""
    with matplotlib.style.context(["default", _STYLE]):
        yield


def save(figure: Figure, path: Path) -> None:
    if path.suffix[1:].lower() not in FORMATS:
        raise BadInput(f"{path}: a figure's name must end in .svg, .pdf or .png")
    path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(path)


def inline(figure: Figure) -> str:
    """The figure as an <svg> element that scales with the page."""
    text = StringIO()
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Glyph .* missing")  # the browser draws the text, in its own fonts
        figure.savefig(text, format="svg", metadata=dict.fromkeys(("Date", "Creator", "Format", "Type")))
    # A hundredth of a point is exact enough. Without the rest, and the indentation, it is much shorter.
    svg = re.sub(r"\n *", " ", text.getvalue())
    svg = re.sub(r'(?<= [dxy]=")[^"<>]*(?="[^<>]*/>)', lambda found: _DIGITS.sub("", found[0]), svg)
    return re.sub(r' width="[^"]*" height="[^"]*"', "", svg[svg.index("<svg") :], count=1)
