"""Why some pairs of sites were served badly: what they asked for, by which route, and what became of it."""

from typing import Any, Final

import networkx as nx
import polars as pl

from swapchain.audit.rows import REASONS
from swapchain.figure_text import rate_text
from swapchain.formats.entries import DELIVERED
from swapchain.formats.scenario_model import Load
from swapchain.networks.provenance import counted
from swapchain.report.differences import column_text
from swapchain.report.frames import OUTCOME_NAMES, label
from swapchain.report.repeating import outside_requests
from swapchain.report.results import RunResults
from swapchain.report.site_pairs import WINDOW, shut_out, site_names, with_sites
from swapchain.report.tallies import collected

_LISTED: Final = 10
_TERMS: Final = (
    "{pairs} {kind} pair{s} within {deadline_ms} ms, with a hold of {hold_ms} ms, "
    "fidelity {min_fidelity} and priority {priority}"
)


def asked_in_window(run: RunResults) -> pl.DataFrame:
    """The pairs of sites that asked in the measurement window, with its figures. The worst served come first."""
    asked = run.site_pairs.filter(pl.col(f"{WINDOW}submitted") > 0)
    return asked.select("a", "b", pl.col(f"^{WINDOW}.*$").name.map(lambda name: name[len(WINDOW) :]))


def worst_pair(run: RunResults) -> pl.DataFrame:
    """At most one row. Sites that were shut out of the window have the figures of the whole run."""
    shut = run.site_pairs.filter(shut_out(run.scenario))
    return (shut if shut.height else asked_in_window(run)).head(1)


def _untraced(run: RunResults, on_record: pl.DataFrame) -> list[tuple[str, ...]]:
    """The other pairs of sites that have a load, where the trace that would show its requests has a gap."""
    names = [node.name for node in run.scenario.nodes]
    asks = {row.ask for row in run.scenario.demand} | {row.ask for row in run.scenario.arrivals}
    lost = {
        site_names(run.scenario, ask.src, ask.dst) for ask in asks if names[ask.src] in run.summary.trace_gaps
    }
    return sorted(lost.difference(on_record.select("a", "b").rows()))


def worst_served(run: RunResults) -> dict[str, Any]:
    """Those that asked in the measurement window, with its figures, and apart from them those that had no chance to.

    A client that is refused for good, or still waits for its first answer, does not ask again.
    """
    in_window = asked_in_window(run)
    unserved = (pl.col("delivered") < pl.col("submitted")) | (pl.col("wait_p99_ms") > run.window_ms[1])
    others = run.site_pairs.filter(pl.col(f"{WINDOW}submitted") == 0, unserved)
    causes = _Causes(run)
    return {
        "worst": [row | causes.of(row, pl.col("inside")) for row in in_window.head(_LISTED).to_dicts()],
        "untraced": _untraced(run, in_window),
        "asked_in_window": in_window.height,
        "unserved": [row | causes.of(row, pl.lit(True)) for row in others.head(_LISTED).to_dicts()],
        "unserved_count": others.height,
    }


class _Causes:
    def __init__(self, run: RunResults) -> None:
        self._run = run
        self._numbers = {node.name: number for number, node in enumerate(run.scenario.nodes)}
        self._lost = run.tally.filter(pl.col("outcome") != DELIVERED)
        outside = outside_requests(run)
        self._outside = with_sites(collected(outside.group_by("src", "dst", "measure", "asked").len()))

    def of(self, sites: dict[str, Any], requests: pl.Expr) -> dict[str, Any]:
        a, b = sorted(self._numbers[sites[end]] for end in "ab")
        outcomes = (
            self._lost.filter(requests, a=a, b=b)
            .group_by(outcome=label(OUTCOME_NAMES, "outcome"), reason=label(REASONS, "reason"))
            .agg(pl.sum("count"))
            .sort("count", "outcome", "reason", descending=True)
        )
        # A circuit is booked once for many pairs, and a chain for one.
        routes = (
            self._run.routes.filter(a=sites["a"], b=sites["b"])
            .group_by("route", maintain_order=True)
            .agg(use=pl.max_horizontal("bookings", "pairs_made").sum(), by=pl.col("circuit").unique().sort())
            .sort("use", descending=True, maintain_order=True)
            .to_dicts()
        )
        route = routes[0]["route"] if routes else self._quickest(a, b)
        use = pl.col("memory_use")  # if some node's is unknown, so is the busiest
        on_the_way = self._run.nodes.filter(pl.col("name").is_in(route)).filter(use > 0, ~use.has_nulls())
        return {
            "asked": self._asked(a, b),
            "outcomes": outcomes.to_dicts(),
            "route": route,
            "routes": len(routes),
            "booked_as": [("chains", "circuits")[circuit] for circuit in routes[0]["by"]] if routes else [],
            "busiest": on_the_way.sort("memory_use", descending=True, maintain_order=True).head(1).to_dicts(),
        }

    def _asked(self, a: int, b: int) -> list[str]:
        scenario, texts = self._run.scenario, []
        demand = [row for row in scenario.demand if {row.ask.src, row.ask.dst} == {a, b}]
        clients, rates = [row for row in demand if row.clients], [row for row in demand if row.rate_per_s]
        arrivals = [row.ask for row in scenario.arrivals if {row.ask.src, row.ask.dst} == {a, b}]
        expected = sum(row.expected_arrivals(scenario.duration_ms) for row in rates)
        for who, asks in (
            (counted(sum(row.clients for row in clients), "client"), [row.ask for row in clients]),
            (
                f"{rate_text(1000 * expected / scenario.duration_ms)} requests a second on average",
                [row.ask for row in rates],
            ),
            (f"{counted(len(arrivals), 'request')} at set times", arrivals),
        ):
            if asks:
                terms = {
                    key: column_text([getattr(ask, key) for ask in asks]) for key in Load.__struct_fields__
                }
                each = _TERMS.format(**terms, s="s" * (terms["pairs"] != "1"))
                texts.append(f"{who}: {each}")
        if (outside := self._outside.filter(a=a, b=b)).height:
            kinds = column_text([("keep", "measure")[measure] for measure in outside["measure"]])
            pairs = [count for count in outside["asked"] if count]  # a refused request leaves none on record
            texts.append(
                f"outside clients: {kinds} pairs" + f", {column_text(pairs)} at a time" * bool(pairs)
            )
        return texts

    def _quickest(self, a: int, b: int) -> list[str]:
        """For sites that booked nothing. The planner is not asked, since it may run the scenario's own code."""
        nodes, graph = self._run.scenario.nodes, nx.empty_graph([a, b])
        graph.add_weighted_edges_from(
            (link.a, link.b, link.delay_ab_ms + link.delay_ba_ms)
            for link in self._run.scenario.links
            if all(nodes[end].carries or end in (a, b) for end in (link.a, link.b))
        )
        return (
            [nodes[node].name for node in nx.dijkstra_path(graph, a, b)] if nx.has_path(graph, a, b) else []
        )
