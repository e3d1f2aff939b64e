"""Which build is installed shows wherever a user would look."""

import subprocess

import pytest
from rigs.cluster.rig import SWAPCHAIN, Rig

import swapchain.protocol.nodes.relay
from swapchain import __version__

COMPILED = not swapchain.protocol.nodes.relay.__file__.endswith(".py")


def test_the_version_names_the_build():
    words = subprocess.check_output([*SWAPCHAIN, "--version"], text=True)
    assert words.startswith(f"swapchain {__version__} ({'compiled)' if COMPILED else 'not compiled'}")


@pytest.mark.parametrize("command", ["sim", "run"])
def test_the_summary_names_the_build_that_ran(tmp_path, command):
    rig = Rig(tmp_path)
    words = rig.do(command, "--out", rig.out, "--set", "duration_ms=400", "--set", "fault=[]")
    assert rig.summary()["compiled"] is COMPILED
    assert ("was not compiled" in words) is not COMPILED

    facts = rig.out / "engine.json"
    facts.write_text(
        facts.read_text().replace(
            f'"compiled":{str(COMPILED).lower()}', f'"compiled":{str(not COMPILED).lower()}'
        )
    )
    assert ("was not compiled" in rig.do("check", rig.out)) is COMPILED
