"""Times `swapchain buy`, and then adds memories evenly, twice as many each time, until that meets the wait too.

    python benchmarks/purchase.py continental 400 [KEY=VALUE ...]

Even purchases get the search's own trials, without its margin and without the check, which can only favour them.
"""

import os
import sys
from time import monotonic

import numpy as np

import swapchain
from swapchain.purchase.search import MOST
from swapchain.purchase.trials import Goal, Trials


def show(trial):
    print(
        f"{'check' if trial.is_check else 'trial'} {trial.added:>9,} more: p99 {trial.wait_ms:,.1f} ms",
        flush=True,
    )


def main(name, wait_ms, *keys):
    scenario, began = swapchain.load(name, keys), monotonic()
    found = swapchain.buy(scenario, wait_ms=float(wait_ms), on_trial=show)
    print(
        f"buy: {found.added:,} memories at {len(found.nodes)} nodes, in {found.runs} runs, "
        f"{monotonic() - began:.1f} wall s and {sum(os.times()[:4]):.0f} CPU s"
    )
    trials, each = (
        Trials(scenario, Goal(float(wait_ms), 99), show),
        max(found.added // len(scenario.nodes), 1),
    )
    while not (trial := trials.attempt(np.minimum(trials.owned + each, MOST))).met and each < MOST:
        each *= 2
    print(
        f"evenly: {each} more at each node, {trial.added:,} in all, {'meet' if trial.met else 'miss'} the wait"
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
