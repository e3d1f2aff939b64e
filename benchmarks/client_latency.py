"""How long an outside client takes to use a pair, on a cluster that is up. Needs a quiet machine.

    swapchain up continental --out lab && python benchmarks/client_latency.py lab; swapchain down lab

Takes pairs of sites at random from the scenario's `keep` demand, and attaches one process to each site. They ask
for pairs with the client's defaults and measure each at once. The delay runs from when the program hears of
a pair until it has the site's answer. Late uses count too.
"""

import argparse
import asyncio
import random
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from time import monotonic
from uuid import uuid4

import numpy as np

from swapchain.client import Opened, Refusal, aio, connect
from swapchain.cluster.control.client import ControlClient
from swapchain.formats.folder import RunFolder


def blocking(folder, name, peer, app, pairs):
    """For each pair: the delay in wall milliseconds, and whether the use was refused."""
    samples = []
    with connect(folder, name, app) as site:
        for event in site.follow(site.submit(peer, pairs=pairs) if pairs else site.accept(peer)):
            if isinstance(event, Opened):
                with timed(samples):
                    site.measure(event, "Z")
    return samples


async def with_asyncio(folder, name, peer, app, pairs):
    samples = []
    async with aio.connect(folder, name, app) as site:
        request = await (site.submit(peer, pairs=pairs) if pairs else site.accept(peer))
        async for event in site.follow(request):
            if isinstance(event, Opened):
                with timed(samples):
                    await site.measure(event, "Z")
    return samples


@contextmanager
def timed(samples):
    start, missed = monotonic(), False
    try:
        yield
    except Refusal:
        missed = True
    samples.append((1000 * (monotonic() - start), missed))


def run_asyncio(*arguments):
    return asyncio.run(with_asyncio(*arguments))


def served(folder, site, peer):
    """Whether the two are near enough for `keep` pairs."""
    with connect(folder, site, "probe") as client:
        try:
            client.submit(peer)
        except Refusal:
            return False
    return True


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--routes", type=int, default=8)
    parser.add_argument("--pairs", type=int, default=100, help="on each route")
    args = parser.parse_args()
    scenario = RunFolder(args.folder).scenario()
    asks = {(row.ask.src, row.ask.dst) for row in scenario.demand if row.ask.kind == "keep"}
    routes = [(scenario.nodes[a].name, scenario.nodes[b].name) for a, b in asks]
    routes = [r for r in random.sample(routes, min(args.routes, len(routes))) if served(args.folder, *r)]

    for label, client in (("blocking", blocking), ("asyncio", run_asyncio)):
        with ProcessPoolExecutor(2 * len(routes)) as pool:
            jobs = []
            for site, peer in routes:
                app = uuid4().hex[:15]
                jobs.append(pool.submit(client, args.folder, peer, site, app, 0))
                jobs.append(pool.submit(client, args.folder, site, peer, app, args.pairs))
            delays, missed = np.array([row for job in jobs for row in job.result()]).T
        p50, p99 = np.percentile(delays, [50, 99])
        status = ControlClient(args.folder).fetch_statuses()[0]
        print(
            f"{label}: {len(delays)} uses on {len(routes)} routes, {missed.sum():.0f} too late; wall ms: p50 "
            f"{p50:.2f}, p99 {p99:.2f}, max {delays.max():.2f}; speed {status.speed:.3g}, "
            f"{status.delivered_per_wall_s:.0f} delivered a wall second"
        )


if __name__ == "__main__":
    main()
