"""What `swapchain plan` prints, as Python sees it."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial
from html import escape
from typing import Any, Final, NamedTuple, TypeVar

import polars as pl
from msgspec.structs import asdict

from swapchain.errors import BadInput, RunFailed
from swapchain.figure_text import rate_text, share_text
from swapchain.formats.scenario_model import Ask, Scenario
from swapchain.fresh_process import in_a_fresh_process, needs_a_fresh_process
from swapchain.planning.capacity.demand import Between, DemandClass, between, demand_classes, verdict_of
from swapchain.planning.capacity.survey import survey
from swapchain.planning.capacity.unused_rules import note_unused_rules
from swapchain.planning.need import need_of
from swapchain.planning.network import Network
from swapchain.planning.offers.estimate import estimate
from swapchain.planning.planner import Planner
from swapchain.plugins.mistakes import describe_mistakes
from swapchain.scenario.settings import Overrides, Where, load
from swapchain.sealing import tried, with_seals

_SHOWN: Final = 8  # nodes in a notebook's cell
_NO_LOAD: Final = "name two sites, as in between(a, b)"

_T = TypeVar("_T")


@dataclass(frozen=True)
class RoutePlan:
    """For a refusal, `note` says why, and the next four fields are empty."""

    verdict: str  # the grade of the pairs, or the reason for the refusal
    note: str
    route: list[str]
    circuit: bool | None
    fidelity: float | None
    pairs_per_s: float | None
    fidelity_bound: float | None  # for `low_fidelity`: no plan can deliver more
    ruled_out: bool | None  # by that bound. Otherwise the planner has only found no plan


class _AtTheCeiling(NamedTuple):
    nodes: pl.DataFrame
    per_s: float
    served_share: float
    planned_share: float


class NetworkPlan:
    """Each part is worked out when it is first read."""

    def __init__(self, scenario: Scenario, whole: bool = False) -> None:
        self.scenario = scenario
        self._whole = whole
        self._parts = None if needs_a_fresh_process(scenario.seals or ()) else _Parts(scenario)
        if self._parts is None:
            tried(scenario)
        else:
            note_unused_rules(self._parts.planner)

    def __repr__(self) -> str:
        try:
            share, ceiling_per_s = share_text(self.served_share), rate_text(self.ceiling_per_s)
        except BadInput as no_load:
            return str(no_load)
        basis = f" from {share_text(self.planned_share)} of it" if self.planned_share < 1 else ""
        return (
            f"{self.scenario.name}: by estimate{basis}, {share} of the demand can be served, "
            f"and the ceiling is {ceiling_per_s} requests per simulated second."
        )

    def _repr_html_(self) -> str:
        """For a notebook's cell: the demand by verdict, a few refusals, and the nodes that limit the rate most."""
        parts = [f"<p><b>{escape(repr(self))}</b></p>"]
        with suppress(BadInput):
            verdicts = self.demand.group_by("verdict").agg(
                pl.sum("clients", "trace_rows", "rate_per_s"), least_fidelity=pl.min("fidelity")
            )
            notes = self.demand.filter(pl.col("fidelity").is_null())["note"].unique(maintain_order=True)
            nodes = self.nodes.sort("worth_per_s", "memory_use", descending=True, maintain_order=True)
            with pl.Config(float_precision=3, tbl_hide_column_data_types=True, tbl_hide_dataframe_shape=True):
                parts += [
                    verdicts.sort("verdict")._repr_html_(),
                    *(f"<p>Refused: {escape(note)}</p>" for note in notes[:3]),
                ]
                if self.ceiling_per_s:
                    parts += ["<p>The busiest nodes at that ceiling:</p>", nodes.head(_SHOWN)._repr_html_()]
        return "".join(parts)

    def between(self, a: str, b: str) -> RoutePlan:
        """For a request as `[load]` describes it, if the two sites have the route to themselves."""
        return self._work_out(partial(_Parts.between, a=a, b=b))

    @cached_property
    def demand(self) -> pl.DataFrame:
        """A row for each kind of request in the load, with its verdict and its first route."""
        return self._work_out(_Parts.demand)

    @property
    def nodes(self) -> pl.DataFrame:
        """Each node's use at the ceiling, and the requests a second that one more memory would add."""
        return self._ceiling.nodes

    @property
    def ceiling_per_s(self) -> float:
        return self._ceiling.per_s

    @property
    def served_share(self) -> float:
        """An estimate of the share of the demand that could be served with perfect packing."""
        return self._ceiling.served_share

    @property
    def planned_share(self) -> float:
        """The share of the demand on which the last three rest. It is below 1 only for a very large network."""
        return self._ceiling.planned_share

    @cached_property
    def _ceiling(self) -> _AtTheCeiling:
        return self._work_out(partial(_Parts.at_the_ceiling, whole=self._whole))

    def _work_out(self, part: Callable[["_Parts"], _T]) -> _T:
        """The user's rules may depend on the order of a set, which is fixed only in a process of our own."""
        if self._parts is None:
            return in_a_fresh_process(partial(_work_out_afresh, self.scenario, part))
        return part(self._parts)


class _Parts:
    """Works out the parts of a `NetworkPlan` in this process."""

    def __init__(self, scenario: Scenario) -> None:
        self._network = Network(scenario)
        self.planner = Planner(self._network)

    def between(self, a: str, b: str) -> RoutePlan:
        need = need_of(Ask(0, 0, **asdict(self._network.scenario.load)))
        asked = between(self.planner, str(a), str(b), need)
        offer = asked.offer
        found = estimate(self._network, offer) if offer.serves() else None
        self._raise_mistakes()
        return RoutePlan(
            **self._route(asked, self._network.names[asked.src]),
            fidelity=found.fidelity if found else None,
            pairs_per_s=found.rate * 1e6 if found else None,
        )

    def demand(self) -> pl.DataFrame:
        names = self._network.names
        rows = [
            asdict(each.ask)
            | {"src": names[each.ask.src], "dst": names[each.ask.dst], "clients": each.clients}
            | {
                "trace_rows": each.arrivals,
                "rate_per_s": each.rate_per_s,
                **self._route(each, names[each.ask.src]),
            }
            | {"fidelity": each.offer.fidelity(self._network) if each.offer.serves() else None}
            for each in self._asked
        ]
        types = {"route": pl.List(pl.String), "circuit": pl.Boolean(), "fidelity": pl.Float64()}
        types |= {"fidelity_bound": pl.Float64(), "ruled_out": pl.Boolean()}
        return pl.DataFrame(rows, schema_overrides=types, infer_schema_length=None)

    def at_the_ceiling(self, whole: bool) -> _AtTheCeiling:
        surveyed = survey(self.planner, whole, _NO_LOAD)
        found = surveyed.found
        self._raise_mistakes()
        nodes = self._network.scenario.nodes
        table = pl.DataFrame(
            {field: [getattr(node, field) for node in nodes] for field in ("name", "role", "memories")}
            | {"memory_use": found.use if found else 0.0, "worth_per_s": abs(found.worth) if found else 0.0}
        )
        served = found.served / sum(each.weight for each in surveyed.asked) if found else 0.0
        return _AtTheCeiling(table, surveyed.rate, min(served, 1.0), surveyed.share)

    @cached_property
    def _asked(self) -> list[DemandClass]:
        if not (asked := demand_classes(self.planner)):
            raise BadInput(f"{self._network.scenario.name} has no load to plan for; {_NO_LOAD}")
        self._raise_mistakes()
        return asked

    def _route(self, asked: Between | DemandClass, source: str) -> dict[str, Any]:
        offer = asked.offer
        served = offer.serves()
        route = [self._network.names[node] for node in offer.nodes()] if served else []
        return {
            "verdict": verdict_of(offer),
            "note": asked.note(self.planner),
            "route": route if route[:1] == [source] else route[::-1],  # either end may be the one that plans
            "circuit": bool(offer.circuits) if served else None,
            "fidelity_bound": offer.fidelity_bound,
            "ruled_out": offer.ruled_out,
        }

    def _raise_mistakes(self) -> None:
        if (mistakes := self.planner.mistakes).count:
            raise RunFailed(describe_mistakes(mistakes.count, mistakes.first))


def _work_out_afresh(scenario: Scenario, part: Callable[[_Parts], _T]) -> _T:
    return part(_Parts(scenario))


def plan(scenario: Where = None, overrides: Overrides = (), *, whole: bool = False) -> NetworkPlan:
    """Plans a scenario without running it, as `swapchain plan` does.

    The first two arguments are those of `load`. With `whole`, the ceiling rests on all the demand, however long
    that takes.
    """
    return NetworkPlan(with_seals(load(scenario, overrides)), whole)
