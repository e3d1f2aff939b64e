"""A cluster that is up, as commands reach it through its folder."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from threading import Thread
from time import monotonic, sleep
from typing import Any, Final

from swapchain.cluster.control.api import GetStatus, HostStatus, Inject
from swapchain.cluster.net.rpc import RpcConnection, WrongKey, ask
from swapchain.cluster.run_dir import read_cluster_info, read_key
from swapchain.errors import RunFailed
from swapchain.formats.scenario_model import Fault
from swapchain.runtime.faults import on_links

_TIMEOUT: Final = 5.0  # wall seconds
_TAKES_HOLD: Final = 10.0


class ControlClient:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.info = read_cluster_info(path)
        self.key = read_key(path / "key")
        self._wrong_key = False
        self._cached: list[HostStatus] = []
        # Kept for `cached_status`, since a handshake costs milliseconds of CPU time.
        self._connections: dict[int, RpcConnection] = {}
        self._refresher: Thread | None = None

    def ask(self, rank: int, request: object, kind: Any, timeout: float | None = _TIMEOUT) -> Any:
        machine = self.info.machines[rank]
        return ask((machine.address, machine.port), self.key, request, kind, timeout)

    def ask_any(self, request: object, kind: Any, timeout: float | None = _TIMEOUT) -> Any:
        """The answer of the first host that gives one. The hosts pass such requests on among themselves."""
        statuses = self.answering()
        for rank in sorted(statuses, key=lambda rank: not statuses[rank].nodes):
            with suppress(OSError):
                return self.ask(rank, request, kind, timeout)
        raise RunFailed(
            f"{self.path}: no host could do that: the cluster is starting or stopping{self._log()}"
        )

    def inject(self, fault: Fault) -> int:
        """Returns its number once it has taken hold: at all its nodes or, on a link, at the ends that are there."""
        number: int = self.ask_any(Inject(fault), int)
        touched = {*fault.nodes, *(node for link in fault.links for node in link)}
        deadline = monotonic() + _TAKES_HOLD
        while True:
            hosts = [s for s in self.answering(in_detail=True).values() if touched & s.pids.keys()]
            behind = [status for status in hosts if number not in status.taken_hold]
            missing = not hosts or (not on_links(fault) and touched.difference(*(s.pids for s in hosts)))
            if not behind and not missing:
                return number
            if not behind or monotonic() > deadline:
                why = "the machine of one of its nodes does not answer"
                if behind:
                    why = f"simulated time is waiting for {behind[0].waiting_for or 'the nodes'}"
                raise RunFailed(f"fault {number} is scheduled, but has not taken hold yet: {why}")
            sleep(0.01)

    def answering(self, in_detail: bool = False) -> dict[int, HostStatus]:
        if statuses := self.fetch_statuses(in_detail):
            return statuses
        raise RunFailed(f"{self.path}: {self._why_silent()}")

    def fetch_statuses(self, in_detail: bool = False) -> dict[int, HostStatus]:
        """By rank, each host that answers, but for any that has yet to hear of a takeover."""

        def fetch(rank: int) -> HostStatus:
            machine, status = self.info.machines[rank], GetStatus(in_detail)
            try:
                answer: HostStatus = self.ask(rank, status, HostStatus)
            except ConnectionRefusedError:
                if self.info.alone or not self.info.options.recovers:
                    raise
                answer = ask(
                    (machine.address, machine.port + 1), self.key, status, HostStatus, _TIMEOUT
                )  # its keeper
            return answer

        return self._from_all(fetch)

    def _refresh_status(self, rank: int) -> HostStatus:
        machine = self.info.machines[rank]
        with ExitStack() as on_failure:
            connection = self._connections.pop(rank, None) or RpcConnection.call(
                (machine.address, machine.port), self.key, _TIMEOUT
            )
            on_failure.callback(connection.close)
            status: HostStatus = connection.ask(GetStatus(), HostStatus)
            on_failure.pop_all()
        self._connections[rank] = connection
        return status

    def _from_all(self, fetch_statuses: Callable[[int], HostStatus]) -> dict[int, HostStatus]:
        def status(rank: int) -> HostStatus | None:
            try:
                return fetch_statuses(rank)
            except OSError as error:
                self._wrong_key |= isinstance(error, WrongKey)
                return None

        count = len(self.info.machines)
        with ThreadPoolExecutor(count) as pool:
            found = {rank: s for rank, s in enumerate(pool.map(status, range(count))) if s is not None}
        latest = max((s.takeovers for s in found.values()), default=0)
        return {rank: s for rank, s in found.items() if s.takeovers == latest}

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

    def _why_silent(self) -> str:
        if (self.path / "summary.json").exists():
            return "the cluster is down, and its audit is in summary.json"
        if self._wrong_key:
            return f"the host that answers has another key than {self.path / 'key'}, so it is of another run"
        return f"no host of the cluster answers{self._log()}"

    def _log(self) -> str:
        log = self.path / "host.log"
        text = log.read_text().strip() if log.exists() else ""
        return f"; host.log says:\n{text}" if text else ""
