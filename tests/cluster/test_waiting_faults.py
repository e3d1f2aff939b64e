"""On several machines, a fault with `when` waits through restarts, and still never fires twice."""

import shutil
import signal
from itertools import pairwise

import pytest
from rigs.cluster.fleet import Fleet, deliver_five, lose
from rigs.cluster.rig import until
from rigs.cluster.takeovers import UP, all_run

from swapchain.formats.folder import RunFolder

_LINE = ["a", "r1", "r2", "r3", "r4", "b"]


def start(fleet, rank):
    fleet.start(rank, "line", *UP, "--take-over-after", fleet.take_over_after)


def up(fleet):
    for rank in range(3):
        start(fleet, rank)
    return all_run(fleet)


def down(fleet, status=0):
    fleet.rig.do("down", fleet.folder(0), status=status)
    fleet.rig.expect_no_processes()


def with_a_waiting_fault(rig, take_over_after=1000):
    """On an idle line. Returns the fleet, and the rank that has the fault's relay."""
    (line := rig.path / "line").mkdir()
    nodes = (f"{name},{'relay' if name[0] == 'r' else 'endpoint'}\n" for name in _LINE)
    (line / "nodes.csv").write_text("name,role\n" + "".join(nodes))
    links = (f"{a},{b},1,1\n" for a, b in pairwise(_LINE))
    (line / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\n" + "".join(links))
    (line / "scenario.toml").write_text('[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n')
    fleet = Fleet(rig, 3)
    fleet.take_over_after = take_over_after
    rank = up(fleet)["r2"]["machine"]
    rig.do("fault", fleet.folder(rank), "kill", "r2", "--when", "after_swap", "--for-ms", 5)
    return fleet, rank


def is_waiting(fleet, rank):
    return bool(fleet.rig.status(fleet.folder(rank))["faults"])


def fire(fleet, rank):
    assert is_waiting(fleet, rank)
    deliver_five(fleet.folder(rank), "a", "b", "fires")
    until(
        lambda: any(e.undone and e.fault >= 0 for e in RunFolder(fleet.folder(rank)).faults()), "it is over"
    )


@pytest.mark.parametrize("restart", ["down", "crash", "takeover"])
def test_it_goes_on_waiting_and_fires_once(rig, restart):
    fleet, rank = with_a_waiting_fault(rig, 4 if restart == "takeover" else 1000)
    if restart != "takeover":
        down(fleet) if restart == "down" else rig.kill_all()
        up(fleet)
    else:
        lose(fleet, lost := (rank + 1) % 3, "whole", None)
        all_run(fleet, rank, but=[lost])
        start(fleet, lost)
        all_run(fleet, rank)
    fire(fleet, rank)
    down(fleet, None)
    up(fleet)
    assert not is_waiting(fleet, rank)


def test_it_goes_on_waiting_at_its_nodes_heir(rig):
    fleet, rank = with_a_waiting_fault(rig, 4)
    lose(fleet, rank, "whole", None)
    heir = all_run(fleet, (rank + 1) % 3, but=[rank])["r2"]["machine"]
    assert is_waiting(fleet, heir)


@pytest.mark.parametrize("copied", ["down", "running"])
def test_an_older_folder_does_not_bring_it_back(rig, copied):
    fleet, rank = with_a_waiting_fault(rig)
    down(fleet) if copied == "down" else rig.signal_all(signal.SIGSTOP)
    shutil.copytree(fleet.folder(rank), old := rig.path / "old")
    up(fleet) if copied == "down" else rig.signal_all(signal.SIGCONT)
    fire(fleet, rank)
    down(fleet)
    shutil.rmtree(fleet.folder(rank))
    old.rename(fleet.folder(rank))
    for _ in range(2):
        up(fleet)
        assert not is_waiting(fleet, rank)
        down(fleet, None)
