"""Run as a program of the installed package, it tries whether that could be a host's successor. It changes no file.

It reads the successor's config from standard input. Its last line of output is its version if it exits with status 0,
and otherwise what is wrong. Hosts of earlier releases rely on that, and on this module's name.
"""

import os
import sys
from importlib import import_module
from pathlib import Path
from typing import Final

from swapchain import __version__
from swapchain.cluster.admission import admit
from swapchain.cluster.config import HostConfig
from swapchain.cluster.council.store import read_state
from swapchain.cluster.decisions.decide import FOLLOWING
from swapchain.cluster.host.folders import read_map
from swapchain.cluster.host.joined import Joined
from swapchain.cluster.hosts_file import addresses_of
from swapchain.cluster.inspection import inspect_folder, inspect_shard
from swapchain.cluster.own_code import of_this_build, planner_for_a_host
from swapchain.failures import describe
from swapchain.files.presence import matching
from swapchain.formats.folder import RunFolder
from swapchain.running_copy import run_from_a_copy

# Loading these finds a library that is missing, and leaves their bytecode ready for the successor.
_PROGRAMS: Final = (
    "__main__", "cli.main", "cluster.host.serving_host", "cluster.services.copy_service",
    "cluster.services.export_service", "cluster.placement.borders", "cluster.shard.kinds", "cluster.control.tunnel",
    "teams.proxy",
)  # fmt: skip


def _try(config: HostConfig) -> None:
    """It reads whatever can make a successor or its shards refuse to start."""
    for name in _PROGRAMS:
        import_module(f"swapchain.{name}")
    admit(config, config.rank)
    folder = Path(config.folder)
    inspect_folder(folder)
    map = read_map(folder)
    for council in matching(folder, "council/*/"):
        read_state(FOLLOWING, council)
    for shard in matching(folder, "shards/*/"):
        inspect_shard(shard)
    for shard in (each.folder(folder) for each in map.shards if each.rank == config.rank):
        RunFolder(shard).header()
    addresses_of(config.machines, folder)
    Joined(config)
    planner_for_a_host(of_this_build(config.scenario))


if __name__ == "__main__":
    run_from_a_copy()
    try:
        _try(HostConfig.decode(sys.stdin.buffer.read()))
    except Exception as error:
        print(f"\n{describe(error)}", flush=True)
        os._exit(1)
    print(f"\n{__version__}", flush=True)
    os._exit(0)
