"""A cluster that has served a request, whose files an operator then spoils."""

import shutil

import pytest
from rigs.cluster.lab import Lab

# The audit cannot tell this from a write that swapchain itself has lost, so it must not pass.
LOST = "whether {} had stored all that it confirmed: its disk was found lost, damaged or older"


@pytest.fixture
def lab(tmp_path):
    lab = Lab(tmp_path)
    lab.up()
    lab.ask()
    yield lab
    lab.dismantle()


def back_up(lab):
    return shutil.copytree(lab.out, lab.path / "backup")
