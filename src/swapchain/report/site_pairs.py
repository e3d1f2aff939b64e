"""How well each pair of sites was served."""

import polars as pl

from swapchain.report.frames import percentile, wait_figures


def with_sites(frame: pl.DataFrame, one: str = "src", other: str = "dst") -> pl.DataFrame:
    """With the two sites as `a` and `b`, in order of name, whichever of them asked."""
    return frame.with_columns(a=pl.min_horizontal(one, other), b=pl.max_horizontal(one, other))


def site_pair_frame(requests: pl.DataFrame) -> pl.DataFrame:
    """Over the whole run. The worst served come first: by the share delivered, and then by the p99 wait."""
    outcomes = ("delivered", "refused", "expired", "failed", "unsettled")
    return (
        with_sites(requests)
        .group_by("a", "b")
        .agg(
            percentile("hops", 50),
            pl.len().alias("submitted"),
            *((pl.col("outcome") == outcome).sum().alias(outcome) for outcome in outcomes),
            pl.col("reason").filter(outcome="refused").drop_nulls().mode().sort().first(),
            *wait_figures(50, 99),
            pl.sum("pairs_delivered"),
        )
        .sort(
            pl.col("delivered") / pl.col("submitted"),
            -pl.col("wait_p99_ms"),
            "a",
            "b",
            nulls_last=True,
        )
    )
