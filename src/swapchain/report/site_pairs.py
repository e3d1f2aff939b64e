"""How well each pair of sites was served."""

import polars as pl

from swapchain.audit.rows import REFUSED
from swapchain.formats.entries import REASONS
from swapchain.formats.scenario_model import Scenario
from swapchain.report.frames import OUTCOME_NAMES, label, node_name
from swapchain.report.tallies import counted_percentile, wait_figures


def with_sites(frame: pl.DataFrame, one: str = "src", other: str = "dst") -> pl.DataFrame:
    """With the two sites as `a` and `b`, in order of name or number, whichever of them asked."""
    return frame.with_columns(a=pl.min_horizontal(one, other), b=pl.max_horizontal(one, other))


def site_pair_frame(tally: pl.DataFrame, scenario: Scenario) -> pl.DataFrame:
    """Over the whole run. The worst served come first: by the share delivered, and then by the p99 wait."""
    tally, sites, count = with_sites(tally), ("a", "b"), pl.col("count")
    outcomes = ("delivered", "refused", "expired", "failed", "unsettled")
    routes = tally.filter(pl.col("hops") > 0).group_by(*sites, "hops").agg(count.sum()).sort("hops")
    refusals = (
        tally.filter(pl.col("reason") > 0, outcome=REFUSED)
        .group_by(*sites, reason=label(REASONS, "reason"))
        .agg(count.sum())
        .sort("count", "reason", descending=[True, False])
    )
    return (
        tally.sort("wait_ms")
        .group_by(sites)
        .agg(
            count.sum().alias("submitted"),
            *(count.filter(outcome=OUTCOME_NAMES.index(name)).sum().alias(name) for name in outcomes),
            *wait_figures(50, 99),
            pairs_delivered=pl.sum("pairs"),
        )
        .join(routes.group_by(sites).agg(counted_percentile("hops", 50).cast(pl.Int64)), on=sites, how="left")
        .join(refusals.group_by(sites).agg(pl.first("reason")), on=sites, how="left")
        .with_columns(a=node_name(scenario, "a"), b=node_name(scenario, "b"))
        .pipe(with_sites, "a", "b")
        .select(*(first := (*sites, "hops", "submitted", *outcomes, "reason")), pl.exclude(first))
        .sort(
            pl.col("delivered") / pl.col("submitted"),
            -pl.col("wait_p99_ms"),
            "a",
            "b",
            nulls_last=True,
        )
    )
