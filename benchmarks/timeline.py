"""When each step of a command begins and ends, in all its processes: `python benchmarks/timeline.py run continental`.

The command's processes load this file as their `sitecustomize`, and it then wraps the functions below. For each
step it prints when the first call began, and when half, nine tenths and all of the calls had ended. Up to the nine
tenths, it also prints the share of all cores' time that went to programs, to the kernel, and to nothing. Those shares
and a step's GB, which are how far the available memory fell, need a machine that runs nothing else.
"""

import os
import sys
from functools import reduce, wraps
from importlib.machinery import SourceFileLoader
from math import ceil
from time import monotonic, sleep, thread_time

STEPS = {
    "cli.run": "run conclude",
    "scenario.load": "load_scenario",
    "cluster.shard.main": "ShardMain.__init__ ShardMain._join ShardMain._start ShardMain._watch "
    "ShardMain._close ShardMain._close_disks",
    "cluster.shard.children.closing_traces": "close_traces",
    "cluster.shard.ending": "Ending.__init__",
    "cluster.shard.children.node_processes": "NodeProcesses.kill NodeProcesses.memory_mb",
    "cluster.control.fork_server": "ForkServer.spawn_all ForkServer.close",
    "cluster.node.main": "_own_files _make_endpoint prepare_turns",
    "cluster.shard.audit_coordinator": "AuditCoordinator.publish_input AuditCoordinator.summary",
    "cluster.shard.children.emptying_log": "empty_log move_share",
    "sim.team": "_homes",
    "sim.simulation": "simulate Simulation.__init__ Simulation._measure Simulation.drain Simulation.close "
    "Simulation._write_out add_sums",
    "formats.folder": "RunFolder.sync_evidence",
    "audit.pipeline.phases": "Auditor.map_nodes Auditor.reduce_chains Auditor.reduce_ledgers",
    "audit.check": "last_round summarise",
    "audit.saved": "_write_tables",
}


def timed(function, name):
    @wraps(function)
    def wrapper(*arguments, **options):
        began, cpu_s = monotonic(), thread_time()
        try:
            return function(*arguments, **options)
        finally:
            with open(os.environ["TIMELINE"], "a") as log:
                log.write(f"{name} {began} {monotonic()} {thread_time() - cpu_s}\n")

    return wrapper


def load_and_wrap(loader, module, load=SourceFileLoader.exec_module):
    load(loader, module)
    for step in STEPS.get(module.__name__.removeprefix("swapchain."), "").split():
        *owners, name = step.split(".")
        owner = reduce(getattr, owners, module)
        setattr(owner, name, timed(getattr(owner, name), step))


def available_gb():
    with open("/proc/meminfo") as file:
        return int(file.read().partition("MemAvailable:")[2].split()[0]) * 1024 / 1e9


def core_ticks():
    """All cores' time so far in programs, in the kernel, and idle."""
    with open("/proc/stat") as file:
        user, nice, system, idle, disk, hard, soft = map(int, file.readline().split()[1:8])
    return user + nice, system + hard + soft, idle + disk


def shares(ticks, first, last):
    before, after = (ticks[min(ticks, key=lambda time: abs(time - edge))] for edge in (first, last))
    spent = [later - earlier for earlier, later in zip(before, after, strict=True)]
    return " ".join(f"{each / sum(spent):6.0%}" if any(spent) else " " * 6 for each in spent)


def main():
    import json
    import subprocess
    from collections import defaultdict
    from pathlib import Path
    from tempfile import TemporaryDirectory

    with TemporaryDirectory() as folder:
        Path(folder, "sitecustomize.py").symlink_to(Path(__file__).absolute())
        command = [Path(sys.executable).with_name("swapchain"), *sys.argv[1:], "--out", f"{folder}/out"]
        environment = os.environ | {"PYTHONPATH": folder, "TIMELINE": f"{folder}/log"}
        start, available, taken, ticks = monotonic(), available_gb(), {}, {}
        with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as process:
            while process.poll() is None:
                taken[monotonic()] = available - available_gb()
                ticks[monotonic()] = core_ticks()
                sleep(0.02)
        if process.returncode:
            sys.exit(process.returncode)
        whole_s, calls = monotonic() - start, defaultdict(list)
        for name, *times in map(str.split, Path(folder, "log").read_text().splitlines()):
            calls[name].append([*map(float, times)])
        summary = json.loads(Path(folder, "out/summary.json").read_text())
    print(" calls   from   half    90%   last  CPU s    GB   user kernel   idle")
    for name in sorted(calls, key=lambda name: min(calls[name])):
        began, ended, cpu_s = zip(*calls[name], strict=True)
        first, last = min(began), max(ended)
        gb = max((its for time, its in taken.items() if first - 0.02 <= time <= last), default=0)
        half, most = (sorted(ended)[ceil(share * len(ended)) - 1] for share in (0.5, 0.9))
        times = " ".join(f"{time - start:6.2f}" for time in (first, half, most, last))
        print(f"{len(ended):6} {times} {sum(cpu_s):6.2f} {gb:5.1f} {shares(ticks, first, most)} {name}")
    print(
        f"{whole_s:.2f} s in all;", *(f"{key} {summary[key]}" for key in ("speed", "cpu_s", "peak_memory_mb"))
    )
    print("waits in simulated ms", summary["wait_ms"])
    print("rate", summary["delivered_per_wall_s"])


if __name__ == "sitecustomize":
    SourceFileLoader.exec_module = load_and_wrap
elif __name__ == "__main__":
    main()
