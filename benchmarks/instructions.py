"""The instructions that a delivered request costs under `sim`, as Valgrind counts them. No other load changes that.

usage: python benchmarks/instructions.py [SWAPCHAIN ...] [--scale 0.125] [--seed 1] [--set KEY=VALUE ...]

Give the programs of two compiled installations to compare them. Each runs a small `continental` for two lengths of
time, and the difference leaves out the start and the planning. The audit is included. The kernel and cache misses are
not, so confirm a gain with figures.py.
"""

import argparse
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

DURATIONS_MS = (2000, 4000)
# Threads that spin, and workers that are forked, would make the count vary or go missing.
ALONE = {"PYTHONHASHSEED": "0", "POLARS_MAX_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}


def count(program, network, settings, core):
    """Returns the instructions of the whole command, and the requests that it delivered."""
    with TemporaryDirectory() as scratch:
        valgrind = [
            "valgrind",
            "--tool=cachegrind",
            "--cache-sim=no",
            f"--cachegrind-out-file={scratch}/counts",
        ]
        sim = [program, "sim", network, "--checkpoint-s=0", f"--out={scratch}/run"]
        command = ["taskset", "-c", str(core), *valgrind, *sim, *(f"--set={each}" for each in settings)]
        subprocess.run(command, env=os.environ | ALONE, check=True, capture_output=True)
        instructions = re.search(r"^summary: (\d+)", Path(scratch, "counts").read_text(), re.MULTILINE)[1]
        return int(instructions), json.loads(Path(scratch, "run/summary.json").read_text())["delivered"]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("programs", nargs="*", default=[Path(sys.executable).with_name("swapchain")])
    parser.add_argument("--scale", default="0.125")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--set", action="append", default=[], dest="settings")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    with TemporaryDirectory() as scratch, ThreadPoolExecutor() as pool:
        network = f"{scratch}/network"
        generate = ["generate", "continental", f"--scale={options.scale}", f"--seed={options.seed}"]
        subprocess.run([options.programs[0], *generate, f"--out={network}"], check=True, capture_output=True)
        for program in options.programs:
            runs = [
                pool.submit(count, program, network, [*options.settings, f"duration_ms={ms}"], core)
                for ms, core in zip(DURATIONS_MS, cores * 2, strict=False)
            ]
            (short, few), (long, many) = (run.result() for run in runs)
            each = (long - short) / (many - few)
            print(f"{program}: {each:,.0f} a request, and {(short - each * few) / 1e9:.2f} billion besides")


if __name__ == "__main__":
    main()
