"""For how long sites are silent when three of nine hosts on this machine are lost together, with their disks.

python benchmarks/lost_zone.py FIRST_RANK zones|lines SCENARIO [OPTIONS OF host]

The three lines from FIRST_RANK on are lost. With `zones`, each three lines of the hosts file name one zone, and with
`lines` none does. The clients are those of `takeover.py`, with ten couples of sites. Afterwards the three hosts come
back with empty folders, and it measures how long the cluster takes until it could lose them again.
"""

import asyncio
import json
import shutil
import signal
import subprocess
import sys
from threading import Timer
from time import monotonic, sleep

from hosts import SWAPCHAIN
from random_losses import send
from takeover import main
from three_losses import STALL_S, Cluster


def await_spread(cluster):
    """Returns the wall seconds until `status --check` passes, and a zone or three lines in a row may be lost."""
    began = monotonic()
    while monotonic() < began + STALL_S:
        done = subprocess.run(
            [*SWAPCHAIN, "status", cluster.through, "--json", "--check"], capture_output=True
        )
        if not done.returncode and (cluster.zones or json.loads(done.stdout)["can_lose"]["lines"] >= 3):
            return monotonic() - began
        sleep(0.2)
    raise AssertionError(done.stderr.decode())


def measure(cluster, lost):
    frozen = []
    await_spread(cluster)
    cut_power = Timer(3, lambda: frozen.extend(each for rank in lost for each in cluster.freeze(rank)))
    differ = asyncio.run(main(cluster.through, 20, 10, cut_power.start))
    send(frozen, signal.SIGKILL)
    for rank in lost:
        cluster.hosts.pop(rank).wait()
        shutil.rmtree(cluster.home(rank))
        cluster.start(rank)
    print(f"{await_spread(cluster):.1f} s after their hosts were started again, all was spread and whole.")
    return differ


if __name__ == "__main__":
    first = int(sys.argv[1])
    zones = {"zones": [f"rack-{rank // 3}" for rank in range(9)], "lines": ()}[sys.argv[2]]
    cluster = Cluster(sys.argv[3:], through=(first + 3) % 9, count=9, zones=zones)
    try:
        sys.exit(measure(cluster, range(first, first + 3)))
    finally:
        cluster.close()
        shutil.rmtree(cluster.folder)
