"""What a client loses by coming through `--listen`, on a cluster that is up. Needs a quiet machine.

    swapchain up --out lab --listen 7500 --speed auto --set load.demand= --set 'fault=[]'
    export SWAPCHAIN_TOKEN=$(swapchain token add lab bench)
    python benchmarks/remote_clients.py aspen beech lab 127.0.0.1:7500

Each way in, a folder or an address, is timed in turn, several times over.
"""

import argparse
import asyncio
from time import monotonic
from uuid import uuid4

import numpy as np

from swapchain.client import aio


async def timed_ms(work):
    start = monotonic()
    await work
    return 1000 * (monotonic() - start)


async def deliver(site, peer, requests=1, pairs=1):
    for _ in range(requests):
        request = await site.submit(peer, kind="measure", pairs=pairs, deadline_ms=1e7)
        *_, end = [event async for event in site.follow(request)]
        assert end.delivered == pairs
    return request


async def replay(way, name, app, request):
    async with aio.connect(way, name, app) as site:
        assert len([event async for event in site.follow(request)]) > request.pairs


async def measure(way, name, peer, app, history):
    start = monotonic()
    async with aio.connect(way, name, app + uuid4().hex[:8]) as site:
        connect_ms = 1000 * (monotonic() - start)
        request = await deliver(site, peer)
        p50, p99 = np.percentile([await timed_ms(site.ask(peer, request.key)) for _ in range(1000)], [50, 99])
        few = 100_000 / await timed_ms(deliver(site, peer, 100))
        many = 2_000_000 / await timed_ms(asyncio.gather(*(deliver(site, peer, 20) for _ in range(100))))
    events = 1000 * history.pairs / await timed_ms(replay(way, name, app, history))
    print(
        f"{way:22} connect {connect_ms:5.1f} ms; ask p50 {p50:.2f}, p99 {p99:.2f} ms; requests a second: "
        f"{few:.0f} one at a time, {many:.0f} with 100 at once; {events:.0f} events of history a second"
    )


async def main(args):
    apps, histories = {way: uuid4().hex[:7] for way in args.ways}, {}
    for way in args.ways:
        async with aio.connect(way, args.site, apps[way]) as site:
            histories[way] = await deliver(site, args.peer, pairs=20_000)
    for _ in range(args.rounds):
        for way in args.ways:
            await measure(way, args.site, args.peer, apps[way], histories[way])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("site")
    parser.add_argument("peer")
    parser.add_argument("ways", nargs="+")
    parser.add_argument("--rounds", type=int, default=3)
    asyncio.run(main(parser.parse_args()))
