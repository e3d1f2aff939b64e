"""An heir starts long after its host did. Nothing that has changed meanwhile ends a host, or loses a ledger."""

import os
import subprocess

import pytest
from rigs.cluster.failing_disks import _FAIL, ALL
from rigs.cluster.fleet import Fleet, deliver_five, lose, mirror_of, pairs_of
from rigs.cluster.heirs import choose_heir, goes_on_without_the_last, start
from rigs.cluster.rig import HOLDERS_STAY_UNTIL_LOST, SWAPCHAIN, until
from rigs.cluster.takeovers import UP, all_run, attach, bring_up

from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.host.folders import read_map

NAMES_GO = """
import os, socket

def gethostbyname(name):
    if name.startswith("at-") and os.path.exists(f"{name}.gone"):
        raise socket.gaierror(-2, "Name or service not known")
    return name.removeprefix("at-")

def getaddrinfo(name, *rest, usual=socket.getaddrinfo):
    return usual(gethostbyname(name), *rest)

socket.gethostbyname, socket.getaddrinfo = gethostbyname, getaddrinfo
"""
DISK_IS_FULL = """
import errno, os
from swapchain.files import space

def extend(file, size, usual=space.extend):
    if os.environ.get("SLURM_PROCID") == "1" and os.path.exists("full"):
        if "is_an_heir" in os.environ:
            open("met", "w").close()
        if os.path.exists("met") or open("full").read() == "before the loss":
            raise OSError(errno.ENOSPC, "No space left on device")
    usual(file, size)

space.extend = extend
"""
DISK_FAILS = """
import errno, os

def failing(name, usual):
    def call(*arguments):
        if os.environ.get("SLURM_PROCID") == "1" and os.path.exists(f"fail-{name}"):
            if "is_an_heir" in os.environ:
                open("met", "w").close()
                raise OSError(errno.EIO, "Input/output error")
        return usual(*arguments)
    return call

for name in ("fsync", "pwrite", "posix_fallocate"):
    setattr(os, name, failing(name, getattr(os, name)))
"""
DISK_HANGS_AT_THE_END = """
import os, threading
from swapchain.cluster.shard import main
from swapchain.cluster.host import disk_watch

def close_disks(self, usual=main.ShardMain._close_disks):
    if self._config.rank == int(open("hangs").read()):
        open(f"hung-{self._config.rank}", "w").close()
        threading.Event().wait()
    usual(self)

def temporary_file(usual=disk_watch.TemporaryFile, **options):
    if os.path.exists(f"hung-{os.environ['SLURM_PROCID']}"):
        threading.Event().wait()
    return usual(**options)

main.ShardMain._close_disks, disk_watch.TemporaryFile = close_disks, temporary_file
"""
SPARES_DISK_IS_SICK = """
import errno, os, threading
from swapchain.cluster.host import disk_watch

def temporary_file(usual=disk_watch.TemporaryFile, **options):
    if os.environ.get("SLURM_PROCID") == "2" and os.path.exists("fails"):
        raise OSError(errno.EIO, "Input/output error")
    if os.environ.get("SLURM_PROCID") == "2" and os.path.exists("hangs"):
        threading.Event().wait()
    return usual(**options)

def fsync(file, usual=os.fsync):
    if os.environ.get("SLURM_PROCID") == "2" and os.path.exists("stalls"):
        threading.Event().wait()
    usual(file)

disk_watch.TemporaryFile, os.fsync = temporary_file, fsync
"""


def has_inherited(fleet, rank, asking):
    return any(shard.earlier and shard.rank == rank for shard in read_map(fleet.folder(asking)).shards)


def test_the_lost_machines_name_may_go_with_it(rig):
    rig.run_first(NAMES_GO)
    fleet = Fleet(rig)
    (rig.path / "hosts").write_text("".join(f"at-{address}\n" for address in fleet.addresses))
    start(fleet)
    rig.kill_all(SLURM_PROCID="2")
    (rig.path / f"at-{fleet.addresses[2]}.gone").touch()
    goes_on_without_the_last(fleet)


def test_a_survivors_output_may_have_closed(rig):
    fleet, (reader, writer) = Fleet(rig), os.pipe()
    for rank in range(3):
        command = [*SWAPCHAIN, "host", "--hosts", "hosts", "--key", "key", "--out", rig.out, *UP]
        environment = rig.environment | {"SLURM_PROCID": str(rank)}
        fleet.hosts[rank] = subprocess.Popen(
            command, stdout=writer, stderr=writer, env=environment, cwd=rig.path
        )
    os.close(writer)
    try:
        with open(reader) as lines:
            until(lambda: all("is running" in next(lines) for _ in range(3)), "all have said so")
        rig.deliver(50, fleet.folder(0))
        rig.kill_all(SLURM_PROCID="2")
        goes_on_without_the_last(fleet)
    finally:
        rig.kill_all()
        for host in fleet.hosts.values():
            host.wait()


@pytest.mark.parametrize("fills", ["before the loss", "as it inherits"])
def test_a_survivor_waits_for_room_on_its_disk(rig, fills):
    rig.run_first(DISK_IS_FULL)
    choose_heir(rig, 1)
    start(fleet := Fleet(rig))
    (rig.path / "full").write_text(fills)
    rig.kill_all(SLURM_PROCID="2")
    if fills == "as it inherits":
        until((rig.path / "met").exists, "it starts again on the full disk")
    until(lambda: 1 in read_map(fleet.folder(0)).ailing, "the council knows of it")
    until(lambda: has_inherited(fleet, 0, 0) or has_inherited(fleet, 1, 0), "there is an heir")
    (rig.path / "full").unlink()
    goes_on_without_the_last(fleet)


@pytest.mark.parametrize("call", ["fsync", "pwrite", "posix_fallocate"])
def test_a_survivor_waits_for_a_disk_that_fails_as_it_starts_again(rig, call):
    rig.run_first(DISK_FAILS)
    choose_heir(rig, 1)
    start(fleet := Fleet(rig))
    (rig.path / f"fail-{call}").touch()
    rig.kill_all(SLURM_PROCID="2")
    for _ in range(2):
        until(lambda: (rig.path / "met").exists() or fleet.hosts[1].poll(), "it meets the error")
        (rig.path / "met").unlink(missing_ok=True)
    (rig.path / f"fail-{call}").unlink()
    goes_on_without_the_last(fleet)


def test_a_machine_whose_disk_has_died_is_taken_over_and_returns_as_a_spare(rig):
    rig.run_first(_FAIL.format(control=str(control := rig.path / "failing")))
    start(fleet := Fleet(rig))
    (draft := rig.path / "failing.new").write_text(f"{ALL} {fleet.folder(2)}")
    draft.replace(control)
    all_run(fleet, 0, but=[2])
    goes_on_without_the_last(fleet)
    control.unlink()
    all_run(fleet)


def test_a_host_that_is_told_to_stop_just_before_a_takeover_stops(rig):
    choose_heir(rig, 1, "is told to stop")
    start(fleet := Fleet(rig))
    rig.kill_all(SLURM_PROCID="2")
    assert "told to stop" in rig.finish(fleet.hosts[1], status=3)


def test_an_heir_whose_disk_hangs_as_it_starts_is_taken_over_in_turn(rig):
    choose_heir(rig, 1, "hangs")
    fleet, before, *_ = bring_up(rig, 5)
    rig.kill_all(SLURM_PROCID="2")
    after = all_run(fleet, but=[1, 2])
    assert all(after[name]["pid"] == n["pid"] for name, n in before.items() if n["machine"] not in (1, 2))


@pytest.mark.parametrize("edit", ["renamed", "deleted"])
def test_the_survivors_go_on_with_the_policy_that_they_began_with(rig, edit):
    (rig.path / "own.py").write_text("from helper import policy\n")
    (rig.path / "helper.py").write_text("from swapchain.policies.swap_asap import policy\n")
    start(fleet := Fleet(rig), "--set", "protocol.scheduler=greedy", "--set", "protocol.policy=own:policy")
    if edit == "renamed":
        (rig.path / "helper.py").write_text("from swapchain.policies.swap_asap import policy as other\n")
    else:
        (rig.path / "own.py").unlink()
    rig.kill_all(SLURM_PROCID="2")
    goes_on_without_the_last(fleet)


def test_the_ledgers_of_an_heir_that_is_away_outlast_one_empty_folder_after_another(rig):
    rig.run_first(HOLDERS_STAY_UNTIL_LOST)
    choose_heir(rig, 0)
    fleet, _, a, b, lost, _ = bring_up(rig, 5)
    told = deliver_five(fleet.folder(lost), a, b, "precious")
    holder = mirror_of(fleet, lost)
    heir, witness = [rank for rank in range(5) if rank not in (lost, holder)][:2]
    choose_heir(rig, heir, "dies")

    def runs(rank):
        phases = lambda status: list(status["machines"].values())  # noqa: E731
        rig.wait_for(lambda status: phases(status)[rank] == "running", "it runs", fleet.folder(witness))

    def holder_has_settled():
        """If the next heir has made no new copy in time, it must wait for the first, which has the only one."""
        statuses = ControlClient(fleet.folder(witness)).fetch_statuses()
        awaited = f"the copy of its ledgers on machine {heir}"
        waits = any(awaited in status.waiting_for for status in statuses.values())
        if (its := statuses.get(holder)) and its.epoch:
            return waits or (its.phase == "running" and not (its.filling or its.stuck))

    lose(fleet, lost, "empty", None)
    until(lambda: fleet.hosts[heir].poll(), "the heir has died")
    choose_heir(rig, heir)
    fleet.start(lost, *UP)
    runs(lost)
    runs(holder)
    lose(fleet, holder, "empty", None)
    fleet.start(holder, *UP)
    until(holder_has_settled, "it runs, or waits for the heir")
    fleet.start(heir, *UP)
    all_run(fleet, witness)
    with attach(fleet.folder(heir), a) as site:
        assert site.ask(b, "precious").delivered == 5
    assert pairs_of(fleet, heir, b, a) == told


@pytest.mark.parametrize("hung", [0, 2])
def test_the_others_audit_without_a_machine_whose_disk_hangs_during_down(rig, hung):
    (rig.path / "hangs").write_text(str(hung))
    rig.run_first(DISK_HANGS_AT_THE_END)
    start(fleet := Fleet(rig))
    assert f"machine {hung}, {fleet.addresses[hung]}" in rig.do("down", fleet.folder(1), status=1)
    assert not any(rig.summary(fleet.folder(1))["violations"].values())


@pytest.mark.parametrize("how", ["hangs", "fails", "stalls"])
def test_a_spare_with_a_sick_disk_falls_silent(rig, how):
    rig.run_first(SPARES_DISK_IS_SICK)
    start(fleet := Fleet(rig))
    rig.kill_all(SLURM_PROCID="2")
    all_run(fleet, but=[2])
    fleet.start(2, *UP)
    all_run(fleet)
    (rig.path / how).touch()
    control = ControlClient(fleet.folder(0))
    until(lambda: getattr(control.fetch_statuses().get(2), "stuck", False), "it is silent")


SPARE_FINDS_NO_ROOM = """
import errno, os
from swapchain.cluster.host import disk_watch

def extend(file, size, usual=disk_watch.extend):
    if os.path.exists(f"full-{os.environ['SLURM_PROCID']}"):
        raise OSError(errno.ENOSPC, "No space left on device")
    usual(file, size)

disk_watch.extend = extend
"""


def test_a_spare_with_a_full_disk_holds_nobody_up_and_so_ends_with_the_others(rig):
    rig.run_first(SPARE_FINDS_NO_ROOM)
    start(fleet := Fleet(rig))
    rig.kill_all(SLURM_PROCID="2")
    all_run(fleet, but=[2])
    spare = fleet.start(2, *UP)
    all_run(fleet)
    (rig.path / "full-2").touch()
    until(lambda: read_map(fleet.folder(0)).ailing == (2,), "all know of it")
    assert not ControlClient(fleet.folder(0)).fetch_statuses()[2].stuck
    rig.do("down", fleet.folder(0), status=None)
    rig.finish(spare, None)


def test_the_sound_machines_inherit_beside_a_spare_with_a_full_disk(rig):
    rig.run_first(SPARE_FINDS_NO_ROOM)
    fleet, *_ = bring_up(rig, 5)
    rig.kill_all(SLURM_PROCID="4")
    all_run(fleet, but=[4])
    spare = fleet.start(4, *UP)
    all_run(fleet)
    (rig.path / "full-4").touch()
    until(lambda: read_map(fleet.folder(0)).ailing == (4,), "all know of it")
    rig.kill_all(SLURM_PROCID="3")
    all_run(fleet, but=[3, 4])
    rig.wait_for(lambda status: [*status["machines"].values()][4] == "running", "it is back", fleet.folder(0))
    text = " ".join(rig.do("status", fleet.folder(0)).split())
    assert "inherits no nodes while its disk is full" in text and "are refused" not in text
    rig.do("down", fleet.folder(0), status=None)
    rig.finish(spare, None)


@pytest.mark.parametrize("how", ["fails", "stalls"])
def test_a_spare_that_has_fallen_silent_ends_with_the_others(rig, how):
    rig.run_first(SPARES_DISK_IS_SICK)
    fleet, *_ = bring_up(rig, 3)
    rig.kill_all(SLURM_PROCID="2")
    all_run(fleet, but=[2])
    spare = fleet.start(2, *UP)
    all_run(fleet)
    (rig.path / how).touch()
    status = rig.wait_for(lambda s: "inherits no nodes" in str(s["warnings"]), "it is named", fleet.folder(0))
    assert [*status["machines"].values()][2] == "silent" and "stuck" not in status["waiting_for"]
    rig.do("down", fleet.folder(0), status=None)
    for rank in (0, 1):
        rig.finish(fleet.hosts[rank], None)
    rig.finish(spare, None)  # with the summary, if its disk has taken that at once


def test_a_survivors_site_answers_while_an_heir_starts_beside_it(rig):
    choose_heir(rig, 0)
    fleet, _, a, b, home, lost = bring_up(rig, 3)
    deliver_five(fleet.folder(home), a, b, "precious")
    choose_heir(rig, home, "dawdles")
    rig.kill_all(SLURM_PROCID=str(lost))
    until(lambda: has_inherited(fleet, home, home), "its host is in the takeover")
    with attach(fleet.folder(home), a) as site:
        assert site.ask(b, "precious").delivered == 5
    assert {shard.state for shard in read_map(fleet.folder(home)).shards if shard.earlier} == {"starting"}
