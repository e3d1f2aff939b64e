"""A restored cluster gives no position and no identity to a second pair or request."""

import shutil
from time import time_ns

import pytest
from rigs.cluster.backups import start
from rigs.cluster.lab import knows
from rigs.cluster.rig import HANG_TIMEOUT
from rigs.cluster.steady_clients import SteadyClients, assert_known

from swapchain.client import Delivered, Opened, connect
from swapchain.cluster.backup import archive


def delivered_pairs(site, request):
    return [(event.position, event.pair) for event in site.follow(request) if isinstance(event, Delivered)]


def ask(lab, key, pairs):
    """The request's identity, and the position and identity of each pair, as both sites have them."""
    with lab.site("a") as a, lab.site("b") as b:
        request = a.submit("b", key, kind="measure", pairs=pairs, deadline_ms=1e6)
        told = delivered_pairs(a, request)
        assert delivered_pairs(b, b.accept(key=key)) == told and len(told) == pairs
    return request.request, told


def restore(lab, file):
    lab.kill_all()
    shutil.rmtree(lab.out)
    lab.do("restore", file, "--out", lab.out)
    lab.up()


def test_whichever_backups_are_restored_in_whichever_order(lab):
    lab.up()
    first = ask(lab, "first", 2)
    lab.do("backup", lab.out, "early")
    told = [first, ask(lab, "lost", 20)]
    for number, file in enumerate(["early", "early", "late", "early"]):
        restore(lab, file)
        assert ask(lab, "first", 2) == first
        told.append(ask(lab, f"after-{number}", 5))
        if number == 0:
            lab.do("backup", lab.out, "late")
        if file == "late":
            assert ask(lab, "after-0", 5) == told[2]
    positions = [position for _, pairs in told for position, _ in pairs]
    identities = [
        int(each) for request, pairs in told for each in (request, *sorted(pair for _, pair in pairs))
    ]
    assert positions == sorted(set(positions)) and positions[-1] < 2**53
    assert identities == sorted(set(identities))
    assert lab.down() == []
    assert "delivered" in lab.do("explain", lab.out, told[-1][1][0][1]).lower()


def test_the_new_numbers_outlast_restarts_and_the_loss_of_an_index_and_a_disk(lab):
    lab.up()
    lab.do("backup", lab.out, "file")
    restore(lab, "file")
    told, last = ask(lab, "long", 300), ask(lab, "short", 1)  # so that the ledger has a summary
    lab.down()
    (lab.out / "traces" / "0.history").unlink()
    lab.delete("a")
    lab.up()
    assert ask(lab, "long", 300) == told
    assert ask(lab, "next", 1)[1][0][0] == last[1][0][0] + 1


def test_they_jump_even_if_the_restored_folder_has_lost_its_clock(lab):
    """The ledgers alone end long before the backup's time."""
    lab.up()
    ask(lab, "first", 2)
    with lab.site("a") as site:
        site.sleep(20_000)
    lab.do("backup", lab.out, "file")
    lost_request, lost_pairs = ask(lab, "lost", 2)
    lab.kill_all()
    shutil.rmtree(lab.out)
    lab.do("restore", "file", "--out", lab.out)
    (lab.out / "mark.json").unlink()
    shutil.rmtree(lab.out / "traces")
    lab.up()
    request, pairs = ask(lab, "new", 2)
    assert int(request) > int(lost_request) and pairs[0][0] > lost_pairs[-1][0]


@pytest.mark.parametrize("has_restarted", [False, True])
def test_the_disks_of_the_lost_part_are_refused_before_the_first_start_too(lab, has_restarted):
    lab.up()
    lab.do("backup", lab.out, "file")
    if has_restarted:
        lab.down()
        lab.up()
    ask(lab, "lost", 2)
    lab.kill_all()
    old = lab.out.rename(lab.path / "old")
    lab.do("restore", "file", "--out", lab.out)
    shutil.rmtree(lab.out / "disks")
    shutil.copytree(old / "disks", lab.out / "disks")
    assert "is of another run or history" in lab.do("up", "--out", lab.out, status=2)


def test_the_ledger_files_of_the_lost_part_are_cut_back_before_the_first_start_too(lab):
    lab.up()
    first = ask(lab, "first", 2)
    lab.do("backup", lab.out, "file")
    ask(lab, "lost", 2)
    lab.down()
    old = lab.out.rename(lab.path / "old")
    lab.do("restore", "file", "--out", lab.out)
    for site in "ab":
        lab.put_back(site, old)
    lab.up()
    assert not knows(lab.out, "a", "b", "lost")
    assert ask(lab, "first", 2) == first


@pytest.mark.xfail(reason="a restore's positions have no upper end", strict=True, raises=AssertionError)
def test_two_folders_that_were_restored_together_share_no_position(lab, monkeypatch):
    lab.up()
    lab.do("backup", lab.out, "file")
    lab.kill_all()
    began, positions = time_ns(), []
    for microseconds in 10, 0:
        shutil.rmtree(lab.out)
        monkeypatch.setattr(archive, "time_ns", lambda later=microseconds: began + 1000 * later)
        archive.restore(lab.path / "file", lab.out)
        lab.up()
        positions += [position for position, _ in ask(lab, "new", 20)[1]]
        lab.kill_all()
    assert len(set(positions)) == len(positions)


def test_pairs_are_used_and_requests_cancelled_by_their_new_names(lab):
    lab.up()
    with lab.site("a") as site:
        old = site.submit("b", "old", kind="measure", pairs=1_000_000, deadline_ms=1e7)
    lab.do("backup", lab.out, "file")
    restore(lab, "file")
    with connect(lab.out, "a", timeout_s=HANG_TIMEOUT, lockstep=True, history=False) as site:
        assert site.ask("b", "old").request == old.request
        site.cancel(old)
        new = site.submit("b", "new", pairs=1000)
        opened = next(event for event in site.follow(new) if isinstance(event, Opened))
        assert site.measure(opened) in (0, 1)
        site.cancel(new)
        *events, ended = site.follow(new)
        assert ended.reason == "cancelled" and opened.pair in {event.pair for event in events}
    assert lab.down() == []


def test_the_sites_of_several_machines_all_make_the_same_jump(rig):
    folder = start(rig, 1)
    rig.do("backup", folder, "file")
    lost = SteadyClients(folder, "lost").stop()
    rig.kill_all()
    shutil.rmtree(rig.out)
    rig.do("restore", "file", "--out", rig.out)
    told = SteadyClients(folder := start(rig, 3)).stop()
    assert_known(folder, told)
    old, new = ([pair for _, *pairs in each.values() for pair in pairs] for each in (lost, told))
    assert min(position for position, _ in new) > max(position for position, _ in old)
    assert min(int(identity) for _, identity in new) > max(int(identity) for _, identity in old)
