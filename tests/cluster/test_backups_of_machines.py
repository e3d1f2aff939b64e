"""The folders of several machines are backed up together, and restored."""

import shutil

import pytest
from rigs.cluster.fleet import Fleet, deliver_five, two_sites_on_one_machine
from rigs.cluster.rig import FOREVER, until

from swapchain.cluster.control.client import ControlClient


def test_restored_machines_keep_what_they_confirm_and_restore_a_damaged_file(rig):
    fleet = Fleet(rig)
    nodes = fleet.up()["nodes"]
    a, b = two_sites_on_one_machine(nodes)
    home = fleet.folder(nodes[a]["machine"])

    def down():
        rig.do("down", home, status=None)
        rig.expect_no_processes()

    before = deliver_five(home, a, b, "before")
    down()
    shutil.copytree(rig.out, rig.path / "backup")
    fleet.up()
    deliver_five(home, a, b, "given up")
    down()
    shutil.rmtree(rig.out)
    shutil.copytree(rig.path / "backup", rig.out)
    fleet.up()
    after = deliver_five(home, a, b, "after")
    rig.kill_all()
    assert all("is a copy or a restored backup" in rig.finish(host, None) for host in fleet.hosts.values())

    for file in home.glob(
        "disks/*.db*"
    ):  # both copies of that ledger, which only the other machines can give back
        file.write_bytes(b"damaged" * 1000)
    fleet.up()
    assert [deliver_five(home, a, b, key) for key in ("before", "after")] == [before, after]
    down()
    summary = rig.summary(home)
    assert not any(summary["violations"].values()), summary["findings"]
    assert not any("disk" in line for line in summary["unchecked"])


class Week:
    """The cluster is backed up on Monday and on Tuesday, restored to Monday, used, and taken down."""

    def __init__(self, rig):
        self.rig, self.fleet = rig, Fleet(rig)
        nodes = self.fleet.up()["nodes"]
        self.sites = two_sites_on_one_machine(nodes)
        self.home = self.fleet.folder(nodes[self.sites[0]]["machine"])
        self.down("monday")
        self.fleet.up()
        rig.do("fault", self.home, "pause", self.sites[0], "--for-ms", 20_000)
        self.down()  # which waits for that, so that Tuesday's writes are the later
        self.fleet.up()
        deliver_five(self.home, *self.sites, "given up")
        self.down("tuesday")
        self.restore(rig.out, "monday")
        self.fleet.up()
        self.confirmed = deliver_five(self.home, *self.sites, "after")
        self.down()

    def down(self, backup=None):
        self.rig.do("down", self.home, status=None)
        self.rig.expect_no_processes()
        if backup:
            shutil.copytree(self.rig.out, self.rig.path / backup)

    def restore(self, folder, backup):
        shutil.rmtree(folder)
        shutil.copytree(self.rig.path / backup / folder.relative_to(self.rig.out), folder)

    def assert_nothing_is_lost(self):
        self.fleet.up()
        assert deliver_five(self.home, *self.sites, "after") == self.confirmed
        self.down()
        assert not any(self.rig.summary(self.home)["violations"].values())


@pytest.mark.parametrize("rank", [0, 1])
def test_a_folder_from_a_backup_that_a_restore_has_given_up_is_turned_away(rig, rank):
    week = Week(rig)
    week.restore(odd := week.fleet.folder(rank), "tuesday")
    hosts = [week.fleet.start(each, "--up", "--wait", "240", *FOREVER) for each in range(3)]

    def settled():
        status = rig.status(week.home)
        assert not status or "running" not in status["machines"].values()
        return any(host.poll() is not None for host in hosts)

    until(settled, "a host is turned away")
    assert "another history" in rig.finish(next(host for host in hosts if host.poll() is not None), 2)
    rig.kill_all()
    week.restore(odd, "monday")
    week.assert_nothing_is_lost()


@pytest.mark.parametrize("rank", [0, 2])
def test_the_sound_hosts_wait_for_another_folder_in_its_place(rig, rank):
    week = Week(rig)
    week.restore(odd := week.fleet.folder(rank), "tuesday")
    hosts = [week.fleet.start(each, "--up", "--wait", "240", *FOREVER) for each in range(3)]
    ended = until(lambda: [each for each in range(3) if hosts[each].poll()], "a host is turned away")
    assert ended == [rank] and "another history" in rig.finish(hosts[rank], 2)
    shutil.rmtree(odd)
    week.fleet.up(rank)
    assert deliver_five(week.home, *week.sites, "after") == week.confirmed


def test_an_empty_host_adopts_neither_of_two_histories(rig):
    week = Week(rig)
    fleet, words = week.fleet, ("--up", "--wait", "240", *FOREVER)
    empty, odd = (rank for rank in range(3) if fleet.folder(rank) != week.home)
    week.restore(fleet.folder(odd), "tuesday")
    shutil.rmtree(fleet.folder(empty))
    hosts = [fleet.start(rank, *words) for rank in range(3)]

    def says_why_it_waits():
        assert not (fleet.folder(empty) / "generation.json").exists()
        status = ControlClient(week.home).fetch_statuses().get(empty)
        return status and "history" in status.waiting_for

    until(says_why_it_waits, "the empty host has heard both")
    rig.kill_all(SLURM_PROCID=str(odd))
    rig.finish(hosts[odd], None)
    week.restore(fleet.folder(odd), "monday")
    fleet.up(odd)
    assert deliver_five(week.home, *week.sites, "after") == week.confirmed


def test_the_copies_of_that_backup_overwrite_no_ledger(rig):
    week = Week(rig)
    for folder in set(map(week.fleet.folder, range(3))) - {week.home}:
        week.restore(folder / "held", "tuesday")
    week.assert_nothing_is_lost()
