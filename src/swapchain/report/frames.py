"""The audit's tables as data frames: names for numbers, milliseconds, and null for what did not happen."""

from collections.abc import Sequence

import numpy as np
import polars as pl

from swapchain.audit.rows import NONE, OUTCOMES, Rows
from swapchain.formats.entries import BASES, GRADES, REASONS
from swapchain.formats.scenario_model import Scenario

_BASIS_NAMES = ["", *sorted(BASES, key=BASES.__getitem__)]


def percentile(column: str | pl.Expr, percent: int) -> pl.Expr:
    """By nearest rank, as in the summary."""
    values = (pl.col(column) if isinstance(column, str) else column).drop_nulls().sort()
    return values.slice((values.len() * percent + 99) // 100 - 1, 1).first()


def wait_figures(*percents: int) -> list[pl.Expr]:
    """Of a group of accepted requests, as in the summary. The mean is a lower bound if any expired."""
    timed = pl.col("accepted_ms").is_not_null() & pl.col("wait_ms").is_not_null()
    waits, expired = pl.col("wait_ms").filter(timed), (pl.col("outcome") == "expired").filter(timed)
    figures = [waits.mean().alias("wait_mean_ms"), expired.mean().alias("expired_share")]
    for percent in percents:
        wait = percentile(waits, percent)
        at_least = (wait >= waits.filter(expired).min()).fill_null(False)
        figures += [wait.alias(f"wait_p{percent}_ms"), at_least.alias(f"wait_p{percent}_at_least")]
    return figures


def request_frame(scenario: Scenario, rows: Rows) -> pl.DataFrame:
    names = _names(scenario)
    return pl.DataFrame(
        {
            "request": _column(rows["id"]),
            "src": names.gather(_column(rows["src"])),
            "dst": names.gather(_column(rows["dst"])),
            "client": _column(rows["client"], absent=rows["client"] < 0),
            "kind": _labels(("keep", "measure"), rows["measure"]),
            "outcome": _labels(OUTCOMES, rows["outcome"]).replace("open", "unsettled"),
            "reason": _labels(REASONS, rows["reason"]),
            "pairs_asked": _column(rows["asked"], absent=rows["asked"] == 0),
            "pairs_delivered": _column(rows["pairs"]),
            "hops": _column(rows["hops"], absent=rows["hops"] == 0),
            **{f"{time}_ms": _ms(rows[time]) for time in ("submitted", "accepted", "ended", "wait")},
        }
    )


def pair_frame(scenario: Scenario, rows: Rows) -> pl.DataFrame:
    names, delivered = _names(scenario), rows["position"] != NONE
    status = np.select([delivered, rows["void"] | rows["one_sided"]], [0, 1], 2)
    columns = {
        "pair": _column(rows["chain"]),
        "request": _column(rows["request"]),
        "a": names.gather(_column(rows["ends"][:, 0])),
        "b": names.gather(_column(rows["ends"][:, 1])),
        "status": _labels(("delivered", "void", "unsettled"), status),
        "grade": _labels(GRADES, rows["grade"]),
        "hops": _column(rows["hops"], absent=rows["hops"] == 0),
        "position": _column(rows["position"], absent=~delivered),
        "fidelity": pl.Series(rows["fidelity"].copy(), nan_to_null=True),
        "claimed_fidelity": pl.Series(rows["claimed"].copy(), nan_to_null=True),
        "one_sided": pl.Series(rows["one_sided"].copy()),
        "expiry_ms": _ms(rows["expiry"]),
        "delivered_ms": _ms(rows["delivered"]),
    }
    for side, end in enumerate("ab"):
        columns |= {
            f"loaded_{end}_ms": _ms(rows["loaded"][:, side]),
            f"opened_{end}_ms": _ms(rows["opened"][:, side]),
            f"basis_{end}": _labels(_BASIS_NAMES, rows["bases"][:, side]),
            f"bit_{end}": _column(rows["bits"][:, side], absent=rows["bases"][:, side] == 0),
        }
    return pl.DataFrame(columns)


def node_frame(scenario: Scenario, busy: Rows, end_ms: float) -> pl.DataFrame:
    """`memory_use` is the share of a node's memory time, over the whole run, that held live halves."""
    nodes = scenario.nodes
    memories = np.array([node.memories for node in nodes])
    return pl.DataFrame(
        {
            "name": _names(scenario),
            "role": ["endpoint" if node.endpoint else "relay" for node in nodes],
            "x_km": pl.Series([node.x_km for node in nodes], dtype=pl.Float64),
            "y_km": pl.Series([node.y_km for node in nodes], dtype=pl.Float64),
            "memories": memories,
            "memory_use": busy / (memories * max(end_ms * 1000, 1)),
        }
    )


def _names(scenario: Scenario) -> pl.Series:
    return pl.Series([node.name for node in scenario.nodes])


def _column(values: Rows, absent: Rows | None = None) -> pl.Series:
    column = pl.Series(values.astype(np.int64))
    return column if absent is None else column.scatter(np.flatnonzero(absent), None)


def _ms(times: Rows) -> pl.Series:
    return _column(times, absent=times == NONE) / 1000


def _labels(labels: Sequence[str], numbers: Rows) -> pl.Series:
    return pl.Series([word or None for word in labels]).gather(_column(numbers))
