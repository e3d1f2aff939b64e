"""The numbers behind the charts. A chart is drawn from its table, which is also its CSV file."""

from typing import Final

import numpy as np
import polars as pl

from swapchain.formats.entries import DELIVERED, MEASURED
from swapchain.report.frames import OUTCOME_NAMES, label
from swapchain.report.results import RunResults
from swapchain.report.tallies import collected, counted_percentile, tally_requests, wait_figures, within

OUTCOMES: Final = ("delivered", "refused", "expired", "failed")
KINDS: Final = ("keep", "measure")
_SPREAD: Final = (1, 50, 99)


def time_table(run: RunResults) -> pl.DataFrame:
    """Requests ended per second, and waits by time of submission.

    A bin has about 25 requests, so that a line shows the rate and not the noise.
    """
    count, requests = int(np.clip(run.summary.submitted / 25, 10, 200)), run.rows("requests")
    edges = np.linspace(0, run.end_ms, count + 1)
    table = pl.DataFrame({"bin": np.arange(count), "from_ms": edges[:-1], "to_ms": edges[1:]})

    def bin_of(column: str) -> pl.Expr:
        return (pl.col(column) // (1000 * float(edges[1]))).cast(pl.Int64).clip(0, count - 1).alias("bin")

    def per_second(counts: pl.DataFrame) -> pl.Series:
        counts = counts.drop_nulls("bin")
        return pl.Series(
            np.bincount(counts["bin"].to_numpy(), counts["len"].to_numpy(), count) * 1000 / edges[1]
        )

    ended = collected(requests.group_by(bin_of("ended"), "outcome").len())
    table = table.with_columns(
        *(
            per_second(ended.filter(outcome=OUTCOME_NAMES.index(name))).alias(f"{name}_per_sim_s")
            for name in OUTCOMES
        ),
        pairs_per_sim_s=per_second(collected(run.rows("pairs").group_by(bin_of("delivered")).len())),
    )
    waits = (
        tally_requests(run.request_batches(), run.large, bin_of("submitted"))
        .drop_nulls("wait_ms")
        .sort("wait_ms")
    )
    table = table.join(waits.group_by("bin").agg(wait_figures(50, 99)), on="bin", how="left")
    return run.flagged("time", table.sort("bin").drop("bin"))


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
    fidelity = pl.col("fidelity").fill_nan(None)
    pairs = (
        run.rows("pairs")
        .filter(within("delivered", run.window_ms))
        .group_by("hops", fidelity.round(5) if run.large else fidelity, measure=pl.col("grade") == MEASURED)
        .agg(count=pl.len().cast(pl.Int64))
    )
    of_pairs = [
        (pl.sum("count") * 1000 / max(stop - start, 1e-9)).alias("pairs_per_sim_s"),
        *(counted_percentile("fidelity", percent).alias(f"fidelity_p{percent}") for percent in _SPREAD),
    ]
    for tally, figures in (
        (run.window_tally, wait_figures(*_SPREAD)),
        (collected(pairs).sort("fidelity"), of_pairs),
    ):
        groups = tally.group_by(
            pl.col("hops").cast(pl.Int64), kind=label(KINDS, "measure") if by_kind else pl.lit("all")
        )
        table = table.join(groups.agg(figures), on=["hops", "kind"], how="left")
    return run.flagged("hops", table.sort("hops", "kind"))


def waits_table(run: RunResults) -> pl.DataFrame:
    """The percentiles of the waits that the summary counts."""
    tally = run.window_tally
    counts, percents = tally["count"].cum_sum().to_numpy(), np.arange(1, 101 if tally.height else 1)
    places = counts.searchsorted((int(tally["count"].sum()) * percents + 99) // 100)
    table = pl.DataFrame({"percent": percents, "wait_ms": tally["wait_ms"].gather(places)})
    known_below = tally.filter(pl.col("outcome") != DELIVERED)["wait_ms"].min()
    at_least = pl.col("wait_ms") >= (np.inf if known_below is None else known_below)
    return run.flagged("waits", table.with_columns(at_least=at_least))
