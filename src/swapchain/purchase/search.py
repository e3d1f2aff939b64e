"""Chooses the purchases to try. journal/what-to-buy.md has the options that were compared.

Each run shows how many halves every node held. Memories go to the nodes with the least to spare at that use, and the
search narrows their number. Then it takes back what single nodes can spare, for as long as its effort lasts.
"""

from dataclasses import dataclass
from math import ceil, inf, log
from typing import Final

import numpy as np
from numpy.typing import NDArray

from swapchain.errors import RunFailed
from swapchain.purchase.trials import Memories, Trial, Trials
from swapchain.scenario.schema import MEMORIES

MOST: Final = int(MEMORIES.high)
_RECORDS: Final = 20_000_000  # for an effort of 1
_RUNS: Final = 150
_CLOSE: Final = 0.1  # of the purchase; a narrower bracket is within the noise of a run
_BOOKED: Final = 1.2  # a node's load, for each half that it holds, since bookings take more than is used
_LEAST_FULL: Final = 0.25  # the share of its time in which a node that is too small holds halves
_RAISE: Final = 0.1  # of the purchase, after a first check that fails


class OutOfReach(RunFailed):
    """The wait is missed even with the most memories that a node can have."""


@dataclass(frozen=True)
class Found:
    before: Trial
    check: Trial
    exhausted: bool  # whether the effort ran out before every node was tried with one memory less


class Search:
    def __init__(self, trials: Trials, effort: float) -> None:
        self._trials, self._effort = trials, effort
        self._most: Memories = np.full_like(trials.owned, MOST)
        self._relays = np.array([not node.endpoint for node in trials.scenario.nodes])

    def run(self) -> Found:
        trials = self._trials
        before = trials.attempt(trials.owned)
        if before.met:
            before = trials.check(trials.owned)
            if before.met:
                return Found(before, before, False)
        ample = self._reachable(trials.check(self._most) if before.is_check else trials.attempt(self._most))
        trials.leave_margin(ample.wait_ms)
        best, exhausted = self._trim(self._narrow(before, ample))
        return Found(before, self._confirm(best, ample), exhausted)

    def _spent(self) -> bool:
        return self._trials.records >= self._effort * _RECORDS or self._trials.runs >= self._effort * _RUNS

    def _reachable(self, ample: Trial) -> Trial:
        if ample.met:
            return ample
        goal = self._trials.goal
        if ample.wait_ms == inf:
            cause = f"of {ample.requests:,} requests, these are not delivered: {ample.undelivered}"
        else:
            cause = f"it is {ample.wait_ms:,.1f} ms, which delays, failed tries, writes and any faults take"
        raise OutOfReach(
            f"no purchase of memories reaches a p{goal.percentile:g} wait of {goal.wait_ms:g} ms. "
            f"With {MOST:,} at every node, {cause}"
        )

    def _narrow(self, missed: Trial, ample: Trial) -> Trial:
        """Multiplies the purchase by its wait's excess until it meets the goal, and then closes in from both sides."""
        owned, best = self._trials.owned, ample
        full = max(float((missed.held / owned).max()), _LEAST_FULL)
        count, held = max(ceil(np.maximum(ample.held / full - owned, 0).sum()), 1), ample.held
        while best is ample or not (
            self._spent() or best.added - missed.added <= max(_CLOSE * best.added, 1)
        ):
            trial = self._trials.attempt(allot(owned, self._relays, held, count))
            if trial.met:
                best, held = trial, trial.held
            elif trial.added < count:  # every node that is used has all that it can
                return best
            else:
                missed = trial
            if best is ample:  # a node that no route can use yet must get its share too
                excess = (trial.wait_ms - ample.wait_ms) / max(self._trials.aim_ms - ample.wait_ms, 1e-9)
                count, held = ceil(count * min(max(excess, 1.25), 4)), (trial.held + ample.held) / 2
            else:
                count = self._between(missed, best)
        return best

    def _between(self, missed: Trial, met: Trial) -> int:
        """Where the goal would lie if the wait fell exponentially, but not close to either end."""
        share = 0.5
        if 0 < met.wait_ms < missed.wait_ms < inf:
            share = log(missed.wait_ms / self._trials.aim_ms) / log(missed.wait_ms / met.wait_ms)
        count = round(missed.added + min(max(share, 0.25), 0.75) * (met.added - missed.added))
        return min(max(count, missed.added + 1), met.added - 1)

    def _trim(self, best: Trial) -> tuple[Trial, bool]:
        """Takes memories from the emptiest node. A node's step halves whenever that fails."""
        owned = self._trials.owned
        steps = (best.memories - owned + 1) // 2
        while (steps := np.minimum(steps, best.memories - owned)).any():
            if self._spent():
                return best, True
            node = int(np.where(steps > 0, best.held / best.memories, inf).argmin())
            fewer = best.memories.copy()
            fewer[node] -= steps[node]
            if (trial := self._trials.attempt(fewer)).met:
                best = trial
            else:
                steps[node] //= 2
        return best, False

    def _confirm(self, best: Trial, ample: Trial) -> Trial:
        """While the check fails, the purchase grows by ever larger steps."""
        trials = self._trials
        check, step = trials.check(best.memories), max(ceil(_RAISE * best.added), 1)
        failures = 0
        while not check.met:
            failures += 1
            if failures == 3:
                ample = self._reachable(ample if ample.is_check else trials.check(self._most))
            more = allot(check.memories, self._relays, (check.held + ample.held) / 2, step)
            if (more == check.memories).all():
                return self._reachable(trials.check(self._most))
            check, step = trials.check(more), 2 * step
        return check


def allot(owned: Memories, relays: NDArray[np.bool_], held: NDArray[np.float64], count: int) -> Memories:
    """Adds so many memories, each to the node that then has the least to spare. One that held nothing gets none.

    As in Erlang's square-root rule, what is spare counts in deviations of the load. A relay's memories work in pairs.
    """
    nodes, sizes = np.flatnonzero(held > 0), np.arange(1, MOST)
    load, usable = _BOOKED * held[nodes, None], np.where(relays[nodes, None], sizes // 2 * 2, sizes)
    spare = np.where(sizes >= owned[nodes, None], (usable - load) / np.sqrt(load), inf).ravel()
    chosen = np.argsort(spare, kind="stable")[: min(count, np.count_nonzero(spare < inf))]
    return owned + np.bincount(nodes[chosen // len(sizes)], minlength=len(owned))
