"""`sim`, with an outside client at every site and with disks that fill."""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from swapchain.explore.case import Case
from swapchain.explore.client import Received, ScriptedClient
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import micros
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.sim.simulation import Progress, Simulation


class ScriptedSimulation(Simulation):
    def __init__(self, case: Case, out: Path) -> None:
        scenario, script = case
        self.planner = Planner(Network(scenario))
        # The sites tell their clients the run's identity, and every run of a case is to tell them the same.
        folder = RunFolder.create(out, scenario, "sim", run_id=f"case-{scenario.seed}")
        names = self.planner.network.names
        self.clients = {
            site: ScriptedClient(
                names[site],
                [step for step in script.steps if step.site == names[site]],
                out,
                script.summaries,
            )
            for site in self.planner.network.endpoints
        }
        self.left_open: list[tuple[str, str, int]] = []  # after the drain: a site, its peer and the request
        self._full: Counter[int] = Counter()
        self._disk_changes = sorted(
            (micros(full.at_ms) + lasts, change, names.index(full.site))
            for full in script.full_disks
            for lasts, change in ((0, 1), (micros(full.for_ms), -1))
        )
        super().__init__(self.planner, folder)

    def lines(self) -> list[Received]:
        """All that the clients were told, in the order of time."""
        lines = (line for client in self.clients.values() for line in client.lines)
        return sorted(lines, key=lambda line: line.time)

    def _open_requests(self) -> Iterator[tuple[str, str, int]]:
        names = self.planner.network.names
        for site in filter(self.is_running, self.clients):
            endpoint = self.runtime(site).node
            assert isinstance(endpoint, Endpoint)
            for state in endpoint.peer_states.values():
                yield from ((names[site], names[state.peer], job.id) for job in state.jobs.values())

    def close_sockets(self) -> None:
        for client in self.clients.values():
            client.detach()

    def on_boot(self, node: int) -> None:
        if node in self.clients:
            self.clients[node].attach(self.runtime(node))

    def on_kill(self, node: int) -> None:
        if node in self.clients:
            self.clients[node].detach()

    def run_until(self, end: int, progress: Progress | None = None) -> None:
        while self._disk_changes and self._disk_changes[0][0] < end:
            time, change, site = self._disk_changes.pop(0)
            super().run_until(time, progress)
            self._full[site] += change
            self.disk(site).full = self._full[site] > 0
        super().run_until(end, progress)

    def drain(self, progress: Progress | None = None) -> None:
        """The engine knows only the built-in clients' deadlines, so it drains after the others have passed."""
        while True:
            while self._script_goes_on():
                self.run_until(self.now + 2 * self.planner.network.base_timeout, progress)
            super().drain(progress)
            if not self._script_goes_on():
                self.left_open = list(self._open_requests())
                return

    def _script_goes_on(self) -> bool:
        clients = self.clients.values()
        if self._disk_changes or any(client.last_step() >= self.now for client in clients):
            return True
        unsettled = not all(client.settled() for client in clients)
        return unsettled and self.now <= max(client.busy_until for client in clients)
