"""A `run` goes on without a machine whose UDP is lost, although its host is still heard over TCP."""

import pytest
from cluster.test_partial_cuts import _WIRES, cut
from cluster.test_recovery import Run, sim  # noqa: F401

# Only the generations after the cut wait so briefly, so a slow start is never cut short.
_BRIEFLY = """
from swapchain.cluster.host.join import Joining

def wait_briefly(self, why, seconds, *more, pause=Joining._pause):
    ranks = self._config.generation.ranks
    if any(os.path.exists(f"{path}/cut-{{a}}-{{b}}") for a in ranks for b in ranks):
        self._config.join_timeout = 15
    pause(self, why, seconds, *more)

Joining._pause = wait_briefly
"""


@pytest.mark.parametrize(("lost", "from_ranks"), [(0, [1, 2]), (2, [0])])
def test_the_others_finish_without_it(rig, sim, lost, from_ranks):  # noqa: F811
    rig.run_first((_WIRES + _BRIEFLY).format(path=rig.path))
    run = Run(rig, 3)
    run.begin()
    run.passes(1, 300)
    cut(rig, *((lost, other) for other in from_ranks), *((other, lost) for other in from_ranks))
    assert "did not show up" in rig.finish(run.hosts[lost], 3)
    run.finishes_as(sim, *(rank for rank in range(3) if rank != lost))
