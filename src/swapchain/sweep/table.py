"""A sweep's results as one table, and their means with confidence intervals."""

import re
from collections.abc import Sequence
from math import inf
from pathlib import Path
from typing import Any, Final

import numpy as np
import polars as pl
from scipy.special import stdtrit

from swapchain.audit.first_promise import price_text, was_given_up
from swapchain.errors import BadInput
from swapchain.figure_text import places
from swapchain.report.csv_text import as_csv
from swapchain.report.grades import grade_changes
from swapchain.scenario.rules import suggest
from swapchain.scenario.words import number_in
from swapchain.sweep.grid import Grid
from swapchain.sweep.result_log import EARLIER, ResultLog
from swapchain.sweep.sources import NAMING_KEYS, ROUTE_KM, SCENARIO

SERVED: Final = "served_share"
EXPIRED: Final = "expired_share"
CONFIRMED: Final = "confirmed_share"
GIVEN_UP: Final = "first_promise_given_up"
PARTIAL: Final = "partial"
_FIRST: Final = (
    "held",
    GIVEN_UP,
    SERVED,
    "delivered_per_sim_s",
    "pairs_per_sim_s",
    "wait_ms.mean",
    "wait_ms.p50",
    "wait_ms.p99",
    "wait_ms.max",
    EXPIRED,
    "fidelity",
    CONFIRMED,
    "secret_bits_per_sim_s",
)
_COUNTS: Final = (
    r"^(reasons\..*|by_hops\..*(delivered|pairs))$"  # a summary leaves these out where they are zero
)


def tabulate(grid: Grid, result_log: ResultLog) -> pl.DataFrame:
    """A row for each run: the varied keys, `seed`, then the figures."""
    words, seeds, keys = zip(*grid.visited(), strict=True)
    rows = [result_log.done[key] for key in keys]
    figures = pl.DataFrame(
        [dict.fromkeys(_FIRST) | {GIVEN_UP: was_given_up(row)} | row for row in rows],
        infer_schema_length=None,
    )
    confirmed = pl.col("pairs_confirmed") / (pl.col("pairs_confirmed") + pl.col("pairs_leased"))
    figures = figures.with_columns(
        pl.col(f"^{EARLIER}$").fill_null(False), confirmed.fill_nan(None).round(6).alias(CONFIRMED)
    )
    lacking = pl.col(r"^missing\..*$").is_not_null()
    figures = figures.with_columns(pl.any_horizontal(False, lacking).alias(PARTIAL)).drop(
        r"^(missing|partial)\..*$"
    )
    rest = sorted((name for name in figures.columns if name not in _FIRST), key=_column_order)
    figures = figures.select(*_FIRST, *rest).cast({pl.Null: pl.Float64})
    settings = {key: _values(key, [row[at] for row in words]) for at, key in enumerate(grid.axes)}
    if grid.distances and None not in grid.distances.values():
        settings[ROUTE_KM] = [grid.distances[row] for row in words]
    runs = pl.DataFrame({**settings, "seed": seeds})
    return runs.hstack(figures.with_columns(pl.col(_COUNTS).fill_null(0)))


def _column_order(name: str) -> tuple[Any, ...]:
    """Plain figures as the summary has them, then each group of nested ones, with hops in rising order."""
    group, _, rest = name.partition(".")
    return (group, int(rest.partition(".")[0]) if group == "by_hops" else 0) if rest else ("", 0)


def _values(key: str, words: list[str]) -> list[Any]:
    """Numbers if all are different numbers, and otherwise text. A scenario's label may be a plain number."""
    numbers = {word: number_in(word) for word in set(words)}
    labels = key == SCENARIO and all(
        re.fullmatch(r"-?(0|[1-9]\d*)(\.\d+)?(e[+-]\d+)?", word) for word in numbers
    )
    known = {word: number for word, number in numbers.items() if number is not None}
    if (key in NAMING_KEYS and not labels) or len(set(known.values())) < len(numbers):
        return words
    kind = int if all(isinstance(number, int) for number in known.values()) else float
    return [kind(known[word]) for word in words]


def given_up_note(table: pl.DataFrame) -> str:
    """Empty unless some run gave up the first promise. An earlier release's table has only the counts."""
    uses = [
        row.get("uses_without_result")
        for row in table.iter_rows(named=True)
        if row.get(GIVEN_UP, was_given_up(row))
    ]
    if not uses:
        return ""
    price = price_text(None if None in uses else sum(filter(None, uses)))
    return f"The first promise was given up for leased pairs in {len(uses):,} of {table.height:,} runs, and {price}."


def varied(table: pl.DataFrame) -> list[str]:
    return table.columns[: table.columns.index("seed")]


def intervals(table: pl.DataFrame, figure: str) -> pl.DataFrame:
    """For each setting: the `mean` of one figure over its `n` seeds, and Student's 95% `low` and `high`.

    Runs that lack the figure do not count, and fewer than two give no interval. An interval ends where the
    figure's range does: at 0, and for a share or a fidelity at 1. A wait also has `at_least`, which is true where
    unserved requests cut it short in some run. Its interval then has no upper end. If any run is `partial`, that
    column says which settings have one.
    """
    keys = varied(table)
    if figure not in (known := table.columns[len(keys) + 1 :]):
        raise BadInput(f"the sweep has no figure {figure!r}{suggest(figure, known)}")
    values = pl.col(figure).cast(pl.Float64)
    stats = {"n": values.count(), "mean": values.mean(), "error": values.std() / values.count().sqrt()}
    if (cut_short := _cut_short(table, figure)) is not None:
        stats["at_least"] = cut_short.any()
    if PARTIAL in table.columns and table[PARTIAL].any():
        stats[PARTIAL] = pl.col(PARTIAL).any()
    means = table.group_by(keys, maintain_order=True).agg(**stats) if keys else table.select(**stats)
    reach = pl.col("error") * pl.Series(stdtrit(np.maximum(means["n"].to_numpy(), 2) - 1, 0.975))
    least = 0 if table.select((values >= 0).all()).item() else -inf  # a user's own column may be signed
    is_share = figure.endswith(("share", "fidelity")) and not is_count(figure)
    most = 1 if (is_share or figure == "held") and table.select((values <= 1).all()).item() else inf
    low, high = (pl.col("mean") - reach).clip(least, inf), (pl.col("mean") + reach).clip(-inf, most)
    if cut_short is not None:
        high = pl.when(~pl.col("at_least")).then(high)
    return means.with_columns(low=low, high=high).drop("error")


def with_grade(table: pl.DataFrame, figures: Sequence[str]) -> list[str]:
    """The figures to show. Those of pairs of different grades cannot be read without the share that is confirmed."""
    changes = CONFIRMED in table.columns and grade_changes(intervals(table, CONFIRMED)["mean"])
    return list(dict.fromkeys([*figures, *[CONFIRMED] * changes]))


def with_context(table: pl.DataFrame, figures: Sequence[str]) -> list[str]:
    """The figures for a table of means, with the shares that say whom and what they describe."""
    expired = table["expired"].sum() and any("wait" in figure for figure in figures)
    return with_grade(table, [SERVED, *figures, *[EXPIRED] * bool(expired)])


def seed_counts(table: pl.DataFrame) -> list[int]:
    """Of each setting, in the order of `intervals`."""
    keys = varied(table)
    return table.group_by(keys, maintain_order=True).len()["len"].to_list() if keys else [table.height]


def interval_texts(table: pl.DataFrame, figure: str) -> list[str]:
    """Of its `intervals`."""
    return [
        _interval(row["mean"], row["low"], row["high"], row.get("at_least", False))
        + " (partial)" * row.get(PARTIAL, False)
        + f" ({row['n']:,} of {seeds:,} seeds)" * (0 < row["n"] < seeds)
        for row, seeds in zip(intervals(table, figure).to_dicts(), seed_counts(table), strict=True)
    ]


def _interval(mean: float | None, low: float | None, high: float | None, at_least: bool) -> str:
    if mean is None:
        return "-"
    form = f",.{max(places(mean, 3), 4)}f" if 0 < mean < 10 else ",.1f"
    if at_least:
        return f"at least {mean:{form}}"
    if low is None or high is None:
        return f"{mean:{form}}"
    if f"{mean - low:{form}}" == f"{high - mean:{form}}":
        return f"{mean:{form}} ± {high - mean:{form}}"
    return f"{mean:{form}} ({low:{form}} to {high:{form}})"


def is_count(figure: str) -> bool:
    """Whatever its name suggests, as with `reasons.low_fidelity`."""
    return re.match(_COUNTS, figure) is not None


def _cut_short(table: pl.DataFrame, figure: str) -> pl.Expr | None:
    """For a wait, whether it is only a lower bound in each run. An earlier version's runs may be, if any expired."""
    if not re.search(r"^wait_ms\.|\.wait_\w+_ms$", figure) or "expired" not in table.columns:
        return None
    flag = figure.replace("_ms", "_at_least")
    known = pl.col(flag).cast(pl.Boolean) if flag in table.columns else pl.lit(None, pl.Boolean)
    return known.fill_null(pl.col("expired") > 0) & pl.col(figure).is_not_null()


def all_intervals(table: pl.DataFrame, figures: Sequence[str]) -> pl.DataFrame:
    """For each setting, the `intervals` of several figures, in columns such as `fidelity.mean`."""
    keys, each = varied(table), {figure: intervals(table, figure) for figure in figures}
    columns = [means.select(pl.exclude(keys).name.prefix(f"{figure}.")) for figure, means in each.items()]
    return pl.DataFrame([column for part in (each[figures[0]].select(keys), *columns) for column in part])


def write_table(table: pl.DataFrame, path: Path) -> None:
    if path.suffix == ".parquet":
        table.write_parquet(path)
    else:
        path.write_bytes(as_csv(table))
