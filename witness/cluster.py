"""Runs the `swapchain` commands as a user would, on one host or on several that share this machine."""

import asyncio
import json
import os
import random
import secrets
import shutil
import socket
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterable
from contextlib import AbstractContextManager, ExitStack, nullcontext, suppress
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGTERM

from witness.failing_disk import FailingDisks
from witness.processes import descendants, freeze, reset_connections, send, wait_until_still
from witness.record import Message
from witness.switch import Switch

COMMAND = str(Path(sys.executable).with_name("swapchain"))
TIMEOUT_S = 90
ADDRESS_FOLDERS = ("gateways", "forwarded/gateways")


class RunFailed(Exception):
    """The run could not be carried out."""


class Cluster:
    def __init__(
        self, folder: Path, hosts: int, speed: str, cuts: bool = False, settings: Iterable[str] = ()
    ) -> None:
        self.command = COMMAND
        self.scenario = [folder / "scenario", *(f"--set={setting}" for setting in settings)]
        self.mode = ["--up"]  # of `swapchain host`
        self.options: list[str] = []  # of `up` too
        self.resumes = False
        self.cores: list[int] = []  # one for each machine, or none if they share all
        self.folder, self.count, self.speed = folder, hosts, speed
        self.out = folder / "run"
        self.host_folders = [self.out] if hosts == 1 else [self.out / f"host-{rank}" for rank in range(hosts)]
        self.hosts: dict[int, subprocess.Popen[bytes]] = {}
        self.gone: set[int] = set()  # for good
        self.paused: dict[int, list[int]] = {}  # by machine: the processes to continue
        self.backups: dict[int, list[Path]] = defaultdict(list)
        self.switch = Switch(hosts) if cuts else None
        self.disks: FailingDisks | None = None
        if hosts > 1:
            first = _free_ports(2 * hosts)
            self.ports = range(first, first + 2 * hosts)
            addresses = self.switch.addresses if self.switch else ["127.0.0.1"] * hosts
            self.addresses = [f"{address}:{first + 2 * rank}" for rank, address in enumerate(addresses)]
            (folder / "hosts.txt").write_text("\n".join([*self.addresses, ""]))
            (folder / "run.key").touch(0o600)
            (folder / "run.key").write_text(secrets.token_hex(32))

    def _on(self, rank: int) -> AbstractContextManager[None]:
        return self.switch.inside(rank) if self.switch else nullcontext()

    def address(self, site: str) -> tuple[Message, socket.socket]:
        """With a socket on the machine where that site has last started."""
        found = []
        for rank, host_folder in enumerate(self.host_folders):
            file = host_folder / "gateways" / f"{site}.json"
            # A dead machine's ports may be somebody else's by now.
            if (self.count == 1 or rank in self.hosts) and file.exists() and not file.is_symlink():
                found.append((file.stat().st_mtime_ns, rank, file))
        if not found:
            raise FileNotFoundError(site)
        _, rank, _ = max(found)
        return self.address_on(rank, "gateways", site)

    def any_address(self, site: str) -> tuple[Message, socket.socket]:
        """Half of the time, by way of any machine that puts its clients through to that site."""
        if self.hosts and random.random() < 0.5:
            with suppress(FileNotFoundError):
                return self.address_on(random.choice(list(self.hosts)), ADDRESS_FOLDERS[1], site)
        return self.address(site)

    def address_on(self, rank: int, folder: str, site: str) -> tuple[Message, socket.socket]:
        with self._on(rank):
            return json.loads(
                (self.host_folders[rank] / folder / f"{site}.json").read_text()
            ), socket.socket()

    @property
    def first(self) -> int:
        """The machine on which commands are given."""
        return min(self.hosts, default=0)

    async def _run(
        self, *words: object, rank: int = 0, allowed: tuple[int, ...] = (0,), timeout_s: float = 600
    ) -> str:
        argv = [self.command, *map(str, words)]

        def run() -> subprocess.CompletedProcess[str]:
            with self._on(rank):
                return subprocess.run(argv, capture_output=True, text=True, timeout=timeout_s)

        try:
            done = await asyncio.to_thread(run)
        except subprocess.TimeoutExpired as error:
            raise RunFailed(str(error)) from error
        if done.returncode not in allowed:
            raise RunFailed(f"{' '.join(argv)} exited with {done.returncode}: {done.stdout}{done.stderr}")
        return done.stdout

    async def up(self) -> None:
        """Starts every host that is not running, and waits until all of them are."""
        if self.count == 1:
            scenario = [] if self.out.exists() else self.scenario
            await self._run("up", *scenario, "--out", self.out, "--speed", self.speed, *self.options)
            return
        for rank in set(range(self.count)) - set(self.hosts) - self.gone:
            self.start(rank)
        await self.running()

    def start(self, rank: int) -> None:
        words = ["host", *self.scenario, *self.mode, "--rank", rank]
        words += ["--resume" if self.resumes else "--out", self.out]
        words += ["--hosts", self.folder / "hosts.txt", "--key", self.folder / "run.key"]
        words += [*self.options, "--speed", self.speed, "--wait", 10 * TIMEOUT_S]
        with (self.folder / f"host-{rank}.log").open("a") as log, self._on(rank):
            pinned = ["taskset", "-c", self.cores[rank]] if self.cores else []
            argv = [str(word) for word in [*pinned, self.command, *words]]
            failing = self.disks.environment(self.host_folders[rank]) if self.disks else {}
            self.hosts[rank] = subprocess.Popen(
                argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | failing
            )

    async def running(self) -> None:
        give_up = time.monotonic() + TIMEOUT_S
        while time.monotonic() < give_up and all(host.poll() is None for host in self.hosts.values()):
            with suppress(RunFailed):
                phases = list((await self.status())["machines"].values())
                if phases.count("running") == self.count - len(self.gone):
                    return
            await asyncio.sleep(1)
        await self.save_statuses()
        raise RunFailed(f"the hosts did not come up; see {self.folder}/host-*.log")

    async def status(self, rank: int | None = None, timeout_s: float = TIMEOUT_S) -> Message:
        rank = self.first if rank is None else rank
        return dict(
            json.loads(
                await self._run("status", self.host_folders[rank], "--json", rank=rank, timeout_s=timeout_s)
            )
        )

    async def placement(self, rank: int | None = None) -> dict[str, int]:
        """The machine of each node, of those whose machines answer."""
        return {name: node["machine"] for name, node in (await self.status(rank))["nodes"].items()}

    async def save_statuses(self) -> None:
        """Keeps what each host says of itself, for whoever looks into a failure."""
        for rank, host in self.hosts.items():
            try:
                said = json.dumps(await self.status(rank, 15))
            except RunFailed as error:
                said = f"{error}\nThe host's exit status: {host.poll()}"
            (self.folder / f"status-{rank}.txt").write_text(said + "\n")

    async def simulate(self, out: Path) -> None:
        await self._run("sim", *self.scenario, "--out", out)

    async def generate(self, *words: object) -> None:
        await self._run("generate", *words, "--out", self.scenario[0])

    async def fault(self, *words: object) -> None:
        await self._run("fault", self.host_folders[self.first], *words, rank=self.first)

    async def down(self) -> Message:
        await self._run("down", self.host_folders[self.first], rank=self.first, allowed=(0, 1))
        for host in self.hosts.values():
            await asyncio.to_thread(host.wait, TIMEOUT_S)
        return dict(json.loads((self.host_folders[self.first] / "summary.json").read_text()))

    async def kill_host(self, rank: int, lose_disk: bool) -> None:
        host = self.hosts.pop(rank)
        host.kill()
        host.wait()
        await asyncio.sleep(0.5)  # the kernel ends its nodes
        if lose_disk:
            self.replace_folder(rank, None)

    def pause(self, rank: int) -> None:
        self.paused[rank] = freeze(self.hosts[rank].pid)

    def resume(self, rank: int) -> None:
        send(reversed(self.paused.pop(rank)), SIGCONT)

    def kill_machines(self, ranks: Iterable[int]) -> None:
        """All their processes stop before any dies, so that none sees another's death."""
        hosts = [self.hosts.pop(rank) for rank in ranks]
        for host in hosts:
            freeze(host.pid)
        pids = [pid for host in hosts for pid in [host.pid, *descendants(host.pid)]]
        send(pids, SIGKILL)
        wait_until_still(pids, "ZX")
        for host in hosts:
            host.wait()
        self.paused = {rank: pids for rank, pids in self.paused.items() if rank in self.hosts}

    async def terminate(self, rank: int, every_process: bool) -> None:
        """As at a reboot. Returns once the host has ended."""
        host = self.hosts[rank]
        send([host.pid, *descendants(host.pid) * every_process], SIGTERM)
        try:
            await asyncio.to_thread(host.wait, TIMEOUT_S)
        except subprocess.TimeoutExpired:
            raise RunFailed(f"host {rank} has not ended {TIMEOUT_S} s after SIGTERM") from None
        del self.hosts[rank]

    def reset(self, rank: int) -> int:
        """Returns how many of this machine's connections to the others it has reset."""
        host = self.hosts[rank]
        return reset_connections([host.pid, *descendants(host.pid)], self.ports)

    def destroy(self, rank: int) -> None:
        self.kill_machines([rank])
        self.replace_folder(rank, None)
        self.gone.add(rank)

    def cut(self, losing: set[tuple[int, int]]) -> None:
        assert self.switch
        self.switch.cut(losing)

    def back_up(self, rank: int) -> None:
        """Copies a folder as it is at one instant, like a file system's snapshot, but for its sites' addresses."""
        running = rank in self.hosts and rank not in self.paused
        if running:
            self.pause(rank)
            wait_until_still(self.paused[rank], "TZX")
        if self.host_folders[rank].exists():
            backup = self.folder / "backups" / f"host-{rank}.{len(self.backups[rank])}"
            shutil.copytree(self.host_folders[rank], backup, symlinks=True)
            for address in list(backup.glob("**/gateways/*.json")):
                address.unlink()
            self.backups[rank].append(backup)
        if running:
            self.resume(rank)

    def replace_folder(self, rank: int, backup: Path | None) -> None:
        if self.host_folders[rank].exists():  # a host may have died before it made one
            shutil.rmtree(self.host_folders[rank])
        if backup:
            shutil.copytree(backup, self.host_folders[rank])

    def kill(self) -> None:
        """Sends SIGKILL to every process of this cluster, and waits until they are gone."""
        while pids := self._processes():
            send(pids, SIGKILL)
            time.sleep(0.05)
        while self.hosts:
            self.hosts.popitem()[1].wait()

    def hosts_alive(self) -> bool:
        return bool(self._processes()) and all(host.poll() is None for host in self.hosts.values())

    def _processes(self) -> list[int]:
        """`up` detaches its host, so look among our own descendants: see `adopt_orphans`."""
        return descendants(os.getpid())


def _free_ports(count: int) -> int:
    """The first of so many ports in a row, below the range that the kernel hands out."""
    handed_out = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    while True:
        first = random.randrange(10_000, max(handed_out, 11_000) - count)
        with ExitStack() as stack, suppress(OSError):
            for port in range(first, first + count):
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    stack.enter_context(socket.socket(type=kind)).bind(("127.0.0.1", port))
            return first
