"""What each fault cost: the pairs of sites that it hit, and how long they then went unserved.

A fault hits two sites if it holds one of them, or a node or link on one of their usual routes, while they
have a request open. They are served again when a pair that was begun after the fault's start is delivered: an
older one may get through before the fault is felt. Time in which all their requests had been delivered
does not count.
"""

from collections.abc import Sequence
from functools import cache
from typing import Any, Final

import numpy as np
import polars as pl

from swapchain.audit.rows import RECORD, Rows, join, pick
from swapchain.audit.traces import read_chunks
from swapchain.formats import records
from swapchain.report.fault_intervals import FaultInterval
from swapchain.report.frames import percentile
from swapchain.report.results import RunResults
from swapchain.report.site_pairs import with_sites
from swapchain.report.tallies import collected

USUAL_PAIRS: Final = 5  # the routes of two sites' last so many pairs are their usual ones
_LOOK_BACK_MS: Final = 10_000  # for them, in a large run
_PERMANENT: Final = ("too_far", "no_route", "low_fidelity")  # refusals that no fault causes
_SCHEMA: Final = {
    "fault": pl.Int64,
    "kind": pl.String,
    "targets": pl.String,
    "from_ms": pl.Float64,
    "until_ms": pl.Float64,
    "site_pairs_hit": pl.Int64,
    "served_again_p50_ms": pl.Float64,
    "served_again_max_ms": pl.Float64,
    "never_served_again": pl.Int64,
    "requests_not_delivered": pl.Int64,
    "pairs_void": pl.Int64,
}


def fault_cost_frame(run: RunResults, faults: Sequence[FaultInterval]) -> pl.DataFrame:
    """A fault's costs are null if a trace that would show whom it hit is missing or was dropped, or a ledger is."""
    names, dropped_until = [node.name for node in run.scenario.nodes], run.summary.audited_live_until_ms or 0
    known = [interval.start_ms for interval in faults if interval.start_ms >= dropped_until]
    costs = _Costs(run, min(known) - _LOOK_BACK_MS if run.large else 0) if known else None
    rows = [
        {
            "fault": number,
            "kind": interval.kind,
            "targets": interval.targets(names, most=None),
            "from_ms": interval.start_ms,
            "until_ms": interval.stop_ms if interval.stop_ms <= run.end_ms else None,
            **(costs.of(interval) if costs and interval.start_ms >= dropped_until else {}),
        }
        for number, interval in enumerate(faults, 1)
    ]
    return pl.DataFrame(rows, _SCHEMA)


class _Costs:
    def __init__(self, run: RunResults, since_ms: float) -> None:
        self._run = run
        self._loads = cache(self._read_loads)
        recent = collected(run.scan_requests().filter(pl.col("ended_ms").fill_null(np.inf) >= since_ms))
        requests = with_sites(recent).filter(~pl.col("reason").is_in(_PERMANENT).fill_null(False))
        self._sites = requests.select("a", "b").unique().with_row_index("sites")
        pairs = (
            with_sites(
                collected(run.scan_pairs().filter(pl.col("expiry_ms").fill_null(np.inf) >= since_ms)),
                "a",
                "b",
            )
            .join(self._sites, on=["a", "b"])
            .with_columns(begun_ms=pl.min_horizontal("loaded_a_ms", "loaded_b_ms"))
        )
        self._voids = pairs.filter(status="void").select("sites", "begun_ms", "expiry_ms")
        self._delivered = (
            pairs.filter(status="delivered")
            .select("sites", "pair", "begun_ms", "delivered_ms")
            .drop_nulls("begun_ms")
            .sort("begun_ms")
            .with_columns(
                first_ms=pl.min("begun_ms").over("sites"),
                usual_until_ms=pl.col("begun_ms").shift(-USUAL_PAIRS, fill_value=np.inf).over("sites"),
            )
        )
        self._requests = (
            requests.join(self._sites, on=["a", "b"])
            .select(
                "sites",
                "submitted_ms",
                pl.col("ended_ms").fill_null(run.end_ms),
                lost=pl.col("outcome") != "delivered",
            )
            .drop_nulls("submitted_ms")
            .sort("submitted_ms")
        )

    def of(self, interval: FaultInterval) -> dict[str, Any]:
        event, start = interval.event, interval.start_ms
        traced = {a for a, _ in event.links} or set(event.nodes)
        summary = self._run.summary
        ledgers_lost = summary.pairs_delivered < summary.delivered
        if ledgers_lost or not all(self._run.folder.trace(node).exists() for node in traced):
            return {}
        theirs = self._requests.filter(
            pl.col("ended_ms") >= start, pl.col("sites").is_in(self._exposed(interval).implode())
        )
        again = (
            self._delivered.filter(
                pl.col("begun_ms") >= start, pl.col("sites").is_in(theirs["sites"].unique().implode())
            )
            .group_by("sites")
            .agg(again_ms=pl.min("delivered_ms"))
        )
        opened = pl.col("submitted_ms").clip(start, pl.col("again_ms"))
        closed = pl.when("lost").then("again_ms").otherwise(pl.min_horizontal("ended_ms", "again_ms"))
        # The length of the union of the requests' spans, which are in order of their starts.
        waited = (closed - pl.max_horizontal(opened, closed.cum_max().shift())).fill_nan(0).clip(0).sum()
        hit = (
            theirs.join(again, on="sites", how="left", maintain_order="left")
            .with_columns(pl.col("again_ms").fill_null(np.inf))
            .filter(pl.col("submitted_ms") <= pl.col("again_ms").clip(interval.stop_ms))
            .group_by("sites")
            .agg(pl.min("submitted_ms"), pl.sum("lost"), took_ms=waited)
            .filter(pl.col("submitted_ms") <= interval.stop_ms)
        )
        voids = self._voids.filter(
            pl.col("sites").is_in(hit["sites"].implode()),
            pl.col("begun_ms") <= interval.stop_ms,
            pl.col("expiry_ms") >= start,
        )
        return hit.select(
            site_pairs_hit=pl.len(),
            served_again_p50_ms=percentile("took_ms", 50).replace(np.inf, None),
            served_again_max_ms=pl.max("took_ms").replace(np.inf, None),
            never_served_again=pl.col("took_ms").is_infinite().sum(),
            requests_not_delivered=pl.sum("lost"),
            pairs_void=voids.height,
        ).row(0, named=True)

    def _exposed(self, interval: FaultInterval) -> pl.Series:
        """The pairs of sites that include a target, or whose usual routes do."""
        event, start, begun = interval.event, interval.start_ms, pl.col("begun_ms")
        before = self._delivered.filter(begun < start, pl.col("usual_until_ms") >= start)
        # Sites that had no pair yet show their usual routes once the fault is over.
        after = self._delivered.filter(pl.col("first_ms") >= start, begun >= interval.stop_ms)
        usual = pl.concat([before, after.group_by("sites").head(USUAL_PAIRS)])
        if event.links:
            through = [self._loads(a)["id"][self._loads(a)["b"] == b] for a, b in event.links]
            names = []
        else:
            through = [self._loads(node)["id"] for node in event.nodes]
            names = [self._run.scenario.nodes[node].name for node in event.nodes]
        crossed = usual.filter(pl.col("pair").is_in(pl.Series(np.concatenate([[0], *through])).implode()))
        own = self._sites.filter(pl.col("a").is_in(names) | pl.col("b").is_in(names))
        return pl.concat([crossed["sites"], own["sites"]]).unique()

    def _read_loads(self, node: int) -> Rows:
        """The chain, as `id`, and the neighbour, as `b`, of each try that the node loaded and that could succeed."""
        chunks = (chunk for _, chunk in read_chunks(self._run.folder.trace(node)))
        loads = (pick(chunk, (chunk["kind"] == records.LOAD) & (chunk["flags"] & 1 > 0)) for chunk in chunks)
        return join([np.zeros(0, RECORD), *loads])[["id", "b"]].astype([("id", "<i8"), ("b", "<u2")])
