"""How a host's process goes on with the package that is now installed."""

import os
import sys
from typing import Final, NoReturn

from msgspec.structs import replace

from swapchain.cluster.config import HostConfig
from swapchain.files.descriptors import memory_file
from swapchain.own_process import flush_output
from swapchain.running_copy import installed_environment

_VARIABLE: Final = "SWAPCHAIN_RESTART"  # has the descriptor of a file with the successor's config


class Restarting(Exception):
    """The host has ended its shards and services. Whoever has made it must now call `become_successor`."""

    def __init__(self, config: HostConfig) -> None:
        self.config = config


def config_for(config: HostConfig, port: int) -> HostConfig:
    """From that of a host that is up, and the descriptor of its listening socket."""
    machines = () if config.alone else config.machines
    return replace(config, machines=machines, alone=False, is_new=False, elapsed=0.0, inherited_port=port)


def become_successor(config: HostConfig) -> NoReturn:
    """Runs this process's command again. That must look for `inherited_config` before it does anything.

    Python finds the package as it has for the probe, since the script that was first started may be gone.
    """
    assert config.held and config.inherited_port is not None
    with open(file := memory_file(), "wb", closefd=False) as out:
        out.write(config.encode())
    for descriptor in (file, config.inherited_port, *config.held):
        os.set_inheritable(descriptor, True)
    flush_output()
    environment = installed_environment() | {_VARIABLE: str(file)}
    module = "swapchain.cluster" if config.launched else "swapchain"
    os.execve(sys.executable, [sys.executable, "-P", "-m", module, *sys.argv[1:]], environment)


def inherited_config() -> HostConfig | None:
    """None unless this process is a successor."""
    if _VARIABLE not in os.environ:
        return None
    with open(int(os.environ.pop(_VARIABLE)), "rb") as file:
        file.seek(0)
        config = HostConfig.decode(file.read())
    assert config.held and config.inherited_port is not None
    for descriptor in (config.inherited_port, *config.held):
        os.set_inheritable(descriptor, False)
    return config
