"""Selects the pairs of a run to list and to draw."""

from typing import Final

import polars as pl

from swapchain.audit.pipeline.waits import MOST_EXACT
from swapchain.errors import BadInput
from swapchain.formats.entries import GRADES
from swapchain.report.frames import DELIVERED, VOID, pair_frame
from swapchain.report.pair_timeline import PairTimeline
from swapchain.report.results import RunResults
from swapchain.report.tallies import collected
from swapchain.scenario.rules import Choice, NodeName

SORTS: Final = ("void", *GRADES)
LISTED: Final = ("Pair", "Status", "Grade", "Between", "Opened at", "Hops", "Loaded, ms")


def drawable(run: RunResults, between: tuple[str, str] | None = None) -> pl.DataFrame:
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
    on_file = pl.col("at_ms").fill_null(float("inf")) > (run.summary.audited_live_until_ms or 0)
    return pairs.with_columns(on_file=on_file).sort(
        "on_file", "one_sided", "hops", "pair", descending=True, nulls_last=True
    )


def identity(run: RunResults, word: str, between: tuple[str, str] | None) -> int:
    """The pair that a user means by a number or by one of SORTS."""
    if word.isdecimal() and len(word) < 20:
        return int(word)
    sort = Choice(SORTS).at("PAIR", word)
    found = drawable(run, between).filter(sort=sort)["pair"]
    if found.is_empty():
        raise BadInput(
            f"{run.path}: has no {sort} pair" + (" between {} and {}".format(*between) if between else "")
        )
    return int(found[0])


def timeline_of(run: RunResults, pair: int) -> PairTimeline:
    """With the status that the pair has in every list."""
    rows = run.rows("pairs").filter(chain=pair if 0 <= pair < 1 << 63 else -1)
    listed: list[str] = collected(pair_frame(run.scenario, rows))["status"].to_list()
    return PairTimeline.read(run.folder, pair, listed[0] if listed else None, run.summary.trace_gaps)


def voids(pairs: pl.DataFrame) -> pl.DataFrame:
    """In order of time, but first those that can still be drawn, and of them the one-sided."""
    return pairs.filter(sort="void").sort("on_file", "one_sided", "pair", descending=[True, True, False])


def examples(pairs: pl.DataFrame, void_count: int) -> pl.DataFrame:
    """Of `drawable` pairs, void ones between different ends, and then a delivered one of each grade."""
    void = pairs.filter(sort="void").unique(["a", "b"], keep="first", maintain_order=True).head(void_count)
    return pl.concat([void, *(pairs.filter(sort=grade).head(1) for grade in GRADES)])


def listing(pairs: pl.DataFrame) -> list[tuple[str, ...]]:
    """Rows of text under the headings LISTED."""
    rows: list[tuple[str, ...]] = []
    for pair in pairs.iter_rows(named=True):
        opened = [pair[end] for end in "ab" if pair[f"opened_{end}_ms"] is not None]
        where = "both ends" if len(opened) == 2 else opened[0] if opened else "-"
        if len(opened) == 1:
            where += " only" if pair["one_sided"] else " at least"
        at = "-" if pair["at_ms"] is None else f"{pair['at_ms']:,.1f}"
        ends = f"{pair['a']} and {pair['b']}"
        rows.append(
            (str(pair["pair"]), pair["status"], pair["grade"], ends, where, str(pair["hops"] or "-"), at)
        )
    return rows
