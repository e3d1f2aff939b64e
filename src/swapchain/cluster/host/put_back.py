"""What shows that a copy has been put back into a machine's folder."""

from collections.abc import Collection
from pathlib import Path

from swapchain.cluster.admission import MAP
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.copies.held import Held
from swapchain.cluster.map import Map
from swapchain.formats.folder import RunFolder
from swapchain.formats.lineage import Lineage
from swapchain.storage.stamps import noted_lineage, stamp_of
from swapchain.storage.write_log import LogReader


def is_put_back(home: Path, folders: Collection[RunFolder], known: Map, rank: int) -> bool:
    """A shard that no longer runs here never writes its mark anew, so it says nothing of the present."""
    own = [shard.folder(home) for shard in known.shards if shard.rank == rank]
    paths = own if known.shards else [folder.path for folder in folders]
    return known.restored or any(HighWaterMark(path).copied for path in paths)


def is_mixed(home: Path, folders: Collection[RunFolder], stored: Lineage) -> bool:
    """Whether the copy, whose map has the `stored` lineage, lies over files of a later history.

    `tar`, `cp` and `rsync` delete nothing, so the shards and write logs that came after the copy are still there.
    """
    if not stored.length:
        return False
    copied = [folder for folder in folders if HighWaterMark(folder.path).copied]
    if any(_is_left_over(folder, home / MAP, stored) for folder in folders if folder not in copied):
        return bool(copied) or any(copy.put_back for copy in Held(home).load().values())
    return any(map(_has_a_later_log, copied))


def logged_stamps(folder: RunFolder) -> list[Lineage]:
    logged = LogReader(folder.disks).read().items()
    return [stamp for site, writes in logged for write in writes if (stamp := stamp_of(write.frames, site))]


def _is_left_over(folder: RunFolder, map: Path, stored: Lineage) -> bool:
    """Whether it knows more than a map that was put there after it."""
    noted = noted_lineage(folder.disks)
    is_later = noted is not None and not stored.includes(noted)
    return is_later and folder.disks.stat().st_ctime_ns <= map.stat().st_ctime_ns


def _has_a_later_log(folder: RunFolder) -> bool:
    noted = noted_lineage(folder.disks)
    return noted is not None and not all(map(noted.includes, logged_stamps(folder)))
