"""Tells the host that its generation has lost a shard or a message, even if the council hears every machine."""

from collections.abc import Callable
from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import Failed, HostEvent
from swapchain.cluster.control.membership import Membership
from swapchain.cluster.shard.children.bridge_service import BridgeService
from swapchain.cluster.shard_context import ShardContext

_LOST_AFTER: Final = 10.0  # wall seconds: longer than the council waits
_STARTS_WITHIN: Final = (
    30.0  # wall seconds: a shard is first heard once it has fetched and cut its nodes' files
)
_STILL_THERE: Final = (
    1.0  # wall seconds for which a host is heard after a break, if only its connection was lost
)


def watch_for_losses(
    context: ShardContext,
    membership: Membership,
    bridge: BridgeService,
    announce: Callable[[HostEvent], None],
) -> None:
    def find_loss() -> str:
        broken: list[int] = []
        config, missing = context.config, AwakeClock()
        while True:
            sleep(2 * _STILL_THERE if broken else 0.1)
            # After `--wait`, a shard that still lacks its peers would end the run.
            starting = min(_STARTS_WITHIN, config.join_timeout / 2) * (membership.state.phase == "gathering")
            borne = max(_LOST_AFTER, starting) * context.feed.map().stretch
            if lost := [shard.rank for shard in membership.silent_for(borne)]:
                return f"the shard of {config.name(lost)}, has fallen silent"
            if not (missed := bridge.missed()) or membership.state.phase == "auditing":
                missing = AwakeClock()
            elif missing() > borne:
                return f"the shard of {config.name(missed)}, has fallen silent"
            if there := sorted({*broken} - {shard.number for shard in membership.silent_for(_STILL_THERE)}):
                return f"the connection to {config.name(there)}, was broken"
            broken = bridge.broken() if membership.state.phase != "auditing" else []

    def watch() -> None:
        announce(Failed(find_loss(), False, lost=True))

    Thread(target=watch, daemon=True).start()
