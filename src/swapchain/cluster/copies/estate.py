"""The files that an heir fills: its shard's own copy, with what its machine has as a holder."""

import sqlite3
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

from swapchain.cluster.copies.held import Held
from swapchain.cluster.copies.own_copy import OwnCopy
from swapchain.cluster.copies.sources import open_to_read, unless_damaged
from swapchain.cluster.map import Shard
from swapchain.files.presence import exists
from swapchain.storage.salvage import salvage
from swapchain.storage.store import Store


class Estate(OwnCopy):
    def __init__(self, shard: Shard, home: Path) -> None:
        super().__init__(shard.folder(home))
        self._held = Held(home)

    def ended(self) -> int:
        """When the folder's last shard closed it, or -1."""
        return facts.end if (facts := self._folder.facts()) else -1

    def fill(self, site: int, fetch: Callable[[Store], bool]) -> bool:
        """Any thread may have a site of its own.

        A holder's own file is copied page by page if it can be read, which is far quicker. The site checks it.
        """
        disk, held = self._folder.disk(site), self._held.file(site)
        with unless_damaged():
            if exists(held) and not exists(disk):
                with suppress(sqlite3.OperationalError), closing(open_to_read(held)) as store:
                    store.copy_to(disk)
            with closing(Store(disk)) as store:
                return fetch(store)
        salvage(disk, lambda: self.withdraw([site]))
        with closing(Store(disk)) as store:
            return fetch(store)
