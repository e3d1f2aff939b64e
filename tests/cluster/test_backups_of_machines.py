"""The folders of several machines are backed up together, and restored."""

import shutil
from types import SimpleNamespace

import pytest
from cluster.rig import FOREVER, until
from cluster.test_machines import Fleet, deliver_five, two_sites_on_one_machine
from msgspec.structs import replace

from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.control.heartbeat import Membership
from swapchain.cluster.control.reservations import Reservation, Reservations
from swapchain.cluster.host.majority import Majority
from swapchain.cluster.mirror.state import MirrorState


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

    for file in home.glob("disks/*.db*"):  # both copies of that ledger, which only the mirror can give back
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
        assert not (fleet.folder(empty) / "reservations").exists()
        status = ControlClient(week.home).fetch_statuses().get(empty)
        return status and "history" in status.waiting_for

    until(says_why_it_waits, "the empty host has heard both")
    rig.kill_all(SLURM_PROCID=str(odd))
    rig.finish(hosts[odd], None)
    week.restore(fleet.folder(odd), "monday")
    fleet.up(odd)
    assert deliver_five(week.home, *week.sites, "after") == week.confirmed


def test_the_mirrors_of_that_backup_overwrite_no_ledger(rig):
    week = Week(rig)
    for folder in set(map(week.fleet.folder, range(3))) - {week.home}:
        for file in folder.glob("mirrors.db*"):
            file.unlink()
        for file in (rig.path / "tuesday" / folder.name).glob("mirrors.db*"):
            shutil.copy(file, folder)
    week.assert_nothing_is_lost()


@pytest.mark.parametrize("had_stopped", [False, True])
def test_a_backup_of_a_live_cluster_is_not_branched_off_before_every_machine_is_heard(tmp_path, had_stopped):
    """The folder that was copied last would be turned away if its host started late."""
    if had_stopped:
        (tmp_path / "engine.json").touch()
    members = Membership(0, [None] * 4, bytes(32), {}, SimpleNamespace(origin=0))
    majority = Majority(tmp_path, 0, members, MirrorState(1, 4))
    majority.stored.store({0: Reservation((0, 10))})
    majority.last_mirrored = int
    majority.begin(500)
    majority._advance()
    assert used(majority.stored.by_rank[0], 5).has_parted_from(Reservation((0, 20))) == had_stopped


def used(reservation, renewals):
    return replace(reservation, epoch=(0, reservation.epoch[1] + renewals))


def restored(reservation, times=1):
    """From that backup, and used for a while."""
    for _ in range(times):
        reservation = used(used(reservation, 1).forked(), 10)
    return reservation


def test_only_reservations_of_two_histories_have_parted():
    monday = restored(Reservation())
    tuesday, current = used(monday, 30), restored(monday)
    given_up = [tuesday, restored(tuesday), restored(monday), restored(tuesday, 3)]
    unheard = [used(monday, 1), used(monday, 1).forked()]  # asked for just before a crash
    for later in (current, restored(current, 4), used(current, 100)):
        for other in (*given_up, *unheard, Reservation(), monday, current):
            assert later.has_parted_from(other) == other.has_parted_from(later) == (other in given_up)


def test_an_earlier_state_has_not_parted_however_many_restores_have_followed():
    history = [restored(Reservation())]
    for _ in range(20):
        history.append(restored(history[-1]))
    assert not any(one.has_parted_from(other) for one in history for other in history)


def test_the_longest_reservation_fits_its_line(tmp_path):
    late = (10**14, 10**9)
    longest = restored(Reservation(late, 10**14, late, 999, 999, False, 10**18), 20)
    Reservations(tmp_path, 2).store({0: replace(longest, epoch=late)})
    assert {len(line) for line in (tmp_path / "reservations").read_bytes().splitlines()} == {255}


@pytest.mark.xfail(reason="only a machine's last six restores are on record", strict=True)
def test_they_have_still_parted_after_many_more_restores():
    monday = restored(Reservation())
    assert used(monday, 5).has_parted_from(restored(monday, 7))
