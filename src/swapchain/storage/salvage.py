"""Replaces a site's damaged file by as much of its beginning as is sound. The site's peers have the rest."""

import os
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from time import time_ns

from swapchain.files.durable import sync
from swapchain.files.space import log
from swapchain.storage.soundness import is_damage
from swapchain.storage.store import Packs, Store


def beside(disk: Path, suffix: str) -> Path:
    return disk.with_name(disk.name + suffix)


def keep_aside(files: list[Path], folder: Path) -> Path:
    """Nothing that cannot be used is deleted. It goes into a new part of the run's `damaged/`, which is returned."""
    (aside := folder / "damaged" / str(time_ns())).mkdir(parents=True)
    for file in files:
        with suppress(FileNotFoundError):
            file.rename(aside / file.name)
    for changed in (aside, aside.parent, folder, *{file.parent for file in files}):
        sync(changed)
    return aside


def salvage(disk: Path, why: object) -> None:
    """Nobody may be writing it. SQLite's own log may be another file's, so it is read both with and without that."""
    drafts = [beside(disk, ".with-log"), beside(disk, ".alone")]
    counts = [
        _copy_sound_part(disk, draft, alone) for draft, alone in zip(drafts, (False, True), strict=True)
    ]
    best = drafts[counts.index(max(counts))]
    replace(disk, f"is damaged ({why}), and {max(counts)} of its writes are sound", best)
    for draft in drafts:
        draft.unlink(missing_ok=True)


def replace(disk: Path, why: str, by: Path | None = None) -> None:
    """With an empty disk, unless another is given."""
    beside(disk, "-shm").unlink(missing_ok=True)
    aside = keep_aside([beside(disk, "-wal"), disk], disk.parent.parent)
    if by is not None:
        os.replace(by, disk)
        sync(disk.parent)
    log(f"{disk}: {why}. The file is kept in {aside}.")


def _copy_sound_part(disk: Path, draft: Path, alone: bool) -> int:
    for suffix in ("-wal", "-shm", ""):
        beside(draft, suffix).unlink(missing_ok=True)
    with closing(Store(draft)) as copy:
        with (
            _until_damage(),
            closing(Store(disk, read_only=True, alone=alone)) as store,
            closing(store.sound_parts()) as parts,
        ):
            for part in parts:
                if isinstance(part, Packs):
                    copy.put_packs(part)
                else:
                    copy.overwrite(copy.last()[0], part)
        return copy.last()[0]


@contextmanager
def _until_damage() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        if not is_damage(error):
            raise
