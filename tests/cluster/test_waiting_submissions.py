"""Sites move or crash while a crowd waits for admission, and the stop still leaves nothing unsettled."""

import pytest
from rigs.cluster.rig import FOREVER, assert_clean
from rigs.cluster.takeovers import bring_up

CROWD = "--set", "load.demand=crowd.csv"


@pytest.fixture(autouse=True)
def crowd(rig):
    (rig.path / "crowd.csv").write_text("src,dst,clients,deadline_ms\naspen,dogwood,1000,1000\n")


def test_a_handover_answers_them_all(rig):
    fleet, nodes, *_ = bring_up(rig, 3, *CROWD, "--take-over-after", "1000")
    rig.deliver(20, home := fleet.folder((nodes["aspen"]["machine"] + 1) % 3))
    rig.do("drain", home, nodes["aspen"]["machine"])
    rig.do("down", home)
    assert_clean(summary := rig.summary(home))
    assert "site_restarted" not in summary["reasons"]


def test_clients_that_keep_their_machine_ask_again_after_its_crash(rig):
    rig.do("up", "--out", rig.out, *FOREVER, *CROWD)
    rig.deliver()
    rig.kill_all()
    rig.do("up", "--out", rig.out)
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    assert "site_restarted" not in rig.summary()["reasons"]
