"""`traces/N.shown`: the pairs that have opened for outside clients, and have no verdict yet.

A pair opens before any ledger has it, and a crash can make both ends forget it. A note is written before a client hears
of its pair, so the site's next incarnation can have the pair voided. It takes no simulated time, and no sync.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import Final
from zlib import crc32

from swapchain.protocol.applications import Pair
from swapchain.protocol.nodes.endpoint import Endpoint

_NOTE: Final = struct.Struct("<iqqq")  # the peer, and then as in `Shown`
_SIZE: Final = _NOTE.size + 4  # with its sum


class ShownPairs:
    def __init__(self, path: Path, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        self._file = os.open(path, os.O_RDWR | os.O_CREAT | (0 if endpoint.boot else os.O_TRUNC), 0o644)
        self._places: dict[tuple[int, int], dict[int, int]] = {}  # by peer and request, then by chain
        self._free: list[int] = []
        stored = path.read_bytes()
        self._end = len(stored) - len(stored) % _SIZE
        for place in range(0, self._end, _SIZE):
            peer, chain, request, since = _NOTE.unpack_from(stored, place)
            peer_state = endpoint.peer_states.get(peer)
            if peer_state is not None and stored[place : place + _SIZE] == _note(peer, chain, request, since):
                peer_state.shown.append((chain, request, since))
                self._places.setdefault((peer, request), {})[chain] = place
            else:
                self._free.append(place)

    def add(self, pair: Pair) -> None:
        if not self._free:
            self._free.append(self._end)
            self._end += _SIZE
        place = self._places.setdefault((pair.peer, pair.job.id), {})[pair.chain] = self._free.pop()
        ledger = self._endpoint.peer_states[pair.peer].ledger
        verdicts = ledger.own if self._endpoint.me < pair.peer else ledger.copy
        self._write(place, _note(pair.peer, pair.chain, pair.job.id, verdicts.told))

    def on_verdict(self, peer: int, request: int, chain: int) -> None:
        if (place := self._places.get((peer, request), {}).pop(chain, None)) is not None:
            self._erase(place)

    def on_ended(self, peer: int, request: int) -> None:
        for place in self._places.pop((peer, request), {}).values():
            self._erase(place)

    def on_replayed(self, peer: int) -> None:
        jobs = self._endpoint.peer_states[peer].jobs
        for _, request in [key for key in self._places if key[0] == peer and jobs.get(key[1]) is None]:
            self.on_ended(peer, request)

    def close(self) -> None:
        os.close(self._file)

    def _erase(self, place: int) -> None:
        self._write(place, bytes(_SIZE))
        self._free.append(place)

    def _write(self, place: int, note: bytes) -> None:
        with suppress(OSError):  # the pair's lease cannot wait for room
            os.pwrite(self._file, note, place)


def _note(*fields: int) -> bytes:
    packed = _NOTE.pack(*fields)
    return packed + crc32(packed).to_bytes(4)
