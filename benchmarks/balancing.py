"""Plays the rule for moves against made-up machines whose speeds wander: `python benchmarks/balancing.py`.

Each machine's slowness is log-normal: a lasting part, and one that forgets its past in so many seconds. The slowest
sets the pace. Each figure is the work done in five minutes, against never moving: the mean and the worst of 20 draws.
"""

import random
from math import exp, sqrt
from statistics import fmean

from swapchain.cluster.control.census import Tally
from swapchain.cluster.shard.balance import Balance

SECONDS, MOVE_S = 300, 5


def draw_slowness(seed, machines, lasting, wander, memory_s, halved_at):
    draw, kept = random.Random(seed), exp(-1 / memory_s)
    own, now = ([draw.gauss(0, sigma) for _ in range(machines)] for sigma in (lasting, wander))
    for second in range(SECONDS):
        now = [kept * its + draw.gauss(0, wander * sqrt(1 - kept**2)) for its in now]
        yield [
            exp(own[rank] + now[rank]) * (1 + (rank == 1 and second >= halved_at)) for rank in range(machines)
        ]


def play(slowness):
    """The work done against never moving, and the number of moves."""
    ranks, done, moved_at = range(len(slowness[0])), 0.0, []
    loads, balance = [1.0 for _ in ranks], None
    for second, slow in enumerate(slowness):
        if moved_at and second <= moved_at[-1] + MOVE_S:
            continue
        if balance is None:
            balance = Balance({rank: round(200 * loads[rank]) for rank in ranks}, MOVE_S, len(moved_at))
            tallies = dict.fromkeys(ranks, Tally())
        most = max(needs := [loads[rank] * slow[rank] for rank in ranks])
        done += 1 / most
        tallies = {
            rank: Tally(its.all + 1, its.working + sqrt(needs[rank] / most)) for rank, its in tallies.items()
        }
        if factors := balance.weigh(tallies, SECONDS - second):
            loads = [loads[rank] * factors[rank] for rank in ranks]
            loads, balance = [load / fmean(loads) for load in loads], None
            moved_at.append(second)
    return done / sum(1 / max(slow) for slow in slowness), len(moved_at)


CASES = {
    "quick noise": (0, 0.25, 2, SECONDS),
    "noise of 10 s": (0, 0.25, 10, SECONDS),
    "noise of 60 s": (0, 0.25, 60, SECONDS),
    "unequal, with noise": (0.25, 0.12, 5, SECONDS),
    "slightly unequal": (0.1, 0.05, 5, SECONDS),
    "one halved at 30 s": (0, 0.12, 5, 30),
}

if __name__ == "__main__":
    for name, case in CASES.items():
        print(f"{name:20}", end="")
        for machines in (4, 8, 32):
            gains, moves = zip(
                *(play([*draw_slowness(seed, machines, *case)]) for seed in range(20)), strict=True
            )
            print(f" | {machines}: {fmean(gains):.2f} ({min(gains):.2f}), {fmean(moves):.1f} moves", end="")
        print()
