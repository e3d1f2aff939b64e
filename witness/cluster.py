"""Runs the `swapchain` commands as a user would, on one host or on several that share this machine."""

import asyncio
import ctypes
import json
import os
import random
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from witness.record import Message

COMMAND = str(Path(sys.executable).with_name("swapchain"))
PORTS_PER_HOST = 32
TIMEOUT_S = 90


class RunFailed(Exception):
    """The run could not be carried out."""


class Cluster:
    def __init__(self, folder: Path, hosts: int, speed: str) -> None:
        self.folder, self.count, self.speed = folder, hosts, speed
        self.out = folder / "run"
        self.host_folders = [self.out] if hosts == 1 else [self.out / f"host-{rank}" for rank in range(hosts)]
        self.hosts: dict[int, subprocess.Popen[bytes]] = {}
        if hosts > 1:
            first = _free_ports(hosts * PORTS_PER_HOST)
            lines = [f"127.0.0.1:{first + rank * PORTS_PER_HOST}\n" for rank in range(hosts)]
            (folder / "hosts.txt").write_text("".join(lines))
            (folder / "run.key").touch(0o600)
            (folder / "run.key").write_text(secrets.token_hex(32))

    def address(self, site: str) -> Message:
        for host_folder in self.host_folders:
            with suppress(FileNotFoundError):
                return dict(json.loads((host_folder / "gateways" / f"{site}.json").read_text()))
        raise FileNotFoundError(site)

    async def _run(self, *words: object, allowed: tuple[int, ...] = (0,)) -> str:
        argv = [COMMAND, *map(str, words)]
        done = await asyncio.to_thread(subprocess.run, argv, capture_output=True, text=True, timeout=600)
        if done.returncode not in allowed:
            raise RunFailed(f"{' '.join(argv)} exited with {done.returncode}: {done.stdout}{done.stderr}")
        return done.stdout

    async def up(self) -> None:
        """Starts every host that is not running, and waits until all of them are."""
        scenario, options = self.folder / "scenario", ["--out", str(self.out), "--speed", self.speed]
        if self.count == 1:
            await self._run("up", *([] if self.out.exists() else [scenario]), *options)
            return
        options += ["--up", "--hosts", str(self.folder / "hosts.txt"), "--key", str(self.folder / "run.key")]
        for rank in set(range(self.count)) - set(self.hosts):
            with (self.folder / f"host-{rank}.log").open("a") as log:
                argv = [COMMAND, "host", str(scenario), "--rank", str(rank), *options]
                self.hosts[rank] = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        give_up = time.monotonic() + TIMEOUT_S
        while time.monotonic() < give_up and all(host.poll() is None for host in self.hosts.values()):
            with suppress(RunFailed):
                if list((await self.status())["machines"].values()) == ["running"] * self.count:
                    return
        raise RunFailed(f"the hosts did not come up; see {self.folder}/host-*.log")

    async def status(self) -> Message:
        return dict(json.loads(await self._run("status", self.host_folders[0], "--json")))

    async def fault(self, *words: object) -> None:
        await self._run("fault", self.host_folders[0], *words)

    async def down(self) -> Message:
        await self._run("down", self.host_folders[0], allowed=(0, 1))
        for host in self.hosts.values():
            await asyncio.to_thread(host.wait, TIMEOUT_S)
        return dict(json.loads((self.host_folders[0] / "summary.json").read_text()))

    async def kill_host(self, rank: int, lose_disk: bool) -> None:
        host = self.hosts.pop(rank)
        host.kill()
        host.wait()
        await asyncio.sleep(0.5)  # the kernel ends its nodes
        if lose_disk:
            shutil.rmtree(self.host_folders[rank])

    def kill(self) -> None:
        """Sends SIGKILL to every process of this cluster, and waits until they are gone."""
        while pids := self._processes():
            for pid in pids:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            time.sleep(0.05)
        while self.hosts:
            self.hosts.popitem()[1].wait()

    def hosts_alive(self) -> bool:
        return bool(self._processes()) and all(host.poll() is None for host in self.hosts.values())

    def _processes(self) -> list[int]:
        """`up` detaches its host, so look among our own descendants: see `adopt_orphans`."""
        found, parents = [], [os.getpid()]
        while parents:
            for children in Path(f"/proc/{parents.pop()}/task").glob("*/children"):
                with suppress(OSError):
                    for pid in map(int, children.read_text().split()):
                        parents.append(pid)
                        if Path(f"/proc/{pid}/cmdline").read_bytes():  # a zombie has none
                            found.append(pid)
        return found


def adopt_orphans() -> None:
    """Keeps detached processes among our descendants, so that we kill ours and nobody else's."""
    pr_set_child_subreaper = 36
    ctypes.CDLL(None).prctl(pr_set_child_subreaper, 1, 0, 0, 0)


def _free_ports(count: int) -> int:
    """The first of so many ports in a row, below the range that the kernel hands out."""
    while True:
        first = random.randrange(10_000, 32_000 - count)
        with ExitStack() as stack, suppress(OSError):
            for port in range(first, first + count):
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    stack.enter_context(socket.socket(type=kind)).bind(("127.0.0.1", port))
            return first
