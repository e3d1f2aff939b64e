"""How well each pair of sites was served."""

from typing import Final

import polars as pl

from swapchain.audit.rows import REASONS, REFUSED
from swapchain.formats.entries import PERMANENT
from swapchain.formats.scenario_model import Scenario
from swapchain.report.frames import OUTCOME_NAMES, label, node_name
from swapchain.report.tallies import counted_percentile, wait_figures

WINDOW: Final = (
    "window_"  # before the columns that count only the requests submitted in the measurement window
)


def with_sites(frame: pl.DataFrame, one: str = "src", other: str = "dst") -> pl.DataFrame:
    """With the two sites as `a` and `b`, in order of number, whichever of them asked."""
    return frame.with_columns(a=pl.min_horizontal(one, other), b=pl.max_horizontal(one, other))


def site_names(scenario: Scenario, *sites: int) -> tuple[str, ...]:
    """As `a` and `b`."""
    return tuple(scenario.nodes[site].name for site in sorted(sites))


def shut_out(scenario: Scenario) -> pl.Expr:
    """Sites whose clients wanted pairs in the window, and never asked in it: they had been refused for good."""
    wanting = [
        "\n".join(site_names(scenario, row.ask.src, row.ask.dst))
        for row in scenario.demand
        if row.clients and row.span_ms(scenario.duration_ms)[1] > scenario.warmup_ms
    ]
    silent = pl.col(f"{WINDOW}submitted").fill_null(0) == 0
    wanted = pl.concat_str("a", "b", separator="\n").is_in(wanting)
    return wanted & silent & pl.col("reason").cast(pl.String).is_in([REASONS[each] for each in PERMANENT])


def site_pair_frame(tally: pl.DataFrame, scenario: Scenario) -> pl.DataFrame:
    """The worst served come first: by the share delivered, and then by the p99 wait.

    Only requests of the measurement window rank them. Sites that made none come last, unless they were `shut_out`.
    """
    tally, sites, count = tally.sort("wait_ms"), ("a", "b"), pl.col("count")
    outcomes = ("delivered", "refused", "expired", "failed", "unsettled")
    figures = [
        count.sum().alias("submitted"),
        *(count.filter(outcome=OUTCOME_NAMES.index(name)).sum().alias(name) for name in outcomes),
        *wait_figures(50, 99),
        pl.sum("pairs").alias("pairs_delivered"),
    ]
    in_window = tally.filter("inside").group_by(sites).agg(figures)
    in_window = in_window.select(*sites, pl.exclude(sites).name.prefix(WINDOW))
    routes = tally.filter(pl.col("hops") > 0).group_by(*sites, "hops").agg(count.sum()).sort("hops")
    refusals = (
        tally.filter(pl.col("reason") > 0, outcome=REFUSED)
        .group_by(*sites, reason=label(REASONS, "reason"))
        .agg(count.sum())
        .sort("count", "reason", descending=[True, False])
    )
    ranks = [
        rank
        for of in (WINDOW, "")
        for rank in (pl.col(f"{of}delivered") / pl.col(f"{of}submitted"), -pl.col(f"{of}wait_p99_ms"))
    ]
    return (
        tally.group_by(sites)
        .agg(figures)
        .join(routes.group_by(sites).agg(counted_percentile("hops", 50).cast(pl.Int64)), on=sites, how="left")
        .join(refusals.group_by(sites).agg(pl.first("reason")), on=sites, how="left")
        .join(in_window, on=sites, how="left")
        .with_columns(a=node_name(scenario, "a"), b=node_name(scenario, "b"))
        .select(*(first := (*sites, "hops", "submitted", *outcomes, "reason")), pl.exclude(first))
        .sort(~shut_out(scenario), *ranks, "a", "b", nulls_last=True)
        .with_columns(
            pl.col(WINDOW + name).fill_null(0) for name in ("submitted", *outcomes, "pairs_delivered")
        )
    )
