"""Fills in the two pages: a run's report, and one pair's diagram."""

import shlex
from pathlib import Path
from typing import Any, Final

import jinja2
import msgspec
import polars as pl
from markupsafe import Markup
from matplotlib.figure import Figure

from swapchain import __version__
from swapchain.audit.context import RunContext
from swapchain.errors import BadInput
from swapchain.report import charts, pair_text, select_pairs
from swapchain.report.fault_intervals import fault_intervals
from swapchain.report.figures import FORMATS, inline, save, styled
from swapchain.report.layout import positions
from swapchain.report.netmap import network_map, with_tooltips
from swapchain.report.pair_timeline import PairTimeline
from swapchain.report.results import RunResults
from swapchain.report.spacetime import spacetime

_VOIDS_DRAWN: Final = 3
_VOIDS_LISTED: Final = 200


def write_report(run: RunResults, out: Path, figure_format: str | None = None) -> Path:
    """With a `figure_format`, each figure also goes into a file of its own, in figures/ beside the page.

    Unless the page is report.html, those files' names start with its name, so that pages can share a folder.
    """
    if out.is_dir() or out.suffix.lower() not in ("", ".html", ".htm"):
        raise BadInput(
            f"{out}: a report is a web page, so name an .html file; --figures pdf saves its figures"
        )
    prefix = "" if out.name == "report.html" else f"{out.stem}-"
    summary, context = run.summary, RunContext(run.folder)
    faults, pairs = fault_intervals(context.faults), select_pairs.drawable(run)
    points, own_positions = positions(run.scenario)
    chosen = select_pairs.examples(pairs, _VOIDS_DRAWN).select("pair", "status").rows()
    timelines = [
        timeline for pair, status in chosen if (timeline := PairTimeline.find(context, pair, status))
    ]
    voids = select_pairs.voids(pairs)
    with styled():
        figures = {
            "map": network_map(run, points),
            "time": charts.over_time(run, faults),
            "hops": charts.by_hops(run),
            **{f"pair-{timeline.pair}": spacetime(timeline) for timeline in timelines},
        }
        for name, figure in figures.items() if figure_format else ():
            save(figure, out.parent / "figures" / f"{prefix}{name}.{figure_format}")
        return _write(
            "report.html",
            out,
            run=run,
            s=summary,
            waits=_waits(run),
            untraced=[
                name
                for at, name in enumerate(context.names)
                if context.endpoint[at] and not run.folder.trace(at).exists()
            ],
            made_by=run.folder.header().version,
            folder=shlex.quote(run.path.name),
            names=context.names,
            map=Markup(with_tooltips(inline(figures["map"]), run)),
            own_positions=own_positions,
            busiest=run.nodes.sort("memory_use", descending=True, maintain_order=True).head(10).to_dicts(),
            time=Markup(inline(figures["time"])),
            bin_ms=charts.time_edges(run)[1],
            faults=faults,
            most_faults=charts.MOST_FAULTS,
            hops=Markup(inline(figures["hops"])),
            reasons=_reasons(run),
            timelines=[
                _template_values(timeline, figures[f"pair-{timeline.pair}"]) for timeline in timelines
            ],
            void_count=voids.height,
            void_rows=select_pairs.listing(voids.head(_VOIDS_LISTED)),
            listed=select_pairs.LISTED,
            settings=_settings(run),
        )


def write_pair(timeline: PairTimeline, out: Path) -> Path:
    suffix = out.suffix[1:].lower()
    if suffix not in ("html", *FORMATS):
        raise BadInput(f"{out}: the name must end in .html, .svg, .pdf or .png")
    with styled():
        figure = spacetime(timeline)
        if suffix == "html":
            return _write(
                "pair.html",
                out,
                timeline=_template_values(timeline, figure),
                scenario=timeline.context.scenario,
            )
        save(figure, out)
    return out


def _template_values(timeline: PairTimeline, figure: Figure) -> dict[str, Any]:
    return {
        "pair": timeline.pair,
        "status": timeline.status,
        "headline": pair_text.headline(timeline),
        "explanation": pair_text.explanation(timeline),
        "events": pair_text.events(timeline),
        "diagram": Markup(inline(figure)),
    }


def _waits(run: RunResults) -> dict[str, Any]:
    """The summary's waits are of the measurement window. These say what that leaves out."""
    waited = pl.col("accepted_ms").is_not_null() & pl.col("wait_ms").is_not_null()
    inside = pl.col("submitted_ms").is_between(*run.window_ms, closed="left").fill_null(False)
    counts = run.requests.select(
        counted=(waited & inside).sum(),
        outside=(waited & ~inside).sum(),
        refused=(~waited & (pl.col("outcome") == "refused")).sum(),
        untimed=(~waited & (pl.col("outcome") != "refused")).sum(),
    )
    ranks = (charts.percentile("wait_ms", percent).alias(f"p{percent}") for percent in (50, 99, 100))
    return counts.row(0, named=True) | run.requests.filter(waited).select(ranks).row(0, named=True)


def _reasons(run: RunResults) -> list[dict[str, Any]]:
    """Each way in which requests ended without their pairs, and the two sites that it hit most."""
    return (
        run.requests.filter(pl.col("outcome") != "delivered")
        .group_by("outcome", "reason", "src", "dst")
        .len()
        .sort("len", "src", "dst", descending=[True, False, False])
        .group_by("outcome", "reason")
        .agg(pl.first("src", "dst"), most=pl.first("len"), count=pl.sum("len"))
        .sort("count", "outcome", "reason", descending=True)
        .to_dicts()
    )


def _settings(run: RunResults) -> dict[str, dict[str, Any]]:
    sections = ("hardware", "channel", "protocol", "load")
    return {section: msgspec.to_builtins(getattr(run.scenario, section)) for section in sections}


def _number(value: float | None, digits: int = 0) -> str:
    return "-" if value is None else f"{value:,.{digits}f}"


def _ms(value: float | None) -> str:
    return "-" if value is None else f"{_number(value, 0 if value >= 10 else 1)} ms"


def _write(template: str, out: Path, **values: Any) -> Path:
    pages = jinja2.Environment(
        loader=jinja2.PackageLoader("swapchain.report"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    pages.filters.update(n=_number, ms=_ms)
    out.parent.mkdir(parents=True, exist_ok=True)
    out.write_text(pages.get_template(template).render(version=__version__, **values), encoding="utf-8")
    return out
