"""Makes a cluster's folder from a draft, so that a command which is cut short leaves nothing in the way of the next."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from shutil import rmtree
from tempfile import TemporaryDirectory
from typing import Final

from msgspec import json

from swapchain.cluster.run_dir import is_used
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, sync, sync_tree, write_durably
from swapchain.files.presence import exists, is_dir
from swapchain.files.space import overwrite_in_place

_SCRATCH: Final = ".restoring-here"
# In that.
_DRAFT: Final = "folder"
_PARTS: Final = "parts.json"  # the names that are being moved out of the draft


@contextmanager
def new_folder(out: Path) -> Iterator[Path]:
    """Gives the draft. A new folder appears whole, or not at all.

    An empty one, which may be a disk of its own, is filled, and is no cluster's until it is whole.
    """
    if exists(out):
        _refuse_if_taken(out)
        with _scratch_in(out) as scratch:
            yield (draft := _draft_in(scratch))
            _fill(draft, out)
        return
    (out := out.resolve()).parent.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(prefix=".restoring-", dir=out.parent) as name:
        yield (draft := _draft_in(Path(name)))
        sync_tree(draft)
        _put(draft, out)


def _refuse_if_taken(out: Path) -> None:
    if not is_dir(out) or {*os.listdir(out)} - {"lost+found", _SCRATCH, *_remains(out)}:
        raise BadInput(f"{out}: is not an empty folder, and is never overwritten; choose another --out")


def _remains(out: Path) -> list[str]:
    """What a command that was cut short may have put there."""
    parts = out / _SCRATCH / _PARTS
    return read_json(parts, list[str]) if exists(parts) and not is_used(out) else []


@contextmanager
def _scratch_in(out: Path) -> Iterator[Path]:
    (scratch := out / _SCRATCH).mkdir(0o700, exist_ok=True)
    with (scratch / "lock").open("wb") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadInput(f"{out}: is being filled by another `restore`") from None
        try:
            _refuse_if_taken(out)
            _clear_remains(out)
            yield scratch
        finally:
            _clear_remains(out)
            rmtree(scratch, ignore_errors=True)


def _clear_remains(out: Path) -> None:
    for name in {*os.listdir(out)}.intersection(_remains(out)):
        rmtree(out / name) if is_dir(out / name) else (out / name).unlink()
    rmtree(out / _SCRATCH / _DRAFT, ignore_errors=True)


def _draft_in(scratch: Path) -> Path:
    (draft := scratch / _DRAFT).mkdir()
    overwrite_in_place(draft)
    return draft


def _fill(draft: Path, out: Path) -> None:
    names = sorted(os.listdir(draft), key=lambda name: name == "cluster.json")
    sync_tree(draft)
    write_durably(draft.parent / _PARTS, json.encode(names))
    overwrite_in_place(out)
    for name in names:
        _put(draft / name, out / name)


def _put(draft: Path, path: Path) -> None:
    draft.rename(path)
    sync(path.parent)
