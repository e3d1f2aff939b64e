"""Asks the hosts how they are. That happens only when someone looks, and once for all who look at the same time."""

from pathlib import Path
from threading import Lock
from time import monotonic
from typing import Final, NamedTuple

from swapchain.cluster.control.client import ControlClient
from swapchain.formats.entries import OUTCOMES
from swapchain.formats.folder import RunFolder
from swapchain.monitor.overview import Overview, overview
from swapchain.planning.network import Network
from swapchain.runtime import tally
from swapchain.runtime.faults import ActiveFaults

# In wall seconds.
_FRESH_FOR: Final = 0.5
_HURRY_FOR: Final = (
    30.0  # after a machine was waited for in vain, since that wait makes the others' answers old
)
WAIT_BOUNDS_S: Final = [(tally.SHORTEST_WAIT << step) / 1e6 for step in range(tally.WAITS - 1)]


class SiteCounts(NamedTuple):
    """Since the site came to its present machine, or that was last started."""

    pairs: int
    voids: int
    outcomes: dict[str, int]
    refusals: dict[str, int]
    waits: list[int]  # up to each of `WAIT_BOUNDS_S` and above the one before, and then the rest
    waited_s: float
    open_for_s: float  # how long the oldest of its open requests has waited so far


class Reading(NamedTuple):
    asked_at: float  # on the monotonic clock. No figure is older
    machines: dict[str, str]  # each one's phase, or "silent"
    view: Overview | None  # None if no host answers
    sites: dict[str, SiteCounts]
    filling: list[str]  # the machines on which some copy of a ledger is not whole yet
    cut: list[tuple[int, int]]  # links that lose every message in some direction


class Reader:
    def __init__(self, path: Path) -> None:
        self.scenario = RunFolder(path).scenario()
        self._path = path
        self._faults = ActiveFaults(Network(self.scenario))
        self._lock = Lock()
        self._latest: Reading | None = None
        self._fresh_until = 0.0
        self._hurried: dict[int, float] = {}  # by rank, until when
        self._delivered = 0

    def read(self) -> Reading:
        with self._lock:
            if self._latest is None or monotonic() > self._fresh_until:
                self._latest = self._ask()
                self._fresh_until = monotonic() + _FRESH_FOR
            return self._latest

    def _ask(self) -> Reading:
        control = ControlClient(self._path)  # machines come and go, and a new start has a new key
        asked_at = monotonic()
        hurried = {rank: until for rank, until in self._hurried.items() if asked_at < until}
        statuses, machines = control.fetch_statuses(True, hurried), control.info.machines
        silent = {*range(len(machines))}.difference(control.answered)
        self._hurried = {rank: hurried.get(rank, asked_at + _HURRY_FOR) for rank in silent if statuses}
        if not statuses:
            return Reading(asked_at, {str(m): "silent" for m in machines if not m.drained}, None, {}, [], [])
        view, hosts = overview(self.scenario, machines, statuses), statuses.values()
        if (
            control.info.options.stay_up
        ):  # an heir learns of a lost machine's last requests only from the peers
            view.delivered = self._delivered = max(view.delivered, self._delivered)
        cuts = [fault for host in hosts for fault in host.faults.values() if fault.do in ("cut", "partition")]
        return Reading(
            asked_at,
            view.machines,
            view,
            {
                self.scenario.nodes[site].name: _counts(cells, host.open_for[site])
                for host in hosts
                for site, cells in host.tallies.items()
            },
            [str(machines[rank]) for rank, host in statuses.items() if host.filling],
            sorted({(min(link), max(link)) for fault in cuts for link in self._faults.links_of(fault)}),
        )


def _counts(cells: list[int], open_for: int) -> SiteCounts:
    return SiteCounts(
        cells[tally.PAIRS],
        cells[tally.VOIDS],
        dict(zip(OUTCOMES[1:], cells[tally.BY_OUTCOME + 1 :], strict=False)),
        dict(zip(tally.REFUSALS[1:], cells[tally.BY_REFUSAL + 1 :], strict=False)),
        cells[tally.BY_WAIT : tally.BY_WAIT + tally.WAITS],
        cells[tally.WAITED] / 1e6,
        open_for / 1e6,
    )
