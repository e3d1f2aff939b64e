"""Many outside programs on one cluster for a long time. Needs a quiet machine.

    python benchmarks/many_programs.py lab

It brings the network up without its built-in clients. Each program is an application on a route that is drawn from the
scenario's demand, with the asyncio client at both ends. It keeps single-pair requests open, and measures each pair.
Each wall minute prints the rate, the wall time from a submit to its end, and the memory. The audit comes last.
"""

import argparse
import asyncio
import json
import subprocess
import sys
from collections import Counter
from contextlib import AsyncExitStack
from itertools import takewhile
from multiprocessing import Barrier, Process, Queue
from pathlib import Path
from random import Random
from time import monotonic

import numpy as np
import psutil
from watched import disk_mb, family, memory_mb

from swapchain.client import Ended, Opened, Refusal, aio
from swapchain.cluster.control.client import ControlClient
from swapchain.cores import usable_cores
from swapchain.scenario.load import load_scenario

SWAPCHAIN = Path(sys.executable).with_name("swapchain")
PATIENCE_S = 300


class Programs:
    """Those of one process."""

    def __init__(self, tasks):
        self.latencies_ms, self.counts, self._tasks = [], Counter(), tasks

    async def ask(self, site, peer, kind):
        began = monotonic()
        while True:
            try:
                async for event in site.follow(await site.submit(peer, kind=kind)):
                    if isinstance(event, Opened):
                        await self._use(site, event)
                    elif isinstance(event, Ended):
                        self.counts[event.outcome] += 1
                        self.latencies_ms.append(1000 * (monotonic() - began))
                        began = monotonic()
            except Refusal as refusal:
                self.counts[refusal.reason] += 1
                await asyncio.sleep(1)

    async def answer(self, site):
        async for event in site.events():
            if isinstance(event, Opened):
                self._tasks.create_task(self._use(site, event))

    async def _use(self, site, pair):
        try:
            await site.measure(pair)
        except Refusal as refusal:
            self.counts[refusal.reason] += 1


async def run_programs(args, routes, attached, reports):
    async with AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        programs, ends = Programs(tasks), {}
        for app, *names, _ in routes:
            ends[app] = [await stack.enter_async_context(aio.connect(args.out, name, app)) for name in names]
        await asyncio.to_thread(attached.wait)
        for app, _, peer, kind in routes:
            tasks.create_task(programs.answer(ends[app][1]))
            for _ in range(args.open):
                tasks.create_task(programs.ask(ends[app][0], peer, kind))
        due = monotonic()
        while True:
            await asyncio.sleep((due := due + args.every) - monotonic())
            reports.put((programs.latencies_ms, programs.counts))
            programs.latencies_ms, programs.counts = [], Counter()


def work(*arguments):
    asyncio.run(run_programs(*arguments))


def draw_routes(args):
    scenario = load_scenario(args.network)
    names = [node.name for node in scenario.nodes]
    rows = Random(1).choices(scenario.demand, [row.clients for row in scenario.demand], k=args.programs)
    return [(f"p{n}", names[r.ask.src], names[r.ask.dst], r.ask.kind) for n, r in enumerate(rows)]


def watch(args, workers, reports):
    node = psutil.Process(ControlClient(args.out).fetch_statuses(in_detail=True)[0].pids[0])
    *_, host = takewhile(lambda each: "swapchain" in " ".join(each.cmdline()), node.parents())
    for line in range(1, 1 + round(60 * args.minutes / args.every)):
        latencies, counts = zip(*(each.get(timeout=args.every + PATIENCE_S) for each in reports), strict=True)
        counts, latencies = sum(counts, Counter()), np.concatenate(latencies)
        p50, p99 = np.percentile(latencies, [50, 99]) if len(latencies) else (np.nan, np.nan)
        print(
            f"minute {line * args.every / 60:4.3g}: {counts.pop('delivered', 0) / args.every:6.0f} requests a second,",
            f"p50 {p50:.0f} ms, p99 {p99:.0f} ms,",
            f"{ControlClient(args.out).fetch_statuses()[0].now / 1e6:.0f} simulated s;",
            f"MB: cluster {memory_mb(family(host)):.0f},",
            f"programs {memory_mb(psutil.Process(each.pid) for each in workers):.0f},",
            f"disk {disk_mb(args.out):.0f}",
            dict(counts) or "",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("out", type=Path)
    parser.add_argument("--network", default="continental")
    parser.add_argument("--programs", type=int, default=200)
    parser.add_argument("--open", type=int, default=25, help="requests of each program")
    parser.add_argument("--processes", type=int, default=max(usable_cores() // 2, 1))
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--every", type=float, default=60, help="wall seconds between two lines")
    args = parser.parse_args()
    routes, count = draw_routes(args), args.processes
    attached, reports = Barrier(count, timeout=PATIENCE_S), [Queue() for _ in range(count)]
    workers = [
        Process(target=work, args=(args, routes[n::count], attached, reports[n])) for n in range(count)
    ]
    up = ["up", args.network, "--set", "load.demand=", "--speed", "auto", "--out", args.out]
    subprocess.run([SWAPCHAIN, *up], check=True)
    try:
        for worker in workers:
            worker.start()
        watch(args, workers, reports)
    finally:
        for worker in filter(Process.is_alive, workers):
            worker.kill()
        subprocess.run([SWAPCHAIN, "down", args.out], stdout=subprocess.DEVNULL)
    summary = json.loads((args.out / "summary.json").read_text())
    print({key: summary[key] for key in ("delivered", "unsettled", "violations", "unchecked")})


if __name__ == "__main__":
    main()
