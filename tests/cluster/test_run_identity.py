"""Every run has an identity of its own, which all its folders share and keep."""

import json
import shutil

import pytest
from cluster.rig import FOREVER

SHORT = ["--set", "duration_ms=300", "--set", "warmup_ms=0", "--set", "fault=[]"]


def run_id(folder):
    return json.loads((folder / "run.json").read_text())["run_id"]


def start_hosts(rig, out, *arguments):
    (rig.path / "key").write_text("ab" * 32)
    words = "host", "demo", "--hosts", "hosts", "--key", "key", "--out", out, *arguments
    return [rig.start(*words, "--rank", rank) for rank in range(3)]


def bring_up_and_down(rig, out):
    hosts = start_hosts(rig, out, "--up", *FOREVER)
    rig.wait_for(
        lambda status: list(status["machines"].values()) == ["running"] * 3, "all run", out / "host-0"
    )
    ids = {run_id(folder) for folder in out.glob("host-*")}
    rig.do("down", out / "host-0", status=None)
    for host in hosts:
        rig.finish(host, None)
    return ids


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_two_runs_of_one_seed_differ_in_it(rig, engine):
    for name in "ab":
        rig.do(engine, "demo", *SHORT, "--out", name)
    assert len({"", run_id(rig.path / "a"), run_id(rig.path / "b")}) == 3


def test_keepers_agree_on_it(rig):
    rig.write_hosts(3)
    for host in start_hosts(rig, rig.out, *SHORT):
        rig.finish(host)
    (found,) = {run_id(folder) for folder in rig.out.glob("host-*")}
    assert found


def test_an_empty_machine_learns_it_and_a_new_run_with_the_same_key_has_another(rig):
    rig.write_hosts(3)
    first = bring_up_and_down(rig, rig.out)
    assert len(first) == 1 and all(first)
    shutil.rmtree(rig.out / "host-0")
    assert bring_up_and_down(rig, rig.out) == first
    shutil.rmtree(rig.out)
    assert len(bring_up_and_down(rig, rig.out) | first) == 2


def test_folders_without_one_are_given_the_same(rig):
    rig.write_hosts(3)
    bring_up_and_down(rig, rig.out)
    for file in rig.out.glob("host-*/run.json"):
        file.write_text(json.dumps({k: v for k, v in json.loads(file.read_text()).items() if k != "run_id"}))
    (found,) = bring_up_and_down(rig, rig.out)
    assert found
