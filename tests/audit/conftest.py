import shutil

import numpy as np
import pytest
from msgspec import json
from msgspec.structs import replace

from swapchain.audit.rows import RECORD
from swapchain.formats.folder import RunFolder
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import simulate


class Run(RunFolder):
    """A run folder whose traces can be read and forged by node name."""

    def number(self, name):
        return [node.name for node in self.scenario().nodes].index(name)

    def read(self, name):
        return np.fromfile(self.trace(self.number(name)), RECORD)

    def write(self, name, records):
        records.tofile(self.trace(self.number(name)))

    def set_facts(self, **changes):
        self.write_facts(replace(self.facts(), **changes))

    def set_header(self, **changes):
        (self.path / "run.json").write_bytes(json.encode(replace(self.header(), **changes)))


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
