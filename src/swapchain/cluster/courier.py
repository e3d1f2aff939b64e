"""Seals batches for other machines: authenticated, and in pieces that fit an ordinary network's packets."""

import os
import struct
from hashlib import blake2s
from hmac import compare_digest
from typing import Final

_HEAD: Final = struct.Struct("<BHIHH")  # 0, receiver, parcel, piece, pieces
_TAG: Final = 16
_MOST_PARCELS: Final = 64  # unfinished ones, whose other pieces were probably lost
_ROOM: Final = 1_400 - _HEAD.size - _TAG  # a batch of this size needs one datagram


class Courier:
    def __init__(self, key: bytes, me: int) -> None:
        self._key = key
        self._me = me
        self._parcel = int.from_bytes(os.urandom(4))
        self._pieces: dict[int, dict[int, bytes]] = {}

    def seal(self, receiver: int, batch: bytes) -> list[bytes]:
        self._parcel = (self._parcel + 1) & 0xFFFFFFFF
        count = (len(batch) + _ROOM - 1) // _ROOM
        datagrams = []
        for piece in range(count):
            head = _HEAD.pack(0, receiver, self._parcel, piece, count)
            body = head + batch[piece * _ROOM : (piece + 1) * _ROOM]
            datagrams.append(body + self._tag(body))
        return datagrams

    def open(self, datagram: bytes) -> bytes:
        """The batch, or nothing if the datagram is not genuine or other pieces are still to come."""
        body = datagram[:-_TAG]
        if len(body) < _HEAD.size or not compare_digest(self._tag(body), datagram[-_TAG:]):
            return b""
        _, receiver, parcel, piece, count = _HEAD.unpack_from(body)
        if receiver != self._me:
            return b""
        if count == 1:
            return body[_HEAD.size :]
        pieces = self._pieces.setdefault(parcel, {})
        pieces[piece] = body[_HEAD.size :]
        if len(pieces) == count:
            del self._pieces[parcel]
            return b"".join([pieces[number] for number in sorted(pieces)])
        if len(self._pieces) > _MOST_PARCELS:
            del self._pieces[next(iter(self._pieces))]
        return b""

    def _tag(self, body: bytes) -> bytes:
        return blake2s(body, key=self._key, digest_size=_TAG).digest()
