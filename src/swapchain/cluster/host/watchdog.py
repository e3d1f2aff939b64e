"""Tells a keeper that its generation has lost a host, even if the keepers still hear each other."""

from collections.abc import Callable
from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.config import Failed, HostConfig, HostEvent
from swapchain.cluster.control.heartbeat import Membership
from swapchain.cluster.host.bridge_service import BridgeService

_LOST_AFTER: Final = 10.0  # wall seconds: longer than keepers wait, and shorter than a bridge does


def watch_for_losses(
    config: HostConfig, membership: Membership, bridge: BridgeService, announce: Callable[[HostEvent], None]
) -> None:
    def watch() -> None:
        lost: set[int] = set()
        while not lost:
            sleep(0.1)
            met = {rank for rank, peer in membership.peers.items() if peer.heartbeat}
            lost = met.difference(membership.heard_within(_LOST_AFTER)).union(bridge.silent())
        announce(Failed(f"the host of {config.name(sorted(lost))}, has fallen silent", False, lost=True))

    Thread(target=watch, daemon=True).start()
