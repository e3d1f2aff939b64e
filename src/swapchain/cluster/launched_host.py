"""A launcher's end of one host: the process that starts it, here or through ssh, and what that process prints."""

import random
import re
import subprocess
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from threading import Event, Lock, Thread
from time import monotonic
from typing import Final

from msgspec import DecodeError, json
from msgspec.structs import replace

from swapchain.cluster.config import HostConfig, HostEvent
from swapchain.cluster.host_command import start_host

# OpenSSH says one of these when a server hangs up during a login; from 9.6 on, often only the second. By default sshd
# does that to some of the logins that arrive while ten are under way, as when many machines are behind one jump host.
# No command has run yet.
_DROPPED: Final = re.compile(
    r"^((kex|ssh)_exchange_identification: |Connection (closed|reset) by \S+ port \d+)", re.MULTILINE
)
_SSH_FAILED: Final = 255
# In wall seconds. A dropped login is tried again after a random pause, whose upper limit doubles each time.
_FIRST_PAUSE: Final = 0.5
_LONGEST_PAUSE: Final = 4.0


class LaunchedHost:
    """Starts the host with the `login` command, or takes the `process` of one on this machine.

    `tell` gets each event that the host announces, and at the end a string with whatever else was printed.
    Once `interrupted` is set, the host is told to stop.
    """

    def __init__(
        self, config: HostConfig, started: float, interrupted: Event, tell: Callable[[HostEvent | str], None],
        login: Sequence[str] = (), process: subprocess.Popen[bytes] | None = None,
    ) -> None:  # fmt: skip
        self._config, self._started, self._interrupted, self._tell = config, started, interrupted, tell
        self._login = login
        self._process = process or start_host(login)
        self._lock = Lock()  # so that no new login begins after `terminate`
        self._may_retry = bool(login)
        Thread(target=self._follow, daemon=True).start()

    def terminate(self) -> None:
        with self._lock:
            self._may_retry = False
            self._process.terminate()

    def wait(self, seconds: float) -> None:
        with suppress(subprocess.TimeoutExpired):
            self._process.wait(seconds)

    def _follow(self) -> None:
        """Logins are tried for half of `--wait`, so that the launcher can still say what ssh printed."""
        pause, deadline = _FIRST_PAUSE, monotonic() + self._config.join_timeout / 2
        while True:
            Thread(target=self._write, args=(self._process,), daemon=True).start()
            output = self._read()
            dropped = _DROPPED.search(output) and self._process.wait() == _SSH_FAILED
            if not (dropped and self._log_in_again(random.uniform(0, pause), deadline)):
                return self._tell(output or f"its host ended with status {self._process.wait()}")
            pause = min(2 * pause, _LONGEST_PAUSE)

    def _log_in_again(self, pause: float, deadline: float) -> bool:
        if monotonic() + pause > deadline or self._interrupted.wait(pause):
            return False
        with self._lock:
            if self._may_retry:
                self._process = start_host(self._login)
            return self._may_retry

    def _write(self, process: subprocess.Popen[bytes]) -> None:
        assert process.stdin is not None
        with suppress(OSError), process.stdin as pipe:
            pipe.write(replace(self._config, elapsed=monotonic() - self._started).encode())
            pipe.flush()
            self._interrupted.wait()
            pipe.write(b"\n")

    def _read(self) -> str:
        """Returns the last lines that came from ssh, the shell or Python."""
        assert self._process.stdout is not None
        others: deque[str] = deque(maxlen=20)
        with self._process.stdout as pipe:
            for line in pipe:
                try:
                    self._tell(json.decode(line, type=HostEvent))
                    self._may_retry = False
                except DecodeError:
                    if line.strip():
                        others.append(line.decode(errors="replace").rstrip())
        return "\n".join(others)
