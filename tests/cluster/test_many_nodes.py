"""What a machine with thousands of nodes depends on, tried with a few."""

import os
import signal
import socket
import subprocess
import sys
from contextlib import closing

import pytest
from rigs.cluster.rig import FOREVER, HANG_TIMEOUT, assert_clean, parent_of, until
from rigs.patches import write_patch

from swapchain.cluster.net.inboxes import make_inbox
from swapchain.formats.records import SEAL, SIZE
from swapchain.storage.last_write import LastWrite
from swapchain.storage.store import NO_WRITE, Store

HAND_OVER_FILES = """
import os
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.cluster.control.child_messages import Done, MoveWrites

def work(pipe, files):
    pipe.receive()
    pipe.send(Done(" ".join(str(os.eventfd_read(file)) for file in files).encode()))

server = ForkServer(work)
for count in (0, 249, 250, 600):
    child = server.spawn(MoveWrites(), files := [os.eventfd(n + 1) for n in range(count)])
    assert child.answer("it").split() == [b"%d" % (n + 1) for n in range(count)]
    list(map(os.close, files))
server.close()
"""


def test_a_child_gets_all_its_files_in_order():
    assert subprocess.run([sys.executable, "-c", HAND_OVER_FILES], timeout=HANG_TIMEOUT).returncode == 0


def test_an_inbox_takes_many_datagrams_but_none_from_another_socket():
    with (
        socket.socket(fileno=make_inbox()) as inbox,
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as other,
    ):
        with pytest.raises(PermissionError):
            other.sendto(b"x", inbox.getsockname())
        for number in range(100):
            inbox.send(bytes([number]))
        assert [inbox.recv(9)[0] for _ in range(100)] == list(range(100))


def test_nodes_from_several_fork_servers_become_the_hosts(rig):
    write_patch(
        rig.path,
        "from swapchain.cluster.control import fork_server\n"
        "fork_server._FORKS_A_SERVER = 2\nfork_server.usable_cores = lambda: 3\n",
    )
    rig.finish(rig.start("up", "--out", rig.out, *FOREVER, PYTHONPATH=str(rig.path)))
    pids = {name: node["pid"] for name, node in rig.deliver()["nodes"].items()}
    (host,) = set(map(parent_of, pids.values()))
    os.kill(pids["n1"], signal.SIGSTOP)
    rig.wait_for(lambda status: status["nodes"]["n1"]["state"] == "paused", "the stop is noticed")
    os.kill(pids["n1"], signal.SIGCONT)
    os.kill(pids["n3"], signal.SIGKILL)
    again = until(
        lambda: (pid := rig.status()["nodes"]["n3"]["pid"]) != pids["n3"] and pid, "it is restarted"
    )
    assert parent_of(parent_of(again)) == host
    rig.deliver()
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    rig.expect_no_processes()


SHARED_CLOSING = """
import os
from swapchain.cluster.shard.children import closing_traces

def add_sums(trace, usual=closing_traces.add_sums, host=os.getpid()):
    print(os.getpid() == host, file=open("closers", "a"))
    if os.getpid() != host and trace.stem == "1":
        os._exit(1)
    usual(trace)

closing_traces._TRACES_A_PROCESS, closing_traces.add_sums = 3, add_sums
"""


def test_each_trace_gets_one_seal_though_a_process_that_closes_them_dies(rig):
    rig.run_first(SHARED_CLOSING)
    rig.do("run", "line8", "--set", "duration_ms=300", "--set", "warmup_ms=0", "--out", rig.out)
    assert_clean(rig.summary())
    assert {*(rig.path / "closers").read_text().split()} == {"True", "False"}
    assert {file.read_bytes()[SIZE - 1 :: SIZE].count(SEAL) for file in rig.out.glob("traces/*.trace")} == {1}


SHARED_MOVING = """
import os
from swapchain.cluster.writes import crew
from swapchain.storage import write_log

def move(disk, writes, pack=True, usual=write_log.move, host=os.getpid()):
    if not pack:
        print("host" if os.getpid() == host else "child", file=open("movers", "a"))
        if os.getpid() != host and disk.stem == "0":
            {mishap}
    return usual(disk, writes, pack)

crew._SITES_A_PROCESS, crew.usable_cores, write_log.move = 1, lambda: 2, move
"""


@pytest.mark.parametrize("mishap", ["pass", "os._exit(1)", "raise OSError(28, 'full')"])
def test_the_log_is_deleted_only_once_children_or_the_host_have_moved_every_write(rig, mishap):
    rig.run_first(SHARED_MOVING.format(mishap=mishap))
    rig.do("run", "line8", "--set", "duration_ms=300", "--set", "warmup_ms=0", "--out", rig.out)
    assert_clean(rig.summary())
    assert {*(rig.path / "movers").read_text().split()} == (
        {"child"} if mishap == "pass" else {"child", "host"}
    )
    assert not list(rig.out.glob("disks/log-*"))
    for site in rig.out.glob("disks/*.db"):
        with closing(Store(site, read_only=True)) as store:
            assert store.last() == LastWrite(site).read() != NO_WRITE
