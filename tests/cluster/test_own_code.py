"""A researcher's policy among real processes."""

import signal

import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.own_code import OWN, write_policy
from rigs.cluster.rig import FOREVER

import swapchain
from swapchain.errors import RunFailed

SHORT = ["--set", "duration_ms=200", "--set", "warmup_ms=0", "--set", "fault=[]"]


def assert_only_the_policy_failed(summary):
    assert summary["policy_errors"] and not summary["node_errors"]
    assert not any(summary["violations"].values()) and not summary["unchecked"]


def test_both_engines_draw_alike_and_count_the_same_errors(rig):
    write_policy(rig, "raise KeyboardInterrupt")
    for engine in ("sim", "run"):
        text = rig.do(engine, *OWN, *SHORT, "--out", engine, status=3)
        summary = rig.summary(rig.path / engine)
        assert f"{summary['policy_errors']:,} errors" in text and "    raise KeyboardInterrupt" in text
        assert_only_the_policy_failed(summary)
    sim, run = (rig.summary(rig.path / engine) for engine in ("sim", "run"))
    assert run["node_crashes"] == 0 and run["delivered"] > 0
    assert (run["delivered"], run["policy_errors"]) == (sim["delivered"], sim["policy_errors"])
    rig.do("check", "run", status=3)


def test_the_python_api_raises(rig, monkeypatch):
    write_policy(rig, "raise SystemExit")
    monkeypatch.chdir(rig.path)
    with pytest.raises(RunFailed, match="SystemExit"):
        swapchain.run_cluster(None, [*OWN[1::2], *SHORT[1::2]])


@pytest.mark.parametrize("loop", ["while True: pass", "sum(itertools.repeat(0))"])
def test_a_policy_that_loops_does_not_freeze_the_cluster(rig, loop):
    write_policy(rig, loop)
    rig.do("up", *OWN, *FOREVER, "--speed", "auto", "--out", rig.out)
    rig.wait_for(lambda status: status["time_ms"] > 500, "time goes on")
    assert "policy" in rig.do("down", rig.out, status=3)
    assert_only_the_policy_failed(rig.summary())


KEEPS_ALL = """kept = []
        while True:
            try: sum(range(10**6))
            except BaseException as error: kept += [error]"""


@pytest.mark.parametrize(
    ("command", "loop", "status"),
    [(["sim"], "sum(itertools.repeat(0))", -signal.SIGPROF), (["sweep", "--seeds", "1"], KEEPS_ALL, 3)],
    ids=["sim", "sweep"],
)
def test_a_loop_that_python_cannot_stop_hangs_no_command(rig, command, loop, status):
    write_policy(rig, loop)
    assert 'own.py", line' in rig.do(*command, *OWN, *SHORT, "--out", rig.out, status=status)


FILTERS = """
import networkx, polars as pl
from swapchain.policies import swap_asap

TABLE = pl.read_csv("table.csv")

def policy(view):
    TABLE.filter(pl.col("n") == view.hops)
    return swap_asap.policy(view)

def route(graph, src, dst):
    TABLE.filter(pl.col("n") == len(graph))
    return networkx.all_shortest_paths(graph, src, dst)
"""


def write_a_query(rig):
    (rig.path / "own.py").write_text(FILTERS)
    (rig.path / "table.csv").write_text("\n".join(["n", *map(str, range(100_000))]))


@pytest.mark.parametrize("command", [["run"], ["sweep", "--seeds", "1"]], ids=["run", "sweep"])
def test_a_policy_may_make_a_polars_query(rig, command):
    write_a_query(rig)
    rig.do(*command, "line8", *OWN, *SHORT, "--out", rig.out)


def test_also_on_a_host_that_is_started_by_hand(rig):
    write_a_query(rig)
    fleet = Fleet(rig, 1)
    rig.finish(fleet.start(0, "line8", *OWN, *SHORT, "--checkpoint-s", "0"))


def test_and_so_may_a_routing_rule(rig):
    write_a_query(rig)
    rig.do("run", "line8", *SHORT, "--set", "protocol.route=own:route", "--out", rig.out)


def test_a_policy_that_waits_within_c_code_ends_the_run(rig):
    lock = (
        "import ctypes; lock = ctypes.create_string_buffer(64); take = ctypes.CDLL(None).pthread_mutex_lock"
    )
    write_policy(rig, f"{lock}; take(lock); take(lock)")
    said = rig.do("run", "line8", *OWN, *SHORT, "--out", rig.out, status=3)
    assert "own.py" in said + (rig.out / "host.log").read_text()


def hang_a_relay(rig):
    """In a policy that swallows every exception, for as long as the file `hang` exists. Returns some node."""
    (rig.path / "own.py").write_text(
        "import os, time\ndef policy(view):\n"
        "    while os.path.exists('hang'):\n"
        "        try: open('hanging', 'w').close(), time.sleep(0.1)\n"
        "        except BaseException: pass\n"
        "    return []\n"
    )
    rig.do("up", *OWN, *FOREVER, "--out", rig.out)
    victim = next(iter(rig.status()["nodes"]))
    (rig.path / "hang").touch()
    rig.wait_for(lambda _: (rig.path / "hanging").exists(), "a relay hangs")
    return victim


def test_a_policy_that_waits_and_swallows_every_exception_is_stopped(rig):
    hang_a_relay(rig)
    hung_at = rig.status()["time_ms"]
    rig.wait_for(lambda status: status["time_ms"] > hung_at + 500, "time goes on")
    assert "it was stopped, since a call may take only 5 s" in rig.do("down", rig.out, status=3)
    assert_only_the_policy_failed(rig.summary())
    assert rig.summary()["node_crashes"] == 0


def test_a_fault_that_cannot_take_hold_is_not_reported_as_done(rig):
    rig.run_first("from swapchain.plugins import watchdog; watchdog._ASLEEP = 0")  # so that the hang lasts
    victim = hang_a_relay(rig)
    text = rig.do("fault", rig.out, "kill", victim, status=3)
    assert "has not taken hold yet: simulated time is waiting for a turn to end at" in text
    (rig.path / "hang").unlink()
    rig.wait_for(lambda status: status["nodes"][victim]["state"] == "down", "it takes hold")
