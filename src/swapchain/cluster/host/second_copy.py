"""Keeps two copies of a lost machine's ledgers for as long as their heir has no mirror of its own.

One is the old mirror. The other is the duty of the host in the lost machine's place, which may have an empty folder.
It brings whichever of the two is behind up to the other. `models/takeover.pml` is the model.
"""

from contextlib import suppress
from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.control.api import GetRecords, Records
from swapchain.cluster.control.reservations import NO_MIRROR, Reservations
from swapchain.cluster.host.records import is_whole
from swapchain.cluster.host_context import HostContext
from swapchain.cluster.mirror.restore import equalise
from swapchain.cluster.mirror.server import TrustCopy
from swapchain.cluster.net.rpc import ask

_EVERY: Final = 1.0  # wall seconds
_TIMEOUT: Final = 5.0


def awaiting_a_mirror(context: HostContext, stored: Reservations, lost: int) -> list[int]:
    """The sites that this machine has lost in the last takeover, and whose heirs have not mirrored them yet."""
    moved = [
        site for site in context.sites if context.last_placement[site] == lost != context.placement[site]
    ]
    return [s for s in moved if stored.by_rank[context.placement[s]].takeovers < len(context.takeovers.past)]


class SecondCopy:
    def __init__(self, context: HostContext, stored: Reservations) -> None:
        self._context = context
        self._stored = stored

    def holder(self) -> int | None:
        """Of the old mirror, if some ledger still depends on that."""
        rank = self._context.config.rank
        holder = self._stored.by_rank[rank].mirror
        return (
            holder if holder != NO_MIRROR and awaiting_a_mirror(self._context, self._stored, rank) else None
        )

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
        if (holder := self.holder()) is None:
            return False
        context, rank, key = self._context, self._context.config.rank, self._context.config.key
        servers = context.mirror_servers(own=True)
        equalise(rank, awaiting_a_mirror(context, self._stored, rank), [servers[holder], servers[rank]], key)
        # Asked afterwards, since a copy may be lost while it is read.
        here = rank not in context.copies.in_doubt()
        there = is_whole(rank, ask(context.hosts[holder], key, GetRecords(), Records, _TIMEOUT))
        if here != there:
            ask(servers[holder if here else rank], key, TrustCopy(rank), None, _TIMEOUT)
        return True
