"""For how long sites are silent during `swapchain restart` of hosts on this machine.

python benchmarks/upgrade.py HOSTS SCENARIO [OPTIONS OF host]

The clients are those of `takeover.py`, with ten couples of sites, so all their sites count as moved.
"""

import asyncio
import shutil
import subprocess
import sys
from threading import Timer
from time import monotonic

from hosts import SWAPCHAIN
from takeover import main
from three_losses import Cluster

SECONDS = 25


def restart(cluster):
    began = monotonic()
    subprocess.run([*SWAPCHAIN, "restart", cluster.through], check=True)
    print(f"The command took {monotonic() - began:.1f} s.", flush=True)


if __name__ == "__main__":
    cluster = Cluster(sys.argv[2:], through=0, count=int(sys.argv[1]))
    try:
        cluster.await_sites(whole=len(cluster.ranks) > 1)
        differ = asyncio.run(
            main(cluster.through, SECONDS, 10, (timer := Timer(3, restart, [cluster])).start)
        )
        too_short = timer.is_alive() and "The clients ended before the restart did."
        audit = subprocess.run([*SWAPCHAIN, "down", cluster.through], capture_output=True, text=True)
        print(audit.stdout.partition("\n")[0])
        sys.exit(too_short or differ or audit.returncode)
    finally:
        cluster.close()
        shutil.rmtree(cluster.folder)
