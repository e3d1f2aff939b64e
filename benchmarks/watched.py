"""Runs one command under a timeout, and samples the cluster that it starts. Part of figures.py."""

import os
import subprocess
from contextlib import suppress
from tempfile import TemporaryFile
from time import monotonic
from typing import NamedTuple

import numpy as np
import psutil

from swapchain.cluster.control.client import ControlClient

POLL_EVERY, SAMPLE_EVERY = 0.1, 15  # wall seconds


class Progress(NamedTuple):
    wall_s: float
    sim_s: float
    delivered: int


class Sample(NamedTuple):
    sim_s: float  # of the last progress
    running: bool  # False while the cluster starts, and during the final audit
    memory_mb: float  # proportional set sizes of the command and everything under it
    disk_mb: float


class Watched:
    """`status` is None if the command was ended for taking too long. `interfere` is called after each poll."""

    def __init__(self, command, timeout, folder=None, sample=False, interfere=lambda progress, pids: None):
        self.progress, self.samples = [], []
        self._interfere = interfere
        self._folder, self._began = folder, monotonic()
        self._next_sample = 0 if sample else np.inf
        with TemporaryFile("w+") as output:
            self._process = psutil.Popen(command, stdout=output, stderr=subprocess.STDOUT)
            try:
                self.status = self._follow(timeout)
                self.wall_s = monotonic() - self._began
            finally:
                self._end()
            output.seek(0)
            self.output = output.read()

    def between(self, start_s, stop_s):
        """The speed, and requests delivered per simulated second, between two simulated times."""
        wall, sim, delivered = np.array(self.progress).T
        edges = np.clip([start_s, stop_s], sim[0], sim[-1])
        span, wall_s, count = (np.ptp(np.interp(edges, sim, column)) for column in (sim, wall, delivered))
        return (span / wall_s, count / span) if span else (None, None)

    def _follow(self, timeout):
        while (elapsed := monotonic() - self._began) < timeout:
            with suppress(psutil.TimeoutExpired):
                return self._process.wait(POLL_EVERY)
            running = self._folder is not None and self._poll()
            if elapsed >= self._next_sample:
                self._next_sample = elapsed + SAMPLE_EVERY
                sim_s = self.progress[-1].sim_s if self.progress else 0
                memory = memory_mb(family(self._process))
                self.samples.append(Sample(sim_s, running, memory, disk_mb(self._folder)))
        return None

    def _poll(self):
        """Whether the cluster is running. If so, note how far it is."""
        if not all((self._folder / name).exists() for name in ("cluster.json", "key")):
            return False
        status = ControlClient(self._folder).fetch_statuses().get(0)
        if status is None or status.phase != "running":
            return False
        self.progress.append(Progress(monotonic() - self._began, status.now / 1e6, status.delivered))
        self._interfere(
            self.progress[-1], lambda: ControlClient(self._folder).fetch_statuses(in_detail=True)[0].pids
        )
        return True

    def _end(self):
        """The host outlives its launcher by design, so each process is ended by its own id."""
        for process in family(self._process):
            with suppress(psutil.NoSuchProcess):
                process.kill()
        self._process.wait()


def family(process):
    try:
        return [process, *process.children(recursive=True)]
    except psutil.NoSuchProcess:
        return []


def memory_mb(processes):
    total = 0
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            total += process.memory_full_info().pss
    return total / 1e6


def disk_mb(folder):
    """Blocks in use, since traces have holes."""
    blocks = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):
                blocks += os.stat(os.path.join(parent, name)).st_blocks
    return blocks * 512 / 1e6
