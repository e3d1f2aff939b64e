"""Several hosts on one machine: `python benchmarks/hosts.py HOSTS ROUND_TRIP_MS SCENARIO [OPTIONS OF host]`.

The hosts share out the cores that this program may use. With a round trip above 0, all their TCP goes through a
relay for each host, on that host's cores, which holds the bytes for half of it. The run's folder is made in TMPDIR.
With `--up --speed auto`, the cluster is taken down once the scenario's duration is over.
"""

import json
import os
import secrets
import select
import socket
import subprocess
import sys
import time
from collections import deque
from contextlib import suppress
from functools import cache
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory

from swapchain.cluster.control.api import GetStatus, HostStatus
from swapchain.cluster.control.client import ControlClient
from swapchain.errors import BadInput
from swapchain.formats.folder import RunFolder

PORT = 7400
SWAPCHAIN = [sys.executable, "-c", "from swapchain.cli.main import main; main()"]


def relay(front, back, delay, cores):
    """Whatever comes to the address `front` goes on to `back`."""
    os.sched_setaffinity(0, cores)
    listener = socket.create_server((front, PORT), backlog=1024)
    poll, sockets, partners, held = select.epoll(), {}, {}, deque()

    def watch(*new):
        for one in new:
            sockets[one.fileno()] = one
            poll.register(one, select.EPOLLIN)

    watch(listener)
    while True:
        select.select([poll], [], [], max(held[0][0] - time.monotonic(), 0) if held else None)
        for source in [sockets[file] for file, _ in poll.poll(0)]:
            if source is listener:
                caller = source.accept()[0]
                with suppress(OSError):
                    called = socket.create_connection((back, PORT))
                    for end in (caller, called):
                        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    partners |= {caller: called, called: caller}
                    watch(caller, called)
                del caller
            else:
                data = b""
                with suppress(OSError):
                    data = source.recv(1 << 16)
                if not data:
                    poll.unregister(source)
                held.append((time.monotonic() + delay, partners[source], data))
        while held and held[0][0] <= time.monotonic():
            _, target, data = held.popleft()
            with suppress(OSError):
                target.sendall(data) if data else target.shutdown(socket.SHUT_WR)


def take_down_at_the_end(folder, host):
    while host.poll() is None:
        time.sleep(1)
        with suppress(OSError, BadInput):  # it has yet to start
            if ControlClient(folder).ask(0, GetStatus(), HostStatus).now > 1000 * (duration_ms(folder) + 500):
                subprocess.run([*SWAPCHAIN, "down", folder], stdout=subprocess.DEVNULL, check=False)
                return


@cache
def duration_ms(folder):
    return RunFolder(folder).scenario().duration_ms


def main(count, round_trip_ms, arguments):
    cores = sorted(os.sched_getaffinity(0))
    shares = [cores[len(cores) * rank // count : len(cores) * (rank + 1) // count] for rank in range(count)]
    prefix = f"127.{1 + secrets.randbelow(250)}"
    own = [f"{prefix}.1.{rank + 1}" for rank in range(count)]
    fronts = [f"{prefix}.2.{rank + 1}" for rank in range(count)] if round_trip_ms else own
    for front, back, share in zip(fronts, own, shares, strict=True) if round_trip_ms else ():
        get_context("fork").Process(
            target=relay, args=(front, back, round_trip_ms / 2000, share), daemon=True
        ).start()
    with TemporaryDirectory() as name:
        folder, hosts = Path(name), []
        (folder / "key").write_text(secrets.token_hex(32))
        for rank, share in enumerate(shares):
            (folder / f"hosts-{rank}").write_text("\n".join([*fronts[:rank], own[rank], *fronts[rank + 1 :]]))
            options = ["--hosts", folder / f"hosts-{rank}", "--key", folder / "key", "--out", folder / "out"]
            os.sched_setaffinity(0, share)
            command = [*SWAPCHAIN, "host", *arguments, *options, "--rank", str(rank)]
            hosts.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        if "--up" in arguments:
            take_down_at_the_end(folder / "out/host-0", hosts[0])
        codes = [host.wait() for host in hosts]
        summary = json.loads((folder / "out/host-0/summary.json").read_text())
    print(
        f"{count} hosts, {round_trip_ms:g} ms: speed {summary['speed']:.3f}, "
        f"{summary['delivered_per_wall_s']:.0f} per wall second, {summary['delivered_per_sim_s']:.0f} per simulated, "
        f"{sum(summary['violations'].values())} violations"
    )
    return max(codes)


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]), float(sys.argv[2]), sys.argv[3:]))
