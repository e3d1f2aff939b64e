"""Councils of real processes, with real sockets and files."""

import errno
import resource
import shutil
import signal
import socket
import time
from contextlib import ExitStack

import psutil
import pytest
from rigs.cluster.rig import HANG_TIMEOUT, until
from rigs.council.processes import PORT, Hosts
from rigs.council.roll_call import roll_call

from swapchain.cluster.council.store import FILES, read_state
from swapchain.cluster.net import rpc
from swapchain.cluster.net.strangers import most_strangers


@pytest.fixture
def council(tmp_path):
    made = []

    def make(count, start=True, name="council"):
        (tmp_path / name).mkdir()
        made.append(hosts := Hosts(tmp_path / name, count))
        if start:
            hosts.start(*hosts.ranks)
            hosts.until(serves=True, away=[])
            until(
                lambda: sum(shown["sure"] for shown in hosts.shown.values()) == min(count, 5),
                "the voters were sure",
            )
        return hosts

    yield make
    errors = [hosts.errors(rank) for hosts in made for rank in hosts.processes]
    for hosts in made:
        hosts.kill(*hosts.processes)
        hosts.rig.dismantle()
    assert not any(errors), errors


@pytest.mark.parametrize("count", [1, 2, 6])
def test_every_decision_outlasts_the_killing_of_all_hosts(council, count):
    hosts = council(count)
    granted, history = hosts.wish(count - 1), hosts.shown[0]["history"]
    hosts.kill(*hosts.ranks)
    hosts.start(*hosts.ranks)
    hosts.until(serves=True, granted=granted, history=history)
    hosts.wish(0)


def test_five_hosts_lose_two_and_then_a_third_and_take_empty_ones_in_their_places(council):
    hosts = council(5)
    leader = hosts.leader()
    first, second, third, *left = sorted(hosts.ranks, key=lambda rank: rank != leader)
    hosts.wish(first)
    hosts.kill(first, second)
    hosts.until(serves=True, away=sorted([first, second]))
    until(lambda: sorted(hosts.shown[third]["voters"]) == sorted([third, *left]), "the lost had no seats")
    granted = hosts.wish(third)
    until(lambda: all(len(hosts.shown[rank]["voters"]) == 3 for rank in left), "all knew of that")
    hosts.wish(left[0])
    hosts.kill(third)
    hosts.until(serves=True, away=sorted([first, second, third]))
    for rank in first, second, third:
        shutil.rmtree(hosts.folder(rank))
        hosts.start(rank)
    hosts.until(serves=True, away=[])
    until(lambda: len(hosts.shown[first]["voters"]) == 5, "all had seats")
    assert hosts.wish(left[0]).items() >= {(str(first), 1), (str(third), granted[str(third)])}


def test_a_paused_leader_is_replaced_and_follows_when_it_wakes(council):
    hosts = council(3)
    leader = hosts.leader()
    others = [rank for rank in hosts.ranks if rank != leader]
    hosts.processes[leader].send_signal(signal.SIGSTOP)
    hosts.until(others, serves=True, away=[leader])
    granted = hosts.wish(others[0], ranks=others)
    hosts.processes[leader].send_signal(signal.SIGCONT)
    hosts.until(serves=True, away=[], granted=granted)


@pytest.mark.parametrize("spoil", ["old", "damaged"])
def test_a_host_with_a_spoilt_folder_catches_up_after_a_power_cut(council, spoil):
    hosts = council(3)
    shutil.copytree(hosts.folder(0), hosts.path / "backup")
    granted = hosts.wish(0)
    hosts.kill(*hosts.ranks)
    for name in FILES:
        old = (hosts.path / "backup" / name).read_bytes()
        (hosts.folder(0) / name).write_bytes(old if spoil == "old" else old[:40] + bytes(100) + old[140:])
    hosts.start(*hosts.ranks)
    hosts.until(serves=True, granted=granted)


def test_a_host_that_is_ahead_of_its_council_says_so_and_stops(council):
    hosts = council(6)
    hosts.kill(*hosts.ranks)
    voters = hosts.shown[0]["voters"]
    (ahead,) = set(hosts.ranks) - set(voters)
    for rank in voters:
        shutil.copytree(hosts.folder(rank), hosts.path / f"backup-{rank}")
    hosts.start(*hosts.ranks)
    hosts.until(serves=True, away=[])
    hosts.wish(ahead)
    until(lambda: read_state(roll_call(6), hosts.folder(ahead)).granted, "it had saved that")
    hosts.kill(*hosts.ranks)
    for rank in voters:
        shutil.copytree(hosts.path / f"backup-{rank}", hosts.folder(rank), dirs_exist_ok=True)
    hosts.start(*hosts.ranks)
    assert hosts.processes[ahead].wait(HANG_TIMEOUT) == 1
    assert f"host-{ahead}: has decisions that the other machines lack" in hosts.errors(ahead)
    assert not hosts.shown[ahead].get("current")
    hosts.kill(ahead)


def test_a_host_whose_disk_takes_no_write_follows_but_gives_up_its_seat(council):
    hosts = council(3)
    leader = hosts.leader()
    pid = hosts.processes[leader].pid
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (50, limits[1]))
    hosts.wish(leader)
    hosts.until([leader], disk_error=errno.EFBIG)
    hosts.until(serves=True, voters=[rank for rank in hosts.ranks if rank != leader])
    granted = hosts.wish(leader)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    until(lambda: leader in hosts.shown[leader]["voters"], "it had a seat again")
    hosts.until(disk_error=None)
    # The save that works first is the one that had failed. What came since is in the next.
    wanted = {leader: granted[str(leader)]}
    until(lambda: read_state(roll_call(3), hosts.folder(leader)).granted == wanted, "it had saved that")


def test_a_state_of_some_megabytes_reaches_a_host_that_comes_empty(council):
    hosts = council(3)
    hosts.kill(2)
    shutil.rmtree(hosts.folder(2))
    hosts.wish(0, ballast=5 << 20)
    hosts.kill(0, 1)  # so that they have only a snapshot to send
    hosts.start(*hosts.ranks)
    hosts.until(serves=True, ballast=5 << 20)


def test_a_host_with_another_key_or_another_run_s_folder_is_named_and_left_out(council):
    hosts, other = council(3), council(3, name="other")
    other.kill(*other.ranks)
    hosts.kill(2)
    hosts.start(2, key="another")
    hosts.until([2], strangers={"0": "it has another key", "1": "it has another key"}, current=False)
    hosts.kill(2)
    shutil.copytree(other.folder(2), hosts.folder(2), dirs_exist_ok=True)
    hosts.start(2)
    hosts.until([0, 1], strangers={"2": "its folder is of another run"}, away=[2], serves=True)
    hosts.wish(0, ranks=[0, 1])
    hosts.until([2], strangers=dict.fromkeys("01", "its folder is of another run"), current=False, granted={})


def test_a_host_keeps_a_connection_to_each_voter_and_to_no_other(council):
    hosts = council(7)
    process = psutil.Process(hosts.processes[max(set(hosts.ranks) - set(hosts.shown[0]["voters"]))].pid)

    def connections():
        return {
            (each.laddr, each.raddr) for each in process.net_connections() if each.status == "ESTABLISHED"
        }

    def is_steady():
        before = connections()
        time.sleep(4)  # longer than a silent one is kept
        return len(before) == 5 and connections() == before

    until(is_steady, "it had five that lasted")


def test_the_port_also_serves_other_calls_and_silent_callers_lock_nobody_out(council):
    hosts = council(2)
    address = hosts.addresses[0], PORT
    assert rpc.ask(address, hosts.key.encode(), "hello", str, HANG_TIMEOUT) == "HELLO"
    hosts.kill(1)
    with ExitStack() as stack:
        callers = []
        for _ in range(most_strangers() + 5):
            callers.append(stack.enter_context(socket.create_connection(address, HANG_TIMEOUT)))
            callers[-1].sendall(b"C")
        hosts.start(1)
        hosts.wish(1)
        assert callers[0].recv(1) == b""
