"""A process that simulates again and again, as a sweep's worker does, keeps nothing of earlier runs."""

import gc

import pytest

from swapchain.protocol.context import NodeContext
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate

SHORT = ("duration_ms=200", "warmup_ms=0")
PURIFIED = (
    "hardware.fade_ms=2000",
    "hardware.coherence_ms=1e6",
    "hardware.link_fidelity=0.95",
    "load.min_fidelity=0.9",
)


def nodes_in_memory():
    gc.collect()
    return sum(isinstance(each, NodeContext) for each in gc.get_objects())


@pytest.mark.parametrize(
    ("name", "settings"),
    [
        ("crowd300", SHORT),
        ("crowd300", (*SHORT, "load.deadline_ms=100")),
        (None, (*SHORT, "protocol.scheduler=greedy", "channel.loss=0.05")),
        (None, (*SHORT, *PURIFIED)),
        ("amnesia", ()),
    ],
)
def test_a_finished_simulation_is_freed(tmp_path, name, settings):
    before = nodes_in_memory()
    simulate(load_scenario(name, settings), tmp_path / "run")
    assert nodes_in_memory() <= before
