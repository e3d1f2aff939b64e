"""Real signals, sent by process id, and only to processes of the cluster that this program started."""

import asyncio
import os
import signal
import time
from contextlib import suppress
from pathlib import Path

from witness.cluster import PATIENCE_S, Cluster, Trouble


class Signals:
    """Each method returns whether the cluster got over it: every host runs, and so does every node named."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster

    async def kill(self, nodes: list[str]) -> bool:
        pids = await self._pids(nodes)
        self._send(pids, signal.SIGKILL)
        return bool(pids and await self._pids(nodes, but_not=pids))

    async def stop(self, nodes: list[str], seconds: float) -> bool:
        pids = await self._pids(nodes)
        self._send(pids, signal.SIGSTOP)
        await asyncio.sleep(seconds)
        self._send(pids, signal.SIGCONT)
        return bool(pids and await self._pids(nodes))

    async def fork_server(self, node: str, number: signal.Signals) -> bool:
        """The fork server is the parent of a node that has just been restarted. It must be able to do so again."""
        if not await self.kill([node]):
            return False
        servers = []
        for pid in await self._pids([node]):
            with suppress(OSError):  # a fault has killed the node meanwhile
                servers.append(int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1]))
        pids = await self._pids([node])
        self._send(servers, number)
        self._send(pids, signal.SIGKILL)
        if number == signal.SIGSTOP:
            await asyncio.sleep(0.5)
            self._send(servers, signal.SIGCONT)
        return bool(await self._pids([node], but_not=pids))

    async def _pids(self, nodes: list[str], but_not: list[int] | None = None) -> list[int]:
        """Waits until all these nodes are up. The list is empty if they never are, or if a host has ended."""
        give_up = time.monotonic() + PATIENCE_S
        while time.monotonic() < give_up and self.cluster.hosts_alive():
            with suppress(Trouble):
                status = await self.cluster.status()
                views = [status["nodes"].get(node, {}) for node in nodes]
                running = set(status["machines"].values()) == {"running"}
                if running and all(v.get("state") == "up" and v["pid"] not in (but_not or ()) for v in views):
                    return [view["pid"] for view in views]
        return []

    def _send(self, pids: list[int], number: signal.Signals) -> None:
        for pid in pids:
            with suppress(ProcessLookupError):
                process = os.pidfd_open(pid)  # from here on, the number cannot pass to another process
                try:
                    if pid in self.cluster.processes():
                        signal.pidfd_send_signal(process, number)
                finally:
                    os.close(process)
