import shutil

import pytest
from rigs.audit.forging import Run

from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate


@pytest.fixture(scope="session")
def _clean(tmp_path_factory):
    scenario = load_scenario(None, ["duration_ms=700", "warmup_ms=100", "fault=[]"])
    return simulate(scenario, tmp_path_factory.mktemp("clean")).path


@pytest.fixture
def run(_clean, tmp_path):
    """The test's own copy of a short run with no fault."""
    return Run(shutil.copytree(_clean, tmp_path / "run"))


@pytest.fixture
def demo(tmp_path):
    """Simulates a short demo with the given settings."""

    def make(*settings):
        short = ["duration_ms=600", "warmup_ms=0", "load.deadline_ms=400", "fault=[]"]
        return Run(simulate(load_scenario(None, [*short, *settings]), tmp_path / "demo").path)

    return make
