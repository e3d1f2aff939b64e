"""Keeps two copies of a lost machine's ledgers for as long as their heir has no mirror of its own.

One is the old mirror. The other is the duty of the host in the lost machine's place, which may have an empty folder.
It brings whichever of the two is behind up to the other. `models/takeover.pml` is the model.
"""

from contextlib import suppress
from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.control.reservations import NO_MIRROR, Reservations
from swapchain.cluster.host_context import HostContext
from swapchain.cluster.mirror.restore import equalise

_EVERY: Final = 1.0  # wall seconds


class SecondCopy:
    def __init__(self, context: HostContext, stored: Reservations) -> None:
        self._context = context
        self._stored = stored

    def holder(self) -> int | None:
        """Of the old mirror, if some ledger still depends on that."""
        holder = self._stored.by_rank[self._context.config.rank].mirror
        return holder if holder != NO_MIRROR and self._sites() else None

    def start(self) -> None:
        """Makes the copies, and raises `OSError` if it cannot. It makes them again if the holder loses its own."""
        if self._copy():
            Thread(target=self._keep, daemon=True).start()

    def _keep(self) -> None:
        while True:
            sleep(_EVERY)
            with suppress(OSError):
                if not self._copy():
                    return

    def _copy(self) -> bool:
        """False if there is no need any more."""
        if (holder := self.holder()) is not None:
            config, servers = self._context.config, self._context.mirror_servers(own=True)
            equalise(config.rank, self._sites(), [servers[holder], servers[config.rank]], config.key)
        return holder is not None

    def _sites(self) -> list[int]:
        context, by_rank = self._context, self._stored.by_rank
        if (rank := context.config.rank) not in context.spares:
            return []
        lost = [site for site in context.sites if context.last_placement[site] == rank]
        return [s for s in lost if by_rank[context.placement[s]].takeovers < len(context.takeovers.past)]
