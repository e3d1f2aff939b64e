"""The audit's tables as data frames: names for numbers, milliseconds, and null for what did not happen."""

from collections.abc import Sequence
from typing import Final

import numpy as np
import polars as pl

from swapchain.audit.rows import OUTCOMES, REASONS, Rows
from swapchain.formats.entries import BASES, GRADES
from swapchain.formats.scenario_model import Scenario

OUTCOME_NAMES: Final = ("unsettled", *OUTCOMES[1:])
DELIVERED: Final = pl.col("position").is_not_null()  # of a pair
VOID: Final = ~DELIVERED & (pl.col("void") | pl.col("one_sided"))
_BASIS_NAMES: Final = ["", *sorted(BASES, key=BASES.__getitem__)]


def in_ms(microseconds: pl.Expr) -> pl.Expr:
    """Polars' division by a constant can be off in the last bit."""
    return (microseconds / 1000).round(3)


def percentile(column: str, percent: int) -> pl.Expr:
    """By nearest rank, as in the summary."""
    values = pl.col(column).drop_nulls().sort()
    return values.slice((values.len() * percent + 99) // 100 - 1, 1).first()


def request_frame(scenario: Scenario, rows: pl.LazyFrame) -> pl.LazyFrame:
    return rows.select(
        request="id",
        src=node_name(scenario, "src"),
        dst=node_name(scenario, "dst"),
        client=_above("client", -1),
        kind=label(("keep", "measure"), "measure"),
        outcome=label(OUTCOME_NAMES, "outcome"),
        reason=label(REASONS, "reason"),
        pairs_asked=_above("asked"),
        pairs_delivered="pairs",
        hops=_above("hops"),
        **{f"{time}_ms": in_ms(pl.col(time)) for time in ("submitted", "accepted", "ended", "wait")},
    )


def pair_frame(scenario: Scenario, rows: pl.LazyFrame) -> pl.LazyFrame:
    error = (1 - pl.col("fidelity").fill_nan(None)) * (2 / 3)
    columns = {
        "pair": pl.col("chain"),
        "request": pl.col("request"),
        "a": node_name(scenario, "ends_a"),
        "b": node_name(scenario, "ends_b"),
        "status": pl.when(DELIVERED)
        .then(pl.lit("delivered"))
        .when(VOID)
        .then(pl.lit("void"))
        .otherwise(pl.lit("unsettled")),
        "grade": label(GRADES, "grade"),
        "hops": _above("hops"),
        "position": pl.col("position"),
        "fidelity": pl.col("fidelity").fill_nan(None),
        "claimed_fidelity": pl.col("claimed").fill_nan(None),
        # The biases are rounded, which could leave a basis that has no errors just below 0.
        "error_x": (error + pl.col("bias_x")).clip(0),
        "error_y": (error - pl.col("bias_x") - pl.col("bias_z")).clip(0),
        "error_z": (error + pl.col("bias_z")).clip(0),
        "one_sided": pl.col("one_sided"),
        "expiry_ms": in_ms(pl.col("expiry")),
        "delivered_ms": in_ms(pl.col("delivered")),
    }
    for end in "ab":
        columns |= {
            f"loaded_{end}_ms": in_ms(pl.col(f"loaded_{end}")),
            f"opened_{end}_ms": in_ms(pl.col(f"opened_{end}")),
            f"basis_{end}": label(_BASIS_NAMES, f"bases_{end}"),
            f"bit_{end}": pl.when(pl.col(f"bases_{end}") > 0).then(f"bits_{end}").cast(pl.Int64),
        }
    return rows.select(**columns)


def node_frame(scenario: Scenario, busy: Rows, end_ms: float) -> pl.DataFrame:
    """`memory_use` is the share of a node's memory time, over the whole run, that held live halves."""
    nodes = scenario.nodes
    memories = np.array([node.memories for node in nodes])
    return pl.DataFrame(
        {
            "name": [node.name for node in nodes],
            "role": [node.role for node in nodes],
            "x_km": pl.Series([node.x_km for node in nodes], dtype=pl.Float64),
            "y_km": pl.Series([node.y_km for node in nodes], dtype=pl.Float64),
            "memories": memories,
            "memory_use": pl.Series(busy / (memories * max(end_ms * 1000, 1)), nan_to_null=True),
        }
    )


def node_name(scenario: Scenario, column: str) -> pl.Expr:
    return label([node.name for node in scenario.nodes], column)


def label(labels: Sequence[str], column: str) -> pl.Expr:
    words = [word or None for word in labels]
    return (
        pl.col(column)
        .cast(pl.Int64)
        .replace_strict(range(len(words)), words, default=None, return_dtype=pl.String)
    )


def _above(column: str, none: int = 0) -> pl.Expr:
    return pl.when(pl.col(column) > none).then(column).cast(pl.Int64)
