"""For how long sites are silent while each of five hosts on this machine is stopped in turn, and started again.

python benchmarks/rolling_restart.py SECONDS SCENARIO [OPTIONS OF host]

The clients of `takeover.py` ask for so many wall seconds, through a tunnel like the one that `up --hosts` leaves.
"""

import asyncio
import shutil
import subprocess
import sys
from threading import Thread
from time import monotonic, sleep

from hosts import SWAPCHAIN
from takeover import main
from three_losses import Cluster

from swapchain.cluster.control.tunnel import start_tunnel
from swapchain.cluster.host.folders import read_map
from swapchain.cluster.run_dir import read_cluster_info, read_key, write_cluster_info


def restart_each(cluster):
    began = monotonic()
    for rank in cluster.ranks:
        cluster.hosts[rank].terminate()
        cluster.hosts[rank].wait()
        cluster.start(rank)
        while read_map(cluster.home((rank + 1) % 5)).owed:
            sleep(0.1)
    print(f"All five were restarted in {monotonic() - began:.0f} s.", flush=True)


def launchers_folder(home):
    for name in ("run.json", "scenario.json"):
        shutil.copy(home / name, home.parent)
    (info := read_cluster_info(home)).rank = None
    write_cluster_info(home.parent, info, read_key(home / "key"))
    start_tunnel(home.parent)
    return home.parent


if __name__ == "__main__":
    cluster = Cluster(sys.argv[2:], through=0)
    try:
        cluster.await_sites(whole=True)
        folder, restarts = launchers_folder(cluster.through), Thread(target=restart_each, args=(cluster,))
        differ = asyncio.run(main(folder, int(sys.argv[1]), 10, restarts.start))
        too_short = restarts.is_alive() and "The clients ended first. Give more SECONDS."
        restarts.join()
        audit = subprocess.run([*SWAPCHAIN, "down", folder], capture_output=True, text=True)
        print(audit.stdout.partition("\n")[0])
        sys.exit(too_short or differ or audit.returncode)
    finally:
        cluster.close()
        shutil.rmtree(cluster.folder)
