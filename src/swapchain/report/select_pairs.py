"""Selects the pairs of a run to list and to draw."""

from collections.abc import Iterator
from itertools import islice
from typing import Final

import polars as pl

from swapchain.audit.pipeline.waits import MOST_EXACT
from swapchain.errors import BadInput
from swapchain.files.presence import exists
from swapchain.formats.entries import GRADES, ID_NODES, own_identity
from swapchain.report.frames import DELIVERED, VOID, in_ms, pair_frame
from swapchain.report.pair_timeline import PairTimeline
from swapchain.report.results import RunResults
from swapchain.report.tallies import collected
from swapchain.scenario.rules import Choice, NodeName

SORTS: Final = ("void", *GRADES)
LISTED: Final = ("Pair", "Status", "Grade", "Between", "Opened at", "Hops", "Loaded, ms")
_MOST_MISSES: Final = 30  # pairs that are looked for in vain, each of which may have every trace read


def candidates(run: RunResults, between: tuple[str, str] | None = None) -> pl.DataFrame:
    """The pairs with a column `sort`, one of SORTS, and `at_ms`. Those most worth drawing come first.

    These are the one-sided, the longest and, since a long run drops its earlier traces, the latest. Of a large
    run's delivered pairs, it has only the last.
    """
    rows = run.rows("pairs")
    delivered = rows.filter(DELIVERED)
    if between:
        a, b = sorted(
            NodeName(node.name for node in run.scenario.nodes).at("--between", name) for name in between
        )
        rows, delivered = (each.filter(ends_a=a, ends_b=b) for each in (rows, delivered))
    elif run.large:
        last = collected(delivered.select(pl.max("chain"))).item() or 0
        share = MOST_EXACT / max(run.summary.pairs_delivered, 1)
        delivered = delivered.filter(pl.col("chain") > int(last * (1 - share)))  # so most files stay unread
    pairs = collected(pair_frame(run.scenario, pl.concat([rows.filter(VOID), delivered]))).with_columns(
        sort=pl.when(status="void").then("status").otherwise("grade"),
        at_ms=pl.min_horizontal("loaded_a_ms", "loaded_b_ms"),
    )
    begun_ms = pl.coalesce("at_ms", in_ms(pl.col("pair") // ID_NODES))
    traced = [name for node, name in enumerate(run.evidence.names) if exists(run.folder.trace(node))]
    on_file = (begun_ms > (run.summary.audited_live_until_ms or 0)) & pl.any_horizontal(
        pl.col("a", "b").is_in(traced)
    )
    return pairs.with_columns(on_file=on_file).sort(
        "on_file", "one_sided", "hops", "pair", descending=True, nulls_last=True
    )


def drawable(run: RunResults, pairs: pl.DataFrame) -> Iterator[PairTimeline]:
    """Those of some `candidates` that the traces really hold, in order."""
    misses = 0
    for pair, status in pairs.filter("on_file").select("pair", "status").iter_rows():
        if timeline := PairTimeline.find(run.evidence, pair, status):
            yield timeline
        elif (misses := misses + 1) == _MOST_MISSES:
            return


def identity(run: RunResults, word: str, between: tuple[str, str] | None) -> int:
    """The pair that a user means by a number or by one of SORTS."""
    if word.isdecimal() and len(word) < 40:
        return own_identity(word)
    sort = Choice(SORTS).at("PAIR", word)
    found = candidates(run, between).filter(sort=sort)
    if timeline := next(drawable(run, found), None):
        return timeline.pair
    where = " between {} and {}".format(*between) if between else ""
    why = " that can be drawn, since their traces were dropped or are missing" * bool(found.height)
    raise BadInput(f"{run.path}: has no {sort} pair{where}{why}")


def timeline_of(run: RunResults, pair: int) -> PairTimeline:
    """With the status that the pair has in every list."""
    rows = run.rows("pairs").filter(chain=pair if 0 <= pair < 1 << 63 else -1)
    listed: list[str] = collected(pair_frame(run.scenario, rows))["status"].to_list()
    return PairTimeline.read(run.folder, pair, listed[0] if listed else None, run.summary)


def voids(pairs: pl.DataFrame) -> pl.DataFrame:
    """In order of time, but first those that can still be drawn, and of them the one-sided."""
    return pairs.filter(sort="void").sort("on_file", "one_sided", "pair", descending=[True, True, False])


def examples(run: RunResults, pairs: pl.DataFrame, void_count: int) -> list[PairTimeline]:
    """Of `candidates`, void ones between different ends, and then a delivered one of each grade."""
    void = pairs.filter(sort="void").unique(["a", "b"], keep="first", maintain_order=True)
    wanted = [(void, void_count), *((pairs.filter(sort=grade), 1) for grade in GRADES)]
    return [timeline for some, count in wanted for timeline in islice(drawable(run, some), count)]


def listing(pairs: pl.DataFrame, chosen: list[PairTimeline]) -> list[tuple[str, ...]]:
    """Rows of text under the headings LISTED. A pair that never opened has the grade that was planned."""
    rows: list[tuple[str, ...]] = []
    for timeline in chosen:
        pair = pairs.row(by_predicate=pl.col("pair") == timeline.pair, named=True)
        grade = pair["grade"] or timeline.grade or "-"
        opened = [pair[end] for end in "ab" if pair[f"opened_{end}_ms"] is not None]
        where = "both ends" if len(opened) == 2 else opened[0] if opened else "-"
        if len(opened) == 1:
            where += " only" if pair["one_sided"] else " at least"
        at = "-" if pair["at_ms"] is None else f"{pair['at_ms']:,.1f}"
        ends = f"{pair['a']} and {pair['b']}"
        rows.append((str(pair["pair"]), pair["status"], grade, ends, where, str(pair["hops"] or "-"), at))
    return rows
