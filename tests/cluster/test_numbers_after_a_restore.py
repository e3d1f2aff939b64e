"""A cluster that has been set back, in whatever way, gives no position, identity or cursor out a second time."""

import os
import secrets
import shutil
from itertools import pairwise
from time import time_ns

import pytest
from rigs.cluster.backups import start
from rigs.cluster.lab import knows
from rigs.cluster.rig import HANG_TIMEOUT
from rigs.cluster.steady_clients import SteadyClients, assert_known

from swapchain.client import Delivered, Opened, Refusal, connect
from swapchain.cluster.backup import archive
from swapchain.cluster.clock import high_water_mark
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.formats.folder import RunFolder
from swapchain.storage import witness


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


def test_a_clock_that_is_behind_or_stands_still_gives_no_jump_twice(monkeypatch):
    run, jumps = secrets.token_hex(), []
    for seconds in 1_800_000_000, 1_800_000_000, 1_700_000_000:
        monkeypatch.setattr(witness, "time_ns", lambda seconds=seconds: seconds * 10**9)
        jumps.append(witness.next_jump(run, 0, True))
    jumps.append(witness.next_jump("on another machine", jumps[-1], False))
    assert jumps[0] == 1_800_000_000 * 10**6
    assert all(later >= earlier + 10**10 for earlier, later in pairwise(jumps))


@pytest.mark.xfail(strict=True, reason="two machines know nothing of each other's jumps")
def test_two_copies_that_start_a_second_apart_on_different_machines_jump_far_apart(monkeypatch):
    jumps = []
    for seconds in 1_800_000_000, 1_800_000_001:
        monkeypatch.setattr(witness, "time_ns", lambda seconds=seconds: seconds * 10**9)
        jumps.append(witness.next_jump(secrets.token_hex(), 0, False))  # as where no note of the run is
    assert jumps[1] - jumps[0] >= 10**10


def revert(folder, snapshot):
    """As a block-level snapshot does it, which leaves no sign in the files that tell a copy."""
    for file in folder.rglob("*"):
        if file.is_file() and not (snapshot / file.relative_to(folder)).exists():
            file.unlink()
    for file in snapshot.rglob("*"):
        if file.is_file() and file.name != "scenario.json":
            (folder / file.relative_to(snapshot)).write_bytes(file.read_bytes())
    assert not HighWaterMark(folder).copied


def cursors(lab, **resuming):
    with connect(lab.out, "a", timeout_s=HANG_TIMEOUT, **resuming) as site:
        request = site.ask("b", "new")
        return [int(event.cursor) for event in site.follow(request) if isinstance(event, Delivered)]


@pytest.mark.parametrize("stop", ["down", "kill_all"])
def test_they_jump_after_a_snapshot_and_not_after_a_plain_restart(lab, stop):
    lab.up()
    first = ask(lab, "first", 2)
    getattr(lab, stop)()
    snapshot = shutil.copytree(lab.out, lab.path / "snapshot", ignore=shutil.ignore_patterns("*.sock"))
    lab.up()
    lost_request, lost_pairs = ask(lab, "new", 3)
    lost_cursors = cursors(lab)
    assert ([position for position, _ in lost_pairs], lost_cursors) == ([2, 3, 4], [4, 5, 6])
    getattr(lab, stop)()
    revert(lab.out, snapshot)
    lab.up()
    assert ask(lab, "first", 2) == first
    request, pairs = ask(lab, "new", 5)
    assert int(request) > int(lost_request) and pairs[0][0] > 10**15
    with pytest.raises(Refusal, match="jump over it"):
        cursors(lab, after={"b": lost_cursors[1]})
    new = cursors(lab, after={"b": 3})
    assert new == cursors(lab) == list(range(pairs[0][0], pairs[0][0] + 5))
    assert cursors(lab, after={"b": new[0] - 1}) == new  # which the client gives to a void of its own
    lab.down()
    lab.up()
    assert ask(lab, "next", 1)[1][0][0] == pairs[-1][0] + 1


def test_they_jump_after_a_reboot_which_leaves_no_proof(lab, monkeypatch):
    lab.up()
    ask(lab, "first", 2)
    lab.down()
    monkeypatch.setattr(high_water_mark, "boot_id", lambda: "an earlier one")
    (mark := HighWaterMark(lab.out)).write(mark.time)
    lab.up()
    assert ask(lab, "new", 1)[1][0][0] > 10**15
    assert lab.down() == []


def test_so_does_a_new_container_whose_memory_has_no_notes(lab):
    lab.up()
    ask(lab, "first", 2)
    lab.down()
    os.unlink(witness.path_of(f"{RunFolder(lab.out).run_id()} 0 0"))
    lab.up()
    assert ask(lab, "new", 1)[1][0][0] > 10**15


def test_copies_of_several_machines_folders_all_make_the_same_jump(rig):
    folder = start(rig, 3)
    SteadyClients(folder, "kept").stop()
    rig.do("down", folder)
    rig.expect_no_processes()
    copy, told = shutil.copytree(rig.out, rig.path / "copy"), []
    for _ in range(2):
        told.append(SteadyClients(folder := start(rig, 3)).stop())
        assert_known(folder, told[-1])
        rig.kill_all()
        shutil.rmtree(rig.out)
        shutil.copytree(copy, rig.out)
    old, new = ([pair for _, *pairs in each.values() for pair in pairs] for each in told)
    assert max(position for position, _ in old) < 10**15 < min(position for position, _ in new)
    assert min(int(identity) for _, identity in new) > max(int(identity) for _, identity in old)


def test_a_holder_notices_a_snapshot_that_lacks_another_machines_writes(rig):
    """Only the copies are put back, so no site's own note can show it."""
    SteadyClients(folder := start(rig, 3), "kept").stop()
    rig.do("down", folder)
    rig.expect_no_processes()
    snapshot = shutil.copytree(rig.out, rig.path / "snapshot")
    lost = SteadyClients(folder := start(rig, 3), "lost").stop()
    assert max(position for _, *pairs in lost.values() for position, _ in pairs) < 10**15
    rig.do("down", folder)
    rig.expect_no_processes()
    for home in sorted(rig.out.glob("host-*"))[:2]:
        revert(home / "held", snapshot / home.name / "held")
    told = SteadyClients(start(rig, 3)).stop()
    assert min(position for _, *pairs in told.values() for position, _ in pairs) > 10**15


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
