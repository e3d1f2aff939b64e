"""The entry point of a shard that a host starts. The first line of its input is its config, and any other a `Close`."""

import gc
import os
import socket
import sys
from contextlib import suppress
from threading import Lock, Thread

from msgspec import json
from msgspec.structs import replace

from swapchain.cluster.config import Failed, HostConfig, Link, Starting
from swapchain.cluster.control.api import Close
from swapchain.cluster.map import ShardEvent
from swapchain.failures import describe, is_bad_input
from swapchain.own_process import end_with_parent, ignore_stop_signals


def _complete(link: Link | None) -> Link:
    assert link is not None
    with socket.socket(fileno=os.dup(link.calls)) as line:
        feed, hosts = socket.recv_fds(line, 1, 2)[1]
    return replace(link, feed=feed, hosts=hosts)


def main(events: int, host: int) -> None:
    end_with_parent(host)
    ignore_stop_signals()  # until it runs, they are the host's
    gc.disable()  # until the shard is made: each search for garbage would walk the whole network
    from swapchain.cluster.own_code import of_this_build
    from swapchain.cluster.shard.kinds import RewindingShard, ServingShard

    writing = Lock()

    def announce(event: ShardEvent) -> None:
        with writing, suppress(OSError), open(events, "wb", closefd=False) as out:
            out.write(json.format(json.encode(event), indent=-1) + b"\n")

    def pass_on_requests() -> None:
        for line in sys.stdin.buffer:
            shard.close(json.decode(line, type=Close))

    announce(Starting())  # so its host knows that it has loaded
    if not (first := sys.stdin.buffer.readline()).endswith(b"\n"):
        return
    try:
        config = HostConfig.decode(first)
        config.link = _complete(config.link)
        config.scenario = of_this_build(config.scenario)
        shard = (RewindingShard if config.rewinds else ServingShard)(config, announce)
        gc.freeze()
        gc.enable()
        Thread(target=pass_on_requests, daemon=True).start()
        shard.run()
    except Exception as error:
        announce(Failed(describe(error), is_bad_input(error)))


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]))
    os._exit(0)  # an orderly exit would trip over the thread that is reading standard input
