"""Takeovers when some wires are broken and others are not, when a vote fails, and in a network of several parts."""

import os
from contextlib import suppress

import pytest
from cluster.rig import open_files, until
from cluster.test_machines import Fleet, lose
from cluster.test_takeover import UP, all_run, bring_up
from cluster.test_takeover_rules import OF_1, OF_2, Host

from swapchain.cluster.control.api import AcceptTakeover
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.control.heartbeat import HostState
from swapchain.cluster.control.reservations import Reservation
from swapchain.cluster.control.takeovers import Takeover

# No heartbeat goes from one rank to another while there is a file named after the two.
_WIRES = """
import os
from swapchain.cluster.control.heartbeat import Membership

def send_unless_cut(self, rank, answering=None, send=Membership.send_to):
    for vouched in self.state.vouches:
        open(f"{path}/mirrored-{{vouched}}", "w").close()
    if not os.path.exists(f"{path}/cut-{{self._rank}}-{{rank}}"):
        send(self, rank, answering)

Membership.send_to = send_unless_cut
"""


def with_wires(rig, count, *options):
    rig.run_first(_WIRES.format(path=rig.path))
    fleet = Fleet(rig, count)
    for rank in range(count):
        fleet.start(rank, *UP, *options)
    nodes = all_run(fleet)
    if "never" not in options:
        until(lambda: len(list(rig.path.glob("mirrored-*"))) == count, "every machine has a mirror")
    return fleet, nodes


def cut(rig, *wires):
    for sender, receiver in wires:
        (rig.path / f"cut-{sender}-{receiver}").touch()


def test_a_machine_that_only_a_minority_hears_is_taken_over(rig):
    fleet, _ = with_wires(rig, 4)
    cut(rig, (3, 1), (3, 2))
    all_run(fleet, 1, but=[3])


def test_without_takeovers_the_others_go_on_without_a_machine_that_has_no_majority(rig):
    fleet, _ = with_wires(rig, 4, "--take-over-after", "never")
    cut(rig, (3, 1), (3, 2))
    control = ControlClient(fleet.folder(0))
    until(
        lambda: "a majority" in getattr(control.fetch_statuses(False).get(3), "waiting_for", ""), "it stops"
    )
    rig.deliver(50, fleet.folder(0))


def test_one_broken_wire_does_not_block_the_takeover_of_a_third_machine(rig):
    fleet, before = with_wires(rig, 5)
    cut(rig, (0, 1))
    lose(fleet, 2, "whole", None)
    after = all_run(fleet, 3, but=[2])
    assert all(after[name]["machine"] == n["machine"] for name, n in before.items() if n["machine"] != 2)


def fail_a_vote(tmp_path, monkeypatch):
    """Hosts 0 and 1 have accepted the takeover of 2, but the answer of 1 was lost."""
    hosts = [Host(tmp_path, rank) for rank in range(3)]

    def ask(address, key, request, *_):
        answer = hosts[address[1] - 1].service.vote(request)
        if isinstance(request, AcceptTakeover) and request.takeover == OF_2 and address[1] == 2:
            raise TimeoutError
        return answer

    def meet(*ranks):
        for host in hosts:
            host.members.state.phase, host.members.send_to = "running", lambda rank: None
            host.members.present = lambda: {rank: hosts[rank].members.state for rank in ranks}

    monkeypatch.setattr("swapchain.cluster.host.takeover.ask", ask)
    meet(0, 1)
    with pytest.raises(TimeoutError):
        hosts[0].service._propose(OF_2)
    return hosts, meet


@pytest.mark.parametrize("survivor", [0, 1])
def test_a_vote_that_failed_is_not_carried_out_when_another_machine_dies(tmp_path, monkeypatch, survivor):
    hosts, meet = fail_a_vote(tmp_path, monkeypatch)
    hosts[survivor].service._pass_on_withdrawals()
    meet(survivor, 2)
    hosts[2].service._count = 5
    hosts[2].service._propose(OF_1)
    assert hosts[2].members.takeovers == (OF_1,)


def test_a_vote_that_a_dead_host_has_left_open_is_withdrawn_once_every_machine_is_back(tmp_path, monkeypatch):
    hosts, meet = fail_a_vote(tmp_path, monkeypatch)
    hosts[0] = Host(tmp_path, 0)
    meet(0, 1, 2)

    def sleep(seconds):
        if not next(looks):
            raise KeyboardInterrupt

    looks = iter(range(100, -1, -1))
    monkeypatch.setattr("swapchain.cluster.host.takeover.sleep", sleep)
    with pytest.raises(KeyboardInterrupt):
        hosts[1].service._watch()
    hosts[2].service._pass_on_withdrawals()
    meet(1, 2)
    hosts[2].service._count = 9
    hosts[2].service._propose(OF_1)
    assert hosts[2].members.takeovers == (OF_1,)


def test_a_vote_is_not_carried_out_against_a_present_machine_if_its_proposer_died(tmp_path, monkeypatch):
    hosts, meet = fail_a_vote(tmp_path, monkeypatch)
    meet(1, 2)
    hosts[1].service._propose(Takeover((0,), (0,), 7))
    assert [host.members.takeovers for host in hosts] == [(), (), ()]


@pytest.mark.xfail(
    reason="the others cannot tell whether a dead proposer had found its vote decided",
    strict=True,
    raises=AssertionError,
)
def test_another_takeover_can_follow_a_vote_whose_proposer_died(tmp_path, monkeypatch):
    hosts, meet = fail_a_vote(tmp_path, monkeypatch)
    meet(1, 2)
    hosts[1].service._propose(of_0 := Takeover((0,), (0,), 7))
    assert hosts[1].members.takeovers == (of_0,)


def test_a_takeover_leaves_no_shared_memory_or_event_open(rig):
    (fleet, _), lost, other = with_wires(rig, 3), 2, 0
    pid = fleet.hosts[other].pid
    lose(fleet, lost, "whole", None)
    all_run(fleet, other, but=[lost])
    for file in os.listdir(f"/proc/{pid}/fd"):
        with suppress(FileNotFoundError), open(f"/proc/{pid}/fdinfo/{file}") as info:
            flags = int(info.read().split()[3], 8)
            name = os.readlink(f"/proc/{pid}/fd/{file}")
            assert flags & os.O_CLOEXEC or not ("memfd" in name or "eventfd" in name), name
    assert any("eventfd" in str(name) for name in until(lambda: open_files(pid), "its files are read"))


@pytest.mark.xfail(
    reason="a holder that has restarted cannot tell whether its folder is old",
    strict=True,
    raises=AssertionError,
)
def test_a_machine_is_taken_over_though_the_holder_of_its_mirror_has_restarted(tmp_path):
    host = Host(tmp_path, 0)
    host.members.present = lambda: {r: HostState("running", mirrored=True, silent=[2]) for r in (0, 1)}
    host.majority.stored.store({2: Reservation(mirror=1)})
    assert host.service._due()


@pytest.mark.xfail(reason="no mirror is vouched for across a takeover", raises=AssertionError)
def test_a_machine_that_dies_during_anothers_takeover_is_taken_over_too(rig):
    fleet, *_ = bring_up(rig, 5)
    lose(fleet, 1, "whole", None)
    next(line for line in fleet.hosts[0].stdout if "take over" in line)
    lose(fleet, 3, "whole", None)
    since_ms = rig.wait_for(lambda s: s["phase"] == "running", "the rest run", fleet.folder(0))["time_ms"]

    def all_are_up(status):
        return sum(node["state"] == "up" for node in status["nodes"].values()) == status["nodes_in_all"]

    def is_due(status):
        return all_are_up(status) or status["time_ms"] > since_ms + 10_000

    assert all_are_up(rig.wait_for(is_due, "there has been time for a takeover", fleet.folder(0)))
