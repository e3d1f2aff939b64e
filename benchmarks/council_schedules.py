"""Seeded schedules of faults, run against the council's real core on all usable cores.

python benchmarks/council_schedules.py RULES FIRST_SEED COUNT [HOSTS]

RULES is `roll-call`, for the tests' small ones, or `run`, for the decisions of a run on several machines. Without
HOSTS, each seed picks one to seven. tests/rigs/council has the simulator. A seed that breaks a promise is printed,
and repeats exactly.
"""

import sys
from collections import Counter
from functools import partial
from pathlib import Path
from time import process_time

from swapchain.cores import usable_cores
from swapchain.worker_pool import WorkerPool

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))

from rigs.cluster.run_decisions import SimulatedHosts
from rigs.council.roll_call import RollCall
from rigs.council.schedules import run_schedule

USERS = {"roll-call": RollCall, "run": SimulatedHosts}


def run_batch(user, hosts, seeds):
    counts, began = Counter(schedules=len(seeds)), process_time()
    for seed in seeds:
        try:
            counts += run_schedule(seed, hosts, user)
        except Exception as error:
            print(f"seed {seed}: {error!r}", flush=True)
            counts["failures"] += 1
    return counts + Counter(cpu_ms=round(1000 * (process_time() - began)))


def main(user, first, count, hosts=None):
    seeds, size = range(first, first + count), 1 if hosts else 500
    total = Counter(failures=0)
    with WorkerPool(usable_cores(), "fork") as pool:
        batches = (seeds[start : start + size] for start in range(0, count, size))
        for counts in pool.map(partial(run_batch, user, hosts), batches):
            total.update(counts)
            print(
                f"{total['schedules']:,} schedules, {total['failures']} failures", end="\r", file=sys.stderr
            )
    print("\n" + "\n".join(f"{number:>15,} {name.replace('_', ' ')}" for name, number in total.most_common()))
    return 1 if total["failures"] else 0


if __name__ == "__main__":
    sys.exit(main(USERS[sys.argv[1]], *map(int, sys.argv[2:])))
