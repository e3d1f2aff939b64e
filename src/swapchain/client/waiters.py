"""The calls that wait for news, each of one request or of any."""

import asyncio
from typing import Final

_FEW: Final = 16  # waiters, up to which the cancelled ones are left for the next news to remove


def arrival_of(key: str) -> str:
    """It stands for a request that another site has yet to make. No identity is like it."""
    return f"<{key}"


class Waiters:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._by_request: dict[str | None, list[asyncio.Future[None]]] = {}  # None stands for any
        self._arrivals: set[str] = set()  # of those, the ones from `arrival_of`

    def add(self, request: str | None) -> "asyncio.Future[None]":
        arrived: asyncio.Future[None] = asyncio.Future(loop=self._loop)
        if (others := self._by_request.get(request)) is None:
            self._by_request[request] = [arrived]
            if request is not None and request.startswith("<"):
                self._arrivals.add(request)
        else:
            if len(others) >= _FEW and not len(others) & (len(others) - 1):
                others[:] = [each for each in others if not each.done()]
            others.append(arrived)
        return arrived

    def wake(self, request: str | None) -> None:
        """Those that wait for any news, and those that wait for this request's."""
        self._wake(None)
        if request is not None:
            self._wake(request)

    def wake_arrivals(self) -> None:
        """Those that wait for any news, and those that wait for a request to be made."""
        self._wake(None)
        while self._arrivals:
            self._wake(self._arrivals.pop())

    def wake_all(self) -> None:
        for request in list(self._by_request):
            self._wake(request)

    def _wake(self, request: str | None) -> None:
        if (waiting := self._by_request.get(request)) is not None:
            del self._by_request[request]
            if self._arrivals and request is not None:
                self._arrivals.discard(request)
            for arrived in waiting:
                if not arrived.done():
                    arrived.set_result(None)
