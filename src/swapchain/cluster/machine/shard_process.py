"""A shard's process, as its host starts and ends it.

The first line of its standard input is its config, and each later one the time of a checkpoint that is kept.
"""

import ctypes
import gc
import os
import signal
import subprocess
import sys
from contextlib import suppress
from queue import SimpleQueue
from threading import Lock, Thread
from typing import Final

from msgspec import json

from swapchain.cluster.config import Failed, HostConfig, HostEvent
from swapchain.failures import describe, is_bad_input

_PR_SET_PDEATHSIG: Final = 1


class ShardProcess:
    """Make it in the main thread. It loads its modules, and waits for `begin`.

    It and its children inherit the folder's `descriptors`. Its `events` end with None, once they have all ended.
    """

    def __init__(self, descriptors: tuple[int, ...]) -> None:
        self.events: SimpleQueue[HostEvent | None] = SimpleQueue()
        reading, writing = os.pipe()
        command = [sys.executable, "-P", "-m", __name__, str(writing)]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=(*descriptors, writing))
        os.close(writing)
        self._reader = Thread(target=self._read, args=(reading,), daemon=True)
        self._reader.start()

    def begin(self, config: HostConfig) -> None:
        Thread(target=lambda: self._send(config.encode()), daemon=True).start()

    def tell(self, kept: int) -> None:
        self._send(b"%d\n" % kept)

    def signal(self, number: int) -> None:
        self._process.send_signal(number)

    def is_gone(self) -> bool:
        """Then no process of it can touch a file any more."""
        return not self._reader.is_alive()

    def _send(self, line: bytes) -> None:
        assert self._process.stdin is not None
        with suppress(OSError, ValueError):
            self._process.stdin.write(line)
            self._process.stdin.flush()

    def _read(self, file: int) -> None:
        with open(file, "rb") as events, suppress(BrokenPipeError), self._process:
            for line in events:
                if line.endswith(b"\n"):
                    self.events.put(json.decode(line, type=HostEvent))
        self.events.put(None)


def main(events: int) -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):  # until it runs, they are the host's
        signal.signal(number, signal.SIG_IGN)
    gc.disable()  # until the shard is made: each search for garbage would walk the whole network
    from swapchain.cluster.host.main import Host

    writing = Lock()

    def announce(event: HostEvent) -> None:
        with writing, suppress(OSError), open(events, "wb", closefd=False) as out:
            out.write(json.format(json.encode(event), indent=-1) + b"\n")

    def pass_on_checkpoints() -> None:
        for line in sys.stdin.buffer:
            shard.keep(int(line))

    if not (config := sys.stdin.buffer.readline()).endswith(b"\n"):
        return
    try:
        shard = Host(HostConfig.decode(config), announce)
        gc.freeze()
        gc.enable()
        Thread(target=pass_on_checkpoints, daemon=True).start()
        shard.run()
    except Exception as error:
        announce(Failed(describe(error), is_bad_input(error)))


if __name__ == "__main__":
    main(int(sys.argv[1]))
    os._exit(0)  # an orderly exit would trip over the thread that is reading standard input
