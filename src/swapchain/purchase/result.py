"""`swapchain.buy`, and what it returns."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import polars as pl
from msgspec.structs import replace

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Scenario
from swapchain.purchase.search import Search
from swapchain.purchase.trials import Goal, Trial, Trials, with_memories
from swapchain.scenario.rules import Number
from swapchain.scenario.schema import SPAN
from swapchain.scenario.settings import Overrides, Where, load
from swapchain.scenario.write import check_can_be_written, write_scenario


@dataclass(frozen=True)
class Purchase:
    scenario: Scenario  # with the added memories
    added: int
    nodes: pl.DataFrame  # `name`, `role`, `owned`, `added` and `memories` of each node that gets any
    wait_before_ms: float  # infinite if too many requests were not delivered
    wait_ms: float  # in the check
    requests: int  # that the check measured
    runs: int
    exhausted: bool  # if so, more effort may find a smaller purchase
    holds: bool  # whether it has a margin for other seeds. If not, no larger purchase that was tried had one
    confirmed_share_before: float | None  # of the `keep` pairs. The rest are leased, which costs less
    confirmed_share: float | None  # in the check


def buy(
    scenario: Where = None,
    overrides: Overrides = (),
    *,
    wait_ms: float,
    percentile: float = 99,
    effort: float = 1,
    out: str | Path | None = None,
    on_trial: Callable[[Trial], None] = lambda _: None,
) -> Purchase:
    """Finds the fewest added memories that serve the load at this wait, as `swapchain buy` does.

    Raises `RunFailed` if none of the purchases that it tries reaches it.

    Args:
        percentile: The share of requests, in percent, that must be delivered within `wait_ms`.
        effort: Scales the work that the search may do.
        out: A new or empty folder for the scenario with the purchase.
        on_trial: Is told of each purchase that has been tried.
    """
    goal = Goal(SPAN.at("wait_ms", wait_ms), Number(1, 100, below=True).at("percentile", percentile))
    effort = Number(0, 10**6, above=True).at("effort", effort)
    loaded = load(scenario, overrides)
    if out is not None:
        check_can_be_written(loaded, Path(out))
    _check_load(loaded)
    trials = Trials(loaded, goal, on_trial)
    found = Search(trials, effort).run()
    check = found.check
    bought = with_memories(loaded, check.memories)
    if out is not None:
        bought = replace(bought, name=Path(out).absolute().name)
        write_scenario(bought, out)
    nodes = pl.DataFrame(
        {"name": [node.name for node in loaded.nodes], "role": [node.role for node in loaded.nodes]}
        | {"owned": trials.owned, "added": check.memories - trials.owned, "memories": check.memories}
    )
    nodes = nodes.filter(pl.col("added") > 0).sort("added", descending=True, maintain_order=True)
    return Purchase(
        bought, check.added, nodes, found.before.wait_ms, check.wait_ms, check.requests, trials.runs, found.exhausted,
        found.holds, found.before.confirmed_share, check.confirmed_share,
    )  # fmt: skip


def _check_load(scenario: Scenario) -> None:
    start, stop = scenario.warmup_ms, scenario.duration_ms
    spans = (row.span_ms(stop) for row in scenario.demand if row.clients or row.rate_per_s)
    if not (
        any(max(since, start) < until for since, until in spans)
        or any(start <= arrival.at_ms < stop for arrival in scenario.arrivals)
    ):
        raise BadInput(f"{scenario.name} has no load between warmup_ms and duration_ms to buy for")
