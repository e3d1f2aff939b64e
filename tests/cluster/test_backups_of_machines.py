"""The folders of several machines are backed up together, and restored."""

import shutil

import pytest
from cluster.rig import FOREVER, until
from cluster.test_machines import Fleet, deliver_five, two_sites_on_one_machine

from swapchain.cluster.control.reservations import Reservation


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


@pytest.mark.parametrize("rank", [0, 1])
def test_a_folder_from_a_backup_that_a_restore_has_given_up_is_turned_away(rig, rank):
    fleet = Fleet(rig)
    nodes = fleet.up()["nodes"]
    a, b = two_sites_on_one_machine(nodes)
    home, odd = fleet.folder(nodes[a]["machine"]), fleet.folder(rank)

    def down(backup=None):
        rig.do("down", home, status=None)
        rig.expect_no_processes()
        if backup:
            shutil.copytree(rig.out, rig.path / backup)

    def restore(folder, backup):
        shutil.rmtree(folder)
        shutil.copytree(rig.path / backup / folder.relative_to(rig.out), folder)

    down("monday")
    fleet.up()
    deliver_five(home, a, b, "given up")
    down("tuesday")
    restore(rig.out, "monday")
    fleet.up()
    confirmed = deliver_five(home, a, b, "after")
    down()

    restore(odd, "tuesday")
    hosts = [fleet.start(each, "--up", "--wait", "240", *FOREVER) for each in range(3)]

    def settled():
        status = rig.status(home)
        assert not status or "running" not in status["machines"].values()
        return any(host.poll() is not None for host in hosts)

    until(settled, "a host is turned away")
    assert "another history" in rig.finish(next(host for host in hosts if host.poll() is not None), 2)
    rig.kill_all()

    restore(odd, "monday")
    fleet.up()
    assert deliver_five(home, a, b, "after") == confirmed
    down()
    assert not any(rig.summary(home)["violations"].values())


def test_only_reservations_of_two_histories_have_parted():
    monday, unheard = Reservation((0, 10)), Reservation((0, 11))
    tuesday, restored = Reservation((500, 12)), Reservation((400, 30), since=(400, 11))
    restored_again = Reservation((450, 12), since=(450, 11))
    caught_up = Reservation((900, 40), since=(900, 31))  # from an old folder, with the others' help
    parted = [(tuesday, restored), (restored, restored_again)]
    for one, other in [
        *parted,
        (monday, restored),
        (unheard, restored),
        (restored, caught_up),
        (monday, tuesday),
    ]:
        assert one.has_parted_from(other) == other.has_parted_from(one) == ((one, other) in parted)
