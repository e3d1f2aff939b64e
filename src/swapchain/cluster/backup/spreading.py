"""How several machines go on from a restored folder. The first moves it into its own, and all inherit from there."""

import secrets
from pathlib import Path
from shutil import copyfile
from typing import Final

from msgspec.structs import replace

from swapchain.audit import live
from swapchain.audit.context import RunContext
from swapchain.audit.pipeline.checkpoint import checkpoint_of, save_trace_states
from swapchain.audit.pipeline.contents import list_contents
from swapchain.cluster.admission import MAP
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.config import HostConfig
from swapchain.cluster.run_dir import ClusterInfo, fingerprint, write_cluster_info
from swapchain.errors import BadInput
from swapchain.files.durable import sync_tree
from swapchain.files.presence import exists
from swapchain.formats.folder import SEALS, RunFolder

_COPIED: Final = "run.json", "scenario.json", SEALS
_MOVED: Final = "traces disks faults audit results mark.json clock engine.json host.json losses.txt".split()  # noqa: SIM905
_MOST_SKIPPED: Final = 100_000  # microseconds, so that two restores of one backup write at different times


def move_in(config: HostConfig) -> None:
    """For a host whose folder is to lie in a restored one. It can be cut short, and done again."""
    path, restored = Path(config.folder), RunFolder(Path(config.folder).parent)
    if not config.options.stay_up or fingerprint(restored.scenario()) != fingerprint(config.scenario):
        raise BadInput(
            f"{restored.path}: holds a restored cluster; give --up, and leave SCENARIO and --set out"
        )
    config.run_id = restored.run_id()
    if config.rank:
        return
    path.mkdir(exist_ok=True)
    for name in (*_COPIED, *_MOVED):
        if exists(source := restored.path / name):
            (copyfile if name in _COPIED else Path.rename)(source, path / name)
    _share_audit(RunFolder(path))
    (mark := HighWaterMark(path)).write(mark.time + secrets.randbelow(_MOST_SKIPPED))
    sync_tree(path)
    write_cluster_info(path, ClusterInfo(config.machines, config.options, 0), config.key)
    if not config.launched:
        write_cluster_info(restored.path, ClusterInfo(config.machines, config.options, None), config.key)
    (restored.path / MAP).rename(path / MAP)


def _share_audit(folder: RunFolder) -> None:
    """One machine keeps the states of its traces in the checkpoint, and several keep them beside it."""
    with checkpoint_of(RunContext(folder)) as checkpoint:
        if (rounds := checkpoint.rounds) and not checkpoint.shared:
            latest = folder.path / "audit" / str(rounds - 1)
            for file in latest.iterdir():
                if file.name.startswith("surveys-"):
                    file.unlink()
            save_trace_states(latest, 0, checkpoint.until, checkpoint.trace_states)
            list_contents(folder.path, rounds, checkpoint.until, "0")
            live.save(folder, replace(checkpoint, shared=True, shares=0, trace_states=[]))
