"""For how long sites are silent when one of five hosts on this machine is lost, as in a power cut.

python benchmarks/silence.py RANK SCENARIO [OPTIONS OF host]

It starts the hosts, and gives them the clients of `takeover.py`, with ten couples of sites.
"""

import asyncio
import shutil
import sys
from threading import Timer

from takeover import main
from three_losses import Cluster

if __name__ == "__main__":
    cluster = Cluster(sys.argv[2:], through=((lost := int(sys.argv[1])) + 1) % 5)
    try:
        cluster.await_sites({"running"})
        sys.exit(asyncio.run(main(cluster.through, 15, 10, Timer(3, cluster.freeze, [lost]).start)))
    finally:
        cluster.close()
        shutil.rmtree(cluster.folder)
