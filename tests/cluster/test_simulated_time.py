"""How nodes take turns: the bounds on their own, and then what a user sees of them."""

import os
import signal
from pathlib import Path
from random import Random
from time import sleep

import pytest
from rigs.cluster.rig import NEVER_CONTINUE_A_STOPPED_NODE, assert_clean

from swapchain.client import Opened, Refusal, connect
from swapchain.cluster.clock import timekeeper
from swapchain.cluster.clock.bounds import Bounds
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cores import usable_cores
from swapchain.planning.network import Network
from swapchain.protocol.interfaces import NEVER
from swapchain.scenario.load import load_scenario

A, B, R = range(3)  # nodes are numbered in the order of their names


@pytest.fixture
def line(tmp_path):
    """a to r takes 4 ms and back 2; r to b takes 3 ms and back 5. There is no load."""
    (tmp_path / "nodes.csv").write_text("name,role\na,endpoint\nr,relay\nb,endpoint\n")
    (tmp_path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\na,r,4,2\nr,b,3,5\n")
    (tmp_path / "scenario.toml").write_text('[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n')
    return tmp_path / "scenario.toml"


def asleep(line, next_events, limit):
    bounds = Bounds(Network(load_scenario(line)), [A, B, R])
    for node, due in zip((A, R, B), next_events, strict=True):
        bounds.join(node, 0)
        bounds.begin_turn(node)
        bounds.take_arrivals(node)
        bounds.end_turn(node, due)
    bounds.set_limit(limit)
    return bounds


def test_time_jumps_to_the_earliest_event_and_wakes_its_node_alone(line):
    bounds = asleep(line, [10**9, NEVER, 10**9 + 50_000], 10**10)
    assert bounds.awake() == [A]
    assert 10**9 <= bounds.begin_turn(A) < 10**9 + 4000 + 2000  # an answer from r could come by then


def test_nobody_passes_a_message_that_is_on_its_way(line):
    bounds = asleep(line, [1000, NEVER, 20_000], 10**6)
    bounds.begin_turn(A)
    bounds.sent(A, 0, 5000)
    bounds.end_turn(A, NEVER)
    assert bounds.awake() == [R] and bounds.begin_turn(B) < 5000 + 3000
    assert bounds.begin_turn(R) >= 5000 and bounds.take_arrivals(R)


def test_a_node_that_has_died_in_its_turn_holds_nobody_up(line):
    bounds = asleep(line, [NEVER, 1000, 20_000], 10**6)
    bounds.begin_turn(R)
    assert bounds.awake() == [R]
    bounds.leave([R])
    bounds.set_limit(10**6)
    assert bounds.awake() == [B] and bounds.begin_turn(B) >= 20_000


def test_nobody_passes_the_limit_and_the_host_hears_when_it_is_reached(line):
    bounds = asleep(line, [NEVER, 1000, NEVER], 1500)
    assert not bounds.complete() and bounds.begin_turn(R) == 1500
    bounds.end_turn(R, 1501)
    assert bounds.complete() and bounds.awake() == [] and os.eventfd_read(bounds.alert)


def test_the_bounds_are_shared_with_a_forked_process(line):
    bounds = asleep(line, [NEVER] * 3, 0)
    if not (child := os.fork()):
        bounds.set_limit(777)
        os._exit(0)
    os.waitpid(child, 0)
    assert bounds.limit() == 777


def test_the_high_water_mark_is_on_the_disk_before_any_node_may_reach_it(line, tmp_path):
    bounds = asleep(line, [10**9, NEVER, NEVER], -1)
    time = Timekeeper(tmp_path, bounds, 50_000, (NEVER, NEVER), live=False)
    time.start_at(0)
    for _ in range(3):
        time.step(NEVER, None)
        assert HighWaterMark(tmp_path).time > bounds.highest()
    assert bounds.highest() >= 10**9 and HighWaterMark(tmp_path).cache_survived


def test_a_new_high_water_mark_is_entered_in_its_folder_for_good(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda file: synced.append(os.readlink(f"/proc/self/fd/{file}")))
    HighWaterMark(tmp_path).write(1)
    assert synced == [str(tmp_path)]


def test_a_run_jumps_to_a_request_that_is_a_day_away(rig, line):
    (rig.path / "requests.csv").write_text("at_ms,src,dst\n1,a,b\n86000000,a,b\n")
    rig.do("run", line, "--out", rig.out, "--set", f"load.trace={rig.path / 'requests.csv'}")
    assert_clean(rig.summary())
    assert rig.summary()["delivered"] == 2


def test_an_idle_node_never_wakes(rig, line):
    def wakes():
        text = Path(f"/proc/{pid}/status").read_text()
        return int(text.partition("\nvoluntary_ctxt_switches:")[2].split()[0])

    rig.do("up", line, "--out", rig.out, "--speed", "auto")
    status = rig.wait_for(lambda status: status["time_ms"] > 5000, "time has passed")
    pid = status["nodes"]["r"]["pid"]
    before = wakes()
    rig.wait_for(lambda later: later["time_ms"] > status["time_ms"] + 5000, "more has")
    assert wakes() == before
    rig.do("down", rig.out)


def test_at_full_speed_a_site_holds_time_for_its_program_but_not_for_long(rig, line):
    """At speed 20 a lease lasts two wall milliseconds, and this program takes five over each pair."""
    rig.do("up", line, "--out", rig.out, "--speed", "auto")
    used = 0
    with connect(rig.out, "a", timeout_s=120) as site:
        for _ in range(20):
            for event in site.follow(site.submit("b")):
                if isinstance(event, Opened):
                    sleep(0.005)
                    try:
                        site.measure(event, "Z")
                        used += 1
                    except Refusal:
                        pass  # the machine was busy
        assert used > 0
        (unused,) = [event for event in site.follow(site.submit("b")) if isinstance(event, Opened)]
        start = rig.status()["time_ms"]
        rig.wait_for(lambda status: status["time_ms"] > start + 100, "time goes on")
        with pytest.raises(Refusal, match="lease_over"):
            site.measure(unused, "Z")
    rig.do("down", rig.out)
    assert_clean(rig.summary())


@pytest.mark.parametrize(
    ("membership", "files", "most"),
    [
        ("0::/job/step", {"job/cpu.max": "50000 100000", "job/step/cpu.max": "max 100000"}, 1),
        (
            "3:cpu,cpuacct:/gone",
            {"cpu,cpuacct/cpu.cfs_quota_us": "1000", "cpu,cpuacct/cpu.cfs_period_us": "1000"},
            1,
        ),
        ("1:cpu:/", {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000"}, 10**6),
    ],
)
def test_no_more_cores_are_kept_busy_than_a_quota_pays_for(tmp_path, membership, files, most):
    for name, text in {"../../../proc/self/cgroup": membership, **files}.items():
        path = (tmp_path / "sys/fs/cgroup" / name).resolve()
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"{text}\n")
    assert usable_cores(tmp_path) == min(most, len(os.sched_getaffinity(0)))


def test_idle_neighbours_never_bring_the_others_to_a_halt():
    """Each node goes as soon as it is woken. Only the search for the earliest event could end a halt."""
    network = Network(load_scenario("continental"))
    nodes, random = range(len(network.names)), Random(1)
    bounds = Bounds(network, list(nodes))
    due = [NEVER if node % 4 == 0 else random.randrange(500) for node in nodes]
    for node in nodes:
        bounds.join(node, 0)
        bounds.take_arrivals(node)
        bounds.end_turn(node, due[node])
    bounds.set_limit(10**6)
    found = bounds.earliest()
    while min(due) < 20_000:
        for node in bounds.awake():
            due[node] = bounds.begin_turn(node) + 1 + random.randrange(500)
            bounds.end_turn(node, due[node])
        assert bounds.earliest() == found


def test_time_does_not_race_to_the_end_while_a_node_is_stopped(rig):
    """Without its relay a line is idle, so the others could run through any length of time at once."""
    rig.run_first(NEVER_CONTINUE_A_STOPPED_NODE)
    rig.hold_at(3000)
    launcher = rig.start("run", "line8", "--out", rig.out, "--speed", "1", "--set", "duration_ms=4000")
    pid = rig.first_delivery()["r4"]
    os.kill(pid, signal.SIGSTOP)
    rig.release()
    rig.wait_for(lambda status: status["waiting_for"] == "faults to end", "the drain waits for it")
    os.kill(pid, signal.SIGCONT)
    assert "Do not trust the rates" in rig.finish(launcher)
    assert_clean(rig.summary())
    assert (rig.summary()["real_faults"], rig.summary()["rates_trusted"]) == (1, False)


def test_a_host_that_was_suspended_does_not_take_its_nodes_for_stuck(line, tmp_path, monkeypatch):
    time = Timekeeper(tmp_path, asleep(line, [0, 0, 0], -1), 50_000, (NEVER, NEVER), live=False)
    time.start_at(0)
    for wall in (1e9, 2e9, 2e9 + 0.5):
        monkeypatch.setattr(timekeeper, "monotonic", lambda wall=wall: wall)
        time.step(NEVER, None)
    assert time.still_for == 1.5


def test_an_idle_machine_does_not_end_the_drain_of_one_that_it_has_no_link_to(rig):
    islands = [(f"a{n}", f"r{n}", f"b{n}") for n in range(2)]
    (rig.path / "nodes.csv").write_text(
        "name,role\n" + "".join(f"{a},endpoint\n{r},relay\n{b},endpoint\n" for a, r, b in islands)
    )
    (rig.path / "links.csv").write_text(
        "a,b,delay_ab_ms,delay_ba_ms\n" + "".join(f"{a},{r},1,1\n{r},{b},1,1\n" for a, r, b in islands)
    )
    (rig.path / "demand.csv").write_text("src,dst,clients,pairs\na0,b0,1,5000\na1,b1,1,1\n")
    (rig.path / "scenario.toml").write_text(
        'duration_ms = 100\nnetwork = {nodes = "nodes.csv", links = "links.csv"}\n'
        'load = {demand = "demand.csv", deadline_ms = 20000}\n'
    )
    rig.write_hosts(2)
    (rig.path / "key").write_text("ab" * 32)
    command = ("host", "scenario.toml", "--hosts", "hosts", "--key", "key", "--out", rig.out, "--rank")
    for host in [rig.start(*command, rank) for rank in range(2)]:
        rig.finish(host)
    assert_clean(rig.summary(rig.out / "host-0"))


def test_a_kill_while_the_mark_moves_is_no_power_cut(tmp_path):
    mark = HighWaterMark(tmp_path)
    mark.write(10)
    before = {name: (tmp_path / name).read_bytes() for name in ("mark.json", "clock")}
    mark.write(20)
    after = (tmp_path / "mark.json").read_bytes()

    (tmp_path / "mark.json").write_bytes(before["mark.json"])
    assert HighWaterMark(tmp_path).cache_survived

    (tmp_path / "mark.json").write_bytes(after)
    (tmp_path / "clock").write_bytes(before["clock"])  # what was not synced is lost
    assert not HighWaterMark(tmp_path).cache_survived
