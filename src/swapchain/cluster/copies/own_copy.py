"""The copy that a machine has as an owner: `disks/` in the shard's folder, with the file `stamp`.

A site's file is *withdrawn* before it is made anew or cut short, by the empty file `N.partial`. Otherwise a kill, or a
source's silence, would leave what looks like an old copy, and an heir allows for only one of those.
"""

import os
from collections.abc import Collection, Container, Iterable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.copies.messages import GetWrites, Piece, Stamp
from swapchain.cluster.copies.sources import open_to_read, read_file, unless_damaged
from swapchain.cluster.map import Shard
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, summed_json, sync, write_durably
from swapchain.files.presence import exists, matching
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log
from swapchain.storage.last_write import LastWrite
from swapchain.storage.store import NO_WRITE, NumberedWrite


class OwnCopy:
    """For one thread. The shard may be running."""

    def __init__(self, folder: Path) -> None:
        self._folder = RunFolder(folder)
        self._stamp = self._folder.disks / "stamp"
        self._log = write_log.LogReader(self._folder.disks)

    def stamp(self) -> Stamp:
        """Without one, it counts as older than any other copy."""
        stamp = Stamp()
        with suppress(FileNotFoundError, BadInput):
            stamp = read_json(self._stamp, Stamp)
        return replace(stamp, mark=max(stamp.mark, HighWaterMark(self._folder.path).time))

    def is_put_back(self) -> bool:
        return HighWaterMark(self._folder.path).copied

    def set_stamp(self, stamp: Stamp) -> None:
        write_durably(self._stamp, summed_json(stamp))

    def withdraw(self, sites: Collection[int]) -> None:
        for site in sites:
            self._partial(site).touch()
        if sites:
            sync(self._folder.disks)

    def withdrawn(self) -> set[int]:
        return {int(file.stem) for file in matching(self._folder.disks, "*.partial") if file.stem.isdecimal()}

    def reinstate(self, sites: Iterable[int]) -> None:
        """Their files are whole and synced, or else their loss is on record."""
        if signs := list(filter(exists, map(self._partial, sites))):
            for sign in signs:
                sign.unlink(missing_ok=True)
            sync(self._folder.disks)

    def _partial(self, site: int) -> Path:
        return self._folder.disk(site).with_suffix(".partial")

    def last_writes(self, nodes: Iterable[int], sites: Container[int]) -> list[NumberedWrite]:
        """A site has none if its file is missing or damaged, or is known not to be as the site left it."""
        found = [NumberedWrite.none(node) for node in nodes if node not in sites] if self.files() else []
        for site in (node for node in nodes if node in sites and exists(self._folder.disk(node))):
            noted = LastWrite(disk := self._folder.disk(site)).read()
            with (
                unless_damaged(partial(_have_checked, disk)),
                closing(open_to_read(disk, self._log.read_site(site))) as store,
            ):
                if store.holds(noted):
                    found.append(store.last_write(site))
        return found

    def read(self, request: GetWrites) -> Piece:
        """What a rollback has set aside counts too, since the rollback may never have been confirmed."""
        disk = self._folder.disk(request.site)
        read = partial(read_file, disk, request, on_damage=partial(_have_checked, disk))
        if (piece := read()).base != NO_WRITE:
            piece = read(self._log.read_site(request.site))
        asides = matching(disk.parent, f"{disk.stem}.until-*[0-9]") if piece.base != NO_WRITE else ()
        return min([piece, *(read_file(aside, request) for aside in asides)], key=lambda each: each.base)

    def files(self) -> list[Path]:
        return [
            file for names in ("stamp", "log-*", "[0-9]*.*") for file in matching(self._folder.disks, names)
        ]


def _have_checked(disk: Path) -> None:
    """A running shard's lookout goes through any file that somebody has touched, and has it mended."""
    with suppress(OSError):
        os.utime(disk)


def own_folders(shard: Shard, rank: int, home: Path) -> list[Path]:
    """Those in which this machine has run the shard's nodes, the latest first."""
    earlier = [each.folder(home) for each in reversed(shard.earlier) if each.rank == rank]
    return [shard.folder(home)] * (shard.rank == rank) + earlier
