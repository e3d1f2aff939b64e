"""The processes of one simulation. All take the same steps, each for its own nodes, and share what a decision needs.

The calling process leads. If it has workers, it has no nodes, and only it hears Ctrl-C or writes what is not a node's.
"""

import gc
import os
import signal
import traceback
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from multiprocessing import Pipe
from multiprocessing.connection import Connection, wait
from time import monotonic
from typing import Any, Final, NoReturn, TypeVar

from swapchain.cores import usable_cores
from swapchain.errors import RunFailed
from swapchain.formats.scenario_model import micros
from swapchain.own_process import end_with_parent, flush_output, stop_signals
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.plugins.mistakes import make_expendable
from swapchain.runtime.faults import shortest_death
from swapchain.sim.borders import DistrictScheduler
from swapchain.sim.pipes import Pipes
from swapchain.sim.scheduler import SimScheduler

_T = TypeVar("_T")

_NODES_A_JOB: Final = 16  # at least, unless more jobs are asked for
_LEAST_WORK: Final = 50e6  # nodes times microseconds. Less is done before a team could start
_STEP_S: Final = 0.5  # of wall time between two meetings of a team, each of which takes some milliseconds
_MOST_STRIDE: Final = 32


class Team:
    """One process alone."""

    leads = True
    size = 1
    _interrupted = False

    def scheduler(self, planner: Planner, time: int) -> SimScheduler:
        return SimScheduler(planner)

    def gather(self, own: _T) -> list[_T]:
        """The leader gets each member's, its own first."""
        return [own]

    def share(self, own: _T) -> list[_T]:
        """All get each member's, the leader's first."""
        return [own]

    def stride(self) -> int:
        """Between two steps: how many to take as one. It raises a Ctrl-C that has been held back."""
        if self._interrupted:
            raise KeyboardInterrupt
        return 1

    def hold_back(self, number: int, _: object) -> None:
        """Ctrl-C waits for the end of the step, unless it comes again."""
        if self._interrupted:
            signal.default_int_handler(number, None)
        self._interrupted = True


class _Member(Team):
    def __init__(self, homes: list[int], me: int, borders: Pipes) -> None:
        self.size = max(homes) + 2
        self._place = homes, me, borders

    def scheduler(self, planner: Planner, time: int) -> SimScheduler:
        return DistrictScheduler(planner, *self._place, time)

    def stride(self) -> int:
        if not (stride := self.share(self._wanted_stride())[0]):
            raise KeyboardInterrupt
        return stride

    def _wanted_stride(self) -> int:
        return 1


class _Worker(_Member):
    leads = False

    def __init__(self, homes: list[int], me: int, borders: Pipes, leader: Connection) -> None:
        super().__init__(homes, me, borders)
        self._leader = leader

    def scheduler(self, planner: Planner, time: int) -> SimScheduler:
        planner.mistakes.count = 0  # the leader has those so far
        return super().scheduler(planner, time)

    def gather(self, own: _T) -> list[_T]:
        self._leader.send(own)
        return []

    def share(self, own: _T) -> list[_T]:
        self.gather(own)
        return list(self._leader.recv())

    def work(self, task: Callable[[Team], None], parent: int) -> NoReturn:
        try:
            end_with_parent(parent)
            make_expendable()
            gc.freeze()  # a collection would copy every page of the leader's
            task(self)
            flush_output()
        except Exception as error:
            error.add_note("".join(traceback.format_tb(error.__traceback__)))
            self.gather(error)
        else:
            self.gather(None)
        finally:
            os._exit(0)


class _Leader(_Member):
    def __init__(self, homes: list[int], borders: Pipes, workers: list[Connection]) -> None:
        super().__init__(homes, len(workers), borders)
        self._workers = workers
        self._stride, self._strode_at = 1, monotonic()

    def gather(self, own: _T) -> list[_T]:
        heard: dict[Any, _T] = {}
        while silent := [worker for worker in self._workers if worker not in heard]:
            for worker in wait(silent):
                assert isinstance(worker, Connection)
                with _naming_a_death():
                    heard[worker] = its = worker.recv()
                if isinstance(its, Exception):
                    raise its
        return [own, *map(heard.__getitem__, self._workers)]

    def share(self, own: _T) -> list[_T]:
        everyones = self.gather(own)
        with _naming_a_death():
            for worker in self._workers:
                worker.send(everyones)
        return everyones

    def _wanted_stride(self) -> int:
        before, self._strode_at = self._strode_at, monotonic()
        fitting = int(self._stride * _STEP_S / (self._strode_at - before))
        self._stride = max(min(fitting, 2 * self._stride, _MOST_STRIDE), 1)
        return 0 if self._interrupted else self._stride


def work_together(network: Network, task: Callable[[Team], None], jobs: int | None, cores: int = 0) -> None:
    """Has every member of a team do the task. Without `jobs`, it has as many as help on so many `cores`, or on all."""
    homes = _homes(network, jobs, cores or usable_cores())
    with ExitStack() as stack:
        leader = Team()
        if any(homes):
            borders = stack.enter_context(closing(Pipes(network, homes)))
            leader = _Leader(homes, borders, stack.enter_context(_workers(homes, borders, task)))
        if signal.getsignal(signal.SIGINT) is not signal.SIG_IGN:
            with suppress(ValueError):  # only the main thread hears Ctrl-C
                stack.callback(signal.signal, signal.SIGINT, signal.signal(signal.SIGINT, leader.hold_back))
        task(leader)
        leader.gather(None)


def _homes(network: Network, jobs: int | None, cores: int) -> list[int]:
    scenario, nodes = network.scenario, len(network.names)
    count = min(jobs, nodes) if jobs else min(cores, nodes // _NODES_A_JOB)
    # While a node may die, the whole team meets once in the length of its death.
    meets_often = 8 * shortest_death(scenario.faults) < network.base_timeout
    is_needless = not jobs and (nodes * micros(scenario.duration_ms) < _LEAST_WORK or meets_often)
    if count <= 1 or is_needless or not all(seal.may_be_forked for seal in scenario.seals or ()):
        return []
    from swapchain.sim.districts import districts  # with METIS

    return districts(network, count, only_if_they_help=not jobs)


@contextmanager
def _workers(homes: list[int], borders: Pipes, task: Callable[[Team], None]) -> Iterator[list[Connection]]:
    """They never hear the signals that stop a run, and have ended when this is left."""
    pids: list[int] = []
    pipes: list[Connection] = []
    flush_output()
    parent, mask = os.getpid(), signal.pthread_sigmask(signal.SIG_BLOCK, [])
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, stop_signals())
        for district in range(max(homes) + 1):
            ours, theirs = Pipe()
            pipes.append(ours)
            with theirs:
                pids.append(os.fork() or _Worker(homes, district, borders, theirs).work(task, parent))
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        yield pipes
    finally:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        for pipe in pipes:
            pipe.close()
        for pid in pids:
            with suppress(ChildProcessError):  # the caller ignores SIGCHLD
                os.waitpid(pid, 0)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


@contextmanager
def _naming_a_death() -> Iterator[None]:
    try:
        yield
    except (EOFError, OSError):
        raise RunFailed(
            "a worker of the simulation was killed, perhaps for want of memory; "
            "`swapchain sim --resume` of its folder goes on"
        ) from None
