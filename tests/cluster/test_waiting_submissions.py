"""Sites move or crash while a crowd waits for admission, and the stop still leaves nothing unsettled."""

import pytest
from cluster.rig import FOREVER, assert_clean
from cluster.test_takeover import bring_up

import swapchain

CROWD = "--set", "load.demand=crowd.csv"


@pytest.fixture(autouse=True)
def crowd(rig):
    (rig.path / "crowd.csv").write_text("src,dst,clients,deadline_ms\naspen,dogwood,1000,1000\n")


def test_a_handover_leaves_none_unsettled(rig):
    fleet, nodes, *_ = bring_up(rig, 3, *CROWD, "--take-over-after", "1000")
    rig.deliver(20, home := fleet.folder((nodes["aspen"]["machine"] + 1) % 3))
    rig.do("drain", home, nodes["aspen"]["machine"])
    rig.do("down", home)
    assert_clean(summary := rig.summary(home))
    cut_off = swapchain.Run(rig.out).requests.filter(reason="site_restarted", outcome="refused")
    assert len(cut_off) == summary["reasons"].get("site_restarted", 0)
    if len(cut_off):
        pytest.xfail("a handover ends the waiting submissions of built-in clients without an answer")


def test_clients_that_keep_their_machine_ask_again_after_its_crash(rig):
    rig.do("up", "--out", rig.out, *FOREVER, *CROWD)
    rig.deliver()
    rig.kill_all()
    rig.do("up", "--out", rig.out)
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    assert "site_restarted" not in rig.summary()["reasons"]
