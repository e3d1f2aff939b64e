"""The fixtures of the tests that run real processes."""

import pytest
from cluster.rig import Rig


@pytest.fixture
def rig(tmp_path):
    rig = Rig(tmp_path)
    yield rig
    rig.dismantle()
