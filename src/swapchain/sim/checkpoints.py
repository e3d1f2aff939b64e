"""Saves a simulation now and then, with a file for each of its processes, and loads all of them again."""

import os
import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pickle import UnpicklingError
from time import monotonic
from typing import Any, Final, NamedTuple, NoReturn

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
from swapchain.own_process import ignore_stop_signals, stop_signals
from swapchain.planning.planner import Planner
from swapchain.sim.scheduler import SimRuntime, SimScheduler
from swapchain.sim.team import Team

_COST_A_NODE: Final = 0.0012  # wall seconds, as on `continental`, until one has been measured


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
        self._pace = Pace(seconds, _COST_A_NODE * len(self._scenario.nodes))
        self._on = seconds != 0
        self._saver = 0  # its process
        self._held_up = 0.0  # wall seconds, by the last flush and fork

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

    def due(self, time: int, at_once: bool) -> bool:
        self._reap(0 if at_once else os.WNOHANG)
        wanted = self._on and (at_once or monotonic() >= self._pace.due)
        return wanted and not self._saver and time > self.kept

    def save(
        self,
        simulation: object,
        scheduler: SimScheduler,
        team: Team,
        time: int,
        flush: Callable[[], dict[int, int]],
    ) -> None:
        """For every member. `flush` brings its traces and disks up to date, and returns the number of writes on each.

        Workers save side by side. The leader, which may have all the nodes, leaves that to a forked copy.
        """

        def saved() -> bytes:
            runtimes = {runtime.me: runtime for runtime in filter(None, scheduler.runtimes)}
            state = simulation, runtimes, self._mistakes.count, self._mistakes.first
            return objects.save(state, self._names | {"scheduler": scheduler, "team": team})

        began = monotonic()
        if not (everyones := team.gather((flush(), b"" if team.leads else _or_why_not(saved)))):
            return
        writes = {site: count for its, _ in everyones for site, count in its.items()}
        nodes, others = range(len(self._scenario.nodes)), [its for _, its in everyones[1:]]
        files = {node: NodeFiles(self._folder.trace(node).stat().st_size, writes.get(node)) for node in nodes}
        try:
            self._saver = os.fork() or self._write(lambda: [saved(), *others], time, files)
        except OSError as error:
            log(f"No checkpoint was saved: {describe(error)}")
        self._held_up = monotonic() - began
        self._pace.took(self._held_up)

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

    def close(self, finished: bool) -> None:
        if finished and self._saver:
            os.kill(self._saver, signal.SIGKILL)
        self._reap(0)
        if finished:
            self.files.remove()

    def _reap(self, flags: int) -> None:
        """The pages that the two processes share cost each about the same system time to copy."""
        ended, _, usage = os.wait4(self._saver, flags) if self._saver else (0, 0, None)
        if ended and usage is not None:
            self._saver, self.kept = 0, self.files.kept()
            on_our_core = usage.ru_utime + usage.ru_stime if usable_cores() == 1 else 0
            self._pace.took(self._held_up + usage.ru_stime + on_our_core)

    def _write(
        self, parts: Callable[[], list[bytes | str]], time: int, files: dict[int, NodeFiles]
    ) -> NoReturn:
        try:
            ignore_stop_signals()
            self.files.begin(time)
            checksums = {}
            for place, part in enumerate(parts()):
                if isinstance(part, str):
                    raise RunFailed(part)
                checksums[_file(place)] = self.files.write(time, _file(place), part)
            disks = [self._folder.disk(site) for site, its in files.items() if its.writes]
            self.files.finish(time, 0, Manifest(self._build, files, checksums), disks)
            self.files.keep(time)
        except Exception as error:
            if self.files.kept() != time:
                self.files.discard(time)
            log(f"No checkpoint was saved: {describe(error)}")
        finally:
            os._exit(0)


def _or_why_not(saved: Callable[[], bytes]) -> bytes | str:
    """A failure costs the checkpoint, and not the run."""
    try:
        return saved()
    except Exception as error:
        return describe(error)
