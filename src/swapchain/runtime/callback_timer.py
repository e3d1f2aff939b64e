"""A timer for interpreted code, which cannot subclass the compiled `Timer`."""

from collections.abc import Callable

from mypy_extensions import i64

from swapchain.protocol.interfaces import Timer


class CallbackTimer(Timer):
    def __init__(self, callback: Callable[[int], None]) -> None:
        super().__init__()
        self._callback = callback

    def on_timer(self, now: i64) -> None:
        self._callback(now)
