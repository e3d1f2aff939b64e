"""The hosts start again in a takeover. Nothing that has changed meanwhile ends them, or loses a ledger."""

import os
import subprocess
from contextlib import suppress

import pytest
from cluster.rig import SWAPCHAIN, until
from cluster.test_io_errors import _FAIL, ALL
from cluster.test_machines import Fleet, deliver_five, lose, pairs_of
from cluster.test_takeover import UP, all_run, attach, bring_up

from swapchain.client import connect
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.control.reservations import Reservations
from swapchain.cluster.control.takeovers import Takeovers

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
        if "SWAPCHAIN_HANDOVER" in open("/proc/self/environ").read():
            open("met", "w").close()
        raise OSError(errno.ENOSPC, "No space left on device")
    usual(file, size)

space.extend = extend
"""
DISK_FAILS = """
import errno, os

def failing(name, usual):
    def call(*arguments):
        if os.environ.get("SLURM_PROCID") == "1" and os.path.exists(f"fail-{name}"):
            if "SWAPCHAIN_HANDOVER" in open("/proc/self/environ").read():
                open("met", "w").close()
                raise OSError(errno.EIO, "Input/output error")
        return usual(*arguments)
    return call

for name in ("fsync", "pwrite", "posix_fallocate"):
    setattr(os, name, failing(name, getattr(os, name)))
"""
TOLD_TO_STOP_IN_THE_TAKEOVER = """
import os, signal, time
from swapchain.cluster.host.takeover import TakeoverService

def take_up(self, takeovers, usual=TakeoverService._take_up):
    while self._config.rank == 1 and not self._membership.state.leaving:
        os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(0.1)
    usual(self, takeovers)

TakeoverService._take_up = take_up
"""
DISK_HANGS_IN_THE_START = """
import os, threading
from swapchain.cluster.host import ailing, main

def open_and_hang(self, usual=main.Host._open):
    usual(self)
    if self._config.handover and os.path.exists(f"hangs-{self._config.rank}"):
        ailing.TemporaryFile = self._write_log.recover = lambda **_: threading.Event().wait()
        if open(f"hangs-{self._config.rank}").read() == "opening":
            threading.Event().wait()

main.Host._open = open_and_hang
"""
DISK_HANGS_AT_THE_END = """
import threading
from swapchain.cluster.host import ailing, main

def close_disks(self, usual=main.Host._close_disks):
    if self._config.rank == int(open("hangs").read()):
        ailing.TemporaryFile = lambda **_: threading.Event().wait()
        threading.Event().wait()
    usual(self)

main.Host._close_disks = close_disks
"""
SPARES_DISK_IS_SICK = """
import errno, os, threading
from swapchain.cluster.host import ailing

def temporary_file(usual=ailing.TemporaryFile, **options):
    if os.environ.get("SLURM_PROCID") == "2" and os.path.exists("fails"):
        raise OSError(errno.EIO, "Input/output error")
    if os.environ.get("SLURM_PROCID") == "2" and os.path.exists("hangs"):
        threading.Event().wait()
    return usual(**options)

def fsync(file, usual=os.fsync):
    if os.environ.get("SLURM_PROCID") == "2" and os.path.exists("stalls"):
        threading.Event().wait()
    usual(file)

ailing.TemporaryFile, os.fsync = temporary_file, fsync
"""
DIES_IN_THE_TAKEOVER = """
import os
from swapchain.cluster.host import takeover

def hand_over(config, usual=takeover.hand_over):
    if os.path.exists(f"dies-{config.rank}"):
        os._exit(9)
    usual(config)

takeover.hand_over = hand_over
"""
# Every lost node goes to one machine.
ONE_HEIR = """
from swapchain.cluster import host_context

def inherit(network, placement, takeover, cores):
    return [int(open("heir").read()) if rank in takeover.lost else rank for rank in placement]

host_context.inherit = inherit
"""


def start(fleet, *options):
    for rank in range(3):
        fleet.start(rank, *UP, *options)
    all_run(fleet)
    fleet.rig.deliver(50, fleet.folder(0))


def goes_on_without_the_last(fleet):
    def all_are_up():
        assert [fleet.hosts[rank].poll() for rank in (0, 1)] == [None, None]
        status = fleet.rig.status(fleet.folder(0))
        return (
            status and [node["state"] for node in status["nodes"].values()] == ["up"] * status["nodes_in_all"]
        )

    until(all_are_up, "the others have taken over")
    fleet.rig.deliver(20, fleet.folder(0))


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


def test_a_survivor_waits_for_room_on_its_disk(rig):
    rig.run_first(DISK_IS_FULL)
    start(fleet := Fleet(rig))
    (rig.path / "full").touch()
    rig.kill_all(SLURM_PROCID="2")
    until((rig.path / "met").exists, "it starts again on the full disk")
    (rig.path / "full").unlink()
    goes_on_without_the_last(fleet)


@pytest.mark.parametrize("call", ["fsync", "pwrite", "posix_fallocate"])
def test_a_survivor_waits_for_a_disk_that_fails_as_it_starts_again(rig, call):
    rig.run_first(DISK_FAILS)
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


def test_a_host_that_is_told_to_stop_just_before_a_takeover_does_not_start_again(rig):
    rig.run_first(TOLD_TO_STOP_IN_THE_TAKEOVER)
    start(fleet := Fleet(rig))
    rig.kill_all(SLURM_PROCID="2")
    assert "told to stop" in rig.finish(fleet.hosts[1], status=3)


@pytest.mark.parametrize("step", ["opening", "joining"])
def test_a_survivor_whose_disk_hangs_as_it_starts_again_holds_up_no_other(rig, step):
    rig.run_first(DISK_HANGS_IN_THE_START)
    fleet, _, a, b, lost, _ = bring_up(rig, 5)
    deliver_five(fleet.folder(lost), a, b, "so that it has a mirror")
    holder = Reservations(fleet.folder(lost), 5).by_rank[lost].mirror
    hung, *others = (rank for rank in range(5) if rank not in (lost, holder))
    (rig.path / f"hangs-{hung}").write_text(step)
    rig.kill_all(SLURM_PROCID=str(lost))
    until(lambda: all(Takeovers(fleet.folder(rank)).past for rank in others), "the takeover is decided")
    control = ControlClient(fleet.folder(holder))

    def the_others_run():
        statuses = control.fetch_statuses(False)
        return all(
            r in statuses and (statuses[r].takeovers, statuses[r].phase) == (1, "running") for r in others
        )

    until(the_others_run, "the others run")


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
    rig.run_first(DIES_IN_THE_TAKEOVER)
    rig.run_first(ONE_HEIR)
    fleet, _, a, b, lost, _ = bring_up(rig, 5)
    told = deliver_five(fleet.folder(lost), a, b, "precious")
    holder = Reservations(fleet.folder(lost), 5).by_rank[lost].mirror
    heir, witness = [rank for rank in range(5) if rank not in (lost, holder)][:2]
    (rig.path / "heir").write_text(str(heir))
    (rig.path / f"dies-{heir}").touch()

    def runs(rank):
        phases = lambda status: list(status["machines"].values())  # noqa: E731
        rig.wait_for(lambda status: phases(status)[rank] == "running", "it runs", fleet.folder(witness))

    lose(fleet, lost, "empty", None)
    until(lambda: fleet.hosts[heir].poll() and Takeovers(fleet.folder(witness)).past, "the heir has died")
    fleet.start(lost, *UP)
    runs(lost)
    runs(holder)
    lose(fleet, holder, "empty", None)
    fleet.start(holder, *UP)
    runs(holder)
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


SPARES_DISK_IS_FULL = """
import os
from swapchain.cluster.host import ailing

def in_trouble():
    if full := os.environ.get("SLURM_PROCID") == "2" and os.path.exists("full"):
        open("looks", "a").write(".")
    return full

ailing.in_trouble, ailing._LASTING = in_trouble, 0.1
"""


def test_a_spare_with_a_full_disk_holds_nobody_up_and_so_ends_with_the_others(rig):
    rig.run_first(SPARES_DISK_IS_FULL)
    start(fleet := Fleet(rig))
    rig.kill_all(SLURM_PROCID="2")
    all_run(fleet, but=[2])
    spare = fleet.start(2, *UP)
    all_run(fleet)
    for name in ("looks", "full"):
        (rig.path / name).touch()
    until(lambda: (rig.path / "looks").stat().st_size > 5, "its disk has been full for a while")
    assert not ControlClient(fleet.folder(0)).fetch_statuses()[2].stuck
    rig.do("down", fleet.folder(0), status=None)
    rig.finish(spare, None)


SPARE_FINDS_NO_ROOM = """
import os
from swapchain.cluster.host import ailing, takeover
from swapchain.files import space

def has_room(folder, usual=space.has_room):
    return not os.path.exists(f"full-{os.environ['SLURM_PROCID']}") and usual(folder)

def lost_and_absent(present, *rest, usual=takeover.lost_and_absent):
    if any(state.ailing for state in present.values()):
        open(f"known-to-{os.environ['SLURM_PROCID']}", "w").close()
    return usual(present, *rest)

space.has_room, takeover.lost_and_absent, ailing._LASTING = has_room, lost_and_absent, 1e9
"""


def test_the_sound_machines_inherit_beside_a_spare_with_a_full_disk(rig):
    rig.run_first(SPARE_FINDS_NO_ROOM)
    fleet, *_ = bring_up(rig, 5)
    rig.kill_all(SLURM_PROCID="4")
    all_run(fleet, but=[4])
    spare = fleet.start(4, *UP)
    all_run(fleet)
    (rig.path / "full-4").touch()
    until(lambda: all((rig.path / f"known-to-{rank}").exists() for rank in range(4)), "all know of it")
    holders = [reservation.mirror for reservation in Reservations(fleet.folder(0), 5).by_rank]
    lost = next(rank for rank in (1, 2, 3) if holders[rank] != 4)
    rig.kill_all(SLURM_PROCID=str(lost))
    all_run(fleet, but=[lost, 4])
    rig.wait_for(lambda status: [*status["machines"].values()][4] == "running", "it is back", fleet.folder(0))
    text = " ".join(rig.do("status", fleet.folder(0)).split())
    assert "inherits no nodes while its disk is full" in text and "are refused" not in text
    rig.do("down", fleet.folder(0), status=None)
    rig.finish(spare, None)


SPARE_IS_SOON_GONE = """
import os
from swapchain.cluster.control.heartbeat import Membership
from swapchain.cluster.host import ailing, audit_coordinator

def silent_for(self, seconds, usual=Membership.silent_for):
    if {"fails", "stalls"} & {*os.listdir()} and 2 not in self.heard_within(audit_coordinator._GONE):
        open(f"gone-for-{self._rank}", "w").close()
    return usual(self, seconds)

Membership.silent_for, ailing._LASTING, audit_coordinator._GONE = silent_for, 0.1, 5.0
audit_coordinator._TELL_THE_SILENT = 240.0
"""


@pytest.mark.parametrize("how", ["fails", "stalls"])
def test_a_spare_that_has_fallen_silent_ends_with_the_others(rig, how):
    rig.run_first(SPARES_DISK_IS_SICK + SPARE_IS_SOON_GONE)
    fleet, *_ = bring_up(rig, 3)
    rig.kill_all(SLURM_PROCID="2")
    all_run(fleet, but=[2])
    spare = fleet.start(2, *UP)
    all_run(fleet)
    (rig.path / how).touch()
    until(lambda: all((rig.path / f"gone-for-{rank}").exists() for rank in (0, 1)), "it counts as gone")
    status = rig.wait_for(lambda s: "inherits no nodes" in str(s["warnings"]), "it is named", fleet.folder(0))
    assert [*status["machines"].values()][2] == "silent" and "stuck" not in status["waiting_for"]
    rig.do("down", fleet.folder(0), status=None)
    for rank in (0, 1):
        rig.finish(fleet.hosts[rank], None)
    rig.finish(spare, None)  # with the summary, if its disk has taken that at once


NEVER_DONE_STARTING_AGAIN = """
import os, threading
from swapchain.cluster.host import takeover

def hand_over(config, usual=takeover.hand_over):
    if os.path.exists("held"):
        open(f"starts-again-{config.rank}", "w").close()
        threading.Event().wait()
    usual(config)

takeover.hand_over = hand_over
"""


@pytest.mark.xfail(
    reason="every host ends its nodes before it starts again", strict=True, raises=AssertionError
)
def test_a_survivors_site_answers_while_the_hosts_take_over(rig):
    rig.run_first(NEVER_DONE_STARTING_AGAIN)
    fleet, _, a, b, home, lost = bring_up(rig, 3)
    deliver_five(fleet.folder(home), a, b, "precious")
    (rig.path / "held").touch()
    rig.kill_all(SLURM_PROCID=str(lost))
    until((rig.path / f"starts-again-{home}").exists, "its host is in the takeover")
    delivered = None
    with suppress(OSError), connect(fleet.folder(home), a, timeout_s=3, reconnect_s=3) as site:
        delivered = site.ask(b, "precious").delivered
    assert delivered == 5
