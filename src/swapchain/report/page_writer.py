"""What all pages share: their charts and CSV files, and the filling in of a template."""

import logging
import pkgutil
import warnings
from base64 import b64encode
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import jinja2
import matplotlib
import polars as pl
from markupsafe import Markup
from matplotlib.figure import Figure

from swapchain import __version__
from swapchain.audit.first_promise import price_text
from swapchain.audit.missing import incomplete_note
from swapchain.errors import BadInput
from swapchain.figure_text import ms_text, number_text, rate_text, share_text
from swapchain.files.presence import is_dir
from swapchain.networks.provenance import counted
from swapchain.report.csv_text import as_csv
from swapchain.report.figures import FORMATS, RED, inline, save, styled
from swapchain.report.labels import FONT, LINE, POINTS, fonts_for
from swapchain.report.panels import COLUMN, WIDE


class Download(NamedTuple):
    name: str
    url: str


class Chart(NamedTuple):
    """A page has each chart at two widths, and shows the one that suits the screen."""

    column: Markup
    wide: Markup
    csv: Download


class MissingFont(UserWarning):
    pass


class PageWriter:
    """With a `figure_format`, each chart and table also goes into files of its own, in figures/ beside the page.

    Unless the page is report.html, those files' names start with its name, so that pages can share a folder.
    """

    def __init__(self, out: Path, figure_format: str | None = None) -> None:
        if is_dir(out) or out.suffix.lower() not in ("", ".html", ".htm"):
            raise BadInput(
                f"{out}: a report is a web page, so name an .html file; --figures pdf saves its figures"
            )
        if figure_format not in (None, *FORMATS):
            raise BadInput(f"figures: must be svg, pdf or png, not {figure_format!r}")
        self._out, self._format = out, figure_format
        self._folder = out.parent / "figures"
        self._prefix = "" if out.name == "report.html" else f"{out.stem}-"

    def chart(
        self,
        name: str,
        table: pl.DataFrame,
        draw: Callable[[float], Figure],
        edit: Callable[[str], str] = str,
    ) -> Chart:
        """Call inside `drawing`. `draw` takes a width, and `edit` may change the SVG that goes into the page.

        If the table is `partial`, the figure says so itself, since it may be used without the page.
        """
        shown = []
        for width, stem in ((COLUMN, name), (WIDE, f"{name}-wide")):
            figure = draw(width)
            if "partial" in table.columns and table["partial"].any():
                _mark_as_partial(figure)
            if self._format:
                save(figure, self._folder / f"{self._prefix}{stem}.{self._format}")
            shown.append(embedded(figure, stem, edit))
        return Chart(shown[0], shown[1], self.csv(name, table))

    def csv(self, name: str, table: pl.DataFrame) -> Download:
        file = f"{self._prefix}{name}.csv"
        figures = pl.col(pl.Float64)
        rounded = pl.when(figures.abs() < 1).then(figures.round_sig_figs(6)).otherwise(figures.round(6))
        text = as_csv(table.with_columns(rounded))
        if self._format:
            self._folder.mkdir(parents=True, exist_ok=True)
            (self._folder / file).write_bytes(text)
        return Download(file, f"data:text/csv;charset=utf-8;base64,{b64encode(text).decode()}")

    def write(self, template: str, **values: Any) -> Path:
        self._out.parent.mkdir(parents=True, exist_ok=True)
        self._out.write_text(rendered(template, **values), encoding="utf-8")
        return self._out


def _template(name: str) -> str:
    """Through the package's loader, so that a process which runs from a copy has its own."""
    return (pkgutil.get_data("swapchain.report", f"templates/{name}") or b"").decode()


def rendered(template: str, **values: Any) -> str:
    pages = jinja2.Environment(
        loader=jinja2.FunctionLoader(_template),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    pages.filters.update(n=number_text, ms=ms_text, rate=rate_text, share=share_text, counted=counted)
    pages.globals["price_text"] = price_text
    pages.globals["incomplete_note"] = incomplete_note
    return pages.get_template(template).render(version=__version__, **values)


def embedded(figure: Figure, name: str, edit: Callable[[str], str] = str) -> Markup:
    """Call inside `drawing`. A page's figures may share no id, since a browser ignores what a hidden figure defines."""
    with matplotlib.rc_context({"svg.hashsalt": name}):
        return Markup(edit(inline(figure)))


def _mark_as_partial(figure: Figure) -> None:
    """In a line that is added above it. All that a figure has is placed from its lower edge, or by its axes."""
    height = figure.get_figheight()
    shrink = height / (height + LINE / 72)
    for axes in figure.axes:
        left, bottom, across, up = axes.get_position(original=True).bounds
        axes.set_position((left, bottom * shrink, across, up * shrink))
    figure.set_figheight(height / shrink)
    figure.text(
        0.99,
        1 - 1 / 72 / figure.get_figheight(),
        "partial: records are missing",
        ha="right",
        va="top",
        color=RED,
    )


@contextmanager
def drawing(names: Iterable[str], figure_format: str | None) -> Iterator[None]:
    """The style for figures that show these names. A browser finds its own fonts, but a PDF or PNG needs ours."""
    # Or it would remark on each font that has no bold.
    logging.getLogger("matplotlib.font_manager").setLevel(logging.ERROR)
    families, missing = fonts_for(names) if figure_format in ("pdf", "png") else ([], set())
    if missing:
        warnings.warn(
            f"No installed font has {' '.join(sorted(missing)[:5])}, so the {figure_format} shows boxes there. "
            "Install such a font, or save it as svg.",
            MissingFont,
            stacklevel=1,
        )
    style: dict[Any, Any] = {
        "font.size": POINTS,
        "font.family": [FONT, *families] if families else "sans-serif",
    }
    with styled(), matplotlib.rc_context(style), warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Glyph .* missing|Matplotlib currently does not support")
        yield
