"""A run on several machines keeps to `--speed`."""

import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.identity import SHORT


@pytest.mark.parametrize("options", [[], ["--checkpoint-s", 0]], ids=["checkpoints", "copies"])
def test_it_is_never_faster_than_it_was_told(rig, options):
    fleet = Fleet(rig, 2)
    for host in [fleet.start(rank, "demo", *SHORT, "--speed", 0.05, *options) for rank in range(2)]:
        rig.finish(host)
    assert 0 < rig.summary(fleet.folder(0))["speed"] <= 1.05 * 0.05
