"""Runs one host's part in the council on an asyncio loop, with a real clock, disk and network."""

import asyncio
import secrets
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from time import CLOCK_BOOTTIME, clock_gettime
from typing import Any, Final, Generic

from msgspec import DecodeError, msgpack

from swapchain.cluster.council.core import Council
from swapchain.cluster.council.log import LostDecisions
from swapchain.cluster.council.messages import Message
from swapchain.cluster.council.records import Standing, Stored
from swapchain.cluster.council.replica import Replaced
from swapchain.cluster.council.rules import C, R, Rules, S, Timing
from swapchain.cluster.council.store import Store
from swapchain.cluster.council.transport import Transport
from swapchain.cluster.net.rpc import Address
from swapchain.errors import RunFailed

_TICKS: Final = 2  # in each `heartbeat_s`, when no message comes
_RETRY_S: Final = 0.1


def now() -> float:
    """Wall seconds, on a clock that also counts while the machine is suspended."""
    return clock_gettime(CLOCK_BOOTTIME)


class Member(Generic[S, C, R]):
    """Make it on the loop, give `divert` to the `rpc.serve` of the host's port, and await `run`.

    Any thread may read the attributes. The methods are for the loop. While its host `is_stuck`, it hears and says
    nothing, since its last report may no longer be true.
    """

    def __init__(
        self, rules: Rules[S, C, R], rank: int, hosts: int, folder: Path, key: bytes,
        address: Callable[[int], Address], report: R, timing: Timing = Timing(),  # noqa: B008
        bequest: tuple[int, int] | None = None, is_stuck: Callable[[], bool] = lambda: False,
    ) -> None:  # fmt: skip
        self.life = 1 + secrets.randbits(62)
        self.leader: int | None = None  # if one has answered lately
        self.disk_error: OSError | None = None  # of a save, which is tried again until it works
        self._folder, self._is_stuck = folder, is_stuck
        self._store = Store(rules, folder)
        self._disk = ThreadPoolExecutor(1)  # its own, so that no save waits behind other work
        follows = bequest[0] if bequest and bequest[1] == self._store.checksum else 0
        self.council = Council(
            rules, rank, hosts, self.life, self._store.found, report, timing, follows=follows
        )
        kind: Any = Message
        self._decoder = msgpack.Decoder(kind[rules.state_type, rules.change_type, rules.report_type])
        self._transport = Transport(rank, key, address, self._receive)
        self.divert = self._transport.divert
        self._inbox: list[Message[S, C, R]] = []
        self._wake, self._changed = asyncio.Event(), asyncio.Event()

    @property
    def state(self) -> S:
        """Committed, but it may be old until this host is `current`."""
        return self.council.state

    @property
    def current(self) -> bool:
        """Whether this life has had all that was decided before it began."""
        return self.right_until > float("-inf")

    @property
    def right_until(self) -> float:
        """By `now`. Read it before `state`, which then has all that the right depends on."""
        return self.council.reporter.right_until

    @property
    def stretch(self) -> int:
        return self.council.replica.stretch.factor

    @property
    def history(self) -> int:
        return self.council.replica.log.applied.seats.history

    @property
    def voters(self) -> tuple[int, ...]:
        return self.council.replica.log.applied.seats.voters

    @property
    def strangers(self) -> dict[int, str]:
        """The hosts that it cannot work with, and why."""
        foreign = dict.fromkeys(self.council.foreign.copy(), "its folder is of another run")
        return foreign | self._transport.refused

    def bequest(self) -> tuple[int, int] | None:
        """For a successor, once `run` has ended: this host's name if it is sure, and the checksum of its last save."""
        replica = self.council.replica
        return (replica.name, self._store.checksum) if replica.standing is Standing.SURE else None

    def report(self, body: R) -> None:
        self.council.report(body)
        self._wake.set()

    def count_in(self, hosts: int) -> None:
        self.council.count_in(hosts)

    async def changed(self) -> None:
        """Until the state, the right to serve, the leader, the strangers or what is on the disk may have changed."""
        await self._changed.wait()

    async def saved(self) -> None:
        """Until the state that it has now is on its disk."""
        index = self.council.replica.log.applied.index
        while self.council.replica.saved_commit() < index:
            await self.changed()

    async def run(self) -> None:
        """Until it is cancelled, or a function of the rules raises. Then another may use the folder."""
        saving: asyncio.Task[None] | None = None
        shown = None
        try:
            while True:
                self._wake.clear()
                if saving and saving.done():
                    saving = saving.result()
                    self.council.saved()
                if save := self._turn():
                    saving = asyncio.create_task(self._save(save))
                    saving.add_done_callback(lambda _: self._wake.set())
                if shown != (shown := self._outline()):
                    self._changed.set()
                    self._changed.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(self.council.replica.timing.heartbeat_s / _TICKS):
                        await self._wake.wait()
        except LostDecisions:
            raise RunFailed(
                f"{self._folder}: has decisions that the other machines lack, so too many of their folders are old"
                " or empty. Give them their latest folders, or empty this one to go on from theirs."
            ) from None
        except Replaced:
            rank = self.council.replica.rank
            raise RunFailed(f"another host has been started with rank {rank}, so this one stops") from None
        finally:
            if saving:
                saving.cancel()
            await self._transport.close()
            await asyncio.to_thread(self._disk.shutdown)

    def _turn(self) -> Stored[S, C] | None:
        council, time = self.council, now()
        inbox, self._inbox = self._inbox, []
        if self._is_stuck():
            self.leader = None
            return None
        for message in inbox:
            council.step(message, time)
        council.tick(time)
        self.leader = council.reporter.leader(time)
        ready, self._transport.stretch = council.ready(time), self.stretch
        # Otherwise every host would call the voters just when they have a leader to elect.
        self._transport.keep_open(self.voters)
        batches: dict[int, list[bytes]] = {}
        for rank, message in ready.messages:
            batches.setdefault(rank, []).append(msgpack.encode(message))
        for rank, batch in batches.items():
            self._transport.send(rank, batch)
        return ready.save

    def _outline(self) -> tuple[object, ...]:
        replica = self.council.replica
        progress = replica.log.applied.index, replica.saved_commit()
        return progress, self.right_until, self.leader, self.disk_error, self.strangers

    def _receive(self, data: bytes) -> bool:
        try:
            self._inbox.append(self._decoder.decode(data))
        except DecodeError:
            return False
        self._wake.set()
        return True

    async def _save(self, stored: Stored[S, C]) -> None:
        while True:
            try:
                await asyncio.wrap_future(self._disk.submit(self._store.save, stored))
            except OSError as error:
                self.disk_error = error
                await asyncio.sleep(_RETRY_S)
            else:
                self.disk_error = None
                return
