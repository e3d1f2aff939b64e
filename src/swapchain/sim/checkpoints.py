"""Saves a simulation now and then, with a file for each of its processes, and loads all of them again.

Each process forks a *copy* of itself, which saves its part while the simulation goes on. The leader's copy then waits
for the others, syncs all the files, and makes the checkpoint count. If memory is too short for the copies, or the run
is stopping anyway, each process saves its part in place.
"""

import fcntl
import mmap
import os
import signal
import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from pickle import UnpicklingError
from time import monotonic, process_time
from typing import Any, Final, NamedTuple

from swapchain.checkpoints import objects
from swapchain.checkpoints.folder import Checkpoints, Manifest, NodeFiles, build_of
from swapchain.checkpoints.pace import Pace
from swapchain.checkpoints.shared import shared_by
from swapchain.cores import usable_cores
from swapchain.errors import RunFailed
from swapchain.failures import describe
from swapchain.files.durable import sync_tree
from swapchain.files.space import log
from swapchain.formats.folder import RunFolder
from swapchain.memory import free_memory, own_memory
from swapchain.own_process import end_with_parent, ignore_stop_signals, stop_signals
from swapchain.planning.planner import Planner
from swapchain.runtime._allocator import use_huge_pages_again
from swapchain.sim.scheduler import SimRuntime, SimScheduler
from swapchain.sim.team import Team

_COST_A_NODE: Final = 0.0012  # wall seconds, as on `continental`, until one has been measured
_PAGE_FAULTS: Final = (
    0.4  # of a copy's processor time, which its original loses to copying the pages that they share
)
_ROOM: Final = 2  # times the team's memory must be free: for the copies' pages, and for the saving itself
_RECEIPT: Final = struct.Struct("qqd")


class _Receipt(NamedTuple):
    """A member's last part is in its file. This lies in memory that all members and their copies share."""

    time: int
    checksum: int
    cpu_s: float


class _Saving(NamedTuple):
    """The leader's note of the checkpoint that it has begun last."""

    time: int
    parts: int
    in_place: bool
    held_up_s: float


class Part(NamedTuple):
    """What one process has saved."""

    simulation: Any
    runtimes: dict[int, SimRuntime]


def _file(part: int) -> str:
    return f"simulation-{part}" if part else "simulation"


class SimCheckpoints:
    def __init__(self, planner: Planner, folder: RunFolder, seconds: float | None) -> None:
        self.files = Checkpoints(folder)
        self.kept = self.files.kept()
        self.stopping = False  # save once more, and then stop
        self._folder = folder
        self._mistakes = planner.mistakes
        self._scenario = planner.network.scenario
        self._names = shared_by(planner) | {"folder": folder.path, "run_folder": folder, "checkpoints": self}
        self._names |= {
            "scheduler": SimScheduler(planner),
            "team": Team(),
        }  # until those that go on are known
        self._build = build_of(self._scenario)
        self.pace = Pace(seconds, _COST_A_NODE * len(self._scenario.nodes))
        self._on = seconds != 0
        self._copy = 0  # the process of this member's, until it is reaped
        self._saving: _Saving | None = None
        self._receipts = mmap.mmap(-1, _RECEIPT.size * (len(self._scenario.nodes) + 1))  # one for each member

    @contextmanager
    def taking_signals(self) -> Iterator[None]:
        """Ctrl-C, SIGTERM or a hang-up sets `stopping`. A second Ctrl-C stops the run at once."""

        def stop(number: int, _: object) -> None:
            if self.stopping and number == signal.SIGINT:
                (usual if callable(usual := before[signal.SIGINT]) else signal.default_int_handler)(
                    number, None
                )
            self.stopping = True

        before = {number: signal.signal(number, stop) for number in stop_signals()}
        try:
            yield
        finally:
            for number, handler in before.items():
                signal.signal(number, handler)

    def behind(self, time: int) -> int:
        """That time, or an earlier one to which the run may go back."""
        return min(time, self.kept) if self._on or self.kept else time

    def hurry(self) -> None:
        """The traces call for a checkpoint. A run that saves no more gives up the one that it went on from."""
        self.pace.hurry()
        if self.kept and not self._on:
            self.files.give_up()
            self.kept = 0

    def due(self, time: int, at_once: bool) -> bool:
        """For the leader. If one is, this makes its folder."""
        if not (self._on and (at_once or monotonic() >= self.pace.due)) or self._copy or time <= self.kept:
            return False
        if not (begun := _logging_failure(partial(self.files.begin, time))):
            self.pace.failed()
        return begun

    def save(
        self, simulation: object, scheduler: SimScheduler, team: Team, time: int,
        flush: Callable[[], dict[int, int]],
    ) -> None:  # fmt: skip
        """For every member. `flush` brings its traces and disks up to date, and returns the writes on each disk."""
        self.reap_copy(wait=True)  # the leader's has ended, so this one has done its work
        began, writes = monotonic(), flush()
        own = os.getpid(), own_memory(), 0 if self.stopping else free_memory()
        pids, sizes, rooms = zip(*team.share(own), strict=True)
        place, in_place = pids.index(os.getpid()), min(rooms) < _ROOM * sum(sizes)

        def save_part() -> None:
            used_s = process_time()
            runtimes = {runtime.me: runtime for runtime in filter(None, scheduler.runtimes)}
            state = simulation, runtimes, self._mistakes.count, self._mistakes.first
            saved = objects.save(state, self._names | {"scheduler": scheduler, "team": team})
            checksum = self.files.write(time, _file(place), saved)
            self._note(place, _Receipt(time, checksum, process_time() - used_s))

        files = {
            node: NodeFiles(self._folder.trace(node).stat().st_size, writes.get(node))
            for node in scheduler.nodes
        }
        if in_place:
            _logging_failure(save_part)
        elif not team.leads:
            _logging_failure(partial(self._save_in_a_copy, save_part, self.files.saved(time, _file(place))))
        if everyones := team.gather(files):
            files = dict(sorted(entry for its in everyones for entry in its.items()))

            def finish() -> None:
                if not in_place:
                    _logging_failure(save_part)
                self._finish(time, team.size, files)

            self._saving = _Saving(time, team.size, in_place, monotonic() - began)
            if not _logging_failure(partial(self._fork, finish)):
                self.files.discard(time)
                self.pace.failed()

    def load(self) -> list[Part]:
        """Cuts the folder back. There are no parts if the simulation must start afresh."""
        manifests, mistakes = self.files.manifests(self.kept, self._scenario), self._mistakes
        self.files.admit(self._scenario)
        parts: list[Part] = []
        for number in range(max(sum(len(each.checksums) for each in manifests), 1) if self.kept else 0):
            saved = self.files.read(self.kept, manifests, _file(number))
            try:
                simulation, runtimes, count, first = objects.load(saved, self._names)
            except (UnpicklingError, TypeError, ValueError) as error:
                raise self.files.unusable(f"cannot be loaded: {error}") from None
            mistakes.count, mistakes.first = count + mistakes.count * bool(parts), mistakes.first or first
            parts.append(Part(simulation, runtimes))
        sync_tree(self.files.path.parent)
        self._folder.keep_seals(self._scenario)
        self.files.go_back(self.kept, manifests, range(len(self._scenario.nodes)), [])
        return parts

    def reap_copy(self, wait: bool) -> None:
        """For every member, between two steps. The leader then knows whether the checkpoint counts."""
        if not self._copy or not os.waitpid(self._copy, 0 if wait else os.WNOHANG)[0]:
            return
        self._copy, began = 0, monotonic()
        use_huge_pages_again()
        if saving := self._saving:
            self.kept = self.files.kept()
            if self.kept == saving.time:
                self.pace.took(saving.held_up_s + monotonic() - began + self._lost_to_copies_s(saving))
            else:
                self.files.discard(saving.time)
                self.pace.failed()

    def end_copy(self, wait: bool) -> None:
        """For every member, when the run stops. One that has finished has no use for another checkpoint."""
        if wait:
            self.reap_copy(wait=True)
        elif self._copy:
            os.kill(self._copy, signal.SIGKILL)
            os.waitpid(self._copy, 0)
            self._copy = 0

    def _lost_to_copies_s(self, saving: _Saving) -> float:
        """Copies take their processor time from the run, unless cores are free. The originals copy pages too."""
        if saving.in_place:
            return 0.0
        workers, cpu_s = max(saving.parts - 1, 1), max(self._receipt(p).cpu_s for p in range(saving.parts))
        crowded = min(max(2 * workers - usable_cores(), 0) / workers, 1)
        return cpu_s * (_PAGE_FAULTS + crowded)

    def _fork(self, work: Callable[[], None]) -> None:
        parent = os.getpid()
        if copy := os.fork():
            self._copy = copy
            return
        try:
            end_with_parent(parent)
            ignore_stop_signals()
            _logging_failure(work)
        finally:
            os._exit(0)

    def _save_in_a_copy(self, save_part: Callable[[], None], file: Path) -> None:
        """The copy inherits a lock on its file, and so frees it by its end, however that comes."""
        with file.open("wb") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            self._fork(save_part)

    def _finish(self, time: int, parts: int, files: dict[int, NodeFiles]) -> None:
        """In the leader's copy. The checkpoint counts only if every part is whole."""
        for place in range(parts):
            with self.files.saved(time, _file(place)).open("ab") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
            if self._receipt(place).time != time:
                raise RunFailed("one of the simulation's processes has not saved its part")
        checksums = {_file(place): self._receipt(place).checksum for place in range(parts)}
        disks = [self._folder.disk(site) for site, its in files.items() if its.writes]
        self.files.finish(time, 0, Manifest(self._build, files, checksums), disks)
        self.files.keep(time)

    def _note(self, place: int, receipt: _Receipt) -> None:
        _RECEIPT.pack_into(self._receipts, place * _RECEIPT.size, *receipt)

    def _receipt(self, place: int) -> _Receipt:
        return _Receipt(*_RECEIPT.unpack_from(self._receipts, place * _RECEIPT.size))


def _logging_failure(work: Callable[[], None]) -> bool:
    """Returns whether it worked. A failure costs the checkpoint, and not the run."""
    try:
        work()
    except Exception as error:
        log(f"No checkpoint was saved: {describe(error)}")
        return False
    return True
