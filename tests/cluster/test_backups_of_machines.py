"""The folders of several machines are backed up together, and restored."""

import shutil

from cluster.test_machines import Fleet, deliver_five, two_sites_on_one_machine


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
