"""Outside clients of a cluster that loses a machine: `python benchmarks/takeover.py DIR/host-RANK [SECONDS] [COUPLES]`.

Run it on a machine that will survive, and destroy another after about a quarter of the time (40 wall seconds). It takes
so many couples of sites (40) from the scenario's demand. Each asks for a pair twice a wall second, whether or not the
last has come, and each site is asked about its ledger ten times a second. The exit status is 1 if two sites differ.
"""

import asyncio
import random
import sys
from collections import defaultdict
from contextlib import AsyncExitStack, suppress
from itertools import pairwise
from pathlib import Path
from secrets import token_hex
from time import monotonic

from swapchain.client import Delivered, Ended, Refusal
from swapchain.client.aio import connect
from swapchain.cluster.control.client import ControlClient
from swapchain.formats.folder import RunFolder


async def verdicts(site, request):
    events = [event async for event in site.follow(request) if isinstance(event, Delivered | Ended)]
    return [(e.position, e.pair) if isinstance(e, Delivered) else e.outcome for e in events]


async def request_a_pair(delay, sites, names, a, b):
    """The wall seconds until it has ended, and what each site has heard."""
    await asyncio.sleep(delay)
    asked, key = monotonic(), token_hex(8)
    while True:
        try:
            request = await sites[a].submit(names[b], key, kind="measure")
            break
        except Refusal as refusal:
            if refusal.retry_ms is None:
                raise
            await asyncio.sleep(0.2)
    here = await verdicts(sites[a], request)
    waited = monotonic() - asked
    return asked, waited, here, await verdicts(sites[b], await sites[b].accept(names[a], key))


async def probe(site, peer, answers):
    while True:
        with suppress(Refusal):
            await site.ask(peer, "never submitted")
        answers.append(monotonic())
        await asyncio.sleep(0.1)


def epochs(control):
    """By node."""
    return {node: shard.epoch for shard in control.map().shards for node in shard.nodes}


def percentiles(waits):
    waits = sorted(waits) or [float("nan")]
    return f"p50 {waits[len(waits) // 2]:.2f} s, p99 {waits[len(waits) * 99 // 100]:.2f} s, of {len(waits)}"


async def main(folder, seconds=40, count=40, once_attached=lambda: None):
    scenario, control = RunFolder(folder).scenario(), ControlClient(folder)
    names, app = [node.name for node in scenario.nodes], token_hex(4)
    couples = sorted({(row.ask.src, row.ask.dst) for row in scenario.demand})
    couples = random.Random(1).sample(couples, min(count, len(couples)))
    peers = dict([*couples, *((b, a) for a, b in couples)])
    before = epochs(control)
    async with AsyncExitStack() as stack:
        sites = {node: await stack.enter_async_context(connect(folder, names[node], app)) for node in peers}
        answers = defaultdict(list)
        probes = [asyncio.create_task(probe(sites[n], names[peer], answers[n])) for n, peer in peers.items()]
        print(f"{len(sites)} sites are attached.", flush=True)
        once_attached()
        plan = [(tick / 2 + random.random() / 2, couple) for tick in range(2 * seconds) for couple in couples]
        results = await asyncio.gather(*(request_a_pair(at, sites, names, *couple) for at, couple in plan))
        for task in probes:
            task.cancel()
        ended = monotonic()
    after = epochs(control)
    moved = {node for node in sites if before[node] != after[node]}
    gaps = {node: max((b - a, a) for a, b in pairwise([*times, ended])) for node, times in answers.items()}
    lost_at = min((gaps[node][1] for node in moved), default=float("inf"))
    for what, nodes in ("moved", moved), ("other", sites.keys() - moved):
        silences = sorted(gaps[node][0] for node in nodes) or [0]
        median, longest = silences[len(silences) // 2], silences[-1]
        print(
            f"{len(nodes)} {what} sites were silent for {median:.1f} s (median) and {longest:.1f} s (longest)."
        )
    others = [result for result, (_, couple) in zip(results, plan, strict=True) if moved.isdisjoint(couple)]
    print(
        "Other clients' waits, before the loss:", percentiles(w for at, w, *_ in others if at + w < lost_at)
    )
    print("Other clients' waits, in all:", percentiles(w for _, w, *_ in others))
    differing = sum(here != there for *_, here, there in results)
    delivered = sum(here[-1] == "delivered" for *_, here, _ in results)
    print(
        f"{len(results)} requests, {delivered} delivered, {differing} that ended differently at their two sites."
    )
    return int(differing > 0)


if __name__ == "__main__":
    sys.exit(asyncio.run(main(Path(sys.argv[1]), *map(int, sys.argv[2:]))))
