"""Real signals, sent by process id, and only to processes of the cluster that this program started."""

import asyncio
import signal
import time
from contextlib import suppress

from witness.cluster import TIMEOUT_S, Cluster, RunFailed
from witness.processes import parent, send


class Signals:
    """Each method returns whether the cluster got over it: every host runs, and so does every node named."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster

    async def kill(self, nodes: list[str]) -> bool:
        pids = await self._pids(nodes)
        send(pids, signal.SIGKILL)
        return bool(pids and await self._pids(nodes, but_not=pids))

    async def stop(self, nodes: list[str], seconds: float) -> bool:
        pids = await self._pids(nodes)
        send(pids, signal.SIGSTOP)
        await asyncio.sleep(seconds)
        send(pids, signal.SIGCONT)
        return bool(pids and await self._pids(nodes))

    async def fork_server(self, node: str, number: signal.Signals) -> bool:
        """The fork server is the parent of a node that has just been restarted. It must be able to do so again."""
        if not await self.kill([node]):
            return False
        pids, servers = await self._pids([node]), []
        with suppress(OSError):  # a fault has killed the node meanwhile
            servers = [parent(pid) for pid in pids]
        send(servers, number)
        send(pids, signal.SIGKILL)
        if number == signal.SIGSTOP:
            await asyncio.sleep(0.5)
            send(servers, signal.SIGCONT)
        return bool(await self._pids([node], but_not=pids))

    async def _pids(self, nodes: list[str], but_not: list[int] | None = None) -> list[int]:
        """Waits until all these nodes are up. The list is empty if they never are, or if a host has ended."""
        give_up = time.monotonic() + TIMEOUT_S
        while time.monotonic() < give_up and self.cluster.hosts_alive():
            with suppress(RunFailed):
                status = await self.cluster.status()
                views = [status["nodes"].get(node, {}) for node in nodes]
                running = set(status["machines"].values()) == {"running"}
                if running and all(v.get("state") == "up" and v["pid"] not in (but_not or ()) for v in views):
                    return [view["pid"] for view in views]
        return []
