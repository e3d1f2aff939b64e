"""Runs a scenario with other numbers of memories, and measures the wait."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from math import ceil, inf
from statistics import fmean, stdev
from typing import Final

import numpy as np
import polars as pl
from msgspec.structs import replace
from numpy.typing import NDArray

from swapchain.api import simulate
from swapchain.errors import BadInput, RunFailed
from swapchain.formats.entries import PERMANENT, REASONS
from swapchain.formats.scenario_model import Scenario
from swapchain.report.grades import confirmed_share
from swapchain.report.run import Run
from swapchain.scenario.schema import SEED

Memories = NDArray[np.int64]  # for each node

_LATE_REQUESTS: Final = 100  # a trial is long enough for so many to lie beyond the percentile
_FEWEST_REQUESTS: Final = 5000
_MOST_SEEDS: Final = 3
_MOST_FURTHER_SEEDS: Final = 20
_DEVIATIONS: Final = 3  # of the wait between seeds, which a purchase keeps to spare
_MARGIN: Final = 0.1


@dataclass(frozen=True)
class Goal:
    wait_ms: float
    percentile: float

    @property
    def requests(self) -> float:
        """That it takes to measure it."""
        return max(_LATE_REQUESTS / (1 - self.percentile / 100), _FEWEST_REQUESTS)


@dataclass(frozen=True)
class Trial:
    memories: Memories
    added: int
    wait_ms: float  # at the goal's percentile. A request that was not delivered waits for ever.
    met: bool
    held: NDArray[
        np.float64
    ]  # for each node, the mean number of halves in its memories, the drain's time aside
    requests: int
    undelivered: str  # in words, if there were any
    is_check: bool
    confirmed_share: float | None = None  # of its `keep` pairs


class Trials:
    """The search uses other seeds than the scenario's own, so that the check is of requests that it has not seen."""

    def __init__(self, scenario: Scenario, goal: Goal, on_trial: Callable[[Trial], None]) -> None:
        self.scenario, self.goal, self._on_trial = scenario, goal, on_trial
        self.owned: Memories = np.array([node.memories for node in scenario.nodes], np.int64)
        self.aim_ms = goal.wait_ms  # for a trial that is not the check
        self.runs = 0
        self.records = 0  # of all traces so far: a measure of work that is the same on every machine
        self._short = _shortened(scenario, goal)

    def leave_margin(self, least_ms: float) -> None:
        """A shortened trial has one seed, and its check is dear. So it aims a little towards the least wait."""
        if self._short:
            self.aim_ms -= _MARGIN * (self.aim_ms - least_ms)

    def attempt(self, memories: Memories) -> Trial:
        """The worst of a few seeds. It stops at one that misses the goal, or once it has seen enough requests."""
        found: list[Trial] = []
        for number in range(1, 2 if self._short else _MOST_SEEDS + 1):
            found.append(self._on_seed(self._short or self.scenario, number, memories))
            if not found[-1].met or sum(trial.requests for trial in found) >= self.goal.requests:
                break
        self._on_trial(worst := max(found, key=lambda trial: trial.wait_ms))
        return worst

    def holds(self, memories: Memories) -> bool:
        """Whether the wait is met on seeds that the search has not seen, and by enough for their spread.

        It runs the whole scenario, since a queue near its limit has long excursions that a short run seldom sees.
        """
        found: list[Trial] = []
        for number in range(_MOST_SEEDS + 1, _MOST_SEEDS + 1 + _MOST_FURTHER_SEEDS):
            found.append(self._on_seed(self.scenario, number, memories))
            enough = (
                len(found) >= _MOST_SEEDS and sum(each.requests for each in found) >= 2 * self.goal.requests
            )
            if enough or found[-1].wait_ms > self.goal.wait_ms:
                break
        self._on_trial(max(found, key=lambda trial: trial.wait_ms))
        waits = [trial.wait_ms for trial in found]
        goal = self.goal.wait_ms
        return max(waits) <= goal and fmean(waits) + _DEVIATIONS * stdev(waits) <= goal

    def _on_seed(self, scenario: Scenario, number: int, memories: Memories) -> Trial:
        seed = (self.scenario.seed + number) % int(SEED.high)
        return self._run(replace(scenario, seed=seed), memories, False)

    def check(self, memories: Memories) -> Trial:
        """The scenario as it is written."""
        self._on_trial(trial := self._run(self.scenario, memories, True))
        return trial

    def _run(self, scenario: Scenario, memories: Memories, is_check: bool) -> Trial:
        run = simulate(with_memories(scenario, memories))
        self.runs, self.records = self.runs + 1, self.records + run.summary.records_audited
        if not run.held or run.summary.window_ms is None:
            raise RunFailed(
                f"a promise was broken or could not be checked in a run with seed {scenario.seed} and "
                f"{(memories - self.owned).sum():,} added memories: {run.summary.findings or run.summary.unchecked}"
            )
        start, stop = run.summary.window_ms
        # In a shortened run, a later request would end in the drain, which flatters it.
        if scenario.duration_ms < self.scenario.duration_ms:
            stop -= self.goal.wait_ms
        wait_ms, requests, undelivered = _measure(run, start, stop, self.goal.percentile)
        if is_check and not (requests or undelivered):
            raise BadInput(f"{scenario.name}: no request is made between warmup_ms and duration_ms")
        # Where most of the work falls into the drain, the busiest node counts as full, and no node as more than that.
        use = run.nodes["memory_use"].to_numpy() * run.end_ms / scenario.duration_ms
        held = (use / max(use.max(), 1) * memories).round(6)
        added = int((memories - self.owned).sum())
        met = wait_ms <= (self.goal.wait_ms if is_check else self.aim_ms)
        return Trial(
            memories, added, wait_ms, met, held, requests, undelivered, is_check, confirmed_share(run.summary)
        )


def with_memories(scenario: Scenario, memories: Sequence[int] | Memories) -> Scenario:
    nodes = (replace(node, memories=int(count)) for node, count in zip(scenario.nodes, memories, strict=True))
    return replace(scenario, nodes=tuple(nodes))


def _shortened(scenario: Scenario, goal: Goal) -> Scenario | None:
    """What never changes needs only a warm-up, enough requests, and the time for the last of them."""
    varies = any(row.span_ms(scenario.duration_ms) != (0, scenario.duration_ms) for row in scenario.demand)
    if varies or scenario.faults or scenario.arrivals or any(link.changes for link in scenario.links):
        return None
    per_ms = sum(row.clients / goal.wait_ms + row.rate_per_s / 1000 for row in scenario.demand)
    warmup = min(scenario.warmup_ms, 2 * goal.wait_ms)
    duration = warmup + max(goal.requests / per_ms, 2 * goal.wait_ms) + goal.wait_ms
    if duration > scenario.duration_ms / 2:
        return None
    return replace(scenario, warmup_ms=warmup, duration_ms=duration)


def _measure(run: Run, start: float, stop: float, percentile: float) -> tuple[float, int, str]:
    """The wait, the number of requests, and those that were not delivered.

    A closed-loop client that is refused for good asks only once, perhaps in the warm-up, so that fails the trial.
    """
    turned_away = pl.col("client").is_not_null() & pl.col("reason").cast(pl.String).is_in(
        [REASONS[reason] for reason in PERMANENT]
    )
    inside = pl.col("submitted_ms").is_between(start, stop, closed="left")
    spanning = (pl.col("submitted_ms") < start) & (pl.col("ended_ms") >= stop)
    requests = (
        run.scan_requests()
        .filter(inside | spanning | turned_away)
        .select(
            wait=pl.when(pl.col("outcome") == "delivered").then("wait_ms").otherwise(inf),
            fate=pl.coalesce(pl.col("reason").cast(pl.String), pl.col("outcome").cast(pl.String)),
            turned_away=turned_away,
        )
        .collect()
    )
    down = pl.repeat("due at a site that stayed down", run.summary.unsubmitted, dtype=pl.String).alias("fate")
    unsubmitted = pl.select(down).with_columns(wait=inf, turned_away=False)
    requests = pl.concat([requests, unsubmitted], how="diagonal_relaxed")
    waits = requests["wait"].sort()
    wait_ms = waits[max(ceil(len(waits) * percentile / 100), 1) - 1] if len(waits) else 0.0
    notes = run.summary.refusal_notes
    fates = requests.filter(pl.col("wait") == inf).group_by("fate").len().sort("len", "fate", descending=True)
    undelivered = "; ".join(
        f"{count:,} {fate}" + (f" ({notes[fate]})" if fate in notes else "") for fate, count in fates.rows()
    )
    return inf if requests["turned_away"].any() else wait_ms, len(waits), undelivered
