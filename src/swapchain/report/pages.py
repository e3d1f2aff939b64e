"""Fills in two pages: a run's report, and one pair's diagram."""

import shlex
from functools import partial
from pathlib import Path
from typing import Any, Final

import polars as pl

from swapchain.audit.rows import REASONS, REFUSED
from swapchain.errors import BadInput
from swapchain.formats.entries import DELIVERED
from swapchain.formats.routes import ROUTES_FROM_FORMAT
from swapchain.report import charts, netmap, pair_text, select_pairs
from swapchain.report.chart_tables import hops_table, time_table
from swapchain.report.differences import settings_used, unplanned_faults
from swapchain.report.evidence import Evidence
from swapchain.report.fault_costs import USUAL_PAIRS, fault_cost_frame
from swapchain.report.fault_intervals import fault_intervals
from swapchain.report.figures import FORMATS, save
from swapchain.report.frames import OUTCOME_NAMES, label, node_name
from swapchain.report.layout import positions
from swapchain.report.page_writer import PageWriter, drawing
from swapchain.report.pair_timeline import PairTimeline
from swapchain.report.repeating import how_to_repeat
from swapchain.report.results import RunResults
from swapchain.report.spacetime import spacetime, stroke_table
from swapchain.report.tallies import wait_figures
from swapchain.report.void_reason import void_reasons
from swapchain.report.worst_served import worst_served

_VOIDS_DRAWN: Final = 3
_MOST_LISTED: Final = 200  # faults, circuits' routes, and void pairs


def write_report(run: RunResults, out: Path, figure_format: str | None = None) -> Path:
    page = PageWriter(out, figure_format)
    summary, context = run.summary, run.evidence
    with drawing(context.names, figure_format):
        return page.write(
            "report.html",
            run=run,
            s=summary,
            names=context.names,
            folder=shlex.quote(run.given),
            **how_to_repeat(run),
            unplanned=unplanned_faults(run),
            waits=_waits(run),
            **worst_served(run),
            site_pairs=page.csv("site-pairs", run.site_pairs),
            **_bottleneck(page, run, context),
            **_circuits(page, run, context),
            **_over_time(page, run, context),
            hops=page.chart("hops", table := hops_table(run), partial(charts.by_hops, table)),
            reasons=_reasons(run),
            **_single_pairs(page, run, context),
            settings=settings_used(run),
            made_by=context.header.version,
        )


def write_pair(timeline: PairTimeline, out: Path) -> Path:
    suffix = out.suffix[1:].lower()
    if suffix not in ("html", *FORMATS):
        raise BadInput(f"{out}: the name must end in .html, .svg, .pdf or .png")
    with drawing([timeline.context.names[node] for node in timeline.route], suffix):
        if suffix == "html":
            page = PageWriter(out)
            return page.write("pair.html", timeline=_pair(page, timeline), scenario=timeline.context.scenario)
        save(spacetime(timeline), out)
    return out


def _bottleneck(page: PageWriter, run: RunResults, context: Evidence) -> dict[str, Any]:
    points, own_positions = positions(run.scenario)
    stopped = {node for event in context.faults if not event.links for node in event.nodes}
    nodes = run.nodes.with_columns(
        x=points[:, 0], y=points[:, 1], faulted=pl.int_range(pl.len()).is_in(list(stopped))
    )
    draw = partial(netmap.network_map, nodes, run.scenario.links)
    return {
        "map": page.chart("map", run.flagged("map", nodes), draw, partial(netmap.with_tooltips, nodes=nodes)),
        "own_positions": own_positions,
        "busiest": {
            word: (netmap.busiest(nodes, role).to_dicts(), netmap.of_role(nodes, role)["memory_use"].median())
            for word, role in (("relay", "relay"), ("site", "endpoint"))
        },
    }


def _circuits(page: PageWriter, run: RunResults, context: Evidence) -> dict[str, Any]:
    circuits, header = run.routes.filter("circuit").drop("circuit"), context.header
    return {
        "circuits": circuits.head(_MOST_LISTED).to_dicts(),
        "circuit_rows": circuits.height,
        "circuit_routes": circuits["route"].n_unique(),
        "circuit_pairs": circuits["pairs_made"].sum(),
        "route_count": run.routes["route"].n_unique(),
        "routes_recorded": header.oldest >= ROUTES_FROM_FORMAT,
        "circuits_csv": page.csv("circuits", circuits.with_columns(pl.col("route").list.join(" - "))),
    }


def _over_time(page: PageWriter, run: RunResults, context: Evidence) -> dict[str, Any]:
    faults, table = fault_intervals(context.faults), time_table(run)
    costs = run.flagged("faults", fault_cost_frame(run, faults, _MOST_LISTED))
    return {
        "time": page.chart("time", table, partial(charts.over_time, table, run.window_ms, faults)),
        "bin_ms": table["to_ms"][0],
        "faults": faults,
        "costs": costs.to_dicts(),
        "voids_of_faults": costs["pairs_void"].sum(),
        "costs_csv": page.csv("faults", costs) if faults else None,
        "usual_pairs": USUAL_PAIRS,
    }


def _single_pairs(page: PageWriter, run: RunResults, context: Evidence) -> dict[str, Any]:
    pairs = select_pairs.candidates(run)
    timelines = select_pairs.examples(run, pairs, _VOIDS_DRAWN)
    voids = select_pairs.voids(pairs)
    listed = voids.head(_MOST_LISTED)
    return {
        "timelines": [_pair(page, timeline) for timeline in timelines],
        "void_count": voids.height,
        "voids": listed.with_columns(
            why=pl.Series(void_reasons(context, listed), dtype=pl.String)
        ).to_dicts(),
    }


def _pair(page: PageWriter, timeline: PairTimeline) -> dict[str, Any]:
    return {
        "pair": timeline.pair,
        "status": timeline.status,
        "headline": pair_text.headline(timeline),
        "explanation": pair_text.explanation(timeline),
        "events": pair_text.events(timeline),
        "diagram": page.chart(f"pair-{timeline.pair}", stroke_table(timeline), partial(spacetime, timeline)),
    }


def _waits(run: RunResults) -> dict[str, Any]:
    """The summary's waits are of the measurement window. These say what that leaves out."""
    waited, refused, count = pl.col("wait_ms").is_not_null(), pl.col("outcome") == REFUSED, pl.col("count")
    counted = count.filter(waited, "inside").sum()
    return (
        run.tally.sort("wait_ms")
        .select(
            *wait_figures(50, 99, 100),
            counted=counted,
            outside=count.filter(waited).sum() - counted,
            refused=count.filter(~waited & refused).sum(),
            untimed=count.filter(~waited & ~refused).sum(),
        )
        .row(0, named=True)
    )


def _reasons(run: RunResults) -> list[dict[str, Any]]:
    """Each way in which requests ended without their pairs, and the two sites that it hit most."""
    return (
        run.tally.filter(pl.col("outcome") != DELIVERED)
        .group_by(
            outcome=label(OUTCOME_NAMES, "outcome"),
            reason=label(REASONS, "reason"),
            src=node_name(run.scenario, "src"),
            dst=node_name(run.scenario, "dst"),
        )
        .agg(len=pl.sum("count"))
        .sort("len", "src", "dst", descending=[True, False, False])
        .group_by("outcome", "reason")
        .agg(pl.first("src", "dst"), most=pl.first("len"), count=pl.sum("len"))
        .sort("count", "outcome", "reason", descending=True)
        .to_dicts()
    )
