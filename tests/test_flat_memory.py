"""Nodes run without the garbage collector, for hours. So the number of live objects must stop growing."""

import gc
import subprocess
import sys

import pytest
from rigs.audit.rounds import with_rounds
from rigs.faults.rig import A, Ask, B, line, network
from rigs.planted import bug, plant

from swapchain.formats.folder import RunFolder
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.protocol.nodes.relay import RelayNode
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import Simulation, simulate

_COUNT = """
import gc, pathlib, sys
from rigs.faults.rig import A, B, Ask, line, network
from swapchain.formats.folder import RunFolder
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.sim.simulation import Simulation

out, seconds, clients, *settings = sys.argv[1:]
kills = [setting for setting in settings if setting.startswith("at_ms")]
each = (0, 0, None, float(clients[:-2])) if clients.endswith("/s") else (int(clients),)
scenario = network(
    line(1, 1), "duration_ms=1e6", "protocol.scheduler=calendar", *[each for each in settings if each not in kills],
    clients=[(ask, *each) for ask in (Ask(A, B), Ask(B, A, "measure"))], faults=kills,
)
simulation = Simulation(Planner(Network(scenario)), RunFolder.create(pathlib.Path(out), scenario, "sim"))
gc.disable()
counts = []
for step in range(1, 61):
    simulation.run_until(int(step * float(seconds) * 1e6 / 60))
    counts.append(sys.getallocatedblocks())
print(max(counts[40:]) - max(counts[10:30]))
"""
KILLS = [
    f'at_ms = {100 * n}, do = "kill", nodes = ["{("a", "b", "r1")[n % 3]}"], for_ms = 5' for n in range(1, 96)
]
LOADS = {
    "a busy line": (3, 40),
    "circuits": (3, 8, "protocol.scheduler=greedy", "hardware.swap_success=0.7"),
    "chosen circuits": (
        24,  # Plans and closed circuits are kept in waves of a few seconds, and each maximum must span one.
        8,
        "protocol.scheduler=auto",
        "hardware.swap_success=0.5",
        "hardware.link_success=0.3",
    ),
    "arrivals at a rate": (9.6, "300/s"),
    "loss": (6, 4, "channel.loss=0.05"),
    "kills": (9.6, 2, *KILLS),
    "kills with a stock": (9.6, 2, "protocol.scheduler=auto", "hardware.stock=2", *KILLS),
    "kills under circuits": (9.6, 2, "protocol.scheduler=greedy", *KILLS),
}
SLACK = 3000  # objects; each load serves several times as many requests


def growth(tmp_path, load, environment=None):
    command = [
        sys.executable,
        "-c",
        f"import sys; sys.path += {sys.path}\n{_COUNT}",
        tmp_path / "run",
        *LOADS[load],
    ]
    return int(subprocess.check_output(list(map(str, command)), env=environment, timeout=600))


@pytest.mark.parametrize("load", LOADS)
def test_the_number_of_objects_stays_flat(tmp_path, load):
    assert growth(tmp_path, load) < SLACK


def test_it_grows_if_a_busy_node_can_fall_behind_with_pruning(tmp_path):
    leak = bug(
        "", "", RelayNode.prune, "self._prune_size = 2 * len(self.roles)", "self._prune_size = 1 << 40"
    )
    assert growth(tmp_path, "a busy line", plant(leak, tmp_path)) > 3 * SLACK


@pytest.mark.parametrize(
    "restarts",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                reason="a restarted site opens a ledger with every other", strict=True, raises=AssertionError
            ),
        ),
    ],
)
def test_sites_that_never_trade_cost_each_other_no_memory(tmp_path, restarts):
    idle = [f"s{n}" for n in range(30)]
    kills = [f'at_ms = 600, do = "kill", nodes = {idle}, for_ms = 5'] * restarts
    links = [*line(1, 1), *(f"{site} r1 1" for site in idle)]
    scenario = network(links, "duration_ms=1e6", clients=[(Ask(A, B), 1)], faults=kills)
    simulation = Simulation(Planner(Network(scenario)), RunFolder.create(tmp_path, scenario, "sim"))
    counts = []
    for time in (500_000, 3_000_000):
        simulation.run_until(time)
        gc.collect()
        counts.append(sys.getallocatedblocks())
    assert counts[1] - counts[0] < 4 * SLACK


def test_the_audit_of_a_running_simulation_leaves_no_garbage(tmp_path, monkeypatch):
    with_rounds(monkeypatch, 200_000)
    found = []

    def look(now, delivered):
        found.append(gc.collect())

    folder = simulate(
        load_scenario(None, ["duration_ms=1000", "fault=[]"]), tmp_path / "run", look, drop_traces=True
    )
    assert (folder.path / "audit" / "checkpoint").exists()
    assert sum(found[1:]) < 20
