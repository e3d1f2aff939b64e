"""The routes that a run's sites booked, from their own records."""

from collections.abc import Iterable
from typing import Any, Final

import polars as pl

from swapchain.audit.routes import RouteUse
from swapchain.formats.routes import CircuitTerms
from swapchain.formats.scenario_model import Scenario

_TERMS: Final = {"policy": pl.String, "nesting": pl.String, "cutoff_ms": pl.Float64, "to_purify": pl.String}
_COUNTS: Final = dict.fromkeys(("bookings", "pairs_made", "purifications"), pl.Int64)


def route_frame(scenario: Scenario, uses: Iterable[RouteUse]) -> pl.DataFrame:
    """A route starts at the sequencer, and so does its nesting. Those whose circuits made most come first."""
    rows = []
    for use in uses:
        nodes, terms = use.route.nodes, use.route.circuit
        route = [scenario.nodes[node].name for node in min(nodes, nodes[::-1])]
        row: dict[str, Any] = {"a": route[0], "b": route[-1], "route": route}
        row |= {"circuit": terms is not None, "bookings": use.bookings}
        if terms:
            row |= {
                # With no brackets in its nesting, the nested policy swaps as soon as it can.
                "policy": "parallel"
                if terms.policy == "nested" and terms.nesting.isdigit()
                else terms.policy,
                "nesting": terms.nesting,
                "cutoff_ms": None if terms.cutoff is None else terms.cutoff / 1000,
                "to_purify": _stages(terms, route),
                "pairs_made": use.pairs,
                "purifications": use.purifications,
            }
        rows.append(row)
    keys: dict[str, Any] = {
        "a": pl.String,
        "b": pl.String,
        "route": pl.List(pl.String),
        "circuit": pl.Boolean,
    } | _TERMS
    return (
        pl.DataFrame(rows, keys | _COUNTS)
        .group_by(*keys, maintain_order=True)
        .agg(pl.sum("bookings"), pl.when(pl.first("circuit")).then(pl.sum("pairs_made", "purifications")))
        .sort("pairs_made", "bookings", descending=True, nulls_last=True, maintain_order=True)
    )


def _stages(terms: CircuitTerms, route: list[str]) -> str | None:
    texts = [f"{route[low]} to {route[high]} \u00d7 {rounds}" for low, high, rounds in terms.stages]
    return ", ".join(texts) or None
