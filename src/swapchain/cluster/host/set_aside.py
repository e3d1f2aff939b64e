"""What a machine that comes back does with the files of the nodes that others have taken over."""

import errno
import shutil
from contextlib import closing, suppress
from pathlib import Path

from swapchain.cluster.audit.returned import WHOLE_UNTIL
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.control.reservations import Reservations
from swapchain.cluster.control.takeovers import Takeovers
from swapchain.cluster.host.write_log_service import sum_of
from swapchain.cluster.mirror.copies import Copies
from swapchain.cluster.mirror.restore import last_times
from swapchain.cluster.mirror.server import drop_if_damaged, hand_in
from swapchain.files.durable import sync, sync_tree, write_durably
from swapchain.formats import trace_ends
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log
from swapchain.storage.last_write import LastWrite
from swapchain.storage.store import Store


def set_aside(folder: RunFolder, rank: int, machines: int) -> None:
    """They go to `taken-over/N`, from where the last audit fetches the traces. This can be interrupted and done again.

    The disks become mirrors here, for an heir that finds no other that it can trust. A damaged one is in doubt.
    """
    takeovers = Takeovers(folder.path)
    if not any(rank in takeover.lost for takeover in takeovers.uncleared()):
        return
    if _has_run_since(folder, rank, machines, takeovers):
        takeovers.note_cleared()
        return
    aside = RunFolder(folder.path / "taken-over" / str(len(takeovers.past)))
    aside.path.mkdir(parents=True, exist_ok=True)
    if (mark := HighWaterMark(folder.path)).cache_survived and not (aside.path / "traces").exists():
        write_durably(aside.path / WHOLE_UNTIL, b"%d" % mark.time)
    with write_log.lock_if_there(folder.disks):
        _move_parts(folder, aside)
    copies = Copies(folder.path, machines, {*range(machines)} - {rank})
    whole = [write_log.mend(disk, []) for disk in list(aside.disks.glob("*.db"))]
    lacking = write_log.remove(aside.disks, aside.disk)
    noted = [aside.disk(int(note.stem)) for note in aside.path.glob("traces/*.written")]
    disks = {int(disk.stem): disk for disk in aside.disks.glob("*.db")}
    is_behind = sum_of(last_times(disks).values()) < Reservations(folder.path, machines).by_rank[rank].written
    if lacking or is_behind or not all(whole) or not all(map(_has_its_last_write, noted)):
        copies.doubt([rank])
    drop_if_damaged(folder.path / "mirrors.db", copies)
    hand_in(folder.path / "mirrors.db", disks)
    takeovers.note_cleared()


def _move_parts(folder: RunFolder, aside: RunFolder) -> None:
    if not (aside.path / "traces").exists():
        with suppress(FileNotFoundError):
            (folder.path / trace_ends.FILE).rename(aside.path / trace_ends.FILE)
    for name in ("traces", "disks", "faults", "audit"):
        (folder.path / name).mkdir(exist_ok=True)
        if not (aside.path / name).exists():
            _move(folder.path / name, aside.path / name)
            (folder.path / name).mkdir(exist_ok=True)
    for path in (aside.path, aside.path.parent, folder.path):
        sync(path)


def _has_run_since(folder: RunFolder, rank: int, machines: int, takeovers: Takeovers) -> bool:
    """Whether its last loss was seen to, and it has inherited nodes since. A lost `takeovers.json` no longer says."""
    last = max(number for number, takeover in enumerate(takeovers.past, 1) if rank in takeover.lost)
    ran_after = Reservations(folder.path, machines).by_rank[rank].takeovers
    return any((folder.path / "taken-over" / str(number)).exists() for number in range(last, ran_after))


def _move(part: Path, to: Path) -> None:
    """A relative link would lead nowhere from its new place."""
    if part.is_symlink():
        (draft := part.with_suffix(".new")).unlink(missing_ok=True)
        draft.symlink_to(part.resolve())
        draft.replace(part)
    try:
        part.rename(to)
    except OSError as error:
        if error.errno != errno.EBUSY:
            raise
        _move_out_of_mount(part, to)


def _move_out_of_mount(part: Path, to: Path) -> None:
    """Nothing is deleted before the whole copy is on the disk. `lost+found` is the file system's own."""
    if not (copied := to.with_suffix(".copied")).exists():
        draft = to.with_suffix(".new")
        shutil.copytree(part, draft, ignore=shutil.ignore_patterns("lost+found"), dirs_exist_ok=True)
        sync_tree(draft)
        draft.rename(copied)
        sync(copied.parent)
    for file in copied.iterdir():
        if (original := part / file.name).is_dir():
            shutil.rmtree(original)
        original.unlink(missing_ok=True)
    sync(part)
    copied.rename(to)


def _has_its_last_write(disk: Path) -> bool:
    with closing(Store(disk)) as store:
        return store.holds(LastWrite(disk).read())
