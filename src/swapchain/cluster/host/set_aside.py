"""What a machine that comes back does with the files of the nodes that others have taken over."""

from swapchain.cluster.audit.returned import WHOLE_UNTIL
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.control.takeovers import Takeovers
from swapchain.cluster.mirror.server import hand_in
from swapchain.files.durable import sync, write_durably
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log


def set_aside(folder: RunFolder, rank: int) -> None:
    """They go to `taken-over/N`, from where the last audit fetches the traces. This can be interrupted and done again.

    The disks become mirrors here, for an heir that finds no other that it can trust.
    """
    takeovers = Takeovers(folder.path)
    if not any(rank in takeover.lost for takeover in takeovers.uncleared()):
        return
    aside = RunFolder(folder.path / "taken-over" / str(len(takeovers.past)))
    aside.path.mkdir(parents=True, exist_ok=True)
    if (mark := HighWaterMark(folder.path)).cache_survived and not (aside.path / "traces").exists():
        write_durably(aside.path / WHOLE_UNTIL, b"%d" % mark.time)
    for name in ("traces", "disks", "faults", "audit"):
        (folder.path / name).mkdir(exist_ok=True)
        if not (aside.path / name).exists():
            (folder.path / name).rename(aside.path / name)
            (folder.path / name).mkdir()
    for path in (aside.path, aside.path.parent, folder.path):
        sync(path)
    write_log.remove(aside.disks, aside.disk)
    hand_in(folder.path / "mirrors.db", {int(disk.stem): disk for disk in aside.disks.glob("*.db")})
    takeovers.note_cleared()
