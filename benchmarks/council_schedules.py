"""Seeded schedules of faults, run against the council's real core on all usable cores.

python benchmarks/council_schedules.py RULES FIRST_SEED COUNT [HOSTS]

RULES is `roll-call`, for the tests' small ones, `run`, for the decisions of a run on several machines, or `zones`, for
a cluster that is up and loses whole zones. The first two take HOSTS, without which each seed picks one to seven.
tests/rigs/council has the simulator. A seed that breaks a promise is printed, and repeats exactly.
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
from rigs.council.zones import run_zones

SCHEDULES = {
    "roll-call": partial(run_schedule, user=RollCall),
    "run": partial(run_schedule, user=SimulatedHosts),
    "zones": run_zones,
}


def run_batch(schedule, hosts, seeds):
    counts, began = Counter(schedules=len(seeds)), process_time()
    for seed in seeds:
        try:
            counts += schedule(seed, hosts) if hosts else schedule(seed)
        except Exception as error:
            print(f"seed {seed}: {error!r}", flush=True)
            counts["failures"] += 1
    return counts + Counter(cpu_ms=round(1000 * (process_time() - began)))


def main(schedule, first, count, hosts=None):
    seeds, size = range(first, first + count), 1 if hosts else 50
    total = Counter(failures=0)
    with WorkerPool(usable_cores(), "fork") as pool:
        batches = (seeds[start : start + size] for start in range(0, count, size))
        for counts in pool.map(partial(run_batch, schedule, hosts), batches):
            total.update(counts)
            print(
                f"{total['schedules']:,} schedules, {total['failures']} failures", end="\r", file=sys.stderr
            )
    print("\n" + "\n".join(f"{number:>15,} {name.replace('_', ' ')}" for name, number in total.most_common()))
    return 1 if total["failures"] else 0


if __name__ == "__main__":
    sys.exit(main(SCHEDULES[sys.argv[1]], *map(int, sys.argv[2:])))
