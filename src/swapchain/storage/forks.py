"""Finds a file of another copy of the run, whose later restarts would make it pass for the newest."""

from contextlib import closing
from pathlib import Path

from swapchain.storage.index import Index
from swapchain.storage.packing import Outlines
from swapchain.storage.store import Store


def has_forked(site: int, disk: Path, intact: dict[int, Path]) -> bool:
    """Whether it has an `Epoch` that both ends once held, where an `intact` peer's disk has another entry."""
    outlines = _outlines(disk)
    peers = {peer: _outlines(intact[peer]) for peer in intact.keys() & {peer for peer, _ in outlines}}
    for (peer, stream), (length, epochs) in outlines.items():
        their_length, theirs = peers.get(peer, {}).get((site, stream), (0, {}))
        agreed = (place for place in epochs if place + 1 < length and place + 1 not in epochs)
        if any(place < their_length and theirs.get(place) != epochs[place] for place in agreed):
            return True
    return False


def _outlines(disk: Path) -> Outlines:
    with closing(Store(disk)) as store:
        return Index().outlines(store)
