"""`run --resume` with a launcher, whose ssh is a script that runs each host here."""

import pytest
from rigs.cluster.recovery import (
    FIGURES,
    SCENARIO,
)
from rigs.cluster.rig import assert_clean, until
from rigs.cluster.same_runs import kept, traces

from swapchain.cluster.host.folders import read_map


def hosts(rig, count):
    rig.write_hosts(count)
    return "--hosts", "hosts"


@pytest.mark.parametrize(("before", "after"), [(3, 2), (0, 2), (2, None)])
def test_a_killed_run_is_resumed_on_the_hosts_that_are_given_or_on_its_own(rig, sim, before, after):
    (rig.path / "ssh").write_text('for command; do :; done\nexec sh -c "$command"\n')
    options = "--ssh", "sh ssh", "--wait", "240", "--checkpoint-s", "0.3"
    rig.hold_at(2300)
    rig.start("run", *SCENARIO, "--out", rig.out, *options, *(hosts(rig, before) if before else ()))
    time = until(lambda: read_map(rig.out / "host-0").time or kept(rig.out), "a checkpoint counts")
    rig.kill_all()
    rig.release()
    command = "run", "--resume", rig.out, *options, *(hosts(rig, after) if after else ())
    for _ in range(2):  # the second finds it finished
        rig.do(*command)
        rig.expect_no_processes()
        summary, expected = rig.summary(), rig.summary(sim)
        assert_clean(summary)
        assert [summary[key] for key in FIGURES] == [expected[key] for key in FIGURES]
        found = [trace for home in (rig.out, *rig.out.glob("host-*")) for trace in traces(home).items()]
        assert sorted(found) == sorted(traces(sim).items())
    assert read_map(rig.out / "host-0").kept.time >= time
