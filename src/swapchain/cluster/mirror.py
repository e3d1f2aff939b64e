"""Keeps a copy of an endpoint's disk on another machine.

Two sites on one machine have, in effect, one disk. So a write with entries of such a ledger counts as done only
when it is on a mirror too. A mirror always holds a whole prefix of the disk's writes, so any one can restore it.
"""

from contextlib import closing
from itertools import cycle
from pathlib import Path
from threading import Event, Lock, Thread
from time import sleep
from typing import Final

from swapchain.cluster.line import Address, Line
from swapchain.cluster.vault import BATCH, Attach, Fetch, Held, Inquire, Keep
from swapchain.storage.store import Store, Write

_PATIENCE: Final = 1.0  # wall seconds, before the next machine is tried
_CHECK_EVERY: Final = 1.0


class Mirror:
    """It takes over `store`. `vaults` are the other machines', in the order in which they are tried."""

    def __init__(self, store: Store, site: int, vaults: list[Address], key: bytes) -> None:
        self._store = store
        self._site = site
        self._vaults = cycle(vaults)
        self._key = key
        self._lock = Lock()
        self._line: Line | None = None
        self._held = 0  # writes that the mirror has
        self.catch_up()  # the last life may have died between its disk and its mirror
        self._closed = Event()
        self._checker = Thread(target=self._check, daemon=True)
        self._checker.start()

    def close(self) -> None:
        self._closed.set()
        self._checker.join()
        self._store.close()
        if self._line is not None:
            self._line.close()

    def catch_up(self) -> None:
        """Returns once some other machine has all that is on the disk."""
        with self._lock:
            while True:
                try:
                    return self._ship(self._line or self._attach())
                except OSError:
                    if self._line is not None:
                        self._line.close()
                    self._line = None
                    sleep(0.01)

    def _check(self) -> None:
        """A mirror that is lost while the site is idle must be made again too."""
        while not self._closed.wait(_CHECK_EVERY):
            self.catch_up()

    def _attach(self) -> Line:
        line = self._line = Line.call(next(self._vaults), self._key, _PATIENCE)
        held = line.ask(Attach(self._site), Held)
        # No time is used twice, so a write with the same place and time has the same writes before it.
        last = self._store.writes(held.count - 1, 1) if held.count else []
        self._held = held.count if last and last[0][0] == held.time else 0
        return line

    def _ship(self, line: Line) -> None:
        while True:
            writes = self._store.writes(self._held, BATCH)
            self._held = line.ask(Keep(self._site, self._held, writes), int)
            if sum(len(frames) for _, frames in writes) < BATCH:
                return


def restore(disks: dict[int, Path], vaults: list[Address], key: bytes) -> bool:
    """Replace each disk of which some mirror is newer. True if there was one."""
    newest: dict[int, tuple[int, Address | None]] = {}
    for site, path in disks.items():
        with closing(Store(path)) as store:
            newest[site] = store.last()[1], None
    for vault in vaults:
        with closing(Line.call(vault, key, 30)) as line:
            for site, time in line.ask(Inquire(list(disks)), dict[int, int]).items():
                if time > newest[site][0]:
                    newest[site] = time, vault
    for site, (_, source) in newest.items():
        if source is not None:
            with closing(Line.call(source, key, 30)) as line, closing(Store(disks[site])) as store:
                count = 0
                while writes := line.ask(Fetch(site, count), list[Write]):
                    store.overwrite(count, writes)
                    count += len(writes)
    return any(source is not None for _, source in newest.values())
