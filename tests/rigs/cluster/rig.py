"""Drives the real command, with real processes, as a user would."""

import glob
import json
import os
import secrets
import signal
import socket
import stat
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from rigs.patches import write_patch

from swapchain.cluster.control.client import ControlClient
from swapchain.formats.folder import RunFolder

SWAPCHAIN = [sys.executable, "-c", "from swapchain.cli.main import main; main()"]
FOREVER = ["--set", "duration_ms=1e7", "--set", "fault=[]"]  # the demo, asking until it is taken down
# Its kills let a write that is under way reach the disk.
AMNESIA = ["amnesia", "--set", "fault.0.write_survives=true", "--set", "fault.8.write_survives=true"]
HANG_TIMEOUT = 240  # wall seconds: only a hang gets there, however busy the machine
EAGER_ROUNDS = "import swapchain.audit.schedule as schedule; schedule._ROUND_EVERY = schedule._REST = 0.1"
# A drain otherwise continues it after some wall seconds.
NEVER_CONTINUE_A_STOPPED_NODE = """
from swapchain.cluster.shard.faults import real_faults

real_faults._DRAIN_WAITS_FOR_STOP *= float("inf")
"""
# For a test that picks on a shard's holders. Otherwise a sync that takes a second moves the copies to other machines.
HOLDERS_STAY_UNTIL_LOST = """
from swapchain.cluster.copies import owner

owner._PATIENCE = owner._MOST_PATIENCE = 1000 * owner._PATIENCE
"""
_HOLD = """
from contextlib import suppress
from time import monotonic
from swapchain.cluster.clock.timekeeper import Timekeeper

def held_step(self, stop, speed, step=Timekeeper.step):
    with suppress(FileNotFoundError), open({file!r}) as file:
        time_ms, since = map(float, file.read().split())
        stop = min(stop, int(1000 * (time_ms + monotonic() - since)))
    return step(self, stop, speed)

Timekeeper.step = held_step
"""


def until(condition, what):
    deadline = time.monotonic() + HANG_TIMEOUT
    while not (result := condition()):
        assert time.monotonic() < deadline, f"waited in vain until {what}"
        time.sleep(0.1)
    return result


def reserve_subnet():
    """A socket that keeps other rigs out of its random loopback subnet until it is closed. None if one is there."""
    with suppress(OSError):
        return socket.create_server((f"127.{1 + secrets.randbelow(128)}.{secrets.randbelow(256)}.1", 7399))


class Rig:
    """All that it starts carries a tag in its environment, by which leftovers are found."""

    def __init__(self, path):
        self.path = path
        self.out = path / "out"
        self.tag = secrets.token_hex(8)
        self.environment = os.environ | {"SWAPCHAIN_TEST_RIG": self.tag}
        self._started = []
        self._first = []
        self._subnet = None
        self._made_at = time.monotonic()

    def start(self, *arguments, **environment):
        process = subprocess.Popen(
            [*SWAPCHAIN, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
            env=self.environment | environment, cwd=self.path,
        )  # fmt: skip
        self._started.append(process)
        return process

    def run_first(self, code):
        """Every Python that is started from now on runs this code first."""
        if code not in self._first:
            self._first.append(code)
            write_patch(self.path, "\n".join(self._first))
        paths = filter(None, [str(self.path), os.environ.get("PYTHONPATH")])
        self.environment["PYTHONPATH"] = os.pathsep.join(paths)

    def hold_at(self, time_ms):
        """Until `release`, no run ends before the test has acted. The first call must come before the run starts.

        From this time on, a run gets only a millisecond further for each wall second, so checkpoints still come.
        """
        self.run_first(_HOLD.format(file=str(self.path / "hold")))
        (self.path / "hold.new").write_text(f"{time_ms} {time.monotonic()}")
        (self.path / "hold.new").replace(self.path / "hold")

    def release(self):
        (self.path / "hold").unlink(missing_ok=True)

    def finish(self, process, status=0):
        text = process.communicate(timeout=HANG_TIMEOUT)[0]
        assert status is None or process.returncode == status, text
        return text

    def do(self, *arguments, status=0):
        return self.finish(self.start(*arguments), status)

    def write_hosts(self, count):
        """Loopback addresses that no other rig has, so that all can use the default port."""
        self._subnet = self._subnet or until(reserve_subnet, "a subnet is free")
        prefix = self._subnet.getsockname()[0].rpartition(".")[0]
        addresses = [f"{prefix}.{n + 1}" for n in range(count)]
        (self.path / "hosts").write_text("".join(f"{address}\n" for address in addresses))
        return addresses

    def status(self, folder=None):
        process = self.start("status", folder or self.out, "--json")
        text = self.finish(process, None)
        return None if process.returncode else json.loads(text)

    def wait_for(self, condition, what, folder=None):
        return until(lambda: (status := self.status(folder)) and condition(status) and status, what)

    def deliver(self, count=20, folder=None):
        """Wait until so many more requests have been delivered."""
        before = self.wait_for(lambda status: True, "a host answers", folder)["delivered_since_start"]
        return self.wait_for(
            lambda status: status["delivered_since_start"] >= before + count, "more are delivered", folder
        )

    def first_delivery(self):
        """Wait for it, and return that machine's pids by node. A short run could end before `status` had started."""
        until(lambda: (self.out / "cluster.json").exists() and (self.out / "key").exists(), "a host is there")
        control, nodes = ControlClient(self.out), RunFolder(self.out).scenario().nodes
        status, *_ = until(
            lambda: [s for s in control.fetch_statuses(True).values() if s.delivered], "one is delivered"
        )
        return {nodes[node].name: pid for node, pid in status.pids.items()}

    def expect_speed(self, speed):
        """A busy machine may fall behind the pace for a while, but it comes back to it."""
        self.wait_for(lambda status: abs(status["speed"] / speed - 1) <= 0.01, f"the speed is {speed}")

    def assert_measured_speed(self, given):
        """It is never above the given one, and below it only by wall time that did pass. See also test_pace.py."""
        opened, closed = self.summary()["window_ms"]
        least = (closed - opened) / 1000 / (time.monotonic() - self._made_at)
        assert 0 < least <= self.summary()["speed"] <= 1.01 * given

    def summary(self, folder=None):
        return json.loads(((folder or self.out) / "summary.json").read_text())

    def processes(self, **environment):
        wanted = [f"{k}={v}".encode() for k, v in (environment | {"SWAPCHAIN_TEST_RIG": self.tag}).items()]
        found = []
        for pid in filter(str.isdecimal, os.listdir("/proc")):
            with suppress(OSError):  # it may exit at any moment
                if set(wanted) <= set(Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")):
                    found.append(int(pid))
        return found

    def children_of(self, parent):
        found = []
        for pid in self.processes():
            with suppress(OSError):
                found += [pid] * (parent_of(pid) == parent)
        return found

    def signal_all(self, number, **environment):
        """SIGSTOP also reaches a child that is forked meanwhile."""
        done = set()
        while pids := set(self.processes(**environment)) - done:
            for pid in sorted(pids, key=birth_of):  # parents first, also where the ids have wrapped round
                with suppress(ProcessLookupError):
                    os.kill(pid, number)
            if number != signal.SIGSTOP:
                break
            done |= pids
            await_stop(pids)

    def kill_all(self, **environment):
        """A process loses its environment before its locks and ports, which a thread in a slow sync keeps open."""
        self.signal_all(signal.SIGSTOP, **environment)  # so that none sees another die
        dying = [birth_of(pid) for pid in self.processes(**environment)]
        until(
            lambda: self.signal_all(signal.SIGKILL, **environment) or not self.processes(**environment),
            "all die",
        )
        until(lambda: all(map(has_ended, dying)), "their last threads have ended")

    def expect_no_processes(self):
        until(lambda: not self.processes(), "every process has ended")

    def dismantle(self):
        """What nobody has read of the processes' output is printed, so that a test that fails shows it."""
        self.kill_all()
        for process in self._started:
            process.wait()
            if not process.stdout.closed:
                os.set_blocking(process.stdout.fileno(), False)
                unread = (process.stdout.buffer.read() or b"").decode(errors="replace")
                print(f"Process {process.pid} ended with {process.returncode}:\n{unread[-3000:]}")
            process.stdout.close()
        if self._subnet:
            self._subnet.close()


def is_dropped(trace):
    """Whether the audit has freed its start. A new trace begins with zeros too, but has no record after them."""
    return any(trace.read_bytes()[4096:]) and trace.read_bytes()[:4096] == bytes(4096)


def any_file(folder, pattern):
    """Unlike `Path.glob`, this does not fail if the cluster deletes a folder meanwhile."""
    return bool(glob.glob(pattern, root_dir=folder))


def some_are_dropped(folder):
    return any(map(is_dropped, folder.glob("traces/*.trace")))


def parent_of(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def birth_of(pid):
    with suppress(OSError):
        return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]), pid
    return 0, pid


def await_stop(pids):
    """The other threads go on until one has taken the signal, which may be after its sync.

    One that waits in `vfork` for a stopped child never takes it, so the wait has an end.
    """

    def runs(pid):
        with suppress(OSError):
            return any(state_of(thread) not in "TZX" for thread in os.listdir(f"/proc/{pid}/task"))

    deadline = time.monotonic() + 10
    while (pids := list(filter(runs, pids))) and time.monotonic() < deadline:
        for pid in pids:  # its parent may have continued it
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)
        time.sleep(0.01)


def has_ended(birth):
    """Its parent may not have reaped it yet."""
    with suppress(OSError):
        if birth_of(pid := birth[1]) == birth:
            return state_of(pid) == "Z" and len(os.listdir(f"/proc/{pid}/task")) == 1
    return True


def open_files(pid):
    with suppress(OSError):  # it may close one, or exit, at any moment
        return [link.readlink() for link in Path(f"/proc/{pid}/fd").iterdir()]
    return []


def is_worker(pid):
    """A child that is no fork server has its pipe to the host as its standard input."""
    with suppress(OSError):
        return os.readlink(f"/proc/{pid}/fd/0").startswith("socket:")


def appender_of(rig):
    """The process that has a lap of the write log open for writing only."""

    def find():
        for pid in rig.processes():
            with suppress(OSError):
                for link in Path(f"/proc/{pid}/fd").iterdir():
                    if link.readlink().name.startswith("log-") and not link.lstat().st_mode & stat.S_IRUSR:
                        return pid

    return until(find, "the appender has begun a lap")


def state_of(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]


def assert_clean(summary):
    assert not any(summary["violations"].values()), summary["findings"]
    assert summary["unchecked"] == []
    assert summary["delivered"] > 0
    assert summary["unsettled"] == 0
