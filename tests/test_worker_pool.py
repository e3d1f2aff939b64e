"""A pool of workers ends in order at a Ctrl-C to the whole command, and when one worker is killed."""

import os
import signal
import subprocess
import sys

import pytest
from rigs.cluster.rig import HANG_TIMEOUT, until

_AUDIT = """
import os, signal, sys, time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from swapchain.audit.pipeline.workers import Workers

def work(auditor, seconds):
    Path(f"working-{os.getpid()}").touch()
    time.sleep(seconds)

def shutdown(self, *args, shutdown=ProcessPoolExecutor.shutdown, **kwargs):
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.setitimer(signal.ITIMER_REAL, 0.5)  # the second Ctrl-C
    shutdown(self, *args, **kwargs)

signal.signal(signal.SIGINT, signal.default_int_handler)
if at_fork := sys.argv[1] == "at a fork":
    os.register_at_fork(after_in_child=lambda: signal.raise_signal(signal.SIGINT))
else:
    ProcessPoolExecutor.shutdown = shutdown
try:
    with Workers(None, None, 2) as workers:
        list(workers._call(work, [(0 if at_fork else 1e6,)] * 2))
except KeyboardInterrupt:
    sys.exit(130)
"""


@pytest.fixture
def start(tmp_path, request):
    def start(when):
        command = [sys.executable, "-c", _AUDIT, when]
        audit = subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, start_new_session=True)
        request.addfinalizer(lambda: audit.poll() is None and os.killpg(audit.pid, signal.SIGKILL))
        return audit

    return start


def test_a_second_ctrl_c_ends_an_audit_and_its_busy_workers(start, tmp_path):
    audit = start("while they work")
    until(lambda: len([*tmp_path.glob("working-*")]) == 2, "both work")
    os.killpg(audit.pid, signal.SIGINT)
    assert (audit.communicate(timeout=HANG_TIMEOUT)[1], audit.returncode) == (b"", 130)


def test_ctrl_c_does_not_reach_a_worker_that_is_just_starting(start):
    audit = start("at a fork")
    assert (audit.communicate(timeout=HANG_TIMEOUT)[1], audit.returncode) == (b"", 0)


_KILLED = """
import os, signal, sys, threading, time
from concurrent.futures import BrokenExecutor
from multiprocessing.connection import Connection
from swapchain.worker_pool import WorkerPool

def die():
    os.kill(os.getpid(), signal.SIGKILL)

def send_half(self, data, send=Connection._send):
    if len(data) > 1 << 20:
        send(self, data[: 1 << 19])
        die()
    send(self, data)

def work(moment):
    if moment == "busy":
        die()
    if moment == "sending":
        Connection._send = send_half
        return bytes(4 << 20)
    if moment == "idle":
        threading.Timer(0.2, die).start()
    return os.getpid()

signal.signal(signal.SIGTERM, signal.SIG_IGN)  # as under `run`
try:
    with WorkerPool(3, "fork") as pool:
        pool.submit(work, sys.argv[1]).result()
        while True:
            pool.submit(work, "").result()
            time.sleep(0.05)
except BrokenExecutor:
    sys.exit(3)
"""


_STOPPED = """
import signal
from swapchain.worker_pool import WorkerPool

with WorkerPool(2, "fork") as pool:
    pool.submit(signal.raise_signal, signal.SIGSTOP).result()
"""


def test_a_worker_that_somebody_has_stopped_is_continued():
    subprocess.run([sys.executable, "-c", _STOPPED], check=True, timeout=HANG_TIMEOUT)


@pytest.mark.parametrize("moment", ["busy", "sending", "idle"])
def test_a_pool_ends_with_an_error_if_a_worker_is_killed_while(moment):
    assert subprocess.run([sys.executable, "-c", _KILLED, moment], timeout=HANG_TIMEOUT).returncode == 3
