"""Several hosts, each on a loopback address of its own, as if on as many machines."""

import os
import secrets
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from rigs.cluster.fleet import (
    Fleet,
    audited,
    deliver_five,
    lose,
    mirror_of,
    pairs_of,
    rounds,
    two_sites_on_one_machine,
    voters_of,
)
from rigs.cluster.rig import (
    EAGER_ROUNDS,
    FOREVER,
    HANG_TIMEOUT,
    HOLDERS_STAY_UNTIL_LOST,
    assert_clean,
    some_are_dropped,
    until,
)

from swapchain.client import Delivered, connect
from swapchain.cluster.control.api import Inject
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.host.folders import read_map
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Fault


@pytest.fixture
def fleet(rig):
    return Fleet(rig)


def test_three_hosts_give_one_summary_with_faults_across_machines(rig, fleet):
    for host in [fleet.start(rank, "amnesia", "--speed", "0.5") for rank in range(3)]:
        rig.finish(host)
    summary = rig.summary(fleet.folder(0))
    assert_clean(summary)
    assert (summary["processes"], summary["faults_fired"]) == (18, 9)
    assert rig.summary(fleet.folder(2))["delivered"] == summary["delivered"]
    traces = [sorted(file.name for file in fleet.folder(rank).glob("traces/*.trace")) for rank in range(3)]
    assert all(traces) and sum(map(len, traces)) == 18

    rig.do("sim", "amnesia", "--out", rig.path / "sim")
    assert rig.summary(rig.path / "sim")["wait_ms"] == summary["wait_ms"]

    merged = rig.path / "merged"  # the audit in one place finds what the machines found together
    for rank in range(3):
        shutil.copytree(fleet.folder(rank), merged, dirs_exist_ok=True)
    rig.do("check", merged)
    figures = ("submitted", "delivered", "pairs_delivered", "by_hops", "wait_ms", "records_audited")
    assert [rig.summary(merged)[name] for name in figures] == [summary[name] for name in figures]


def test_live_faults_reach_every_machine(rig, fleet):
    nodes = fleet.up()["nodes"]
    victims = list({node["machine"]: name for name, node in nodes.items()}.values())
    rig.do("fault", fleet.folder(2), "kill", *victims)
    rig.wait_for(lambda s: {s["nodes"][n]["state"] for n in victims} == {"down"}, "all die", fleet.folder(1))
    rig.do("fault", fleet.folder(1), "heal")
    rig.wait_for(
        lambda s: {s["nodes"][n]["state"] for n in victims} == {"up"}, "all are back", fleet.folder(1)
    )
    rig.do("down", fleet.folder(1))
    assert_clean(rig.summary(fleet.folder(1)))
    rig.expect_no_processes()


def test_a_paused_machine_costs_only_time(rig, fleet):
    fleet.up()
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID="0")
    assert "silent" in rig.deliver(5, fleet.folder(1))["machines"].values()
    rig.signal_all(signal.SIGCONT, SLURM_PROCID="0")
    rig.deliver(50, fleet.folder(1))
    rig.do("down", fleet.folder(1))
    assert_clean(rig.summary(fleet.folder(1)))


def test_without_outside_clients_a_machine_that_stalls_is_waited_for(rig, fleet):
    for rank in range(3):
        fleet.start(rank, *FOREVER)
    rig.deliver(20, fleet.folder(1))
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID="0")
    rig.wait_for(lambda s: "silent" in s["machines"].values(), "its heartbeats are missed", fleet.folder(1))
    rig.signal_all(signal.SIGCONT, SLURM_PROCID="0")
    rig.deliver(50, fleet.folder(1))
    rig.do("down", fleet.folder(1))
    assert_clean(rig.summary(fleet.folder(1)))
    assert '"cut"' not in "".join(log.read_text() for log in rig.out.glob("host-*/faults/*.jsonl"))


@pytest.mark.parametrize("comes_back", ["empty", "old"])
def test_a_ledger_with_both_ends_on_one_machine_outlives_it(rig, fleet, comes_back):
    a, b, rank, old, told = precious_ledger(fleet)
    lose(fleet, rank, comes_back, old)
    fleet.up(rank)
    assert pairs_of(fleet, rank, b, a) == told and len(told) == 5
    rig.do("down", fleet.folder(0), status=1)
    summary = rig.summary(fleet.folder(0))
    assert not any(summary["violations"].values()), summary["findings"]
    assert summary["unsettled"] == 0 and any(a in text for text in summary["unchecked"])


def precious_ledger(fleet):
    """Two sites on one machine, its rank, a backup of its folder, and the pairs that came after that."""
    nodes = fleet.up()["nodes"]
    a, b = two_sites_on_one_machine(nodes)
    rank, old = nodes[a]["machine"], fleet.rig.path / "old"
    fleet.rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(rank))
    shutil.copytree(fleet.folder(rank), old)
    fleet.rig.signal_all(signal.SIGCONT, SLURM_PROCID=str(rank))
    return a, b, rank, old, deliver_five(fleet.folder(rank), a, b, "precious")


@pytest.mark.parametrize("comes_back", ["whole", "empty", "old"])
def test_a_machine_joins_while_another_is_gone_for_good(rig, comes_back):
    fleet = Fleet(rig, 4)
    a, b, rank, old, told = precious_ledger(fleet)
    gone = mirror_of(fleet, rank)
    left = next(other for other in range(4) if other not in (rank, gone))
    rig.kill_all(SLURM_PROCID=str(gone))

    def is_replaced():
        map = read_map(fleet.folder(left))
        return map.is_whole() and gone not in map.shard(rank).copies

    until(lambda: is_replaced() and len(voters_of(fleet, left)) == 3, "it has lost its copies and its seat")
    lose(fleet, rank, comes_back, old)
    fleet.start(rank, "--up", "--wait", "240", *FOREVER)
    rig.wait_for(lambda s: [*s["machines"].values()].count("running") == 3, "it runs", fleet.folder(left))
    assert pairs_of(fleet, rank, b, a) == told and len(told) == 5
    assert len(deliver_five(fleet.folder(rank), a, b, "afterwards")) == 5
    rig.do("down", fleet.folder(left), "--now", status=1)
    assert not any(rig.summary(fleet.folder(left))["violations"].values())


@pytest.mark.parametrize("comes_back", ["empty", "old"])
def test_a_machine_without_its_disks_needs_only_one_of_its_holders(rig, comes_back):
    rig.run_first(HOLDERS_STAY_UNTIL_LOST)
    fleet = Fleet(rig, 5)
    a, b, rank, old, told = precious_ledger(fleet)
    rig.deliver(20, fleet.folder(rank))
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(rank))
    rig.kill_all(SLURM_PROCID=str(mirror_of(fleet, rank)))
    lose(fleet, rank, comes_back, old)
    fleet.start(rank, "--up", "--wait", "240", *FOREVER)
    rig.wait_for(lambda s: [*s["machines"].values()].count("running") == 4, "it runs", fleet.folder(rank))
    assert pairs_of(fleet, rank, b, a) == told


def test_a_machine_that_is_lost_for_good_is_named_by_the_audit(rig, fleet):
    for rank in range(3):
        fleet.start(rank, "--up", "--speed", "auto", *FOREVER, "--set", "load.deadline_ms=200")
    rig.deliver(100, fleet.folder(1))
    rig.kill_all(SLURM_PROCID="0")
    assert f"machine 0, {fleet.addresses[0]}" in rig.do("down", fleet.folder(1), status=1)
    assert not any(rig.summary(fleet.folder(2))["violations"].values()), rig.summary(fleet.folder(2))[
        "findings"
    ]
    rig.expect_no_processes()


def test_a_machine_that_never_shows_up_is_named(rig, fleet):
    text = rig.finish(fleet.start(0, "--wait", "1"), 3)
    assert f"machine 2, {fleet.addresses[2]}:7400, did not show up" in text


def test_a_host_that_dies_while_it_waits_for_the_others_can_be_started_again(rig):
    fleet, scenario = Fleet(rig, 2), ("continental", "--set", "duration_ms=2100")
    fleet.start(0, *scenario)
    until(lambda: (fleet.folder(0) / "run.json").exists(), "it has made its folder")
    rig.kill_all()
    for _ in range(2):  # also after it has given up by itself
        assert "machine 1, " in rig.finish(fleet.start(0, *scenario, "--wait", "1"), 3)
    assert "machine 1, " in rig.finish(fleet.start(0, "demo", "--wait", "1"), 3)  # nothing has run there


def test_a_host_with_another_scenario_is_turned_away(rig, fleet):
    fleet.start(0, "--wait", "240")
    text = rig.finish(fleet.start(1, "--wait", "240", "--set", "seed=2"), 2)
    assert "turned away" in text and "another scenario" in text


def test_a_host_with_another_key_is_not_listened_to(rig, fleet):
    (rig.path / "other").write_text(secrets.token_hex(32))
    fleet.start(0, "--wait", "240")
    until((fleet.folder(0) / "cluster.json").exists, "the first host listens")
    assert "has another key" in rig.finish(fleet.start(1, "--wait", "3", key="other"), 3)


def test_stray_datagrams_harm_nobody(rig, fleet):
    fleet.up()
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        for port in range(7400, 7404):
            for datagram in (b"", b"\0", b"\0" + os.urandom(200), os.urandom(1400), b"\x01" * 9000):
                stranger.sendto(datagram, (fleet.addresses[1], port))
    rig.deliver(20, fleet.folder(0))
    rig.do("down", fleet.folder(0))
    assert_clean(rig.summary(fleet.folder(0)))


@pytest.mark.parametrize("comes_back", ["empty", "old"])
def test_a_machine_that_has_lost_its_fault_log_wipes_nothing_again(rig, fleet, comes_back):
    nodes = fleet.up()["nodes"]
    a, b = two_sites_on_one_machine(nodes)
    rank, old = nodes[a]["machine"], rig.path / "old"
    folder = fleet.folder(rank)
    told = deliver_five(folder, a, b, "precious")
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(rank))
    shutil.copytree(folder, old)
    rig.signal_all(signal.SIGCONT, SLURM_PROCID=str(rank))

    def disk_faults():
        return [event for event in RunFolder(folder).faults() if event.do in ("wipe", "rollback")]

    faults = [("wipe", a), ("rollback", b, "--to-ms", "0"), ("wipe", a, "--when", "mid_step")]
    for count, fault in enumerate(faults, 1):
        rig.do("fault", folder, *fault, "--for-ms", "5")
        until(lambda count=count: len(disk_faults()) == 2 * count, "the fault is over")
        assert len(deliver_five(folder, a, b, f"after {count}")) == 5
        with connect(folder, fault[1], timeout_s=HANG_TIMEOUT) as site:  # it has the whole ledger again
            request = site.ask(b if fault[1] == a else a, "precious", incoming=fault[1] == b)
            assert [event.pair for event in site.follow(request) if isinstance(event, Delivered)] == told
    rig.do("fault", folder, "wipe", b)
    until(lambda: len(disk_faults()) == 7, "the last fault holds its site")

    rig.kill_all(SLURM_PROCID=str(rank))
    shutil.rmtree(folder)
    if comes_back == "old":
        old.rename(folder)
    assert fleet.up(rank)["nodes"][b]["state"] == "down"
    rig.do("fault", folder, "heal")
    with connect(folder, b, timeout_s=HANG_TIMEOUT) as site:
        request = site.accept(a, "precious")
        assert [event.pair for event in site.follow(request) if isinstance(event, Delivered)] == told
    rig.do("down", fleet.folder(0), status=1)
    # The old folder is a copy of a live one, which counts as a real loss. No injected fault is in the log again.
    assert [event for event in disk_faults() if event.fault >= 0 or comes_back != "old"] == []
    assert not any(rig.summary(folder)["violations"].values()), rig.summary(folder)["findings"]


BOTH_PICK_A_NUMBER_FIRST = """
import glob, os
from swapchain.cluster.shard.faults.live_faults import LiveFaults

def enter(self, new, pause, usual=LiveFaults.enter):
    open(f"picked-{os.getpid()}", "w").close()
    while len(glob.glob("picked-*")) < 2:
        pause()
    usual(self, new, pause)

LiveFaults.enter = enter
"""


def test_two_faults_given_at_once_to_two_hosts_both_fire(rig, fleet):
    rig.run_first(BOTH_PICK_A_NUMBER_FIRST)
    nodes = fleet.up()["nodes"]
    names, control = (
        [node.name for node in RunFolder(fleet.folder(0)).scenario().nodes],
        ControlClient(fleet.folder(0)),
    )
    victims = [next(name for name in nodes if nodes[name]["machine"] == rank) for rank in (1, 0)]
    faults = [Inject(Fault(0, "kill", (names.index(victim),))) for victim in victims]
    with ThreadPoolExecutor() as pool:
        assert set(pool.map(lambda rank: control.ask(rank, faults[rank], int, None), range(2))) == {0, 1}
    rig.wait_for(
        lambda s: [s["nodes"].get(n, {}).get("state") for n in victims] == ["down"] * 2,
        "both die",
        fleet.folder(2),
    )


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_hosts_that_drop_their_traces_find_what_sim_does(rig, fleet, scheduler):
    scenario = ["demo", "--set", "duration_ms=4000", "--set", "hardware.fade_ms=20"]
    scenario += ["--set", f"protocol.scheduler={scheduler}"]
    options = ("--speed", "0.5", "--drop-traces", "--checkpoint-s", "1")  # a round never passes a checkpoint
    rig.run_first(EAGER_ROUNDS)
    rig.hold_at(3300)
    hosts = [fleet.start(rank, *scenario, *options) for rank in range(3)]
    until(lambda: audited(fleet.folder(0)).get("until", 0) > 3_000_000, "the first chains have been audited")
    until(lambda: all(some_are_dropped(fleet.folder(rank)) for rank in range(3)), "each has dropped some")
    rig.release()
    for host in hosts:
        rig.finish(host)
    summary, merged = rig.summary(fleet.folder(1)), rig.path / "merged"
    assert_clean(summary)
    assert summary["audited_live_until_ms"] > 0
    for rank in range(3):
        assert some_are_dropped(fleet.folder(rank))
        shutil.copytree(fleet.folder(rank), merged, dirs_exist_ok=True)
    rig.do("check", merged)
    rig.do("sim", *scenario, "--out", rig.path / "sim")
    for name in ("submitted", "delivered", "pairs_delivered", "by_hops", "wait_ms", "unchecked"):
        assert rig.summary(merged)[name] == summary[name] == rig.summary(rig.path / "sim")[name]


@pytest.mark.parametrize(
    ("comes_back", "scheduler"),
    [*((how, "calendar") for how in ("whole", "empty", "old", "never")), ("empty", "greedy")],
)
def test_dropped_traces_and_a_lost_machine_make_no_false_violation(rig, fleet, comes_back, scheduler):
    options, old = ("--up", "--speed", "auto", "--wait", "240", "--drop-traces", *FOREVER), rig.path / "old"
    options += ("--set", "load.deadline_ms=200", "--set", f"protocol.scheduler={scheduler}")
    rig.run_first(
        "import swapchain.audit.schedule as schedule; schedule._REST = 0"
    )  # however slow a round is
    for rank in range(3):
        fleet.start(rank, *options)
    until(lambda: rounds(fleet.folder(1)), "a round is done")
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID="1")
    shutil.copytree(fleet.folder(1), old)
    rig.signal_all(signal.SIGCONT, SLURM_PROCID="1")
    until(lambda: rounds(fleet.folder(1)) > rounds(old), "another is done")
    lose(fleet, 1, comes_back, old)
    if comes_back != "never":
        before = rounds(fleet.folder(0))
        fleet.start(1, *options)
        until(lambda: rounds(fleet.folder(1)) > before, "the rounds go on")
    rig.do("down", fleet.folder(0), status=0 if comes_back == "whole" else 1)
    summary = rig.summary(fleet.folder(0))
    assert not any(summary["violations"].values()), summary["findings"]
    assert summary["audited_live_until_ms"] > 0 and summary["delivered"] > 0
