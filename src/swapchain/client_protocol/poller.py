"""Watches an event loop's sockets for input. The loop itself would run a few microseconds of Python for each packet."""

import asyncio
import selectors
from collections.abc import Callable
from typing import Any, Final


class _Poller:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.callbacks: dict[int, Callable[[], None]] = {}  # by descriptor
        self.selector: Any = selectors.DefaultSelector()  # on Linux and macOS, it has a descriptor of its own
        loop.add_reader(self.selector.fileno(), self._on_input)

    def _on_input(self) -> None:
        for key, _ in self.selector.select(0):
            if (callback := self.callbacks.get(key.fd)) is not None:
                callback()


_pollers: Final[dict[asyncio.AbstractEventLoop, _Poller]] = {}  # of the loops that watch some socket


def watch(loop: asyncio.AbstractEventLoop, descriptor: int, on_input: Callable[[], None]) -> None:
    """As `loop.add_reader`."""
    if (poller := _pollers.get(loop)) is None:
        poller = _pollers[loop] = _Poller(loop)
    poller.selector.register(descriptor, selectors.EVENT_READ)
    poller.callbacks[descriptor] = on_input


def unwatch(loop: asyncio.AbstractEventLoop, descriptor: int) -> None:
    """Before the socket is closed."""
    poller = _pollers[loop]
    del poller.callbacks[descriptor]
    poller.selector.unregister(descriptor)
    if not poller.callbacks:
        del _pollers[loop]
        loop.remove_reader(poller.selector.fileno())
        poller.selector.close()
