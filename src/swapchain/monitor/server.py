"""The process behind `--metrics`. It asks the hosts as `swapchain status` does, so it cannot hold up the cluster."""

import os
import secrets
import socket
import sys
from collections.abc import Iterable
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from socketserver import ThreadingMixIn
from threading import Lock, Thread
from time import sleep
from typing import Any, Final
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer
from wsgiref.types import StartResponse, WSGIApplication, WSGIEnvironment

from msgspec import json
from prometheus_client import CollectorRegistry, make_wsgi_app

from swapchain.errors import BadInput
from swapchain.files.presence import exists
from swapchain.logout import outlast_the_login
from swapchain.monitor.metrics import ClusterMetrics
from swapchain.monitor.readings import Reader
from swapchain.monitor.start import OWNER
from swapchain.running_copy import run_from_a_copy

_LOOK_EVERY: Final = 0.1  # wall seconds
_POLICY: Final = (
    "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline'; img-src data:"
)


class _Site:
    """Each part is made when it is first asked for, since the run's folder may not be there yet."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._drawing = Lock()
        self._name = secrets.token_hex(8)  # another cluster may have the port next

    def __call__(self, request: WSGIEnvironment, start: StartResponse) -> Iterable[bytes]:
        try:
            if request["REQUEST_METHOD"] != "GET":
                return _answer(start, "405 Method Not Allowed", "text/plain", b"This server only reads.\n")
            if request["PATH_INFO"] == "/metrics":
                return self._metrics(request, start)
            if found := self._part(request["PATH_INFO"]):
                return _answer(start, "200 OK", *found)
            return _answer(start, "404 Not Found", "text/plain", b"There are only / and /metrics.\n")
        except (BadInput, OSError):
            return _answer(
                start, "503 Service Unavailable", "text/plain", b"The cluster's folder is not ready.\n"
            )

    def _part(self, name: str) -> tuple[str, bytes] | None:
        from swapchain.monitor.page import state  # with Matplotlib, which Prometheus does not need
        from swapchain.report.page_writer import rendered

        if name == "/":
            with self._drawing:
                return "text/html", self._page
        if name == "/live.js":
            return "text/javascript", rendered("live.js").encode()
        if name == "/state":
            return "application/json", json.encode(state(self._reader.read()) | {"server": self._name})
        return None

    @cached_property
    def _reader(self) -> Reader:
        return Reader(self._path)

    @cached_property
    def _metrics(self) -> WSGIApplication:
        (registry := CollectorRegistry()).register(ClusterMetrics(self._reader))
        return make_wsgi_app(registry)

    @cached_property
    def _page(self) -> bytes:
        from swapchain.monitor.page import live_page

        return live_page(self._reader.scenario, self._name).encode()


def _answer(start: StartResponse, status: str, kind: str, body: bytes) -> list[bytes]:
    headers = {
        "Content-Type": f"{kind}; charset=utf-8",
        "Content-Security-Policy": _POLICY,
        "Cache-Control": "no-store",
    }
    start(status, [*headers.items(), *[("Refresh", "1")] * status.startswith("503")])
    return [body]


class _Handler(WSGIRequestHandler):
    timeout = 30  # wall seconds that a caller may be silent

    def handle(self) -> None:
        with suppress(OSError):
            super().handle()

    def log_message(self, format: str, *args: Any) -> None:
        """Requests are not logged."""


class _Server(ThreadingMixIn, WSGIServer):
    daemon_threads = True

    def __init__(self, listener: socket.socket, site: _Site) -> None:
        super().__init__(listener.getsockname(), _Handler, bind_and_activate=False)
        self.socket.close()
        self.socket, (self.server_name, self.server_port) = listener, listener.getsockname()[:2]
        self.setup_environ()
        self.set_app(site)


def _is_wanted(path: Path, owner: str) -> bool:
    """`owner` is the process of the command, or else what `up` has written into the folder."""
    if owner.isdecimal():
        return os.getppid() == int(owner)
    try:
        return (path / OWNER).read_text() == owner and not exists(path / "summary.json")
    except OSError as error:
        return not isinstance(error, FileNotFoundError)  # a disk that fails is just what it is to report


def main(path: Path, listener: int, owner: str) -> None:
    Thread(target=_Server(socket.socket(fileno=listener), _Site(path)).serve_forever, daemon=True).start()
    while _is_wanted(path, owner):
        sleep(_LOOK_EVERY)


if __name__ == "__main__":
    run_from_a_copy()
    outlast_the_login()
    main(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
    os._exit(0)  # without waiting for a machine that some caller is still waiting for
