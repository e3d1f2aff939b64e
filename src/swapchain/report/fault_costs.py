"""What each fault cost: the pairs of sites that it hit, and how long they then went unserved.

A fault hits two sites if it holds one of them, or a node or link on one of their usual routes, while they
have a request open. They are served again when a pair that was begun after the fault's start is delivered: an
older one may get through before the fault is felt. Time in which all their requests had been delivered
does not count.

A void pair counts under one fault at most, so that the column adds up.
"""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from itertools import groupby, pairwise
from typing import Any, Final

import numpy as np
import polars as pl

from swapchain.formats.entries import DELIVERED as ALL_DELIVERED
from swapchain.formats.entries import ID_NODES, PERMANENT
from swapchain.report.fault_intervals import FaultInterval
from swapchain.report.frames import DELIVERED, VOID, in_ms, percentile
from swapchain.report.results import RunResults
from swapchain.report.site_pairs import site_names
from swapchain.report.tallies import collected

USUAL_PAIRS: Final = 5  # the routes of two sites' last so many pairs are their usual ones
_NEAR_MS: Final = 10_000  # how far from a fault a large run's rows are read at first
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
    "served_last_a": pl.String,
    "served_last_b": pl.String,
    "later_faults_spanned": pl.Int64,
    "within_fault": pl.Int64,
}


def fault_cost_frame(
    run: RunResults, faults: Sequence[FaultInterval], most: int | None = None
) -> pl.DataFrame:
    """A fault's costs are null if a trace that would show whom it hit is missing, or a ledger or a table is."""
    names, starts = [node.name for node in run.scenario.nodes], [interval.start_ms for interval in faults]
    faults = faults[:most]
    known = {number: interval for number, interval in enumerate(faults, 1) if _is_known(run, interval)}
    costs = dict(zip(known, _costs(run, list(known.values())), strict=True)) if known else {}
    _share_out_voids(list(costs.values()))
    for number, cost in costs.items():
        cost |= _outage(number, known, costs)
        if cost["last_sites"] is not None:
            last = site_names(run.scenario, *divmod(cost["last_sites"], ID_NODES))
            cost["served_last_a"], cost["served_last_b"] = last
            cost["later_faults_spanned"] = max(bisect_left(starts, cost["last_again_ms"]) - number, 0)
    rows = [
        {
            "fault": number,
            "kind": interval.kind,
            "targets": interval.targets(names, most=None),
            "from_ms": interval.start_ms,
            "until_ms": interval.stop_ms if interval.stop_ms <= run.end_ms else None,
            **costs.get(number, {}),
        }
        for number, interval in enumerate(faults, 1)
    ]
    return pl.DataFrame(rows, _SCHEMA)


def _outage(
    number: int, faults: dict[int, FaultInterval], costs: dict[int, dict[str, Any]]
) -> dict[str, Any]:
    """Sites that an earlier fault still kept unserved are charged to that one alone, if it outlasted this one."""
    own, hit = faults[number], costs[number]["hit"]
    figures: dict[str, Any] = {"site_pairs_hit": hit.height}
    for earlier, outer in faults.items():
        if earlier < number and outer.stop_ms > own.stop_ms:
            unserved = costs[earlier]["hit"].filter(
                pl.col("again_ms") > own.start_ms, pl.col("submitted_ms") < own.start_ms
            )
            if (
                rest := hit.join(unserved, on="sites", how="anti", maintain_order="left")
            ).height < hit.height:
                hit, figures["within_fault"] = rest, earlier
    figures |= hit.select(
        served_again_p50_ms=percentile("took_ms", 50).replace(np.inf, None),
        served_again_max_ms=pl.max("took_ms").replace(np.inf, None),
        never_served_again=pl.col("took_ms").is_infinite().sum(),
        requests_not_delivered=pl.sum("lost"),
        last_sites=pl.last("sites"),
        last_again_ms=pl.last("again_ms"),
    ).row(0, named=True)
    return figures


def _share_out_voids(costs: list[dict[str, Any]]) -> None:
    """Each goes to the first crash of one of its ends, as `why_void` would have it, or else to the first fault.

    A crash cannot have voided a pair whose lease had already ended with one end open.
    """
    counted: set[int] = set()
    for which in ("voids_of_the_dead", "voids"):
        for cost in costs:
            new = set(cost[which]) - counted
            cost["pairs_void"] = cost.get("pairs_void", 0) + len(new)
            counted |= new


def _is_known(run: RunResults, interval: FaultInterval) -> bool:
    event, summary = interval.event, run.summary
    traced = {a for a, _ in event.links} or set(event.nodes)
    untraced = {
        at for at, node in enumerate(run.scenario.nodes) if node.endpoint and node.name in summary.trace_gaps
    }
    return not run.missing.keys() & {"ledgers", "rows", "crossings"} and all(
        run.evidence.covers(node, interval.start_ms, interval.start_ms) for node in traced | untraced
    )


def _costs(run: RunResults, faults: list[FaultInterval]) -> Iterator[dict[str, Any]]:
    """A large run is read a stretch at a time, and further on only for sites that have not been served again."""
    if not run.large:
        yield from map(_Costs(run, faults, -np.inf, np.inf, 0).of, faults)
        return
    waited = run.tally.select(pl.max("wait_ms").fill_null(0)).item()
    longest_ms = run.end_ms if run.summary.unsettled else 1.01 * waited  # the tally's waits are rounded
    earlier, read_until = run.rows("pairs").clear().collect(), 0.0
    for _, group in groupby(faults, lambda interval: interval.start_ms // (6 * _NEAR_MS)):
        some = list(group)
        since, ahead = min(interval.start_ms for interval in some) - _NEAR_MS, _NEAR_MS
        earlier, read_until = _last_pairs(run, earlier, read_until, since), since
        found: dict[int, dict[str, Any]] = {}
        left = dict(enumerate(some))
        while left:
            until = max(interval.stop_ms for interval in left.values()) + ahead
            costs = _Costs(run, list(left.values()), since, until, longest_ms, earlier)
            found |= {place: costs.of(interval) for place, interval in left.items()}
            left = {
                n: each
                for n, each in left.items()
                if found[n]["hit"]["took_ms"].is_infinite().any() and until < run.end_ms
            }
            ahead *= 8
        yield from found.values()


def _last_pairs(run: RunResults, earlier: pl.DataFrame, since_ms: float, until_ms: float) -> pl.DataFrame:
    """Those that show each two sites' usual routes at `until_ms`. The `earlier` ones did so at `since_ms`."""
    last = pl.min_horizontal("loaded_a", "loaded_b").rank("ordinal", descending=True) <= USUAL_PAIRS
    for start, stop in pairwise([*np.arange(since_ms, until_ms, 6 * _NEAR_MS), until_ms]):
        made = _made_within("chain", start, stop) & ~_made_within("chain", stop, np.inf)
        rows = pl.concat([earlier.lazy(), run.rows("pairs").filter(made, DELIVERED)])
        earlier = collected(rows.filter(last.over(_sites("ends_a", "ends_b"))))
    return earlier


def _made_within(identity: str, since_ms: float, until_ms: float) -> pl.Expr:
    """As a range of identities, so that most files stay unread."""
    first, last = (int(np.clip(1000 * ms, 0, 1 << 46)) * ID_NODES for ms in (since_ms, until_ms))
    return pl.col(identity).is_between(first, last)


def _sites(one: str, other: str) -> pl.Expr:
    """One number for two sites."""
    low, high = pl.min_horizontal(one, other), pl.max_horizontal(one, other)
    return (low.cast(pl.Int64) * ID_NODES + high).alias("sites")


def _include(nodes: Sequence[int]) -> pl.Expr:
    return (pl.col("sites") // ID_NODES).is_in(nodes) | (pl.col("sites") % ID_NODES).is_in(nodes)


def _at_target(interval: FaultInterval) -> pl.Expr:
    """Of crossings."""
    node, event = pl.col("node").cast(pl.Int64), interval.event
    if event.links:
        return (node * ID_NODES + pl.col("peer")).is_in([a * ID_NODES + b for a, b in event.links])
    return node.is_in(event.nodes)


def _in_ms(*columns: str) -> list[pl.Expr]:
    return [in_ms(pl.col(column)).alias(f"{column}_ms") for column in columns]


class _Costs:
    """It holds what happened in that time to the sites that these faults may have hit, and their `earlier` pairs."""

    def __init__(
        self,
        run: RunResults,
        faults: list[FaultInterval],
        since_ms: float,
        until_ms: float,
        longest_ms: float,
        earlier: pl.DataFrame | None = None,
    ) -> None:
        in_time = _made_within("chain", since_ms, until_ms)
        rows, crossings = run.rows("pairs").filter(in_time), run.rows("crossings")
        if earlier is not None:
            rows, in_time = (
                pl.concat([earlier.lazy(), rows]),
                in_time | pl.col("chain").is_in(earlier["chain"].implode()),
            )
        # Earlier releases kept no routes, but each pair's own crossings near a fault.
        at_targets = crossings.filter(
            (pl.col("chain") == 0) | pl.col("route").is_null(), pl.any_horizontal(map(_at_target, faults))
        )
        key = pl.coalesce("route", "chain").alias("key")
        self._crossings = collected(at_targets.select(key, "node", "peer").unique())
        self._routes = collected(
            crossings.filter(
                in_time, pl.col("chain") != 0, key.is_in(self._crossings["key"].implode())
            ).select("chain", key)
        )
        rows = rows.with_columns(_sites("ends_a", "ends_b"))
        crossed = rows.filter(pl.col("chain").is_in(self._routes["chain"].implode())).select("sites")
        near = pl.col("sites").is_in(collected(crossed.unique())["sites"].implode()) | _include(
            [node for interval in faults if not interval.event.links for node in interval.event.nodes]
        )
        pairs = collected(
            rows.filter(near, ~(in_ms(pl.col("delivered")) > until_ms).fill_null(False)).select(
                "sites",
                *_in_ms("delivered"),
                settled_ms=in_ms(pl.max_horizontal("expiry", "voided")),
                decided_ms=pl.when("one_sided").then(in_ms(pl.col("expiry"))).otherwise(np.inf),
                pair="chain",
                begun_ms=in_ms(pl.min_horizontal("loaded_a", "loaded_b")),
                is_delivered=DELIVERED,
                is_void=VOID,
            )
        )
        planned_ms = in_ms(pl.col("pair") // ID_NODES)  # for one that no end opened or measured
        self._voids = pairs.filter("is_void").select(
            "sites", "pair", "settled_ms", "decided_ms", begun_ms=pl.coalesce("begun_ms", planned_ms)
        )
        self._delivered = (
            pairs.filter("is_delivered")
            .select("sites", "pair", "begun_ms", "delivered_ms")
            .drop_nulls("begun_ms")
            .sort("begun_ms")
            .with_columns(
                first_ms=pl.min("begun_ms").over("sites"),
                usual_until_ms=pl.col("begun_ms").shift(-USUAL_PAIRS, fill_value=np.inf).over("sites"),
            )
        )
        requests = run.rows("requests").filter(_made_within("id", since_ms - longest_ms, until_ms))
        self._requests = collected(
            requests.with_columns(_sites("src", "dst"))
            .filter(near, ~pl.col("reason").is_in(PERMANENT))  # no fault causes such a refusal
            .select("sites", *_in_ms("submitted", "ended"), lost=pl.col("outcome") != ALL_DELIVERED)
            .with_columns(pl.col("ended_ms").fill_null(run.end_ms))
            .filter(pl.col("ended_ms") >= since_ms)
            .drop_nulls("submitted_ms")
        ).sort("submitted_ms")

    def of(self, interval: FaultInterval) -> dict[str, Any]:
        start = interval.start_ms
        theirs = self._requests.filter(pl.col("ended_ms") >= start, self._exposed(interval))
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
            .agg(pl.min("submitted_ms", "again_ms"), pl.sum("lost"), took_ms=waited)
            .filter(pl.col("submitted_ms") <= interval.stop_ms)
            .sort("took_ms", "lost", "sites")
        )
        voids = self._voids.filter(
            pl.col("sites").is_in(hit["sites"].implode()),
            pl.col("begun_ms") <= interval.stop_ms,
            pl.col("settled_ms") >= start,
        )
        of_the_dead = voids.filter(
            _include(interval.event.nodes if interval.is_deadly else ()), pl.col("decided_ms") >= start
        )
        return {"voids": voids["pair"], "voids_of_the_dead": of_the_dead["pair"], "hit": hit}

    def _exposed(self, interval: FaultInterval) -> pl.Expr:
        """The pairs of sites that include a target, or whose usual routes do."""
        event, start, begun = interval.event, interval.start_ms, pl.col("begun_ms")
        before = self._delivered.filter(begun < start, pl.col("usual_until_ms") >= start)
        # Sites that had no pair yet show their usual routes once the fault is over.
        after = self._delivered.filter(pl.col("first_ms") >= start, begun >= interval.stop_ms)
        usual = pl.concat([before, after.group_by("sites").head(USUAL_PAIRS)])
        routes = self._crossings.filter(_at_target(interval))["key"]
        through = self._routes.filter(pl.col("key").is_in(routes.implode()))["chain"]
        crossed = usual.filter(pl.col("pair").is_in(through.implode()))["sites"].unique()
        return pl.col("sites").is_in(crossed.implode()) | _include(() if event.links else event.nodes)
