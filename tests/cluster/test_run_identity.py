"""Every run has an identity of its own, which all its folders share and keep."""

import json
import shutil

import pytest
from rigs.cluster.identity import SHORT, run_id
from rigs.cluster.rig import FOREVER


def start_hosts(rig, out, *arguments, key="ab", ranks=range(3)):
    (rig.path / "key").write_text(key * 32)
    words = "host", "demo", "--hosts", "hosts", "--key", "key", "--out", out, *arguments
    return [rig.start(*words, "--rank", rank) for rank in ranks]


def forget(out, pattern="host-*"):
    """As an earlier release has left them."""
    for file in out.glob(f"{pattern}/run.json"):
        file.write_text(json.dumps({k: v for k, v in json.loads(file.read_text()).items() if k != "run_id"}))
        (file.parent / "generation.json").unlink()
        (file.parent / "disks" / "run").unlink()
        shutil.rmtree(file.parent / "council")


def bring_up_and_down(rig, out, key="ab"):
    hosts = start_hosts(rig, out, "--up", *FOREVER, key=key)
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


def test_the_hosts_of_a_run_agree_on_it(rig):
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
    forget(rig.out)
    (found,) = bring_up_and_down(rig, rig.out)
    assert found
    forget(rig.out, "host-[01]")
    assert bring_up_and_down(rig, rig.out, key="cd") == {found}


def test_two_clusters_of_an_earlier_release_are_told_apart_though_they_are_given_one_key(rig):
    rig.write_hosts(3)
    found = set()
    for out in (rig.path / "one", rig.path / "other"):
        bring_up_and_down(rig, out)
        forget(out)
        found |= bring_up_and_down(rig, out)
    assert len(found) == 2


def test_a_folder_without_one_is_kept_out_of_a_run_that_has_drawn_its_own(rig):
    rig.write_hosts(3)
    bring_up_and_down(rig, old := rig.path / "old")
    forget(old)
    hosts = start_hosts(rig, rig.out, "--up", "--take-over-after", "never", *FOREVER)
    for host in hosts:
        assert any("is running" in line for line in host.stdout)
    hosts[2].terminate()
    rig.finish(hosts[2], None)
    (stray,) = start_hosts(rig, old, "--up", "--take-over-after", "never", *FOREVER, ranks=[2])
    assert "another run" in rig.finish(stray, 2)
