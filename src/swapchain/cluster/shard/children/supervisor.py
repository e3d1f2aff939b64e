"""Starts a process that serves this machine's nodes, and starts it again whenever it dies."""

import os
import signal
from collections.abc import Callable, Sequence
from contextlib import suppress
from threading import Event, Lock, Thread

from swapchain.cluster.control.child_messages import Command, Crashed
from swapchain.cluster.control.fork_server import Child, ForkServer
from swapchain.cluster.shard.children.back_off import BackOff
from swapchain.errors import RunFailed
from swapchain.files.space import log


class Supervisor:
    """The process answers `command` with `Done` once it serves."""

    def __init__(
        self, fork_server: ForkServer, command: Command, name: str, files: Sequence[int] = ()
    ) -> None:
        self.errors: list[str] = []  # the first traceback
        self.on_report: Callable[[object], None] = lambda report: None
        self._fork_server = fork_server
        self._command = command
        self._name = name
        self._files = files
        self._lock = Lock()  # so that no signal goes to a process that has been reaped
        self._child: Child | None = None
        self._stopped = Event()
        self._thread = Thread(target=self._supervise, daemon=True)

    def start(self, must_succeed: bool = True) -> None:
        """Otherwise a failure is only logged, and it is tried again as after any death."""
        try:
            self._child = self._fork_server.spawn(self._command, self._files)
            self._child.answer(self._name)
        except RunFailed as error:
            if must_succeed:
                raise
            log(str(error))
        self._thread.start()

    def resume(self) -> None:
        """In case somebody has stopped it."""
        self._signal(signal.SIGCONT)

    def stop(self) -> None:
        """It is dead when this returns."""
        self._stopped.set()
        self._signal(signal.SIGKILL)
        self._thread.join()

    def _signal(self, number: int) -> None:
        with self._lock, suppress(ProcessLookupError):
            if self._child is not None:
                os.kill(self._child.pid, number)

    def _supervise(self) -> None:
        back_off = BackOff()
        while True:
            if self._child is not None:
                self._await_death(self._child)
            back_off.died()
            self._stopped.wait(back_off.delay)
            with self._lock, suppress(RunFailed):  # no process can be started just now
                if self._stopped.is_set():
                    return
                self._child = self._fork_server.spawn(self._command, self._files)

    def _await_death(self, child: Child) -> None:
        while (report := child.pipe.receive()) is not None:
            self.on_report(report)
            if isinstance(report, Crashed) and not self.errors:
                self.errors.append(f"{self._name} crashed:\n{report.message}")
                log(self.errors[0])
        with self._lock:
            self._child = None
            self._fork_server.reap(child)
