"""`traces/N.whole`: a byte for each peer, with what a site knows of their ledger without hearing from that peer.

`WHOLE`: the site's disk lacks none of its outside requests. `UNUSED`: it has never had one, whatever the disk has lost.
The host withdraws the first when a disk is set back, and both when the file itself may be out of date.
So a missing note claims nothing, and the notes need no sync.
"""

import os
from contextlib import suppress
from typing import Final

from swapchain.files.durable import sync
from swapchain.formats.folder import RunFolder

WHOLE: Final = 1
UNUSED: Final = 2


class WholeLedgers:
    def __init__(self, folder: RunFolder, site: int) -> None:
        self._path = folder.trace(site).with_suffix(".whole")

    def read(self) -> dict[int, int]:
        """By peer."""
        with suppress(OSError):
            return {
                peer: note for peer, note in enumerate(self._path.read_bytes()) if note in (WHOLE, UNUSED)
            }
        return {}

    def note(self, peers: range, note: int) -> None:
        try:
            self._write(bytes([note]) * len(peers), peers.start)
        except OSError:
            with suppress(OSError):
                self.forget()

    def vouch(self, nodes: int) -> None:
        """The disk has lost nothing."""
        known = self.read()
        with suppress(OSError):
            self._write(bytes(known.get(peer, WHOLE) for peer in range(nodes)), 0)

    def doubt(self) -> None:
        """The disk may have lost something."""
        unused = [peer for peer, note in self.read().items() if note == UNUSED]
        self.forget()
        for peer in unused:
            self.note(range(peer, peer + 1), UNUSED)

    def forget(self) -> None:
        with suppress(FileNotFoundError):
            self._path.unlink()
            sync(self._path.parent)

    def _write(self, notes: bytes, first: int) -> None:
        with open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o644), "wb") as file:
            os.pwrite(file.fileno(), notes, first)
