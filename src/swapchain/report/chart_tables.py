"""The numbers behind the charts. A chart is drawn from its table, which is also its CSV file."""

from typing import Final

import numpy as np
import polars as pl

from swapchain.report.frames import percentile, wait_figures
from swapchain.report.results import RunResults
from swapchain.report.site_pairs import with_sites

OUTCOMES: Final = ("delivered", "refused", "expired", "failed")
KINDS: Final = ("keep", "measure")
_SPREAD: Final = (1, 50, 99)


def time_table(run: RunResults) -> pl.DataFrame:
    """Requests ended per second, and waits by time of submission.

    A bin has about 25 requests, so that a line shows the rate and not the noise.
    """
    count = int(np.clip(run.requests.height / 25, 10, 200))
    edges = np.linspace(0, run.end_ms, count + 1)
    table = pl.DataFrame({"bin": np.arange(count), "from_ms": edges[:-1], "to_ms": edges[1:]})
    for outcome in OUTCOMES:
        ended = run.requests.filter(outcome=outcome)["ended_ms"].drop_nulls().to_numpy()
        per_second = np.histogram(ended, edges)[0] * 1000 / edges[1]
        table = table.with_columns(pl.Series(f"{outcome}_per_sim_s", per_second))
    pairs = np.histogram(run.pairs["delivered_ms"].drop_nulls().to_numpy(), edges)[0]
    table = table.with_columns(pairs_per_sim_s=pairs * 1000 / edges[1])
    waits = (
        run.requests.drop_nulls(["accepted_ms", "wait_ms"])
        .group_by(bin=(pl.col("submitted_ms") // edges[1]).cast(pl.Int64).clip(0, count - 1))
        .agg(wait_figures(50, 99))
    )
    return table.join(waits, on="bin", how="left").sort("bin").drop("bin")


def hops_table(run: RunResults, by_kind: bool = True) -> pl.DataFrame:
    """Over the measurement window, like the summary's `by_hops`. Without `by_kind`, the kind is `all`."""
    start, stop = run.window_ms
    counts = [
        (int(hops), kind, count)
        for hops, share in run.summary.by_hops.items()
        for kind, count in (
            zip(KINDS, (share.keep_delivered, share.delivered - share.keep_delivered), strict=True)
            if by_kind
            else [("all", share.delivered)]
        )
    ]
    schema = {"hops": pl.Int64, "kind": pl.String, "delivered": pl.Int64}
    table = pl.DataFrame(counts, schema, orient="row").with_columns(
        delivered_per_sim_s=pl.col("delivered") * 1000 / (stop - start)
    )
    waited = (
        with_sites(run.requests)
        .with_columns(pl.col("hops").fill_null(pl.min("hops").over("a", "b")))
        .filter(pl.col("submitted_ms").is_between(start, stop, closed="left"))
    )
    pairs = run.pairs.filter(pl.col("delivered_ms").is_between(start, stop, closed="left")).with_columns(
        kind=pl.when(grade="measured").then(pl.lit("measure")).otherwise(pl.lit("keep"))
    )
    of_pairs = [
        (pl.len() * 1000 / (stop - start)).alias("pairs_per_sim_s"),
        *(percentile("fidelity", percent).alias(f"fidelity_p{percent}") for percent in _SPREAD),
    ]
    for frame, figures in ((waited, wait_figures(*_SPREAD)), (pairs, of_pairs)):
        groups = frame.group_by("hops", kind="kind" if by_kind else pl.lit("all"))
        table = table.join(groups.agg(figures), on=["hops", "kind"], how="left")
    return table.sort("hops", "kind")


def waits_table(run: RunResults) -> pl.DataFrame:
    """The percentiles of the waits that the summary counts."""
    inside = pl.col("submitted_ms").is_between(*run.window_ms, closed="left")
    waited = run.requests.filter(inside).drop_nulls(["accepted_ms", "wait_ms"])
    waits = waited["wait_ms"].sort()
    percents = pl.Series("percent", np.arange(1, 101 if len(waits) else 1))
    table = pl.DataFrame([percents, waits.gather((len(waits) * percents + 99) // 100 - 1)])
    known_below = waited.filter(outcome="expired")["wait_ms"].min()
    return table.with_columns(at_least=pl.col("wait_ms") >= (np.inf if known_below is None else known_below))
