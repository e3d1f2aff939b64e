"""A whole `disks/` of another run, and a given-up folder of a machine that has no site."""

import os
import shutil
import signal
from itertools import pairwise

import pytest
from rigs.cluster.backups import NO_COPY_IS_NOTICED, put_back, snapshot
from rigs.cluster.fleet import Fleet, deliver_five
from rigs.cluster.identity import run_id
from rigs.cluster.lab import (
    Lab,
)
from rigs.cluster.rig import HANG_TIMEOUT, until

from swapchain.client import Cursor, Refusal, connect
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.formats.trace_ends import end_of


@pytest.fixture(scope="module")
def other(tmp_path_factory):
    other = Lab(tmp_path_factory.mktemp("other"))
    try:
        other.up()
        other.ask(1)
        other.down()
    finally:
        other.dismantle()
    return other


def test_a_new_folder_that_is_given_all_disks_of_a_run_becomes_that_run(lab, other):
    lab.up()
    lab.down()
    cursor = Cursor(0, run_id(lab.out))
    put_back(other.out / "disks", lab.out / "disks")
    said = lab.up()
    assert run_id(lab.out) == run_id(other.out)
    assert "restored backup" in said
    with pytest.raises(Refusal, match="history_lost"), connect(lab.out, "b", after={"a": cursor}) as site:
        site.ask("a", "key-1")
    lab.told = other.told
    assert lab.known() == other.told
    assert lab.down()  # no promise is broken, but the traces have a gap


def test_but_not_if_its_scenario_is_another(lab, other):
    lab.do("up", "scenario.toml", "--set", "hardware.fade_ms=20", "--out", lab.out)
    lab.down()
    put_back(other.out / "disks", lab.out / "disks")
    assert "disks: is of another run" in lab.do("up", "--out", lab.out, status=2)


@pytest.mark.parametrize("files", ["all", "ledgers"])
@pytest.mark.parametrize("before", ["run", "up"])
def test_nor_if_it_has_had_ledgers_and_has_no_map(lab, other, before, files):
    if before == "run":
        (lab.path / "demand.csv").write_text("src,dst,clients\na,b,1\n")
        short = "--set", "duration_ms=100", "--set", "warmup_ms=0", "--set", "load.demand=demand.csv"
        lab.do("run", "scenario.toml", *short, "--out", lab.out)
    else:
        lab.up()
        deliver_five(lab.out, "a", "b", "its own")
        lab.down()
        shutil.rmtree(lab.out / "council")
        (lab.out / "generation.json").unlink()
    put_back(other.out / "disks", lab.out / "disks")
    if files == "all":
        assert "disks: is of another run" in lab.do("up", "--out", lab.out, status=2)
    else:
        for name in ("lineage", "run"):
            (lab.out / "disks" / name).unlink()
        assert "the ledger files of a, b were lost" in lab.up()
        lab.told = other.told
        assert lab.known() == {}
        assert len(list(lab.out.glob("damaged/*/?.db"))) == 2


@pytest.mark.parametrize("evidence", ["traces", "held"])
def test_a_given_up_folder_with_no_site_is_turned_away(rig, evidence):
    """No decision lies between the two snapshots. A spare has no traces, and a machine may hold no site's copy."""
    line = ["a", *(f"r{number}" for number in range(16)), "b"]
    roles = "".join(f"{name},{'endpoint' if name in 'ab' else 'relay'}\n" for name in line)
    links = "".join(f"{a},{b},0.5,0.5\n" for a, b in pairwise(line))
    (rig.path / "nodes.csv").write_text(f"name,role\n{roles}")
    (rig.path / "links.csv").write_text(f"a,b,delay_ab_ms,delay_ba_ms\n{links}a,b,1,1\n")
    (rig.path / "ring.toml").write_text(
        'duration_ms = 1e8\n[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n'
    )
    rig.run_first(NO_COPY_IS_NOTICED)
    fleet = Fleet(rig)

    def start():
        return [fleet.start(rank, "ring.toml", "--up", "--wait", HANG_TIMEOUT) for rank in range(3)]

    def runs(folder):
        return (status := rig.status(folder)) and set(status["machines"].values()) == {"running"} and status

    start()
    nodes = until(lambda: runs(fleet.folder(0)), "all run")["nodes"]
    rank = max({0, 1, 2} - {nodes[site]["machine"] for site in "ab"})
    home, relays = fleet.folder(nodes["a"]["machine"]), fleet.folder(rank)
    monday = snapshot(rig, "monday")
    reserved = max(HighWaterMark(folder).time for folder in monday.glob("host-*"))
    rig.wait_for(lambda status: status["time_ms"] * 1000 > reserved, "the snapshot's times are used", home)
    deliver_five(home, "a", "b", "given up")
    os.kill(next(node["pid"] for node in nodes.values() if node["machine"] == rank), signal.SIGKILL)
    until(lambda: max(map(end_of, relays.glob("traces/*.trace"))).time > reserved, "a relay has restarted")
    tuesday = snapshot(rig, "tuesday")
    rig.kill_all()
    put_back(monday, rig.out)
    start()
    until(lambda: runs(home), "all run")
    rig.kill_all()
    put_back(monday / relays.name, relays)
    put_back(tuesday / relays.name / evidence, relays / evidence)
    stray = start()[rank]
    until(lambda: stray.poll() is not None or runs(home), "it is let in, or not")
    assert stray.poll() == 2 and "another history" in rig.finish(stray, 2)
