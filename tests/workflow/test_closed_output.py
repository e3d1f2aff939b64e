"""A command whose output nobody reads goes on to its end, with the status that it would have had."""

import os
import subprocess

import pytest
from rigs.cluster.rig import HANG_TIMEOUT, SWAPCHAIN, assert_clean

PROGRESS_AT_ONCE = "import swapchain.cli.progress as progress; progress._EVERY_IN_A_LOG = 0"


def status_of(rig, *arguments, **streams):
    command = [*SWAPCHAIN, *map(str, arguments)]
    return subprocess.run(command, env=rig.environment, timeout=HANG_TIMEOUT, **streams).returncode


@pytest.fixture
def unread():
    reading, writing = os.pipe()
    os.close(reading)
    yield writing
    os.close(writing)


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_a_run_finishes(rig, unread, engine):
    rig.run_first(PROGRESS_AT_ONCE)
    assert status_of(rig, engine, "--out", rig.out, stdout=unread, stderr=unread) == 0
    assert_clean(rig.summary())
    assert status_of(rig, "check", rig.out, stdout=unread, stderr=unread) == 0


def test_bad_input_keeps_its_status(rig, unread):
    assert status_of(rig, "sim", "--set", "no=1", stdout=unread, stderr=unread) == 2


def test_only_a_result_that_finds_no_room_is_an_error(rig):
    rig.run_first(PROGRESS_AT_ONCE)
    with open("/dev/full", "wb") as full:
        assert status_of(rig, "sim", "--out", rig.out, stdout=subprocess.DEVNULL, stderr=full) == 0
        assert status_of(rig, "check", rig.out, stdout=full, stderr=subprocess.DEVNULL) == 3
