"""The fixtures that tests in several folders use."""

import pytest

from rigs.cluster.rig import Rig
from rigs.gateway.lab import make_lab  # noqa: F401
from rigs.gateway.patchable import patchable_if_needed  # noqa: F401


@pytest.fixture
def rig(tmp_path):
    yield (rig := Rig(tmp_path))
    rig.dismantle()
