"""Counts rows by group and value in one pass over a run's files, so that no chart needs all the rows in memory.

A tally has a row for each different value in each group, and its `count`.
"""

from collections.abc import Iterable
from typing import Final

import polars as pl

from swapchain.formats.entries import DELIVERED, EXPIRED
from swapchain.report.frames import in_ms

_BITS: Final = 8  # that a large run's waits keep, which is to within 0.4%


def collected(rows: pl.LazyFrame) -> pl.DataFrame:
    return rows.collect(engine="streaming")


def within(column: str, window_ms: tuple[float, float]) -> pl.Expr:
    start, stop = (round(1000 * ms) for ms in window_ms)
    return pl.col(column).is_between(start, stop, closed="left")


def tally_requests(batches: Iterable[pl.LazyFrame], rounded: bool, *keys: pl.Expr) -> pl.DataFrame:
    """Also by `outcome` and by `wait_ms`, which is null unless the request was accepted and its wait is known.

    With many groups, Polars keeps most of the rows that it is given at once. So it gets a batch at a time.
    """
    exact, wait = pl.when(pl.col("accepted").is_not_null()).then("wait"), pl.col("wait")
    if rounded:
        unit = pl.lit(2, pl.Int64) ** (64 - _BITS - wait.bitwise_leading_zeros().clip(0, 64 - _BITS))
        wait = (wait + unit // 2) // unit * unit
    sums, tallies = ("pairs", "total", "count"), list[pl.DataFrame]()

    def merged() -> pl.DataFrame:
        return pl.concat(tallies).group_by(pl.exclude(sums)).sum() if tallies[1:] else tallies[0]

    for rows in batches:
        rows = rows.with_columns(wait=exact).select(*keys, "outcome", "pairs", total="wait", wait=wait)
        counted = rows.group_by(pl.exclude(sums)).agg(pl.sum("pairs", "total"), count=pl.len().cast(pl.Int64))
        tallies.append(collected(counted))
        if sum(map(len, tallies)) > 3 * len(tallies[0]):
            tallies = [merged()]
    return merged().with_columns(wait_ms=in_ms(pl.col("wait")))


def counted_percentile(column: str, percent: int) -> pl.Expr:
    """By nearest rank, as in the summary. The tally must be sorted by the column."""
    counts = pl.col("count") * pl.col(column).is_not_null()
    return pl.col(column).filter((counts > 0) & (100 * counts.cum_sum() >= percent * counts.sum())).first()


def wait_figures(*percents: int) -> list[pl.Expr]:
    """Of a tally of requests that is sorted by wait, as in the summary."""
    counts, expired = pl.col("count") * pl.col("wait_ms").is_not_null(), pl.col("outcome") == EXPIRED
    cut_short = (pl.col("outcome") != DELIVERED) & (counts > 0)
    figures = [
        (pl.sum("total") / 1000 / counts.sum()).fill_nan(None).alias("wait_mean_ms"),
        cut_short.any().alias("wait_mean_at_least"),
        ((counts * expired).sum() / counts.sum()).fill_nan(None).alias("expired_share"),
    ]
    for percent in percents:
        wait = counted_percentile("wait_ms", percent)
        at_least = (wait >= pl.col("wait_ms").filter(cut_short).min()).fill_null(False)
        figures += [wait.alias(f"wait_p{percent}_ms"), at_least.alias(f"wait_p{percent}_at_least")]
    return figures
