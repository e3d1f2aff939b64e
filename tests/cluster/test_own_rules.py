"""Rules that keep a state give the same traces among real processes as under `sim`."""

from shutil import copy

import pytest
from rigs.cluster.same_runs import assert_same_as_sim
from rigs.plugins.own_rules import BUSY, EXAMPLES, RULES


@pytest.mark.parametrize("rules", RULES)
def test_the_examples_give_the_traces_of_sim(rig, rules):
    for example in ("queues.py", "avoid_load.py", "learn_cutoff.py"):
        copy(EXAMPLES / example, rig.path)
    settings = [word for each in (*BUSY, *RULES[rules]) for word in ("--set", each)]
    rig.do("run", *settings, "--out", rig.out)
    assert_same_as_sim(rig, *settings)
    assert rig.summary()["delivered"] > 5
