"""Group commit: gathers what all of an endpoint's ledgers have to store into one write at a time."""

from typing import Final

from librt.strings import BytesWriter
from librt.vecs import append, pop, vec

from swapchain.formats import records
from swapchain.protocol.account import Account
from swapchain.protocol.kit import Kit
from swapchain.protocol.packed import write_array_head
from swapchain.protocol.ports import Alarm


class Writer(Alarm):
    def __init__(self, kit: Kit) -> None:
        super().__init__()
        self._kit: Final = kit
        self._waiting = vec[Account]()
        self._in_flight = vec[Account]()
        self._next_write = 0

    def add(self, account: Account) -> None:
        if account.ledger.unwritten_frames():
            if not account.unwritten:
                account.unwritten = True
                self._waiting = append(self._waiting, account)
            if account.ledger.reconciling():  # it may have one copy only, so it waits for no group
                self._next_write = 0

    def ring(self, now: int) -> None:
        """The endpoint flushes after every event, and this was one."""

    def flush(self, now: int) -> None:
        if not len(self._waiting) or len(self._in_flight):
            return
        if now < self._next_write:
            self._kit.world.wake_by(self, self._next_write)
            return
        self._in_flight, self._waiting = self._waiting, self._in_flight
        frames, count = BytesWriter(), 0
        for account in self._in_flight:
            count += account.ledger.unwritten_frames()
        write_array_head(frames, count)
        for account in self._in_flight:
            ledger = account.ledger
            ledger.write_frames(frames)
            account.unwritten, account.writing = False, (ledger.own.length, ledger.copy.length)
        self._next_write = now + self._kit.network.commit_gap
        self._kit.world.write(frames.getvalue())

    def on_stored(self, now: int) -> None:
        for account in self._in_flight:
            self._kit.trace.record(records.SYNC, account.writing[0], account.writing[1], 0, account.peer)
        for account in self._in_flight:
            account.on_stored(now)
        while len(self._in_flight):
            self._in_flight, _ = pop(self._in_flight)
