"""Monitors the free space on a host's disk. A full disk ends a `run`, and a cluster that is up waits it out."""

from contextlib import suppress
from pathlib import Path
from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.control.census import ShardState
from swapchain.errors import RunFailed
from swapchain.files import space

_POLL_EVERY: Final = 0.1  # wall seconds


class SpaceMonitor:
    """Make it before the host forks, so that the children share its reserve. That fails on a full disk."""

    def __init__(self, folder: Path, stay_up: bool) -> None:
        self._folder = folder
        self._stay_up = stay_up
        space.keep_reserve(folder)
        if not space.has_room(folder):
            raise self._failure()

    def start(self, state: ShardState) -> None:
        Thread(target=self._watch, args=(state,), daemon=True).start()

    def check(self, state: ShardState) -> None:
        """For the host's main loop. On a full disk no request can end, so a cluster that is closing stops at once."""
        if space.announced_full():
            if not self._stay_up or state.phase in ("gathering", "starting"):
                raise self._failure()
            state.interrupted |= state.closing

    def _failure(self) -> RunFailed:
        return RunFailed(f"{self._folder}: the disk is full; make room, or choose another --out")

    def _watch(self, state: ShardState) -> None:
        while state.phase != "auditing":
            with suppress(OSError):  # it could not look, which says nothing of the space
                self._announce(not space.has_room(self._folder))
            sleep(_POLL_EVERY)

    def _announce(self, full: bool) -> None:
        if full == space.announced_full():
            return
        space.announce_full(full)
        if self._stay_up:
            space.log(
                f"The disk of {self._folder} is full. Sites refuse new requests as disk_full until it has room."
                if full
                else f"The disk of {self._folder} has room again."
            )
