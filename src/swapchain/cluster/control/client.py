"""A cluster that is up, as commands reach it through its folder."""

import fcntl
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import reduce
from pathlib import Path
from threading import Thread
from time import monotonic, sleep
from typing import Any, Final, TypeVar

from msgspec import DecodeError, json

from swapchain.cluster import roster
from swapchain.cluster.config import RunOptions
from swapchain.cluster.control.api import (
    Close,
    Declined,
    GetInvitation,
    GetMap,
    GetStatus,
    Heal,
    HostStatus,
    Inject,
    Invitation,
)
from swapchain.cluster.control.own_hosts import are_own_hosts
from swapchain.cluster.map import Map
from swapchain.cluster.net.rpc import RpcConnection, WrongKey
from swapchain.cluster.run_dir import read_cluster_info, read_key
from swapchain.errors import BadInput, RunFailed
from swapchain.files.durable import write_durably
from swapchain.files.presence import exists
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Fault
from swapchain.runtime.faults import on_links

_TIMEOUT: Final = 5.0  # wall seconds
_IN_A_HURRY: Final = 0.5
_TAKES_HOLD: Final = 30.0  # a busy disk can hold time up for ten
_COMMAND_TIMEOUT: Final = 60.0
ENDS_WITHIN: Final = 10.0  # for a host that has the summary to free its folder and port for the next command

_T = TypeVar("_T")


class ControlClient:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.info = read_cluster_info(path)
        if not self.info.machines:
            raise BadInput(f"{path}: has been restored, but not started; give `swapchain up --out {path}`")
        if not self.info.is_of(path):
            raise _is_a_copy(path)
        self.key = read_key(path / "key")
        self._wrong_key = False
        self._proved = False  # that the hosts are this folder's
        self.answered: list[int] = []  # the ranks that did, when they were last asked for their status
        self._cached: list[HostStatus] = []
        # Kept for `cached_status`, since a handshake costs milliseconds of CPU time.
        self._connections: dict[int, RpcConnection] = {}
        self._refresher: Thread | None = None

    def call(self, rank: int, shard: int | None = None, timeout: float | None = _TIMEOUT) -> RpcConnection:
        host = self.info.machines[rank].address, self.info.machines[rank].port
        return RpcConnection.call(host if shard is None else (*host, shard), self.key, timeout)

    def ask(self, rank: int, request: object, kind: Any, timeout: float | None = _TIMEOUT) -> Any:
        with closing(self.call(rank, timeout=timeout)) as host:
            return host.ask(request, kind)

    def require_up(self, otherwise: str) -> None:
        """For a command that is not for a `run`."""
        if not self.info.options.stay_up:
            raise BadInput(f"{self.path}: is not of a cluster that `up` has started, and a `run` {otherwise}")
        self.answering()

    def map(self) -> Map:
        """The latest that any host has, or a blank one."""
        maps = self.of_all(lambda rank: self.ask(rank, GetMap(), Map)).values()
        return max(maps, key=lambda map: map.lineage.length, default=Map())

    def options(self) -> RunOptions:
        """Those of the hosts that are up. The folder lacks them if these were started in another way."""
        with suppress(RunFailed, DecodeError):
            invitation: Invitation = self.ask_any(GetInvitation(), Invitation)
            return invitation.options
        return self.info.options

    def ask_any(self, request: object, kind: Any, timeout: float | None = _TIMEOUT) -> Any:
        """The answer of the first host that gives one, to a request that does no harm if several get it."""
        for rank in self._preferred():
            with suppress(OSError):
                return self.ask(rank, request, kind, timeout)
        raise self._nobody_could()

    def inject(self, fault: Fault) -> int:
        """Returns its number once it has taken hold: at all its nodes or, on a link, at the ends that are there."""
        number: int = self._command(Inject(fault))
        touched = {*fault.nodes, *(node for link in fault.links for node in link)}
        what = f"fault {number}"
        hosts = self._await(what, lambda s: bool(touched & s.pids.keys()) and number not in s.taken_hold)
        if any(number in status.missed for status in hosts):
            raise RunFailed(
                f"{what} was due while its nodes were moving or restarting. It may not have been carried out, "
                "and will not be any more"
            )
        reached = touched.intersection(node for status in hosts for node in status.pids)
        if not reached or (not on_links(fault) and reached != touched):
            raise _not_yet(what, "the machine of one of its nodes does not answer")
        return number

    def heal(self) -> None:
        """Returns once every host whose nodes run has carried it out."""
        time = self._command(Heal()) or -1  # earlier releases heal at once, and name no time
        self._await(
            "the heal", lambda s: bool(s.pids) and s.phase in ("running", "draining") and s.healed < time
        )

    def close(self, at_once: bool) -> bytes:
        """The summary's JSON, once the hosts have ended. One may get stuck, and then the others end without it."""
        summaries: list[bytes] = []

        def close(rank: int) -> None:
            with suppress(OSError), closing(self.call(rank, timeout=None)) as host:
                summaries.append(host.ask(Close(at_once), bytes))
                host.timeout = ENDS_WITHIN
                host.receive(None)  # nothing comes but the connection's end

        self.answering()
        threads = {rank: Thread(target=close, args=(rank,), daemon=True) for rank in self.answered}
        for thread in threads.values():
            thread.start()
        for rank, thread in threads.items():
            while thread.is_alive():
                thread.join(1.0)
                if (
                    thread.is_alive()
                    and summaries
                    and getattr(self.fetch_statuses().get(rank), "stuck", True)
                ):
                    break
        if not summaries:
            raise self._nobody_could()
        return max(summaries, key=summaries.count)

    def _command(self, request: Inject | Heal) -> Any:
        """The hosts pass it on among themselves, so it goes to no other once one may have it."""
        for rank in self._preferred():
            try:
                host = self.call(rank)
            except OSError:
                continue
            with closing(host):
                host.timeout = _COMMAND_TIMEOUT
                try:
                    answer = host.ask(request, int | Declined | None)
                except OSError as error:
                    raise RunFailed(
                        f"{self.path}: machine {rank} was given the command, but has not confirmed it ({error}). "
                        f"It may still be carried out; see `swapchain status` before you repeat it{self._log()}"
                    ) from None
            if not isinstance(answer, Declined):
                return answer
        raise self._nobody_could()

    def _await(self, what: str, is_behind: Callable[[HostStatus], bool]) -> list[HostStatus]:
        deadline = monotonic() + _TAKES_HOLD
        while behind := list(filter(is_behind, hosts := list(self.answering(in_detail=True).values()))):
            if monotonic() > deadline:
                raise _not_yet(what, f"simulated time is waiting for {behind[0].waiting_for or 'the nodes'}")
            sleep(0.01)
        return hosts

    def _preferred(self) -> list[int]:
        statuses = self.answering()
        return sorted(statuses, key=lambda rank: (statuses[rank].stuck, not statuses[rank].nodes))

    def _nobody_could(self) -> RunFailed:
        return RunFailed(
            f"{self.path}: no host could do that: the cluster is starting or stopping{self._log()}"
        )

    def answering(self, in_detail: bool = False) -> dict[int, HostStatus]:
        """As `fetch_statuses`, for a command. It raises unless some answer, and those are this folder's hosts."""
        if statuses := self.fetch_statuses(in_detail):
            if not (self._proved or are_own_hosts(self.path, self.info, statuses, self.ask)):
                raise _is_a_copy(self.path)
            self._proved = True
            return statuses
        raise RunFailed(f"{self.path}: {self._why_silent()}")

    def fetch_statuses(self, in_detail: bool = False, hurried: Collection[int] = ()) -> dict[int, HostStatus]:
        """By rank, each host that answers, but for any that has yet to hear that the others went on without it.

        The `hurried` ones are hardly waited for.
        """

        def fetch(rank: int) -> HostStatus:
            timeout = _IN_A_HURRY if rank in hurried else _TIMEOUT
            status: HostStatus = self.ask(rank, GetStatus(in_detail), HostStatus, timeout)
            return status

        return self._from_all(fetch)

    def _refresh_status(self, rank: int) -> HostStatus:
        with ExitStack() as on_failure:
            connection = self._connections.pop(rank, None) or self.call(rank)
            on_failure.callback(connection.close)
            status: HostStatus = connection.ask(GetStatus(), HostStatus)
            on_failure.pop_all()
        self._connections[rank] = connection
        return status

    def of_all(self, fetch: Callable[[int], _T], ranks: Sequence[int] = ()) -> dict[int, _T]:
        """By rank, what those that answer give. All members are asked at once, or else only these."""

        def answer(rank: int) -> _T | None:
            try:
                return fetch(rank)
            except OSError as error:
                self._wrong_key |= isinstance(error, WrongKey)
                return None

        with ThreadPoolExecutor(len(ranks := ranks or roster.members(self.info.machines))) as pool:
            return {r: its for r, its in zip(ranks, pool.map(answer, ranks), strict=True) if its is not None}

    def _learn(self, machines: roster.Roster) -> None:
        """A host keeps its own folder up to date. A launcher's needs the machines too, to start them again."""
        self.info.machines = machines
        if self.info.rank is None and self.info.is_written_in(self.path):
            with suppress(OSError), (self.path / "key").open("r+b") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                info = read_cluster_info(self.path)
                info.machines = roster.merged(info.machines, machines)
                write_durably(self.path / "cluster.json", json.encode(info))

    def _from_all(self, fetch_statuses: Callable[[int], HostStatus]) -> dict[int, HostStatus]:
        found = self.of_all(fetch_statuses)
        machines = reduce(roster.merged, {status.machines for status in found.values()}, self.info.machines)
        if machines != self.info.machines:
            self._learn(machines)
            return self._from_all(fetch_statuses)
        self.answered, latest = (
            list(found),
            max(found.values(), key=lambda s: (s.epoch, len(s.absent)), default=None),
        )
        return {r: s for r, s in found.items() if not (latest and s.nodes and r in latest.absent)}

    def cached_status(self) -> list[HostStatus]:
        """The latest that is known, without waiting for a machine that is down."""

        def refresh() -> None:
            with suppress(RuntimeError):  # the interpreter is ending
                self._cached = list(self._from_all(self._refresh_status).values())

        if self._refresher is None or not self._refresher.is_alive():
            self._refresher = Thread(target=refresh, daemon=True)
            self._refresher.start()
            self._refresher.join(0.05)
        return self._cached

    def _is_down(self) -> bool:
        return exists(self.path / "summary.json")

    def _why_silent(self) -> str:
        if self._is_down():
            return "the cluster is down, and its audit is in summary.json"
        if self._wrong_key:
            return f"the host that answers has another key than {self.path / 'key'}, so it is of another run"
        with suppress(BadInput):
            if RunFolder(self.path).header().format == 1:
                return (
                    "no host of the cluster answers. The first release, which has no TLS, last ran it, and only "
                    f"that release's commands reach its hosts{self._log()}"
                )
        return f"no host of the cluster answers{self._log()}"

    def _log(self) -> str:
        log = self.path / "host.log"
        text = log.read_text().strip() if exists(log) else ""
        return f"; host.log says:\n{text}" if text else ""


def _is_a_copy(path: Path) -> BadInput:
    return BadInput(f"{path}: is a copy of the folder of a cluster, and none is up in it")


def _not_yet(what: str, why: str) -> RunFailed:
    return RunFailed(f"{what} is scheduled, but has not taken hold yet: {why}")
