"""Makes a host fall silent while its main loop is stuck, as on a disk that hangs, so that the others go on."""

from threading import Event, Thread
from time import sleep
from typing import Final

_LOOK_EVERY: Final = 0.1  # wall seconds
_MOST_LOOKS: Final = 100  # they are counted, so that a suspension is not taken for being stuck


class StuckWatch:
    """It watches within a `with` block, in which the loop must call `turned`."""

    def __init__(self, working: Event) -> None:
        self._working = working
        self._looks = 0
        self._watching = True

    def __enter__(self) -> "StuckWatch":
        Thread(target=self._watch, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._watching = False

    def turned(self, in_vain: bool) -> None:
        """A loop that turns `in_vain` is as good as stuck."""
        self._looks = _MOST_LOOKS + 1 if in_vain else 0

    def _watch(self) -> None:
        while self._watching:
            self._looks += 1
            if self._looks > _MOST_LOOKS:
                self._working.clear()
            else:
                self._working.set()
            sleep(_LOOK_EVERY)
        self._working.set()
