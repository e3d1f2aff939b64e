"""Group commit: gathers what all of an endpoint's ledgers have to store into one write at a time."""

from swapchain.formats import records
from swapchain.formats.entries import Frame
from swapchain.protocol.account import Account
from swapchain.protocol.kit import Kit
from swapchain.protocol.ports import Alarm


class Writer(Alarm):
    def __init__(self, kit: Kit) -> None:
        super().__init__()
        self._kit = kit
        self._waiting: dict[int, Account] = {}
        self._in_flight: list[tuple[Account, int, int]] = []
        self._next_write = 0

    def add(self, account: Account) -> None:
        if account.ledger.own.unwritten() or account.ledger.copy.unwritten():
            self._waiting[account.peer] = account
            if account.ledger.reconciling():  # it may have one copy only, so it waits for no group
                self._next_write = 0

    def ring(self, now: int) -> None:
        """The endpoint flushes after every event, and this was one."""

    def flush(self, now: int) -> None:
        if not self._waiting or self._in_flight:
            return
        if now < self._next_write:
            self._kit.world.wake_by(self, self._next_write)
            return
        frames: list[Frame] = []
        for account in self._waiting.values():
            own, copy = account.ledger.own, account.ledger.copy
            frames.extend([stream.frame() for stream in (own, copy) if stream.unwritten()])
            self._in_flight.append((account, own.length, copy.length))
        self._waiting.clear()
        self._next_write = now + self._kit.network.commit_gap
        self._kit.world.write(frames)

    def on_stored(self, now: int) -> None:
        lengths, self._in_flight = self._in_flight, []
        for account, own, copy in lengths:
            self._kit.trace.record(records.SYNC, own, copy, 0, account.peer)
        for account, own, copy in lengths:
            account.on_stored(now, own, copy)
