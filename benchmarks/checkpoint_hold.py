"""For how long each checkpoint stops a run, and the most disk space that the run takes.

python benchmarks/checkpoint_hold.py run continental --set duration_ms=5000 --checkpoint-s 6
python benchmarks/checkpoint_hold.py sim SCENARIO --jobs 8

The run's folder is made in TMPDIR.
"""

import json
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from time import sleep

from hosts import SWAPCHAIN

TIMING = """
import os, time
from swapchain.cluster.shard.checkpointer import Checkpointer
from swapchain.sim.checkpoints import SimCheckpoints

def timed(save, held):
    def save_and_tell(*arguments):
        began = time.monotonic()
        result = save(*arguments)
        if seconds := held(time.monotonic() - began, result, *arguments):
            with open(os.path.join(os.path.dirname(__file__), "holds"), "a") as holds:
                print(f"{seconds:.2f}", file=holds)
        return result
    return save_and_tell

# This one first lets the nodes run on to the checkpoint's time, and returns for how long they then stood still.
Checkpointer._save = timed(Checkpointer._save, lambda took, result, *_: result[1])
SimCheckpoints.save = timed(SimCheckpoints.save, lambda took, _, self, sim, scheduler, team, *__: took * team.leads)
"""


def bytes_in(folder):
    total = 0
    for home, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):
                total += 512 * os.lstat(f"{home}/{name}").st_blocks
    return total


def main(arguments):
    with TemporaryDirectory() as name:
        out, holds, most = Path(name, "run"), Path(name, "holds"), 0
        Path(name, "sitecustomize.py").write_text(TIMING)
        holds.touch()
        command, environment = [*SWAPCHAIN, *arguments, "--out", out], os.environ | {"PYTHONPATH": name}
        run = subprocess.Popen(command, stdout=subprocess.DEVNULL, env=environment)
        while run.poll() is None:
            most = max(most, bytes_in(out))
            sleep(1)
        summary = json.loads((out / "summary.json").read_text())
        print("Checkpoints stopped the run for so many wall seconds:", *holds.read_text().split())
    print(
        f"{summary['delivered_per_wall_s']:,.0f} requests a wall second, in at most {most / 1e9:.2f} GB of disk"
    )
    return run.returncode


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
