"""Starts the server of `--metrics`. The command takes the port first, so that a wrong one starts nothing."""

import errno
import os
import secrets
import socket
import subprocess
import sys
from pathlib import Path
from subprocess import DEVNULL
from time import monotonic, sleep
from typing import Final

from swapchain.client_protocol.remote import join_address, split_address
from swapchain.errors import BadInput
from swapchain.files.presence import exists

OWNER: Final = (
    "monitor"  # a file in the run's folder. The server that `up` has left behind ends if it changes
)
_HANDING_OVER: Final = 10.0  # wall seconds


class Monitor:
    def __init__(self, address: str, path: Path) -> None:
        self._path = path.absolute()
        host, port = read_address("--metrics", address)
        is_ours = exists(path / OWNER) and (path / OWNER).read_text().startswith(f"{port}-")
        deadline = monotonic() + _HANDING_OVER
        while True:
            try:
                family = socket.AF_INET6 if ":" in host else socket.AF_INET
                self._listener = socket.create_server((host, port), family=family)
                break
            except OSError as error:
                if error.errno != errno.EADDRINUSE or not is_ours or monotonic() > deadline:
                    raise BadInput(f"--metrics: cannot listen at {address}: {error.strerror}") from None
            (path / OWNER).unlink(missing_ok=True)
            sleep(0.05)
        self._port = self._listener.getsockname()[1]
        self.url = f"http://{join_address(host, self._port)}/"

    def start(self, outlasting: bool = False) -> None:
        """It ends with this command or, if it is `outlasting` that, at `down`."""
        owner = f"{self._port}-{secrets.token_hex(8)}" if outlasting else str(os.getpid())
        if outlasting:
            (self._path / OWNER).write_text(owner)
        with self._listener as listener:
            self._server = subprocess.Popen(
                [sys.executable, "-P", "-m", "swapchain.monitor.server", self._path, str(listener.fileno()), owner],
                stdin=DEVNULL, stdout=DEVNULL, stderr=DEVNULL if outlasting else None, pass_fds=[listener.fileno()],
                start_new_session=True,
            )  # fmt: skip

    def stop(self) -> None:
        self._server.kill()
        self._server.wait()


def read_address(option: str, text: str) -> tuple[str, int]:
    """A port alone is on loopback."""
    if found := split_address(f":{text}" if text.isdecimal() else text):
        return found[0] or "127.0.0.1", found[1]
    raise BadInput(f"{option}: {text!r} must be ADDRESS:PORT, such as 127.0.0.1:9400")
