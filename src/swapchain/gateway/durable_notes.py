"""Makes the gateway's notes durable without letting simulated time pass.

A ledger write takes simulated time. A lockstep `send` must take none, and a pair's lease is too short to wait for one.
So the notes that those two rest on go to the disk in a write of their own, for which the site stands still. That write
is copied to other machines, and into backups, like any other. Notes that are known early ride on a ledger write
instead, which costs no sync.
"""

import os
from collections.abc import Callable
from time import monotonic

from swapchain.formats.entries import Notes
from swapchain.runtime.node_runtime import NodeRuntime


class DurableNotes:
    def __init__(self, runtime: NodeRuntime, restarted: bool) -> None:
        self.stored = runtime.notes() if restarted else Notes()  # these are durable
        self.latest = self.stored  # and these may still be on their way, with the last ledger write
        # Asked at each ledger write, for any notes that should ride on it.
        self.riders: Callable[[], Notes | None] = lambda: None
        # The site has stood still for so many wall seconds, which no program should pay for.
        self.on_waited: Callable[[float], None] = lambda seconds: None
        self._runtime = runtime
        runtime.add_to_write = self._add_to_write

    def store(self, notes: Notes) -> None:
        """They are durable when this returns. Raises `OSError` if the disk takes no writes."""
        if notes == self.stored == self.latest:
            return
        began = monotonic()
        error = self._runtime.write_at_once(None if notes == self.latest else notes.added_to())
        self.on_waited(monotonic() - began)
        if error:
            raise OSError(error, os.strerror(error))
        self.stored = self.latest = notes

    def _add_to_write(self, frames: bytes) -> bytes:
        """A site begins a ledger write only once the one before is durable."""
        self.stored = self.latest
        if notes := self.riders():
            self.latest = notes
            return notes.added_to(frames)
        return frames
