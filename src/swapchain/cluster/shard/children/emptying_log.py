"""Moves the rest of the write log into the sites' files at a stop, in several processes if there are many sites."""

from swapchain.cluster.control.child_messages import MoveLastWrites
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.cluster.shard.children.sharing_out import share_out
from swapchain.cluster.writes.crew import crew_size, move_in_children
from swapchain.errors import RunFailed
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log
from swapchain.storage.store import NumberedWrite


def empty_log(folder: RunFolder, fork_server: ForkServer, sites: list[int], laps: range) -> None:
    """Nobody may be writing it. Unless its child succeeds, this process goes through all the sites again itself."""
    rest = MoveLastWrites(crew_size(len(sites)), laps.start, laps.stop)
    write_log.remove(
        folder.disks, folder.disk, laps, lambda: rest.crew > 1 and not share_out(fork_server, [rest])
    )


def move_share(folder: RunFolder, rest: MoveLastWrites) -> None:
    """In a child, while its parent holds the log's lock. The parent deals with a damaged file or a full disk."""

    def move(site: int, writes: list[NumberedWrite]) -> None:
        write_log.move(folder.disk(site), writes, False)

    logged = write_log.LogReader(folder.disks, range(rest.first_lap, rest.end_lap)).read()
    if move_in_children(logged, move, rest.crew, sites_a_thread=1):
        raise RunFailed("some writes could not be moved")
