"""Reports a shard whose main loop is stuck, as on a disk that hangs, so that the others can go on without it."""

from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.map import ShardReport
from swapchain.files.space import in_trouble

_LOOK_EVERY: Final = 0.1  # wall seconds
_MOST_LOOKS: Final = 100  # they are counted, so that a suspension is not taken for being stuck
_SOUND_LOOKS: Final = 20  # with no error, after which the trouble is over


class StuckWatch:
    """It watches within a `with` block, in which the loop must call `turned`."""

    def __init__(self, report: ShardReport) -> None:
        self._report = report
        self._looks, self._sound_looks = 0, _SOUND_LOOKS
        self._watching = True

    def __enter__(self) -> "StuckWatch":
        Thread(target=self._watch, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._watching = False

    def turned(self, still_for: float, log_hangs: bool = False) -> None:
        """It is as good as stuck if its write log hangs, or a full or failing disk has held its time up for as long."""
        self._sound_looks = 0 if in_trouble() else self._sound_looks
        in_vain = still_for > _MOST_LOOKS * _LOOK_EVERY and self._sound_looks < _SOUND_LOOKS
        self._looks = _MOST_LOOKS + 1 if in_vain or log_hangs else 0

    def _watch(self) -> None:
        while self._watching:
            self._looks, self._sound_looks = self._looks + 1, self._sound_looks + 1
            self._report.stuck = self._looks > _MOST_LOOKS
            sleep(_LOOK_EVERY)
        self._report.stuck = False
