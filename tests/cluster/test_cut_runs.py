"""A `run` goes on without a machine that some of the others cannot reach."""

import pytest
from rigs.cluster.recovery import (
    Run,
)
from rigs.cluster.wires import Wires


@pytest.mark.parametrize(("lost", "from_ranks"), [(0, [1, 2]), (2, [0])])
def test_the_others_finish_without_it(rig, sim, lost, from_ranks):
    wires = Wires(run := Run(rig, 3))
    run.begin()
    run.passes(1, 300)
    wires.cut(*((lost, other) for other in from_ranks), *((other, lost) for other in from_ranks))
    # Either end of a single broken wire may be left out, and the third machine tells it of the result.
    run.finishes_as(sim, *(from_ranks if from_ranks[1:] else range(3)))
    assert len(run.map(1).audited_by) == 2
