"""How several machines go on from a restored folder. The first moves it into its own, and all inherit from there."""

import os
import secrets
from pathlib import Path
from typing import Final

from msgspec import json
from msgspec.structs import replace

from swapchain.audit import live
from swapchain.audit.context import RunContext
from swapchain.audit.pipeline.checkpoint import checkpoint_of, save_trace_states
from swapchain.audit.pipeline.contents import list_contents
from swapchain.cluster.admission import MAP, is_restored, lock_folder
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.config import HostConfig
from swapchain.cluster.map import Map
from swapchain.cluster.run_dir import ClusterInfo, fingerprint, read_cluster_info, write_cluster_info
from swapchain.cluster.shard.learner import learnt_in
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, sync, sync_tree, write_durably
from swapchain.files.presence import exists
from swapchain.formats.folder import SEALS, RunFolder
from swapchain.storage.stamps import note_lineage

_COPIED: Final = "run.json", "scenario.json", SEALS
_MOVED: Final = "traces disks faults audit results mark.json clock engine.json host.json losses.txt".split()  # noqa: SIM905
_MOST_SKIPPED: Final = 100_000  # microseconds, so that two restores of one backup write at different times


def move_in(config: HostConfig) -> None:
    """For a host whose folder is to lie in a restored one. Nothing is moved for a command that is refused."""
    path, restored = Path(config.folder), RunFolder(Path(config.folder).parent)
    if config.is_new:
        raise BadInput(
            f"{restored.path}: holds a restored cluster, which the launcher's folder does not; "
            f"give `swapchain up --out {restored.path} --hosts FILE` on that machine"
        )
    if not config.options.stay_up or fingerprint(restored.scenario()) != fingerprint(config.scenario):
        raise BadInput(
            f"{restored.path}: holds a restored cluster; give --up, and leave SCENARIO and --set out"
        )
    if config.run_id not in ("", restored.run_id()):
        raise BadInput(f"{restored.path}: holds another run than the launcher's folder does")
    config.run_id = restored.run_id()
    if config.rank:
        return
    lock = lock_folder(restored.path)
    try:
        if exists(path / "council") or any(exists(path / n) and exists(restored.path / n) for n in _MOVED):
            raise BadInput(
                f"{path}: is not of the backup that has been restored around it; move one of them away"
            )
        if is_restored(restored.path):
            _move(restored.path, path, config)
    finally:
        os.close(lock)


def fit_again(config: HostConfig) -> None:
    """For a folder that has moved in. Until its host has met the others, the number of machines may change."""
    lock = lock_folder(path := Path(config.folder))
    try:
        if not exists(path / "council"):
            _fit(RunFolder(path), several=bool(config.machines[1:]))
    finally:
        os.close(lock)


def _move(restored: Path, path: Path, config: HostConfig) -> None:
    """It can be cut short, and is done again for as long as the restored folder has its map."""
    path.mkdir(exist_ok=True)
    sync(restored)
    for name in (*_COPIED, *_MOVED):
        if exists(source := restored / name):
            write_durably(path / name, source.read_bytes()) if name in _COPIED else source.rename(path / name)
    _fit(RunFolder(path), several=bool(config.machines[1:]))
    map = read_json(restored / MAP, Map)
    map = replace(map, lineage=map.lineage.after_a_restore(secrets.randbits(63)))
    map = replace(map, learnt=map.learnt.merged(learnt_in(RunFolder(path), 0)))  # an earlier release's backup
    note_lineage(RunFolder(path).disks, map.lineage)
    write_durably(path / MAP, json.encode(map), 0o600)
    sync_tree(path)
    write_cluster_info(path, ClusterInfo(config.machines, config.options, 0), config.key)
    if not config.launched or not read_cluster_info(restored).machines:
        write_cluster_info(restored, ClusterInfo(config.machines, config.options, None), config.key)
    (restored / MAP).unlink()
    sync(restored)


def _fit(folder: RunFolder, several: bool) -> None:
    """On one machine the shard goes on here, as in any copy of a folder, and its traces must end at the mark."""
    mark, facts = HighWaterMark(folder.path), folder.facts()
    if several:
        _share_audit(folder)
        mark.write(mark.time + secrets.randbelow(_MOST_SKIPPED))
        return
    with checkpoint_of(RunContext(folder)) as checkpoint:
        if checkpoint.shared:
            live.save(folder, replace(checkpoint, shared=False, shares=1))
    if facts and mark.time > facts.end + 1:
        mark.write(facts.end + 1)


def _share_audit(folder: RunFolder) -> None:
    """One machine keeps the states of its traces in the checkpoint, and several keep them beside it."""
    with checkpoint_of(RunContext(folder)) as checkpoint:
        if checkpoint.shared or not exists(folder.path / "audit" / "checkpoint"):
            return
        if rounds := checkpoint.rounds:
            latest = folder.path / "audit" / str(rounds - 1)
            for file in latest.iterdir():
                if file.name.startswith("surveys-"):
                    file.unlink()
            save_trace_states(latest, 0, checkpoint.until, checkpoint.trace_states)
            list_contents(folder.path, rounds, checkpoint.until, "0")
        live.save(folder, replace(checkpoint, shared=True, shares=0, trace_states=[]))
