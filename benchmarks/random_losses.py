"""Runs with random faults of their machines, each held against `sim`.

python benchmarks/random_losses.py FIRST_SEED RUNS HOSTS SCENARIO [--set ...] [-- OPTIONS OF host]

The hosts are on this machine, with a relay for each pair. Every few seconds a fault strikes: a power cut, which kills
a host, a pause, or a partition. Once in a run a host may come back with an empty folder. A run that fails keeps its
folder in TMPDIR.
"""

import json
import os
import random
import secrets
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from itertools import permutations
from multiprocessing import get_context
from pathlib import Path
from tempfile import mkdtemp

import psutil
from hosts import SWAPCHAIN, relay

from swapchain.cluster.host.folders import read_map
from swapchain.formats.records import SIZE

MOST_FAULTS, GAPS, LENGTHS = 5, (0.5, 8), (0.5, 7)  # the last two in wall seconds
NOT_SIMULATED = (
    "engine",
    "processes",
    "speed",
    "cpu_s",
    "peak_memory_mb",
    "recoveries",
    "audited_live_until_ms",
)


class Run:
    def __init__(self, folder, count, arguments, relayed=True, zones=()):
        self.relayed, self.zones = relayed, zones
        self.folder, self.ranks, self.arguments = folder, range(count), arguments
        self.hosts, self.relays, self.prefix = {}, {}, f"127.{1 + secrets.randbelow(250)}"
        (folder / "key").write_text(secrets.token_hex(32))
        for near, far in permutations(self.ranks, 2) if relayed else ():
            ends = self.address(near, far), self.address(far, far)
            process = get_context("fork").Process(target=relay, args=(*ends, 0, os.sched_getaffinity(0)))
            process.start()
            self.relays[near, far] = psutil.Process(process.pid)
        for rank in self.ranks:
            self.start(rank)

    def address(self, near, far):
        return f"{self.prefix}.{near * self.relayed + 1}.{far + 1}"

    def home(self, rank):
        return self.folder / f"out/host-{rank}"

    def start(self, rank):
        lines = (self.address(rank, r) + (f" zone={self.zones[r]}" if self.zones else "") for r in self.ranks)
        (file := self.folder / f"hosts-{rank}").write_text("\n".join(lines))
        options = ["--hosts", file, "--key", self.folder / "key", "--out", self.folder / "out"]
        with (self.folder / f"log-{rank}").open("a") as log:
            command = [*SWAPCHAIN, "host", *self.arguments, *options, "--rank", str(rank)]
            self.hosts[rank] = psutil.Popen(command, stdout=log, stderr=log, process_group=0)

    def freeze(self, rank):
        """Returns its processes."""
        frozen = []
        with suppress(psutil.Error):
            while new := [p for p in (self.hosts[rank], *self.hosts[rank].children(True)) if p not in frozen]:
                send(new, signal.SIGSTOP)
                frozen += new
        return frozen

    def strike(self, fault, draw):
        rank = draw.choice(self.ranks)
        if fault == "partition":
            side = draw.sample(self.ranks, draw.randint(1, len(self.ranks) // 2))
            struck = [process for (a, b), process in self.relays.items() if (a in side) != (b in side)]
            send(struck, signal.SIGSTOP)
        else:
            struck = self.freeze(rank)
        if fault in ("pause", "partition"):
            time.sleep(draw.uniform(*LENGTHS))
            return send(struck[::-1], signal.SIGCONT)
        send(struck, signal.SIGKILL)
        time.sleep(draw.uniform(*LENGTHS))
        self.hosts.pop(rank).wait()
        if not self.is_over():
            if fault == "replaced":
                shutil.rmtree(self.home(rank))
            self.start(rank)

    def is_over(self):
        return any(read_map(self.home(rank)).summary for rank in self.ranks)

    def has_begun(self):
        """A run's very first start needs every machine."""
        ended = any(host.poll() is not None for host in self.hosts.values())
        return ended or all(any(self.home(rank).glob("traces/*")) for rank in self.ranks)

    def finish(self):
        """Returns the folders that the summary is of. A host that is no part of it may wait for the others in vain."""
        while all(host.poll() is None for host in self.hosts.values()):
            time.sleep(0.1)
        ranks = max((read_map(self.home(rank)) for rank in self.ranks), key=lambda map: map.age()).audited_by
        assert ranks and not any(self.hosts[rank].wait() for rank in ranks if rank in self.hosts), (
            "a host failed"
        )
        return [self.home(rank) for rank in sorted(ranks, key=lambda rank: rank not in self.hosts)]

    def close(self):
        for rank in self.hosts:
            send(self.freeze(rank), signal.SIGKILL)
        send(self.relays.values(), signal.SIGKILL)


def send(processes, number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def result_of(homes):
    """The simulated figures, and the traces without their seals."""
    summary = json.loads((homes[0] / "summary.json").read_text())
    figures = {key: value for key, value in summary.items() if key not in NOT_SIMULATED and "wall" not in key}
    traces = {file.name: file.read_bytes()[:-SIZE] for home in homes for file in home.glob("traces/*.trace")}
    return summary, figures | ({} if summary["audited_live_until_ms"] else traces)


def check(seed, count, scenario, options):
    folder, draw, faults = Path(mkdtemp()), random.Random(seed), []
    scenario = [*scenario, "--set", f"seed={seed}"]
    subprocess.run([*SWAPCHAIN, "sim", *scenario, "--out", folder / "sim"], check=True, capture_output=True)
    run = Run(folder, count, [*scenario, *options])
    try:
        while not run.has_begun():
            time.sleep(0.1)
        while len(faults) < MOST_FAULTS and not (time.sleep(draw.uniform(*GAPS)) or run.is_over()):
            faults.append(draw.choice(["power cut", "pause", "partition", *({"replaced"} - set(faults))]))
            run.strike(faults[-1], draw)
        (summary, found), (_, expected) = result_of(run.finish()), result_of([folder / "sim"])
        differing = [
            key
            for key in (found if summary["audited_live_until_ms"] else expected)
            if found.get(key) != expected[key]
        ]
        assert not differing, f"differs from sim in {differing[:5]}"
    except AssertionError as failure:
        print(f"seed {seed}: FAILED after {', '.join(faults)}: {failure}; see {folder}", flush=True)
        return False
    finally:
        run.close()
    costs = ", ".join(f"{one['stopped']:g} + {one['redone']:g}" for one in summary["setbacks_wall_s"])
    print(f"seed {seed}: as sim after {', '.join(faults)}; stopped + redone: {costs} s", flush=True)
    shutil.rmtree(folder)
    return True


if __name__ == "__main__":
    first, runs, hosts = map(int, sys.argv[1:4])
    rest = [*sys.argv[4:], "--"]
    given = rest[: rest.index("--")], rest[rest.index("--") + 1 : -1]
    held = sum(check(seed, hosts, *given) for seed in range(first, first + runs))
    print(f"{held} of {runs} runs gave sim's result.")
    sys.exit(held < runs)
