"""Whether the hosts that answer to a folder's addresses and key run in that folder, or in a copy of it.

A copy has all that is written in the folder, and a block-level snapshot even has its inodes. So the proof is something
that happens now: a host holds its folder's lock, or is seen to touch a file there.
"""

import os
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec import Struct

from swapchain.cluster.control.api import GetLauncher, GetLife, Touch
from swapchain.cluster.roster import founders
from swapchain.cluster.run_dir import ClusterInfo, read_cluster_info
from swapchain.errors import BadInput
from swapchain.files.durable import read_json
from swapchain.files.folder_lock import in_use
from swapchain.files.place import Place
from swapchain.files.presence import exists

Ask = Callable[[int, object, Any], Any]  # with a rank, a request, and the kind of its answer


def are_own_hosts(path: Path, info: ClusterInfo, answering: Collection[int], ask: Ask) -> bool:
    """The lock on a launcher's folder proves nothing: it is its tunnel's, which may have outlived the hosts."""
    if info.place is None:  # earlier releases can prove nothing
        return True
    if info.rank is None:
        homes = _visible_homes(path, info)
    elif in_use([path]):
        return True
    elif info.rank in answering and (seen := _runs_in({info.rank: path}, answering, ask)) is not None:
        return seen
    elif _is_as_last_heard(path, info.rank, answering, ask):
        homes = _visible_homes(path.resolve().parent, info)
    else:
        return False
    if (seen := _runs_in(homes, answering, ask)) is None:
        return info.place.is_on_machine_of(Place.of(path))
    return seen or (info.rank is None and any(_was_launched_from(path, rank, ask) for rank in answering))


def touch(folder: Path) -> None:
    """For a host. It takes no room, and shows however coarse the file system's times are."""
    later = _modified(folder) + 2 * 10**9
    os.utime(folder / "cluster.json", ns=(later, later))


def _visible_homes(path: Path, info: ClusterInfo) -> dict[int, Path]:
    """The hosts' own folders within this one, but for those that were only gathered there."""
    homes = {}
    for rank in range(len(info.machines)):
        with suppress(BadInput, OSError):
            theirs = read_cluster_info(home := path / f"host-{rank}")
            if (
                founders(theirs.machines) == founders(info.machines)
                and theirs.place
                and theirs.place.is_same_file(Place.of(home))
            ):
                homes[rank] = home
    return homes


def _runs_in(homes: dict[int, Path], answering: Collection[int], ask: Ask) -> bool | None:
    """Whether some host runs in its folder among these. None if none of them could be asked."""
    seen = None
    for rank in filter(homes.__contains__, answering):
        with suppress(OSError):
            if seen := in_use([homes[rank]]) or _sees_a_touch(homes[rank], rank, ask):
                break
    return seen


def _was_launched_from(path: Path, rank: int, ask: Ask) -> bool:
    """For a launcher's folder in which a host has left its folder behind, to start again elsewhere."""
    with suppress(OSError):
        return bool(ask(rank, GetLauncher(), str) == Place.of(path).token())
    return False


def _sees_a_touch(home: Path, rank: int, ask: Ask) -> bool:
    """Some shared file systems show no lock to other machines."""
    before = _modified(home)
    ask(rank, Touch(), None)
    return _modified(home) != before


def _modified(folder: Path) -> int:
    with (folder / "cluster.json").open("rb") as file:  # opening it gets round NFS's cache
        return os.fstat(file.fileno()).st_mtime_ns


def _is_as_last_heard(path: Path, rank: int, answering: Collection[int], ask: Ask) -> bool:
    """For the folder of a host that does not answer. Its map names the life that the others last had for its rank."""
    file = path / "generation.json"
    stored = read_json(file, _Lives).last_lives.get(rank) if exists(file) else None
    for other in {*answering} - {rank}:
        with suppress(OSError):
            if life := ask(other, GetLife(rank), int | None):
                return bool(life == stored)
    return True


class _Lives(Struct):
    last_lives: dict[int, int] = {}
