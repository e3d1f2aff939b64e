"""The fixtures of the tests that run whole clusters."""

import pytest
from rigs.cluster.lab import Lab
from rigs.cluster.recovery import sim  # noqa: F401
from rigs.cluster.ssh_server import ssh  # noqa: F401


@pytest.fixture
def lab(tmp_path):
    yield (lab := Lab(tmp_path))
    lab.dismantle()
