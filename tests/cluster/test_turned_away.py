"""A command that meets a cluster of another release, or with other options, says so and changes nothing."""

import json
import tarfile
from contextlib import nullcontext
from pathlib import Path

import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.folders import SHORT, SSH, changed, contents, machines
from rigs.cluster.heirs import choose_heir
from rigs.cluster.rig import FOREVER, until
from rigs.cluster.takeovers import UP, all_run, bring_up

from swapchain.cluster import hosts_file
from swapchain.cluster.config import Machine
from swapchain.errors import BadInput

RELEASED = Path(__file__).parents[1] / "released"
POSING = """
import os, swapchain

swapchain.__version__ = os.environ.get("POSE_AS", swapchain.__version__)
"""


@pytest.mark.parametrize("differs", ["version of swapchain", "set of options"])
def test_a_host_that_is_turned_away_leaves_its_folder_as_it_is(rig, differs):
    rig.run_first(POSING)
    (fleet := Fleet(rig)).up()
    rig.kill_all(SLURM_PROCID="1")
    before, options = contents(fleet.folder(1)), ["--speed", "0.3"] * (differs == "set of options")
    rig.environment |= {} if options else {"POSE_AS": "99"}
    text = rig.finish(fleet.start(1, "--up", "--wait", "240", *FOREVER, *options), 2)
    assert "turned away" in text and f"another {differs}" in text
    assert changed(before, contents(fleet.folder(1))) == []
    rig.environment.pop("POSE_AS", None)
    fleet.up(1)


def test_so_does_one_that_had_started_before_the_others(rig):
    (fleet := Fleet(rig)).up()
    rig.kill_all()
    before = contents(fleet.folder(1), "cluster.json", "key")
    early = fleet.start(1, "--up", "--wait", "240", *FOREVER, "--speed", "0.3")
    rig.wait_for(lambda status: True, "it waits for the others", fleet.folder(1))
    for rank in (0, 2):
        fleet.start(rank, "--up", "--wait", "240", *FOREVER)
    assert "another set of options" in rig.finish(early, 2)
    assert changed(before, contents(fleet.folder(1), "cluster.json", "key")) == []


def test_a_first_host_with_other_options_ends_none_that_are_taking_over(rig):
    choose_heir(rig, 1, "is held")
    fleet, *_ = bring_up(rig, 3)
    rig.kill_all(SLURM_PROCID="0")
    until((rig.path / "held").exists, "the others are in the takeover")
    odd = fleet.start(0, *UP, "--speed", "0.3")
    assert until(lambda: [rank for rank, host in fleet.hosts.items() if host.poll()], "a host ends") == [0]
    assert "another set of options" in rig.finish(odd, 2)
    choose_heir(rig, 1)
    all_run(fleet, 1, but=[0])


@pytest.mark.parametrize("options", [["--up"], []], ids=["up", "run"])
def test_and_one_that_was_given_a_wrong_key(rig, options):
    fleet = Fleet(rig, 2)
    for rank in range(2):
        fleet.start(rank, *options, "--wait", "240", *FOREVER)
    rig.deliver(1, fleet.folder(0))
    rig.kill_all()
    before = contents(fleet.folder(1), "cluster.json", "key")
    (rig.path / "wrong").write_text("ab" * 32)
    rig.finish(fleet.start(1, *options, "--wait", "0.5", *FOREVER, key="wrong"), 3)
    assert changed(before, contents(fleet.folder(1), "cluster.json", "key")) == []


def test_ports_that_clash_under_two_names_of_one_machine_are_refused(rig):
    Fleet(rig, 2)
    (rig.path / "hosts").write_text("localhost:7400\n127.0.0.1:7400\n")
    for rank in range(2):
        words = "host", "--hosts", "hosts", "--key", "key", "--out", rig.out, "--rank", rank, "--wait", "0.5"
        assert "names one machine in two ways" in rig.do(*words, status=2)
    assert not rig.out.exists()


@pytest.mark.parametrize("other", ["192.0.2.2", "192.0.2.3"])
def test_and_so_are_those_on_two_addresses_of_one_machine(monkeypatch, other):
    monkeypatch.setattr(hosts_file, "_is_local", lambda address: address != "192.0.2.3")
    with pytest.raises(BadInput, match="clashes") if other == "192.0.2.2" else nullcontext():
        hosts_file.refuse_aliases((Machine("192.0.2.1", 7400), Machine(other, 7400)), 0)


def unpack(rig, stored):
    with tarfile.open(RELEASED / stored / "hosts.tar.xz") as archive:
        archive.extractall(rig.path, filter="data")
    return (rig.path / "hosts").rename(rig.out) / "host-0"


def test_a_host_that_never_joins_leaves_the_files_of_an_earlier_release_as_they_are(rig):
    before = contents(folder := unpack(rig, "format5"))
    assert "did not show up" in rig.finish(Fleet(rig, 2).start(0, folder, "--up", "--wait", "0.5"), 3)
    assert not before.keys() & changed(before, contents(folder))


def test_status_says_why_it_cannot_reach_a_cluster_of_the_first_release(rig):
    folder = unpack(rig, "format1")
    (folder / "summary.json").unlink(missing_ok=True)
    (folder / "key").write_text("ab" * 32)
    own = rig.write_hosts(1)[0]
    info = json.loads((folder / "cluster.json").read_text())
    info["machines"] = [machine | {"address": own} for machine in info["machines"]]
    (folder / "cluster.json").write_text(json.dumps(info))
    assert "only that release's commands" in " ".join(rig.do("status", folder, status=3).split())


def test_hosts_that_ask_for_the_result_of_other_code_end_when_their_launcher_fails(rig):
    away = machines(rig, 3)[2]
    rig.hold_at(200)
    rig.start("run", *SHORT, "--out", rig.out, "--hosts", "hosts", *SSH, "--checkpoint-s", 0.3)
    until(lambda: len(list(rig.out.glob("host-*/checkpoints/kept"))) == 3, "a checkpoint is kept")
    rig.kill_all()
    rig.run_first("from swapchain.checkpoints import folder; folder._source = lambda: b'another build'")
    for name in (f"{away}.away", "give-up"):
        (rig.path / name).touch()
    assert "machine 2" in rig.do("run", "--resume", rig.out, *SSH, "--wait", 1e6, status=3)
    rig.expect_no_processes()
