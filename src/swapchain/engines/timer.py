"""An alarm for interpreted code, which cannot subclass the compiled `Alarm`."""

from collections.abc import Callable

from swapchain.protocol.ports import Alarm


class Timer(Alarm):
    def __init__(self, callback: Callable[[int], None]) -> None:
        super().__init__()
        self._callback = callback

    def ring(self, now: int) -> None:
        self._callback(now)
