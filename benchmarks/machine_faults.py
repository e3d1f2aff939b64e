"""Faults of one of four hosts, at full load: `python benchmarks/machine_faults.py FAULT,... SCENARIO ...`.

What follows the faults goes to `swapchain host`. Each fault strikes the host of rank 2 after the warm-up, and lasts for
five wall seconds. A partition holds up all TCP between the hosts. A power cut kills a host and blanks the last 256 KiB
of each of its traces, but leaves its disks whole.
"""

import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil
from hosts import SWAPCHAIN, relay
from untouched_waits import describe

from swapchain.cluster.control.client import ControlClient
from swapchain.formats.folder import RunFolder

COUNT, VICTIM, LASTS = 4, 2, 5
FAULTS = ("none", "pause", "partition", "power-cut", "replaced", "gone", "launcher")


class Run:
    def __init__(self, folder, arguments):
        self.folder, self.out, self.arguments = folder, folder / "out", arguments
        prefix = f"127.{1 + secrets.randbelow(250)}"
        self.own, self.fronts = ([f"{prefix}.{side}.{rank + 1}" for rank in range(COUNT)] for side in (1, 2))
        (folder / "key").write_text(secrets.token_hex(32))
        self.hosts, self.relays = {}, []

    def start_hosts(self):
        for addresses in zip(self.fronts, self.own, strict=True):
            arguments = *addresses, 0.001, os.sched_getaffinity(0)
            self.relays.append(get_context("fork").Process(target=relay, args=arguments, daemon=True))
            self.relays[-1].start()
        for rank in range(COUNT):
            self.start_host(rank)

    def start_host(self, rank):
        file = self.folder / f"hosts-{rank}"
        file.write_text("\n".join([*self.fronts[:rank], self.own[rank], *self.fronts[rank + 1 :]]))
        options = ["--hosts", file, "--key", self.folder / "key", "--out", self.out, "--rank", str(rank)]
        self.hosts[rank] = psutil.Popen(
            [*SWAPCHAIN, "host", *self.arguments, *options], stdout=subprocess.DEVNULL
        )

    def start_launcher(self):
        (self.folder / "hosts").write_text("\n".join(self.own))
        (self.folder / "ssh").write_text(
            'for command; do :; done\nexec 3<&0\nsh -c "$command" <&3 3<&- &\nwait $!\n'
        )
        options = ["--hosts", self.folder / "hosts", "--ssh", f"sh {self.folder / 'ssh'}", "--out", self.out]
        return psutil.Popen([*SWAPCHAIN, "run", *self.arguments, *options], stderr=subprocess.DEVNULL)

    def await_load(self):
        home = self.out / "host-0"
        while not (home / "cluster.json").exists():
            time.sleep(0.1)
        warm = 1000 * RunFolder(home).scenario().warmup_ms
        while not any(status.now > 1.1 * warm for status in ControlClient(home).fetch_statuses().values()):
            time.sleep(0.1)

    def strike(self, fault):
        home = self.out / f"host-{VICTIM}"
        processes = [self.hosts[VICTIM], *self.hosts[VICTIM].children(recursive=True)]
        if fault == "partition":
            processes = [psutil.Process(process.pid) for process in self.relays]
        send(processes, signal.SIGSTOP)
        if fault not in ("pause", "partition"):
            send(processes, signal.SIGKILL)
        time.sleep(LASTS)
        if fault in ("pause", "partition"):
            return send(processes[::-1], signal.SIGCONT)
        self.hosts.pop(VICTIM).wait()
        if fault == "power-cut":
            (home / "clock").unlink()
            for trace in home.glob("traces/*.trace"):
                os.truncate(trace, max(trace.stat().st_size - (256 << 10), 0) // 4096 * 4096)
        else:
            shutil.rmtree(home)
        if fault != "gone":
            self.start_host(VICTIM)


def send(processes, number):
    for process in processes:
        if process.is_running():
            process.send_signal(number)


def measure(fault, arguments):
    with TemporaryDirectory() as name:
        run, started = Run(Path(name), arguments), time.monotonic()
        if fault == "launcher":
            launcher = run.start_launcher()
            run.await_load()
            logins = launcher.children()
            run.hosts = {rank: login.children()[0] for rank, login in enumerate(logins)}
            send([launcher, *logins], signal.SIGKILL)
        else:
            run.start_hosts()
            run.await_load()
            if fault != "none":
                run.strike(fault)
        psutil.wait_procs(run.hosts.values())
        wall = time.monotonic() - started
        for process in run.relays:
            process.kill()
        summary = json.loads((run.out / "host-0/summary.json").read_text())
        print(
            f"{fault}: ended after {wall:.0f} s, {sum(summary['violations'].values())} violations, "
            f"{summary['delivered_per_sim_s']:,.0f} per simulated second, {summary['unsettled']} unsettled, "
            f"{summary['expired']} expired, {len(summary['unchecked'])} lines unchecked; {describe(run.out, {VICTIM})}",
            flush=True,
        )
        return summary["findings"]


if __name__ == "__main__":
    chosen = FAULTS if sys.argv[1] == "all" else sys.argv[1].split(",")
    if not set(chosen) <= set(FAULTS):
        sys.exit(f"the faults are {', '.join(FAULTS)}, or all")
    findings = [found for fault in chosen if (found := measure(fault, sys.argv[2:]))]
    sys.exit(json.dumps(findings, indent=1) if findings else 0)
