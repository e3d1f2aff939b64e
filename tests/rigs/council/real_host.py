"""A real process that is a member of a council: `python -m rigs.council.real_host RANK FOLDER KEY PORT ADDRESS...`.

It prints a line of JSON whenever anything changes. Each line on its standard input is a wish, with its ballast.
"""

import asyncio
import json
import socket
import sys
from contextlib import suppress
from pathlib import Path

from rigs.council.roll_call import Wish, roll_call

from swapchain.cluster.council.member import Member, now
from swapchain.cluster.council.records import Standing
from swapchain.cluster.net import rpc


async def main(rank, folder, key, port, addresses):
    rules = roll_call(len(addresses))
    member = Member(rules, rank, len(addresses), folder, key, lambda rank: (addresses[rank], port), Wish())
    listener = socket.create_server((addresses[rank], port))
    rpc.serve(listener, key, lambda caller: caller.send(caller.receive(str).upper()), member.divert)

    async def listen():
        reader = asyncio.StreamReader()
        await asyncio.get_running_loop().connect_read_pipe(
            lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
        )
        async for line in reader:
            member.report(Wish(*map(int, line.split())))
        sys.exit()

    async def show():
        shown = None
        while True:
            outline = {
                "serves": member.right_until > now(), "current": member.current, "leader": member.leader,
                "history": member.history, "voters": sorted(member.voters), "away": sorted(member.state.away),
                "granted": member.state.granted, "ballast": len(member.state.ballast), "strangers": member.strangers,
                "disk_error": member.disk_error and member.disk_error.errno,
                "sure": member.council.replica.standing is Standing.SURE,
            }  # fmt: skip
            if shown != (shown := outline):
                print(json.dumps(outline), flush=True)
            with suppress(TimeoutError):  # a right runs out by itself
                await asyncio.wait_for(member.changed(), 0.2)

    await asyncio.gather(member.run(), listen(), show())


if __name__ == "__main__":
    rank, folder, key, port, *addresses = sys.argv[1:]
    asyncio.run(main(int(rank), Path(folder), key.encode(), int(port), addresses))
