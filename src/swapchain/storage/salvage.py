"""Replaces a site's damaged file by as much of its beginning as is sound. The site's peers have the rest."""

import errno
import os
import shutil
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from time import time_ns
from typing import Final

from swapchain.files.durable import sync
from swapchain.files.presence import exists
from swapchain.files.space import log
from swapchain.storage.soundness import expect, is_damage
from swapchain.storage.store import Packs, Store

_PRIVATE: Final = "mending"
_WRITE_VERSION: Final = 18  # its place in SQLite's header


def beside(disk: Path, suffix: str) -> Path:
    return disk.with_name(disk.name + suffix)


def keep_aside(files: list[Path], folder: Path, moving: bool = True) -> Path:
    """Nothing that cannot be used is deleted. It goes into a new part of the run's `damaged/`, which is returned."""
    (aside := folder / "damaged" / str(time_ns())).mkdir(parents=True)
    for file in files:
        with suppress(FileNotFoundError):
            (_move if moving else _link)(file, aside / file.name)
    for changed in (aside, aside.parent, folder, *{file.parent for file in files}):
        sync(changed)
    return aside


def _move(file: Path, to: Path) -> None:
    """`disks/` may be on another file system than the rest of the folder."""
    shutil.move(file, to, lambda *_: _copy(file, to))


def _link(file: Path, to: Path) -> None:
    try:
        os.link(file, to)
    except OSError:
        _copy(file, to)


def _copy(file: Path, to: Path) -> None:
    shutil.copy2(file, to)
    sync(to)
    sync(to.parent)


def check(disk: Path) -> None:
    """`Store.check`, if there is a file. Opening it to write could move a foreign log of SQLite's into it."""
    if exists(disk):
        with closing(Store(disk, read_only=True, live=True)) as store:
            store.check()
        with disk.open(
            "rb"
        ) as file:  # SQLite reads a file of an unknown version, and only refuses to write it
            expect(file.read(_WRITE_VERSION + 1)[_WRITE_VERSION:] <= b"\2", "its header forbids writing")
        settle(disk)


def is_unreadable(disk: Path) -> bool:
    """Whether a plain read of it meets an I/O error."""
    try:
        for path in filter(exists, (disk, beside(disk, "-wal"))):
            with path.open("rb") as file:
                while file.read(1 << 20):
                    pass
    except OSError as error:
        return error.errno == errno.EIO
    return False


def settle(disk: Path) -> None:
    """Before writes build on a file that something else may have written, as `cp` does without a sync.

    This process must not have it open, or SQLite would lose its locks.
    """
    for path in (disk, beside(disk, "-wal"), disk.parent, disk.parent.parent):
        with suppress(FileNotFoundError):
            sync(path)


def salvage(disk: Path, before_cutting: Callable[[], object] = lambda: None) -> bool:
    """Nobody may be writing it. False if it is sound, and so left as it is."""
    if _damage_in(disk) is None:
        return False
    # SQLite also calls a file malformed if a read fails. A plain copy raises the error, and so only that is judged.
    with plain_copy(disk) as copy:
        if (why := _damage_in(copy)) is None:
            return False
        # SQLite's own log may be another file's, so the file is read both with and without that.
        drafts = [beside(disk, ".with-log"), beside(disk, ".alone")]
        counts = [
            _copy_sound_part(copy, draft, alone) for draft, alone in zip(drafts, (False, True), strict=True)
        ]
    best = drafts[counts.index(max(counts))]
    before_cutting()
    replace(disk, f"is damaged ({why}), and {max(counts)} of its writes are sound", best)
    for draft in drafts:
        draft.unlink(missing_ok=True)
    return True


def replace(disk: Path, why: str, by: Path | None = None) -> None:
    """With an empty disk, unless another is given. There is then no moment without either."""
    beside(disk, "-shm").unlink(missing_ok=True)
    aside = keep_aside([beside(disk, "-wal"), disk], disk.parent.parent, moving=by is None)
    if by is not None:
        _rename_over(by, disk)
    original = disk.parent.with_name("disks") / disk.name if disk.parent.name == _PRIVATE else disk
    log(f"{original}: {why}. The file is kept in {aside}.")


def cut_back(disk: Path, count: int, why: str) -> None:
    """To so many writes. It must be sound."""
    with plain_copy(disk) as copy:
        with closing(Store(copy)) as store:
            store.overwrite(count, [])
        sync(copy)
        replace(disk, why, copy)


def _damage_in(disk: Path) -> Exception | None:
    try:
        check(disk)
    except Exception as error:
        if not is_damage(error):
            raise
        return error
    return None


@contextmanager
def plain_copy(disk: Path) -> Iterator[Path]:
    try:
        copy_over(disk, copy := beside(disk, ".read"))
        yield copy
    finally:
        _remove(copy)


@contextmanager
def private_copy(disk: Path) -> Iterator[Path]:
    """To work on in the disk's place, which it then takes, unless reading or writing has failed.

    Somebody may be copying files over the disk. That cuts the one that SQLite maps, which kills whoever has it open.
    """
    (folder := disk.parent.with_name(_PRIVATE)).mkdir(exist_ok=True)
    copy = folder / disk.name
    try:
        with suppress(FileNotFoundError):
            copy_over(disk, copy)
        yield copy
    except (OSError, sqlite3.Error):
        _remove(copy)
        raise
    finally:
        if exists(copy):
            _put_in_place(copy, disk)
        shutil.rmtree(folder, ignore_errors=True)


def _put_in_place(copy: Path, disk: Path) -> None:
    Store(copy).close()
    if exists(beside(copy, "-wal")):  # SQLite does not say so if it cannot move that into the file
        raise OSError(errno.EIO, os.strerror(errno.EIO), str(copy))
    disk.parent.mkdir(exist_ok=True)
    _move(copy, draft := beside(disk, ".mended"))
    settle(draft)
    _rename_over(draft, disk)


def _rename_over(draft: Path, disk: Path) -> None:
    """SQLite's log goes last, since the old file is not whole without it."""
    os.replace(draft, disk)
    for suffix in ("-wal", "-shm"):
        beside(disk, suffix).unlink(missing_ok=True)
    sync(disk.parent)


def move_over(draft: Path, file: Path) -> None:
    """Neither may be open, and the file must be one that a crash may lose."""
    _remove(file)
    for suffix in ("-wal", ""):
        with suppress(FileNotFoundError):
            _move(beside(draft, suffix), beside(file, suffix))


def copy_over(disk: Path, copy: Path) -> None:
    _remove(copy)
    shutil.copyfile(disk, copy)
    with suppress(FileNotFoundError):
        shutil.copyfile(beside(disk, "-wal"), beside(copy, "-wal"))


def _remove(draft: Path) -> None:
    for suffix in ("-wal", "-shm", ""):
        beside(draft, suffix).unlink(missing_ok=True)


def _copy_sound_part(disk: Path, draft: Path, alone: bool) -> int:
    _remove(draft)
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
