"""Whether a machine's disk can take nodes and copies. A thread tries it, so one that hangs holds up nothing else."""

import os
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryFile
from threading import Thread
from time import monotonic, sleep
from typing import Final

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.lag_record import LagRecord
from swapchain.files.space import ENOUGH, extend, is_no_room, log

# In wall seconds.
_TRY_EVERY: Final = 1.0
_HANGS_AFTER: Final = 10.0


class DiskWatch:
    def __init__(self, folder: Path, lags: LagRecord) -> None:
        self.full = False
        self._folder, self._lags = folder, lags
        self.fails = False
        self._trying = AwakeClock()

    def start(self, every_s: float = _TRY_EVERY) -> None:
        Thread(target=self._watch, args=(every_s,), daemon=True).start()

    def hangs(self, further_s: float = 0.0) -> bool:
        """Whether it does, and has for so much longer. Call it several times a second."""
        return self._trying() > _HANGS_AFTER + further_s

    def exit_if_it_hangs(self, further_s: Callable[[], float] = lambda: 0.0) -> None:
        """From now on. For a host that would otherwise wait for its writes for ever."""

        def watch() -> None:
            while not self.hangs(further_s()):
                sleep(_TRY_EVERY / 2)
            Thread(
                target=log, args=(f"{self._folder}: its disk hangs, so this host ends as it is",), daemon=True
            ).start()
            sleep(_TRY_EVERY)
            os._exit(3)

        Thread(target=watch, daemon=True).start()

    def _watch(self, every_s: float) -> None:
        while True:
            self._trying = AwakeClock()
            try:
                with TemporaryFile(dir=f"{self._folder}/.", buffering=0) as file:
                    file.write(b"0")
                    extend(file.fileno(), ENOUGH)
                    self._lags.begin_sync(monotonic())
                    os.fsync(file.fileno())  # the kernel's cache works on while a device stalls
                    self._lags.end_sync(monotonic())
                self.fails = self.full = False
            except OSError as error:
                self.fails, self.full = True, is_no_room(error)
            sleep(every_s)
