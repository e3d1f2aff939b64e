"""Which kind of host a command needs. Each loads many modules that the others do not, so it is imported late."""

from collections.abc import Callable
from pathlib import Path
from typing import Protocol

from swapchain.cluster.admission import State, is_restored, state_of
from swapchain.cluster.config import HostConfig, HostEvent
from swapchain.cluster.host.shard_process import ShardProcess
from swapchain.cluster.inspection import inspect_folder
from swapchain.files.durable import sync_tree
from swapchain.files.presence import is_dir


class AnyHost(Protocol):
    def run(self) -> None: ...

    def interrupt(self) -> None:
        """As by Ctrl-C. For any thread."""


def host_for(config: HostConfig, announce: Callable[[HostEvent], None]) -> AnyHost:
    """A `run` on one machine has nothing to agree on, so its shard is its own host."""
    path = Path(config.folder)
    spare = ShardProcess(config.held) if config.is_successor and config.held else None  # clients are waiting
    if moves_in := bool(config.machines) and is_restored(path.parent):
        from swapchain.cluster.backup.spreading import move_in

        move_in(config)
    if is_dir(path) and not config.is_successor:  # whose folder has been in use throughout, and probed
        if config.options.stay_up:
            inspect_folder(path)
        if config.machines and config.options.stay_up and not moves_in and is_restored(path):
            from swapchain.cluster.backup.spreading import fit_again

            fit_again(config)
        sync_tree(path)
    several = bool(config.machines[1:])
    goes_on = config.resume_at is not None or (
        not config.options.stay_up and state_of(path) is State.RESUMABLE
    )
    config.rewinds = (bool(config.machines) and goes_on) or (several and config.options.saves_checkpoints)
    if config.rewinds:
        from swapchain.cluster.host.rewinding_host import RewindingHost

        return RewindingHost(config, announce)
    if several or config.options.stay_up:
        from swapchain.cluster.host.serving_host import ServingHost

        return ServingHost(config, announce, spare)
    from swapchain.cluster.shard.kinds import LoneShard

    if not config.launched:
        from swapchain.cluster.host.seals import Seals

        Seals(config)
    return LoneShard(config, announce)
