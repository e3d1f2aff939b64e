"""A keeper's connections to the others, over which each sends its reports."""

from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from threading import Condition, Event, Thread
from time import sleep
from typing import Any, Final

from msgspec import DecodeError

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import Machine
from swapchain.cluster.hosts_file import resolve_all
from swapchain.cluster.net.rpc import Address, RpcConnection, WrongKey
from swapchain.cluster.recovery.messages import Report, Watch

# In wall seconds.
LOST_AFTER: Final = 4.0  # of silence. A keeper that is killed is missed at once
_REPEAT_EVERY: Final = 0.5
_RETRY_AFTER: Final = 0.1


class Unavailable(Exception):
    """Another machine did not answer. That is no fault of this one's disk."""


def keeper_addresses(machines: tuple[Machine, ...], folder: Path) -> list[Address]:
    return [(address, port + 1) for address, port in resolve_all(machines, folder)]


class Line:
    """A connection to another keeper, which fails only with `Unavailable`."""

    def __init__(self, address: Address, key: bytes) -> None:
        with self._unavailable():
            self._connection = RpcConnection.call(address, key, LOST_AFTER)

    def ask(self, request: object, kind: Any) -> Any:
        self.send(request)
        return self.receive(kind)

    def send(self, request: object) -> None:
        with self._unavailable():
            self._connection.send(request)

    def receive(self, kind: Any) -> Any:
        with self._unavailable():
            return self._connection.receive(kind)

    def close(self) -> None:
        self._connection.close()

    @contextmanager
    def _unavailable(self) -> Iterator[None]:
        try:
            yield
        except (OSError, DecodeError) as error:
            raise Unavailable from error


class Peers:
    """`news` is set whenever a report changes."""

    def __init__(self, rank: int, addresses: AddressBook, key: bytes, own: Report, news: Event) -> None:
        self.mismatches: dict[int, str] = {}  # why some are not listened to
        self.strangers: dict[int, tuple[Report, str]] = {}  # those of them that have the key
        self._rank = rank
        self._addresses = addresses
        self._key = key
        self._own = own
        self._news = news
        self._reports: dict[int, Report] = {}
        self._published = Condition()

    def start(self) -> None:
        for rank in range(len(self._addresses)):
            if rank != self._rank:
                Thread(target=self._watch, args=(rank,), daemon=True).start()

    def reports(self) -> dict[int, Report]:
        """Of this machine, and those that it hears."""
        return self._reports | {self._rank: self._own}

    def publish(self, report: Report) -> None:
        with self._published:
            if report != self._own:
                self._own = report
                self._published.notify_all()
                self._news.set()

    def send_reports(self, connection: RpcConnection) -> None:
        connection.timeout = LOST_AFTER
        while True:
            connection.send(sent := self._own)
            with self._published:
                if self._own is sent:
                    self._published.wait(_REPEAT_EVERY)

    def call(self, rank: int) -> closing[Line]:
        return closing(Line(self._addresses[rank], self._key))

    def ask(self, rank: int, request: object, kind: Any) -> Any:
        with self.call(rank) as line:
            return line.ask(request, kind)

    def _watch(self, rank: int) -> None:
        while True:
            try:
                with self.call(rank) as line:
                    line.send(Watch())
                    while True:
                        self._take(rank, line.receive(Report))
            except Unavailable as error:
                if isinstance(error.__cause__, WrongKey | DecodeError):
                    self.mismatches[rank] = "has another key, rank or version of swapchain"
            self.strangers.pop(rank, None)
            with suppress(KeyError):
                del self._reports[rank]
                self._news.set()
            sleep(_RETRY_AFTER)

    def _take(self, rank: int, report: Report) -> None:
        run = {"run": self._own.run_id} if self._own.run_id and report.run_id else {}
        identity = report.identity | {"run": report.run_id}
        for what, ours in (self._own.identity | run | {"rank": str(rank)}).items():
            if (theirs := identity.get(what)) != ours:
                self.mismatches[rank] = f"has another {what} ({theirs}, and this machine has {ours})"
                self.strangers[rank] = report, self.mismatches[rank]
                return
        self.mismatches.pop(rank, None)
        if report != self._reports.get(rank):
            self._reports[rank] = report
            self._news.set()


def hearing_each_other(reports: dict[int, Report], rank: int, members: list[int]) -> list[int]:
    """Some machines, with this one. Of two that are cut off from each other, the one that is no member is left out."""
    everyone = sorted(reports)
    if all(report.hears == everyone for report in reports.values()):
        return everyone
    group = set(reports)
    hears = {one: {one, *report.hears} for one, report in reports.items()} | {rank: set(reports)}
    while True:
        cut = {a: sum(b not in hears[a] or a not in hears[b] for b in group) for a in group - {rank}}
        if not any(cut.values()):
            return sorted(group)
        group.remove(max(filter(cut.__getitem__, cut), key=lambda a: (a not in members, cut[a], a)))
