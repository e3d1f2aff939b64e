"""Moves the rest of the write log into the sites' files at a stop, in several processes if there are many sites."""

from typing import Final

from swapchain.cluster.control.child_messages import MoveLastWrites
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.cluster.shard.children.sharing_out import share_out
from swapchain.cores import usable_cores
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log

_SITES_A_PROCESS: Final = 8  # It moves so many side by side.


def empty_log(folder: RunFolder, fork_server: ForkServer, sites: list[int], laps: range) -> None:
    """Nobody may be writing it. Unless every child succeeds, this process goes through all the sites again itself."""
    count = min(len(sites) // _SITES_A_PROCESS, usable_cores())
    shares = [MoveLastWrites(sites[at::count], laps.start, laps.stop) for at in range(count)]
    write_log.remove(
        folder.disks, folder.disk, laps, lambda: count > 1 and not share_out(fork_server, shares)
    )


def move_share(folder: RunFolder, share: MoveLastWrites) -> None:
    """In a child, while its parent holds the log's lock. The parent deals with a damaged file or a full disk."""
    logged = write_log.LogReader(folder.disks, range(share.first_lap, share.end_lap), {*share.sites}).read()
    write_log.move_all(logged, lambda site, writes: write_log.move(folder.disk(site), writes, False), 1)
