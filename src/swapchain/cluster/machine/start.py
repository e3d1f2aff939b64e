"""Which kind of host a command needs."""

from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

from swapchain.cluster.admission import State, state_of
from swapchain.cluster.config import HostConfig, HostEvent
from swapchain.cluster.host.inspection import inspect_folder
from swapchain.cluster.host.main import Host
from swapchain.files.durable import sync_tree
from swapchain.files.presence import is_dir

if TYPE_CHECKING:
    from swapchain.cluster.machine.host import MachineHost


def host_for(
    config: HostConfig, announce: Callable[[HostEvent], None], stopped: Callable[[], bool] = lambda: False
) -> "Host | MachineHost":
    """One with a council, if the machines can go back to a checkpoint. Otherwise the shard is its own host."""
    if config.held is None and is_dir(path := Path(config.folder)):
        if config.options.stay_up:
            inspect_folder(path)
        sync_tree(path)
    recovers = bool(config.machines[1:]) and config.options.recovers
    goes_on = not config.options.stay_up and state_of(Path(config.folder)) is State.RESUMABLE
    if config.machines and (config.resume_at is not None or recovers or goes_on):
        from swapchain.cluster.machine.host import MachineHost  # with asyncio and NumPy

        return MachineHost(config, announce)
    return Host(config, announce, stopped)
