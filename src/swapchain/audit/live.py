"""Audits the past of a run that is still going, so that its raw traces need not be kept."""

import mmap
from itertools import product
from pathlib import Path
from shutil import rmtree

import msgspec

from swapchain.audit.check import default_workers, run_phases, unread
from swapchain.audit.checkpoint import KEPT, Checkpoint, Round, audit_folder, checkpoint_of, pack
from swapchain.audit.exchange import FileExchange
from swapchain.audit.findings import Findings
from swapchain.audit.world import World
from swapchain.formats.folder import RunFolder
from swapchain.formats.records import SIZE
from swapchain.storage.files import sync, write_durably


def advance(folder: RunFolder, until: int, drop: bool = True, workers: int | None = None) -> Findings:
    """Audit the records stamped before `until`, in microseconds, and return all that has been found so far.

    Every such record, and every fault before then, must be in its file already. With `drop`, the audited
    records are then given back to the file system. `check.audit` goes on from here, with the same verdict
    as if it had read everything itself. A call that is killed half-way loses nothing.
    """
    world = World(folder)
    home = audit_folder(world)
    with checkpoint_of(world, exclusive=True) as checkpoint:
        if until > checkpoint.until:
            path = home / str(checkpoint.rounds)
            rmtree(path, ignore_errors=True)
            path.mkdir(parents=True)
            workers = workers or default_workers(sum(unread(folder, survey) for survey in checkpoint.surveys))
            this_round = Round(world, checkpoint, path, until)
            try:
                checkpoint.surveys = run_phases(this_round, checkpoint.surveys, checkpoint.tally, workers)
                checkpoint.rounds, checkpoint.until = checkpoint.rounds + 1, until
                _pack_and_sync(checkpoint, path)
            except OSError:  # such as a full disk, which needs the room back
                rmtree(path, ignore_errors=True)
                raise
            _save(checkpoint, home, path)
        for survey in checkpoint.surveys if drop else ():
            _drop(folder.trace(survey.node), survey.read)
        return checkpoint.tally.findings


def _pack_and_sync(checkpoint: Checkpoint, latest: Path) -> None:
    """Everything is on the disk before the checkpoint is, and the checkpoint before any trace is dropped."""
    for name, bucket in product(KEPT, range(checkpoint.buckets.ledgers)):
        pack(FileExchange(latest), name, bucket)
    for table in latest.iterdir():
        if not table.name.endswith(("-packed", "-waiting")):
            rmtree(table)
    for path in (*latest.rglob("*"), latest, latest.parent, latest.parent.parent):
        sync(path)


def _save(checkpoint: Checkpoint, home: Path, latest: Path) -> None:
    write_durably(home / "checkpoint", msgspec.msgpack.encode(checkpoint))
    for table in home.glob("*/*-waiting"):
        if table.parent != latest:
            rmtree(table)


def _drop(trace: Path, records: int) -> None:
    """Punch a hole, so that no offset moves. The last record stays: a restarted node writes on from it."""
    length = (records - 1) * SIZE // mmap.PAGESIZE * mmap.PAGESIZE
    if length > 0:
        with trace.open("r+b") as file, mmap.mmap(file.fileno(), length) as pages:
            pages.madvise(mmap.MADV_REMOVE)
