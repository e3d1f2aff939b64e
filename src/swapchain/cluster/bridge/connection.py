"""A bridge's connection to one other shard, which carries all the links between the two.

It is a stream of records, each a kind, a link, a time, and perhaps a body. Both shards number the links alike.
"""

import secrets
import ssl
from typing import Final

from librt.strings import BytesWriter, read_i32_le, read_i64_le, write_i32_le, write_i64_le
from librt.vecs import vec
from mypy_extensions import i32, i64

# A kind above these is the length of a body. That is a batch, with its first due time, or on `NO_LINK` an idle report.
UNTIL: Final = 0  # whatever is still to come over the link is due then or later
HEARTBEAT: Final = -1
COUNT: Final = -2  # not a time, but what the count of batches goes on from
ALL_SENT: Final = -3  # no more batches come that were sent before then
WENT_ON: Final = -4  # the sender went on without the receiver's nodes until then
NO_LINK: Final = -1

_HEAD: Final = 16  # bytes
_TLS_RECORD: Final = 1 << 14  # reading this much leaves nothing inside TLS, where `epoll` would not see it


class BridgeConnection:
    """`name` is as in `Connector`. `links` are by the bridge's numbers, and `round_trip` is the least of theirs."""

    def __init__(self, name: tuple[int, int], links: list[int], round_trip: int) -> None:
        self.name = name
        self.number = name[0]
        self.links = vec[i64](links)
        self.round_trip: i64 = round_trip
        self.connection: ssl.SSLSocket | None = None
        self.blocked = False  # the connection has no room
        self.sent_at = 0.0
        self.awaited: i64 = 0  # once all its links have this bound, the next packet leaves at once
        self.sent_bounds = vec[i64]([0] * len(links))
        self.reported = 0  # the serial of the idle reports, when they were last sent
        # Batches. The counts of one incarnation of a bridge never agree with those of another.
        self.sent: i64 = secrets.randbits(60)
        self.received: i64 = -1
        # Of the record last read.
        self.kind: i64 = 0
        self.link: i64 = 0
        self.time: i64 = 0
        self.body = b""
        self._out = BytesWriter()
        self._unsent = b""
        self._in = b""
        self._at: i64 = 0
        self.reset()

    def add(self, kind: i64, number: i64, time: i64) -> None:
        write_i32_le(self._out, i32(kind))
        write_i32_le(self._out, i32(number))
        write_i64_le(self._out, time)

    def add_batch(self, number: i64, first_due: i64, batch: bytes) -> None:
        self.add(len(batch), number, first_due)
        self._out.write(batch)
        self.sent += 1

    def add_report(self, report: bytes) -> None:
        self.add(len(report), NO_LINK, 0)
        self._out.write(report)

    def send(self) -> None:
        """As much as there is room for. Raises `OSError` if the connection is lost."""
        assert self.connection is not None
        self._unsent += self._out.getvalue()
        self._out.truncate(0)
        try:
            while self._unsent:
                self._unsent = self._unsent[self.connection.send(self._unsent) :]
        except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
            pass
        self.blocked = len(self._unsent) > 0

    def receive(self) -> None:
        """Some of what has arrived. Raises `OSError` if the connection is lost."""
        assert self.connection is not None
        try:
            more = self.connection.recv(_TLS_RECORD)
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            return
        if not more:
            raise ConnectionResetError
        self._in, self._at = self._in[self._at :] + more, 0

    def next_record(self) -> bool:
        data, at = self._in, self._at
        if at + _HEAD > len(data):
            return False
        kind = i64(read_i32_le(data, at))
        end = at + _HEAD + max(kind, i64(0))
        if end > len(data):
            return False
        self.kind, self.time, self._at = kind, read_i64_le(data, at + 8), end
        number = i64(read_i32_le(data, at + 4))
        self.link = number if number == NO_LINK else self.links[number]
        if kind > 0:
            self.body = data[at + _HEAD : end]
        return True

    def reset(self) -> None:
        """Close the connection, and forget all that was on its way."""
        if self.connection is not None:
            self.connection.close()
        self.connection, self.blocked = None, False
        self.sent_bounds = vec[i64]([0] * len(self.links))
        self._out.truncate(0)
        self._unsent, self._in, self._at = b"", b"", 0
        self.reported, self.awaited = 0, 0
        self.add(COUNT, NO_LINK, self.sent)
