"""`traces/N.numbers`: how far a site has told its outside clients of each ledger.

It is no part of the disk. So if both disks lose verdicts, the sequencer learns of that as it reconciles, and lets the
positions and cursors jump past the lost ones.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import Final
from zlib import crc32

from swapchain.files.space import extend
from swapchain.protocol.nodes.endpoint import Endpoint

_NOTE: Final = struct.Struct("<qqq")  # as `PeerState.told`
_SIZE: Final = _NOTE.size + 4  # with a checksum


class ToldNumbers:
    def __init__(self, path: Path, endpoint: Endpoint) -> None:
        self._file = os.open(path, os.O_RDWR | os.O_CREAT | (0 if endpoint.boot else os.O_TRUNC), 0o644)
        self._peer_states = endpoint.peer_states
        extend(self._file, _SIZE * len(endpoint.network.names))  # so that no later write meets a full disk
        for state in endpoint.peer_states.values():
            stored = os.pread(self._file, _SIZE, _SIZE * state.peer)
            if stored == _summed(stored[: _NOTE.size]):
                state.told = _NOTE.unpack_from(stored)

    def note(self, peer: int, entries: int, number: int) -> None:
        state = self._peer_states[peer]
        state.told = entries, max(number, state.told[1]), state.jumps[-1].least if state.jumps else 0
        with suppress(OSError):  # an earlier note is as true
            os.pwrite(self._file, _summed(_NOTE.pack(*state.told)), _SIZE * peer)

    def close(self) -> None:
        os.close(self._file)


def _summed(note: bytes) -> bytes:
    return note + crc32(note).to_bytes(4, "big")
