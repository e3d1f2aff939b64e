"""Finds the verdicts that a backup has on only one disk.

No client had been told of them, and the history that the restore gives up may have lost them with that disk. Their
positions and cursors then went to other verdicts.
"""

from collections.abc import Iterator
from contextlib import closing
from typing import Final

from swapchain.files.presence import matching
from swapchain.formats.entries import Request, Summary
from swapchain.formats.folder import RunFolder
from swapchain.protocol.interfaces import Outlines
from swapchain.storage.index import Index
from swapchain.storage.store import Store

_DISK_LOSSES: Final = "wipe", "rollback"


def unagreed_verdicts(folder: RunFolder) -> Iterator[tuple[int, int, int]]:
    """As a `Restore` has them, for the ledgers that outside clients have used."""
    outlines: dict[int, Outlines] = {}
    used: set[tuple[int, int]] = set()
    for disk in matching(folder.disks, "*.db"):
        with closing(Store(disk, read_only=True)) as store:
            site, index = int(disk.stem), Index()
            outlines[site] = index.outlines(store)
            peers = {peer for peer, _ in outlines[site] if _is_used(store, index, outlines[site], peer)}
            used |= {(min(site, peer), max(site, peer)) for peer in peers}
    lost = {n: e.time for e in folder.faults() if e.do in _DISK_LOSSES and not e.undone for n in e.nodes}

    def stream(site: int, peer: int, number: int) -> tuple[int, dict[int, int]]:
        return outlines.get(site, {}).get((peer, number), (0, {}))

    def is_whole(site: int, peer: int) -> bool:
        """One that has yet to fetch what it has lost may lack verdicts that were agreed."""
        return max(stream(site, peer, int(site > peer))[1].values(), default=0) >= lost.get(site, 0)

    for a, b in sorted(used):
        lengths = stream(a, b, 0)[0], stream(b, a, 0)[0]
        if lengths[0] != lengths[1] and is_whole(a, b) and is_whole(b, a):
            yield a, b, min(lengths)


def _is_used(store: Store, index: Index, outlines: Outlines, peer: int) -> bool:
    summary = index.summary(store, peer) or Summary()
    return summary.outside or any(
        isinstance(entry, Request) and not entry.serial
        for number, first in enumerate(summary.lengths)
        for entry in index.read(store, peer, number, first, outlines.get((peer, number), (0, {}))[0])
    )
