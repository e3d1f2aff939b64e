"""A host that was frozen or cut off while the others served does not vouch for what it knew before."""

import signal

from rigs.cluster.fleet import Fleet, deliver_five, lose
from rigs.cluster.rig import HANG_TIMEOUT, until
from rigs.cluster.takeovers import UP, all_run, bring_up
from rigs.cluster.wires import Wires

from swapchain.cluster.host.folders import read_map

AROUND_0 = (0, 1), (0, 2), (1, 0), (2, 0)


def token(rig, folder, verb, *words):
    return rig.do("token", verb, folder, *words, "--wait", HANG_TIMEOUT)


def test_a_frozen_survivor_revives_no_token_and_hides_no_loss(rig):
    fleet, *_ = bring_up(rig, 3)
    token(rig, fleet.folder(1), "add", "red")
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID="0")
    all_run(fleet, 1, but=[0])
    token(rig, fleet.folder(1), "revoke", "red")
    for rank in (1, 2):
        lose(fleet, rank, "empty", None)
    for rank in (1, 2):
        fleet.start(rank, *UP)
    rig.wait_for(
        lambda status: [*status["machines"].values()].count("gathering") == 2, "they wait", fleet.folder(1)
    )
    rig.signal_all(signal.SIGCONT, SLURM_PROCID="0")
    all_run(fleet, 1)
    assert "revoked" in token(rig, fleet.folder(0), "list")
    assert "the cluster cannot tell whether the ledgers of" in rig.do(
        "status", fleet.folder(1), "--check", status=1
    )
    rig.do("status", fleet.folder(1), "--acknowledge")
    assert not rig.status(fleet.folder(1))["losses"]
    rig.do("down", fleet.folder(0), status=None)
    said = [rig.finish(fleet.hosts[rank], None) for rank in range(3)]
    assert "whatever they confirmed meanwhile is lost" in said[0]
    assert all("no earlier token works" in text for text in said)
    assert any("some ledgers have lost a copy, and go on from machine 0" in text for text in said)


def cut_off_machine_0(rig):
    wires = Wires(fleet := Fleet(rig, 3))
    for rank in range(3):
        fleet.start(rank, *UP)
    all_run(fleet)
    wires.cut(*AROUND_0)
    return fleet, wires, all_run(fleet, 1, but=[0])


def test_a_machine_that_is_cut_off_does_not_say_which_tokens_there_are(rig):
    """`token revoke` ends those that this lists."""
    fleet, wires, _ = cut_off_machine_0(rig)
    token(rig, fleet.folder(1), "add", "red")
    command = "token", "list", fleet.folder(0), "--wait"
    assert "cut off" in rig.finish(rig.start(*command, 2, SLURM_PROCID="0"), 3)
    wires.mend()
    assert "red" in rig.finish(rig.start(*command, HANG_TIMEOUT, SLURM_PROCID="0"))


def test_a_machine_that_got_down_while_it_was_cut_off_stops_nobody_when_it_starts_again(rig):
    fleet, wires, nodes = cut_off_machine_0(rig)
    sites = [name for name, node in nodes.items() if node["endpoint"]]
    rig.finish(rig.start("down", fleet.folder(0), SLURM_PROCID="0"), None)
    rig.finish(fleet.hosts[0], None)
    assert read_map(fleet.folder(0)).phase == "stopped"

    wires.mend()
    fleet.start(0, *UP)

    def has_joined():
        assert [host.poll() for host in fleet.hosts.values()] == [None] * 3
        return 0 in read_map(fleet.folder(1)).lives

    until(has_joined, "it is a spare")
    all_run(fleet, 1)
    assert len(deliver_five(fleet.folder(1), *sites[:2], "after")) == 5
