"""Finds out whether the hosts that are up would turn this one away, before it has written anything in its folder."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from time import monotonic
from typing import Final

from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.heartbeat import mismatch, overhear
from swapchain.cluster.host.join import identity
from swapchain.cluster.hosts_file import resolve, take_port
from swapchain.cluster.net.rpc import Address
from swapchain.cluster.placement.exchange import kept_placement
from swapchain.cluster.run_identity import known_part
from swapchain.errors import BadInput, RunFailed
from swapchain.formats.folder import RunFolder

# In wall seconds.
_CONNECT_WITHIN: Final = 0.5
_HEAR_WITHIN: Final = 2.0


def refuse_if_unwelcome(config: HostConfig) -> None:
    """It goes by the first heartbeat of a host that has started. Any other that differs is found when joining."""
    path, addresses = Path(config.folder), _addresses(config)
    if config.rank not in addresses or len(addresses) == 1:
        return
    own, ours = addresses.pop(config.rank), identity(config, placement := kept_placement(path) or [])
    if not placement:
        del ours["placement of nodes"]
    with ThreadPoolExecutor(32) as pool:
        unheard = {
            rank for rank, up in zip(addresses, pool.map(_listens, addresses.values()), strict=True) if up
        }
    with take_port([own, *addresses.values()], 0, socket.SOCK_DGRAM, own[1]) as port, suppress(TimeoutError):
        deadline = monotonic() + _HEAR_WITHIN
        while unheard and (left := deadline - monotonic()) > 0:
            port.settimeout(left)
            if (heard := overhear(port.recv(65536), config.key, config.rank)) and heard[0] in unheard:
                rank, theirs = heard
                unheard.remove(rank)
                if theirs.get("started"):
                    if why := mismatch(ours, known_part(RunFolder(path), config), theirs):
                        raise BadInput(f"turned away from the run: {config.name([rank])}, {why}")
                    return


def _addresses(config: HostConfig) -> dict[int, Address]:
    addresses = {}
    for rank, machine in enumerate(config.machines):
        with suppress(RunFailed):
            addresses[rank] = resolve(machine)
    return addresses


def _listens(address: Address) -> bool:
    with suppress(OSError), socket.create_connection(address, _CONNECT_WITHIN):
        return True
    return False
