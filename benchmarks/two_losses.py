"""Loses each pair of five hosts in turn, with their disks, and holds each run against `sim`.

python benchmarks/two_losses.py SECONDS_APART SCENARIO [--set ...] [-- OPTIONS OF host]

The hosts are on this machine. The first loss comes a second after the first checkpoint counts. A lost machine falls
silent, as in a power cut, so no connection is reset. A run that fails keeps its folder in TMPDIR.
"""

import shutil
import subprocess
import sys
import time
from itertools import combinations
from pathlib import Path
from tempfile import mkdtemp

from hosts import SWAPCHAIN
from random_losses import Run, result_of


def check(lost, apart, arguments, expected):
    run = Run(folder := Path(mkdtemp()), 5, arguments)
    left = [rank for rank in run.ranks if rank not in lost]
    try:
        while not all((run.home(rank) / "checkpoints/kept").exists() for rank in run.ranks):
            assert all(host.poll() is None for host in run.hosts.values()), (
                f"a host ended early; see {folder}"
            )
            time.sleep(0.1)
        for rank, delay in zip(lost, (1, apart), strict=True):
            time.sleep(delay)
            run.freeze(rank)
        for rank in lost:
            shutil.rmtree(run.home(rank))
        assert not any(run.hosts[rank].wait() for rank in left), f"a host failed; see {folder}"
    finally:
        run.close()
    summary, found = result_of([run.home(rank) for rank in left])
    assert not summary["audited_live_until_ms"] and found == expected, (
        f"the result is not sim's; see {folder}"
    )
    stops = ", ".join(f"{one['stopped']:g}" for one in summary["setbacks_wall_s"])
    print(f"without {lost[0]} and {lost[1]}: as sim; stopped for {stops} wall s", flush=True)
    shutil.rmtree(folder)


if __name__ == "__main__":
    rest = [*sys.argv[2:], "--"]
    scenario, options = rest[: rest.index("--")], rest[rest.index("--") + 1 : -1]
    sim = Path(mkdtemp())
    subprocess.run([*SWAPCHAIN, "sim", *scenario, "--out", sim / "out"], check=True, capture_output=True)
    unbroken = result_of([sim / "out"])[1]
    shutil.rmtree(sim)
    for pair in combinations(range(5), 2):
        check(pair, float(sys.argv[1]), [*scenario, *options], unbroken)
