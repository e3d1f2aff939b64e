"""`traces/N.whole`: a byte for each peer, which is set while a site's disk is known to have lost none of their ledger.

A site sets it at its first start, and once it has reconciled with that peer. The host deletes the file before the site
starts from a disk that may have lost something. So a missing note claims nothing, and the notes need no sync.
"""

import os
from contextlib import suppress

from swapchain.files.durable import sync
from swapchain.formats.folder import RunFolder


class WholeLedgers:
    def __init__(self, folder: RunFolder, site: int) -> None:
        self._path = folder.trace(site).with_suffix(".whole")

    def read(self) -> set[int]:
        """The peers."""
        with suppress(OSError):
            return {peer for peer, note in enumerate(self._path.read_bytes()) if note == 1}
        return set()

    def note(self, peers: range) -> None:
        with suppress(OSError), open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o644), "wb") as file:
            os.pwrite(file.fileno(), b"\1" * len(peers), peers.start)

    def forget(self) -> None:
        with suppress(FileNotFoundError):
            self._path.unlink()
            sync(self._path.parent)
