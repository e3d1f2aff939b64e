"""Finds a file of another run, or of another copy of this one, which would pass for an older or a newer ledger."""

from collections.abc import Container
from contextlib import closing
from pathlib import Path
from typing import Final

from swapchain.files.presence import exists
from swapchain.formats.entries import agreed_epochs
from swapchain.storage.index import Index
from swapchain.storage.last_write import LastWrite
from swapchain.storage.soundness import is_damage
from swapchain.storage.store import NO_WRITE, Store
from swapchain.storage.write_log import LogReader

_COMPARED: Final = 256  # entries, at the end of what two disks take to be the same


def is_beside_the_note(disk: Path) -> bool:
    """Whether it has gone past the write that the site last acted on, without that write."""
    noted = LastWrite(disk).read()
    with closing(Store(disk)) as store:
        count, time = store.last()
        return noted != NO_WRITE and (count >= noted[0] or time >= noted[1]) and not store.holds(noted)


def is_of_another_run(disk: Path, without_a_note: bool = False) -> bool:
    """Whether it was made in one, and lacks the write that the site last acted on here.

    If no such write is noted, the traces may just be lost. So the caller says what then holds for a file with writes.
    """
    noted = LastWrite(disk).read()
    with closing(Store(disk)) as store:
        lacks = not store.holds(noted) or (without_a_note and noted == NO_WRITE != store.last())
        return lacks and store.was_made_in_another_run()


def is_contradicted(site: int, disk: Path, disks: Path, witnesses: Container[int]) -> bool:
    """By the disk of one of those peers, in the folder `disks`, if that is whole. The peer may be running."""
    with closing(Store(disk)) as store:
        index, log = Index(), LogReader(disks)
        for peer in {peer for peer, _ in index.outlines(store) if peer in witnesses}:
            if not exists(file := disks / f"{peer}.db"):
                continue
            noted = LastWrite(file).read()
            try:
                with closing(Store(file, read_only=True, live=True, logged=log.read_site(peer))) as theirs:
                    other_run = store.was_made_in_another_run() and theirs.run() not in (0, store.run())
                    if theirs.holds(noted) and (other_run or _differ(site, store, index, peer, theirs)):
                        return True
            except Exception as error:
                if not is_damage(error):
                    raise
    return False


def _differ(site: int, store: Store, index: Index, peer: int, their_store: Store) -> bool:
    """Two states of one stream part only at an `Epoch`, and never at one that both ends have held."""
    their_index = Index()
    outlines, their_outlines = index.outlines(store), their_index.outlines(their_store)
    for stream in (0, 1):
        length, epochs = outlines.get((peer, stream), (0, {}))
        their_length, theirs = their_outlines.get((site, stream), (0, {}))
        parting = [place for place in epochs.keys() | theirs.keys() if epochs.get(place) != theirs.get(place)]
        if any(place < their_length and place in parting for place in agreed_epochs(length, epochs)):
            return True
        end = min(length, their_length, *parting)
        first = max(end - _COMPARED, 0)
        if index.read(store, peer, stream, first, end) != their_index.read(
            their_store, site, stream, first, end
        ):
            return True
    return False
