"""The pairs that have opened for outside clients, and have no verdict yet.

A pair opens before any ledger has it, and a crash can make both ends forget it. So it is noted before a client hears of
it, and the site's next incarnation has it voided. The note is in two places. The site's `DurableNotes` outlast its
machine, and `traces/N.shown` outlasts its disk.
"""

import os
import struct
from contextlib import suppress
from operator import itemgetter
from pathlib import Path
from typing import Final
from zlib import crc32

from msgspec.structs import replace

from swapchain.formats.entries import MEASURED, Delivered, Notes, Void
from swapchain.gateway.durable_notes import DurableNotes
from swapchain.protocol.agreement.end import PairEnd
from swapchain.protocol.applications import Pair
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.nodes.endpoint import Endpoint

_NOTE: Final = struct.Struct("<iqqq")  # the peer, and then as in `Shown`
_SIZE: Final = _NOTE.size + 4  # with its sum
_ERASED: Final = bytes(_SIZE)
_CHAIN: Final = itemgetter(1)

_Note = tuple[int, ...]  # compiled code would take one of a fixed length apart at each use


class _Chains:
    """Those of the notes that it was last asked about."""

    def __init__(self) -> None:
        self.notes = Notes()
        self.chains: set[object] = set()

    def of(self, notes: Notes) -> set[object]:
        if notes is not self.notes:
            self.notes, self.chains = notes, set(map(_CHAIN, notes.shown))
        return self.chains


class ShownPairs:
    def __init__(self, path: Path, endpoint: Endpoint, durable: DurableNotes) -> None:
        self._endpoint, self._durable = endpoint, durable
        self._file = os.open(path, os.O_RDWR | os.O_CREAT | (0 if endpoint.boot else os.O_TRUNC), 0o644)
        self._places: dict[tuple[int, int], dict[int, int]] = {}  # by peer and request, then by chain
        self._notes: dict[int, _Note] = {}  # by place
        self._free: list[int] = []
        self._latest, self._stored = _Chains(), _Chains()
        stored = path.read_bytes()
        self._end = len(stored) - len(stored) % _SIZE
        for place in range(0, self._end, _SIZE):
            note = _NOTE.unpack_from(stored, place)
            if note[0] in endpoint.peer_states and stored[place : place + _SIZE] == _packed(note):
                self._file_under(place, note)
            else:
                self._free.append(place)
        for note in sorted({*durable.stored.shown}.difference(self._notes.values())):
            self._add(note)
        for peer, chain, request, since in self._notes.values():
            endpoint.peer_states[peer].shown.append((chain, request, since))

    def add(self, pair: Pair) -> None:
        self._add((pair.peer, pair.chain, pair.job.id, self._verdicts(pair.peer).told))

    def make_durable(self, pair: Pair) -> None:
        durable = self._durable
        if durable.stored is self._latest.notes:
            self._stored.notes, self._stored.chains = self._latest.notes, self._latest.chains
        if pair.chain not in self._stored.of(durable.stored):
            is_on_its_way = pair.chain in self._latest.of(durable.latest)
            with suppress(OSError):  # a pair's lease cannot wait for a failing disk
                durable.store(durable.latest if is_on_its_way else self._with(self._coming()))

    def early_notes(self) -> Notes | None:
        """If some pair is about to open that has not been noted yet."""
        noted = self._latest.of(self._durable.latest)
        for end in self._endpoint.about_to_open():
            if end.chain not in noted and _is_shown(end):
                return self._with(self._coming())
        return None

    def on_verdict(self, peer: int, request: int, chain: int) -> None:
        if (place := self._places.get((peer, request), {}).pop(chain, None)) is not None:
            self._erase(place)

    def on_ended(self, peer: int, request: int) -> None:
        for place in self._places.pop((peer, request), {}).values():
            self._erase(place)

    def on_replayed(self, peer: int) -> None:
        """Erases the notes of earlier incarnations that the ledger has settled."""
        jobs = self._endpoint.peer_states[peer].jobs
        for _, request in [key for key in self._places if key[0] == peer and jobs.get(key[1]) is None]:
            self.on_ended(peer, request)
        unsettled = {chain: since for its, chain, _, since in self._notes.values() if its == peer}
        verdicts = self._verdicts(peer)
        for entry in verdicts.scan(verdicts.told, min(unsettled.values(), default=verdicts.told)):
            if isinstance(entry, Delivered | Void) and unsettled.pop(entry.chain, None) is not None:
                self.on_verdict(peer, entry.request, entry.chain)
                if not unsettled:
                    break

    def close(self) -> None:
        os.close(self._file)

    def _coming(self) -> list[_Note]:
        """The outside pairs that are about to open. After a crash they are voided, whether or not they had."""
        return [
            (end.peer, end.chain, end.request, self._verdicts(end.peer).told)
            for end in self._endpoint.about_to_open()
            if _is_shown(end)
        ]

    def _with(self, coming: list[_Note]) -> Notes:
        return replace(self._durable.latest, shown=(*self._notes.values(), *coming))

    def _verdicts(self, peer: int) -> Stream:
        ledger = self._endpoint.peer_states[peer].ledger
        return ledger.own if self._endpoint.me < peer else ledger.copy

    def _add(self, note: _Note) -> None:
        if not self._free:
            self._free.append(self._end)
            self._end += _SIZE
        self._file_under(place := self._free.pop(), note)
        self._write(place, _packed(note))

    def _file_under(self, place: int, note: _Note) -> None:
        peer, chain, request, _ = self._notes[place] = note
        self._places.setdefault((peer, request), {})[chain] = place

    def _erase(self, place: int) -> None:
        del self._notes[place]
        self._write(place, _ERASED)
        self._free.append(place)

    def _write(self, place: int, note: bytes) -> None:
        try:
            os.pwrite(self._file, note, place)
        except OSError:  # the pair's lease cannot wait for room
            return


def _is_shown(end: PairEnd) -> bool:
    return end.grade != MEASURED and end.job is not None and not end.job.serial


def _packed(note: _Note) -> bytes:
    packed = _NOTE.pack(*note)
    return packed + crc32(packed).to_bytes(4, "big")
