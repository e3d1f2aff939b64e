"""Latency and CPU time of the write log: `python benchmarks/writes.py FOLDER WRITES_PER_SECOND`.

120 processes each write a few hundred bytes, wait until that is durable, and sleep until their next write is due.
FOLDER must be on the disk that is to be measured.
"""

import os
import signal
import statistics
import sys
import time
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import msgpack

from swapchain.cluster.node.disk import RealDisk
from swapchain.cluster.writes.appender import Appender
from swapchain.cluster.writes.mover import move_laps
from swapchain.cluster.writes.slots import Slots
from swapchain.formats.entries import Delivered, Frame
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log

SITES, SECONDS, LAP = 120, 3, 30 << 20
PAIR = Delivered(2**50, 2**40, 1, 2, 0.9, (0, 0), (0, 0))
FRAMES = msgpack.encode([Frame(peer, 0, 1000, [PAIR, PAIR]) for peer in range(4)])


def write(folder, slots, site, start, period, results):
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))  # as a node does
    disk, latencies = RealDisk(folder.disk(site), site, slots), []
    cpu_s = time.process_time()
    for number in range(round(SECONDS / period)):
        time.sleep(max(start + period * (number + site / SITES) - time.monotonic(), 0))
        began = time.monotonic()
        disk.write(number, FRAMES)
        disk.wait()
        latencies.append(time.monotonic() - began)
    results.put((time.process_time() - cpu_s, latencies))


def measure(folder, rate):
    folder.disks.mkdir()
    write_log.create(folder.disks, LAP)
    slots, start, context = Slots(list(range(SITES))), time.monotonic() + 2, get_context("fork")
    results = context.SimpleQueue()
    jobs = [Appender(folder.disks, slots, LAP).run, partial(move_laps, folder, slots)]
    jobs += [partial(write, folder, slots, site, start, SITES / rate, results) for site in range(SITES)]
    processes = [context.Process(target=job, daemon=True) for job in jobs]
    for process in processes:
        process.start()
    parts = [results.get() for _ in range(SITES)]
    latencies = [latency for _, some in parts for latency in some]
    print(f"{len(latencies) / (time.monotonic() - start):,.0f} writes a second")
    percentiles = statistics.quantiles(latencies, n=100)
    print(f"latency: median {percentiles[49] * 1e6:.0f} µs, p99 {percentiles[98] * 1e6:.0f} µs")
    cpu_s = {"sites, with their sleeping": sum(seconds for seconds, _ in parts)}
    for name, process in zip(("appender", "mover"), processes, strict=False):
        os.kill(process.pid, signal.SIGKILL)
        usage = os.wait4(process.pid, 0)[2]
        cpu_s[name] = usage.ru_utime + usage.ru_stime
    for name, seconds in cpu_s.items():
        print(f"{name}: {seconds / len(latencies) * 1e6:.1f} µs of CPU a write")


if __name__ == "__main__":
    with TemporaryDirectory(dir=sys.argv[1]) as path:
        measure(RunFolder(Path(path)), float(sys.argv[2]))
