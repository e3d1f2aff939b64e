"""One of four hosts is slowed to half: `python benchmarks/slow_host.py HOW SECONDS SCENARIO [OPTIONS OF host]`.

The hosts share out the cores that this program may use. After 12 wall seconds of the run, a program on each core of
one host takes half of it, for so many SECONDS. With `busy` that is an ordinary one, which keeps the core for
milliseconds. With `slow` it has real-time priority and takes many short turns, as if the core were slower.
The ideal is then seven eighths of the speed before. `none` slows nobody. The run's folder is made in TMPDIR.
"""

import os
import secrets
import signal
import subprocess
import sys
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory
from time import monotonic, process_time, sleep

import numpy as np
from hosts import SWAPCHAIN

from swapchain.cluster.control.api import GetStatus, HostStatus
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.host.folders import read_map

HOSTS, VICTIM = 4, 2
WARM_S, BEFORE_S, SETTLING_S = 3, 12, 20


def take_half(core, how):
    os.sched_setaffinity(0, [core])
    if how == "slow":
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    began = monotonic()
    while True:
        if how == "slow" and 2 * process_time() > monotonic() - began:
            sleep(0.0001)


def reached_s(home):
    try:
        status = ControlClient(home).ask(0, GetStatus(False), HostStatus)
    except OSError:
        return 0.0
    return status.now / 1e6 if status.phase == "running" else 0.0


def watch(home, seconds, progress):
    """Time that is done again does not count twice."""
    until = monotonic() + seconds
    while monotonic() < until:
        sleep(0.5)
        progress.append((max(reached_s(home), progress[-1][0]), monotonic()))


def measure(home, how, seconds, cores):
    while not ((home / "generation.json").exists() and reached_s(home)):
        sleep(0.2)
    progress = [(0.0, monotonic())]
    watch(home, BEFORE_S, progress)
    for core in cores if how != "none" else ():
        get_context("fork").Process(target=take_half, args=(core, how), daemon=True).start()
    slowed = monotonic()
    watch(home, seconds, progress)
    reached, wall = np.array(progress).T

    def speed(start, stop):
        return np.ptp(np.interp([start, stop], wall - slowed, reached)) / (stop - start)

    before, after, map = speed(WARM_S - BEFORE_S, 0), speed(SETTLING_S, seconds), read_map(home)
    print("speed for each 2 s:", *(f"{speed(at, at + 2):.2f}" for at in range(0, int(seconds) - 1, 2)))
    print(
        f"{how}: {before:.3f} before and {after:.3f} from {SETTLING_S} s on, "
        f"{after / before / (1 if how == 'none' else 1 - 0.5 / HOSTS):.0%} of the ideal; "
        f"{map.generation - 1} new starts; nodes {[map.placement().count(rank) for rank in range(HOSTS)]}"
    )


def main(how, seconds, arguments):
    cores, prefix = sorted(os.sched_getaffinity(0)), f"127.{1 + secrets.randbelow(250)}.3"
    shares = [cores[len(cores) * rank // HOSTS : len(cores) * (rank + 1) // HOSTS] for rank in range(HOSTS)]
    with TemporaryDirectory(ignore_cleanup_errors=True) as name:
        folder, hosts = Path(name), []
        (folder / "key").write_text(secrets.token_hex(32))
        (folder / "hosts").write_text("".join(f"{prefix}.{rank + 1}\n" for rank in range(HOSTS)))
        options = "--set", "duration_ms=1e6", "--hosts", folder / "hosts", "--key", folder / "key"
        try:
            for rank, share in enumerate(shares):
                os.sched_setaffinity(0, share)
                command = [
                    *SWAPCHAIN,
                    "host",
                    *arguments,
                    *options,
                    "--out",
                    folder / "out",
                    "--rank",
                    str(rank),
                ]
                hosts.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, process_group=0))
            os.sched_setaffinity(0, cores)
            measure(folder / "out/host-0", how, seconds, shares[VICTIM])
        finally:
            for host in hosts:
                os.killpg(host.pid, signal.SIGKILL)
                host.wait()


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]), sys.argv[3:])
