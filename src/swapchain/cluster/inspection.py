"""Reads the files that a cluster cannot start again without, so that it refuses before it has changed any.

Ledgers, copies, traces and the clock's mark are not among them. A host mends those itself.
"""

from pathlib import Path
from typing import Final

from swapchain.cluster.admission import MAP, is_restored
from swapchain.cluster.run_dir import is_used, read_cluster_info
from swapchain.cluster.shard.faults.fault_log import read_live_faults
from swapchain.conversion.records import read_records
from swapchain.errors import BadInput
from swapchain.files.durable import decoding, read_json
from swapchain.files.presence import exists, is_dir, is_file, matching
from swapchain.formats.folder import EngineFacts, RunFolder

_FOLDERS: Final = (
    "traces",
    "disks",
    "faults",
    "gateways",
    "forwarded",
    "audit",
    "results",
    "held",
    "shards",
    "kept",
    "council",
)


def inspect_folder(path: Path) -> None:
    """Raises `BadInput`, which names the file. A folder that no cluster has used passes."""
    folder = RunFolder(path)
    if not is_used(path):
        if is_restored(path.parent):  # its host was cut short as it moved in
            return
        if exists(path / "run.json") and folder.header().engine == "run" and any(matching(path, "*/*")):
            raise _missing(path / "cluster.json")
        return
    for name in ("run.json", "scenario.json"):
        if not is_file(path / name):
            raise _missing(path / name)
    folder.scenario()
    read_records(folder, len(read_cluster_info(path).machines))
    if exists(path / MAP):
        read_json(path / MAP, dict[str, object])
    for name in (*_FOLDERS, *(str(each.relative_to(path)) for each in matching(path, "council/*"))):
        if exists(path / name, follow_symlinks=False) and not is_dir(path / name):
            raise BadInput(f"{path / name}: is not a folder")
    inspect_shard(path)


def inspect_shard(path: Path) -> None:
    """The files that each shard has of its own, in the host's folder or in one below it."""
    folder = RunFolder(path)
    if exists(path / "run.json"):
        folder.header()
    folder.changed_inputs(folder.facts())
    folder.faults()
    with decoding(path / "faults" / "live.json"):
        read_live_faults(folder)
    if exists(path / "host.json"):
        read_json(path / "host.json", EngineFacts)


def _missing(file: Path) -> BadInput:
    return BadInput(f"{file}: is missing; put it back from a backup")
