"""A researcher's switch, with a stock and through faults, among real processes."""

import shutil
from pathlib import Path

from rigs.cluster.same_runs import assert_same_as_sim
from rigs.faults.switches import star

from swapchain.scenario.write import write_scenario

EXAMPLE = Path(__file__).parents[2] / "examples" / "max_weight.py"


def test_the_max_weight_example_does_the_same_under_both_engines(rig):
    assert len(EXAMPLE.read_text().splitlines()) < 40
    shutil.copy(EXAMPLE, rig.path)
    faults = [
        f'at_ms = {at}, do = "kill", nodes = ["{node}"], for_ms = 20'
        for at, node in ((150.5, "r"), (300.5, "a"))
    ]
    write_scenario(
        star(5, "hardware.stock=1", "channel.loss=0.01", delay=0.2, faults=faults), rig.path / "star"
    )
    arguments = [rig.path / "star", "--set=protocol.switch=max_weight:switch"]
    rig.do("run", *arguments, "--out", rig.out)
    assert rig.summary()["delivered"] > 50
    assert_same_as_sim(rig, *arguments)
