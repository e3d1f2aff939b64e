"""Starts the qubit server when it is first needed, and again after its death, and passes the sites' steps to it."""

import os
import signal
import subprocess
import sys
from multiprocessing import Pipe
from threading import Lock
from typing import Final

from msgspec import msgpack

from swapchain.qubits.steps import Abandon, Result, Step, TakeHalf

_CONTINUE_EVERY_S: Final = 1.0  # in case somebody has stopped it


class _Process:
    def __init__(self, first_pair: int) -> None:
        self._pipe, theirs = Pipe()
        with theirs:
            self.child = subprocess.Popen(
                [sys.executable, "-P", "-m", "swapchain.qubits.server", str(first_pair)], stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL, env=os.environ | {"OMP_NUM_THREADS": "1"}, start_new_session=True,
            )  # fmt: skip

    def run(self, site: int, steps: list[Step]) -> Result:
        try:
            self._pipe.send_bytes(msgpack.encode((site, steps)))
            while not self._pipe.poll(_CONTINUE_EVERY_S):
                self.child.send_signal(signal.SIGCONT)
            return msgpack.decode(self._pipe.recv_bytes(), type=Result)
        except (EOFError, OSError):
            self.child.kill()
            self.child.wait()
            raise ConnectionResetError("the qubit server has died") from None


class ServerProcess:
    """For any thread. A site's qubits belong to one `caller`, such as a connection, and are lost with it."""

    def __init__(self) -> None:
        self._lock = Lock()
        self._process: _Process | None = None
        self._callers: dict[int, object] = {}  # by site, those of the present process
        self._first_pair = 0  # no server has been asked for this pair or a later one

    def admit(self, site: int, caller: object, first_pair: int) -> None:
        """The pairs before `first_pair` may have been taken before this object was made."""
        with self._lock:
            self._first_pair = max(self._first_pair, first_pair)
            if self._process is None or self._process.child.poll() is not None:
                self._process, self._callers = _Process(self._first_pair), {}
            self._process.run(site, [Abandon()])
            self._callers[site] = caller

    def run(self, site: int, caller: object, steps: list[Step]) -> Result:
        with self._lock:
            process = self._process
            if process is None or process.child.poll() is not None or self._callers.get(site) is not caller:
                return Result("restarted")
            for step in steps:
                if isinstance(step, TakeHalf):
                    self._first_pair = max(self._first_pair, step.pair + 1)
            return process.run(site, steps)
