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
# The most memories need not give the least wait, because the planner then chooses otherwise.
_LEVELS: Final = (MOST, 2, 4, 6, 8, 16, 32, 64, 128, 256)
_LUCK: Final = 1.5  # times the goal. A purchase whose wait on another seed is longer will miss on its own too
_RAISE: Final = 0.1  # of the purchase, after a first check that fails
_RAISES: Final = 6  # each twice the last, in search of a purchase that holds on other seeds


class OutOfReach(RunFailed):
    """The wait is missed at every level of memories, up to the most that a node can have."""


@dataclass(frozen=True)
class Found:
    before: Trial
    check: Trial
    exhausted: bool  # whether the effort ran out before every node was tried with one memory less
    holds: bool  # on other seeds too


class Search:
    def __init__(self, trials: Trials, effort: float) -> None:
        self._trials, self._effort = trials, effort
        self._relays = np.array([not node.endpoint for node in trials.scenario.nodes])
        self._out_of_luck = False  # whether the search's seeds missed the goal at every level of memories

    def run(self) -> Found:
        trials = self._trials
        before = trials.attempt(trials.owned)
        if before.met:
            before = trials.check(trials.owned)
            if before.met:
                return self._secured(before, before, False)
        ample = self._ample(before.is_check)
        trials.leave_margin(ample.wait_ms)
        best, exhausted = self._trim(self._narrow(before, ample))
        before = before if before.is_check else trials.check(trials.owned)  # it is shown beside the check
        return self._secured(before, self._confirm(best, ample), exhausted)

    def _secured(self, before: Trial, check: Trial, exhausted: bool) -> Found:
        """The search ends where the wait is only just met, so the purchase grows until it holds on other seeds too."""
        trials, memories = self._trials, check.memories
        if self._holds(memories):
            return Found(before, check, exhausted, True)
        for doubling in range(_RAISES):
            step = max(ceil(_RAISE * check.added), 1) << doubling
            memories = allot(memories, self._relays, check.held, step)
            if self._holds(memories) and (larger := trials.check(memories)).met:
                return Found(before, larger, exhausted, True)
        return Found(before, check, exhausted, False)

    def _holds(self, memories: Memories) -> bool:
        return (not self._out_of_luck or self._trials.attempt(memories).met) and self._trials.holds(memories)

    def _judge(self, memories: Memories) -> Trial:
        """Seeds that no purchase satisfies cannot tell which memories are needed."""
        return self._trials.check(memories) if self._out_of_luck else self._trials.attempt(memories)

    def _spent(self) -> bool:
        return self._trials.records >= self._effort * _RECORDS or self._trials.runs >= self._effort * _RUNS

    def _ample(self, checked: bool) -> Trial:
        """A purchase that meets the goal, in the check if it is to be `checked`."""
        trials, missed = self._trials, list[Trial]()
        for memories in self._levels():
            missed.append(trials.check(memories) if checked else trials.attempt(memories))
            if missed[-1].met:
                return missed[-1]
        for at, trial in enumerate(missed):
            if not trial.is_check and trial.wait_ms < _LUCK * trials.goal.wait_ms:
                missed[at] = trials.check(trial.memories)
                if missed[at].met:
                    self._out_of_luck = True
                    return missed[at]
        raise self._out_of_reach(missed)

    def _levels(self) -> list[Memories]:
        """Every node is brought up to each level. Then the relays are alone, and the sites."""
        owned, found = self._trials.owned, dict[bytes, Memories]()
        for chosen in (np.ones_like(self._relays), self._relays, ~self._relays):
            for level in _LEVELS:
                memories = np.where(chosen, np.maximum(owned, level), owned)
                if level == MOST or (memories > owned).any():
                    found.setdefault(memories.tobytes(), memories)
        return list(found.values())

    def _out_of_reach(self, missed: list[Trial]) -> OutOfReach:
        ample, least = missed[0], min(trial.wait_ms for trial in missed)
        goal = self._trials.goal
        if ample.wait_ms == inf:
            cause = f"of {ample.requests:,} requests, these are not delivered: {ample.undelivered}"
        else:
            cause = f"it is {ample.wait_ms:,.1f} ms, which delays, failed tries, writes and any faults take"
        fewer = f"at best {least:,.1f} ms" if least < ample.wait_ms else "no better"
        return OutOfReach(
            f"of the {len(missed)} that were tried, no purchase of memories reaches a p{goal.percentile:g} wait of "
            f"{goal.wait_ms:g} ms. With {MOST:,} at every node, {cause}. The smaller ones gave {fewer}. "
            "Each brought all nodes, all relays or all sites up to one level, so an uneven purchase is not ruled out"
        )

    def _narrow(self, missed: Trial, ample: Trial) -> Trial:
        """Multiplies the purchase by its wait's excess until it meets the goal, and then closes in from both sides."""
        owned, best = self._trials.owned, ample
        full = max(float((missed.held / owned).max()), _LEAST_FULL)
        count, held = max(ceil(np.maximum(ample.held / full - owned, 0).sum()), 1), ample.held
        grows = True  # until a purchase meets the goal, or is as large as one that does
        while grows or not (self._spent() or best.added - missed.added <= max(_CLOSE * best.added, 1)):
            if grows and count >= ample.added:
                grows, count = False, self._between(missed, best)
                continue
            trial = self._judge(allot(owned, self._relays, held, count))
            if trial.met:
                best, held, grows = trial, trial.held, False
            elif trial.added < count:  # every node that is used has all that it can
                return best
            else:
                missed = trial
            if grows:  # a node that no route can use yet must get its share too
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
        """Takes memories first where the step is large and the node is empty. A node's step halves whenever that fails.

        Each success uses up some of the goal's slack, and once that is gone, any other step can fail by chance.
        """
        owned = self._trials.owned
        steps = (best.memories - owned + 1) // 2
        while (steps := np.minimum(steps, best.memories - owned)).any():
            if self._spent():
                return best, True
            node = int(np.where(steps > 0, best.held / best.memories / np.maximum(steps, 1), inf).argmin())
            fewer = best.memories.copy()
            fewer[node] -= steps[node]
            if (trial := self._judge(fewer)).met:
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
            if failures == 3 and not ample.is_check:
                ample = self._ample(True)
            more = allot(check.memories, self._relays, (check.held + ample.held) / 2, step)
            if (more == check.memories).all() or (more - trials.owned).sum() >= ample.added:
                if not ample.is_check and (same := trials.check(ample.memories)).met:
                    return same
                return ample if ample.is_check else self._ample(True)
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
