"""A host's answers to `status`, `fault` and `down`, from those of its shards. Each caller has a thread."""

from collections.abc import Callable
from contextlib import suppress
from functools import reduce
from threading import Event
from typing import Any, Final

from msgspec.structs import replace

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.api import STUCK, Declined, GetStatus, Heal, HostStatus, Inject
from swapchain.cluster.control.census import PHASES
from swapchain.cluster.learnt import Learnt
from swapchain.cluster.net.rpc import RpcConnection, ask

_STATUS_WITHIN: Final = 3.0  # wall seconds; the command waits longer
_BY_NUMBER: Final = "pids", "memories", "tallies", "open_for", "ever_delivered", "faults"


class Commands:
    """`numbers` gives the shards that answer."""

    def __init__(self, config: HostConfig, hosts: AddressBook, numbers: Callable[[], list[int]]) -> None:
        self.waiting: set[RpcConnection] = set()  # for the summary
        self._config, self._hosts, self._numbers = config, hosts, numbers
        self._summary = b""
        self._finished = Event()

    def status(self, request: GetStatus, own: HostStatus) -> HostStatus:
        """`own` is what the host would say without shards."""
        found: list[HostStatus] = []
        for number in self._numbers():
            with suppress(OSError):
                try:
                    found.append(self._ask(number, request, HostStatus, _STATUS_WITHIN))
                except TimeoutError:
                    found.append(replace(own, stuck=True, waiting_for=STUCK))
        return _sum(found, own) if found else own

    def pass_on(self, request: Inject | Heal) -> int | Declined:
        answers = (self._ask(number, request, int | Declined, None) for number in self._numbers())
        return next((answer for answer in answers if isinstance(answer, int)), Declined())

    def send_summary(self, connection: RpcConnection, close: Callable[[], None]) -> None:
        """Once `close` has led to one."""
        self.waiting.add(connection)
        try:
            close()
            self._finished.wait()
            connection.send(self._summary)
        finally:
            self.waiting.discard(connection)

    def finish(self, summary: bytes) -> None:
        self._summary = summary
        self._finished.set()

    def _ask(self, number: int, request: object, kind: Any, timeout: float | None) -> Any:
        return ask((*self._hosts[self._config.rank], number), self._config.key, request, kind, timeout)


def _sum(shards: list[HostStatus], own: HostStatus) -> HostStatus:
    """A machine is in the earliest phase of any of its shards."""

    def total(name: str) -> Any:
        return sum(getattr(status, name) for status in shards)

    def union(name: str) -> Any:
        return {key: value for status in shards for key, value in getattr(status, name).items()}

    def nodes_by_fault(name: str) -> dict[int, list[int]]:
        return {
            n: [node for status in shards for node in getattr(status, name).get(n, ())] for n in union(name)
        }

    heard = [status for status in shards if not status.stuck] or shards
    running = [status for status in shards if status.phase in ("running", "draining")] or shards
    return replace(
        max(running, key=lambda status: status.now),
        phase=min((status.phase for status in shards), key=PHASES.index),
        **{name: total(name) for name in ("nodes", "up", "messages", "late", "delivered")},
        delivered_per_wall_s=total("delivered_per_wall_s"),
        **{name: union(name) for name in _BY_NUMBER},
        waiting_for=next(filter(None, (status.waiting_for for status in (own, *shards))), ""),
        paused=[node for status in shards for node in status.paused],
        taken_hold=[n for n in heard[0].taken_hold if all(n in status.taken_hold for status in heard)],
        healed=min(status.healed for status in running),
        disk_full=bool(total("disk_full")),
        disk_error=max(status.disk_error for status in shards),
        stuck=own.stuck or bool(total("stuck")),
        filling=own.filling or bool(total("filling")),
        warnings=[warning for status in (own, *shards) for warning in status.warnings],
        room_warning=max((status.room_warning for status in shards), default=""),
        client_warnings=[warning for status in shards for warning in status.client_warnings],
        missed=[number for status in shards for number in status.missed],
        **{name: nodes_by_fault(name) for name in ("held", "armed")},
        learnt=reduce(Learnt.merged, (status.learnt for status in shards)),
        epoch=own.epoch,
        absent=own.absent,
        seals=own.seals,
    )
