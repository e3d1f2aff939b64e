"""Remembers since when each refused client of a site has been kept out, so that it keeps its place when it returns."""

from heapq import heappop, heappush
from typing import Final

from mypy_extensions import i64

from swapchain.protocol.scheduling.applicant import Applicant

_MOST: Final = 8192  # refusals in each of two generations

_Name = tuple[int, bytes]  # a peer, and a key or an application


class RefusedClients:
    """A client is known by its key. In an application that never sends a key twice, a new one takes over an old one."""

    def __init__(self) -> None:
        self._new: dict[_Name, int] = {}
        self._old: dict[_Name, int] = {}
        # By application: when each client is expected back, and its key.
        self._expected: dict[_Name, list[tuple[int, bytes]]] = {}
        self._repeat_keys: set[_Name] = set()  # applications
        self._count: i64 = 0

    def add(self, request: Applicant, returns: i64) -> None:
        self._count += 1
        if self._count % _MOST == 0:
            self._old, self._new, self._repeat_keys = self._new, {}, set()
            self._expected = {
                app: sorted(kept)
                for app, expected in self._expected.items()
                if (kept := [entry for entry in expected if (app[0], entry[1]) in self._old])
            }
        self._new[request.peer, request.key] = request.since
        if not request.serial and (app := _application(request)) not in self._repeat_keys:
            heappush(self._expected.setdefault(app, []), (returns, request.key))

    def take(self, now: i64, request: Applicant) -> i64:
        """Since when the client of a new request has been kept out."""
        since = self._pop(request.peer, request.key)
        if not request.serial:
            app = _application(request)
            expected = self._expected.get(app)
            if since is not None:
                self._repeat_keys.add(app)
                self._expected.pop(app, None)
            elif expected and (len(expected) == 1 or expected[0][0] <= now):
                since = self._pop(request.peer, heappop(expected)[1])
        return now if since is None else since

    def _pop(self, peer: i64, key: bytes) -> int | None:
        name = peer, key
        return self._new.pop(name) if name in self._new else self._old.pop(name, None)


def _application(request: Applicant) -> _Name:
    return request.peer, request.key.partition(b"/")[0]
