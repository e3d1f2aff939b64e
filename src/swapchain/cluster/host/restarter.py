"""A host's part in `swapchain restart`: it answers the command, and says when the host is to make way."""

import subprocess
import sys
from collections.abc import Callable
from math import inf
from time import monotonic
from typing import Final

from swapchain import __version__
from swapchain.cluster.config import HostConfig
from swapchain.cluster.founding.roll import Roll
from swapchain.cluster.map import Map
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.restart.messages import GetReadiness, Readiness, RestartAll
from swapchain.failures import describe
from swapchain.running_copy import installed_environment

# In wall seconds.
_ORDER_LASTS: Final = 5.0  # so that no restart begins long after its command has given up
_OTHERS_END_WITHIN: Final = (
    1.0  # their shards. If the map has that, the next leader need not wait out their rights
)
_PROBE_WITHIN: Final = 240.0


class Restarter:
    """`successor` gives the config that the successor would have."""

    def __init__(self, roll: Roll, successor: Callable[[], HostConfig]) -> None:
        self._roll, self._successor = roll, successor
        self._order, self._ordered_at = RestartAll({}), -inf
        self._is_outdated = False  # the last probe has found another version
        self._stopped_at = inf

    def answer(self, connection: RpcConnection, request: GetReadiness | RestartAll) -> None:
        """Each caller has a thread."""
        if isinstance(request, RestartAll):
            self._order, self._ordered_at = request, monotonic()
            return connection.send(None)
        installed, failure = self._probe() if request.probe else ("", "")
        own = self._roll.own
        connection.send(Readiness(__version__, own.life, own.in_touch, installed, failure))

    def asked(self) -> dict[int, int]:
        """As in `ServingReport`."""
        return self._order.lives if self._has_an_order() else {}

    def is_due(self, map: Map, life: int) -> bool:
        """Whether the host is to make way now. Successors of another version do not let it into their council."""
        roll, rank = self._roll, self._roll.own.rank

        def has_stopped(known: Map) -> bool:
            return known.restart.stage == "stopped" and known.restart.lives.get(rank) == life

        if has_stopped(map):
            self._stopped_at = min(self._stopped_at, monotonic())
            all_ended = all(shard.state == "away" for shard in map.shards)
            return all_ended or monotonic() > self._stopped_at + _OTHERS_END_WITHIN
        was_left_behind = any(has_stopped(theirs.known) for theirs in roll.strangers.values())
        is_told = self._has_an_order() and self._order.half_done and self._is_outdated
        return was_left_behind or (is_told and not roll.own.in_touch)

    def _has_an_order(self) -> bool:
        return monotonic() < self._ordered_at + _ORDER_LASTS

    def _probe(self) -> tuple[str, str]:
        """The installed version, or else why that would not start."""
        self._is_outdated = False
        try:
            done = subprocess.run(
                [sys.executable, "-P", "-m", "swapchain.cluster.host.probe"], input=self._successor().encode(),
                capture_output=True, env=installed_environment(), timeout=_PROBE_WITHIN, check=False,
            )  # fmt: skip
        except (OSError, subprocess.TimeoutExpired) as error:
            return "", describe(error)
        lines = (done.stdout.strip() or done.stderr).decode(errors="replace").strip().splitlines()
        last = lines[-1] if lines else f"it ended with status {done.returncode}"
        if done.returncode or not done.stdout.strip():
            return "", last
        self._is_outdated = last != __version__
        return last, ""
