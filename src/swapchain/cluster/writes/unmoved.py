"""A site's own copy of its writes that are still only in the write log, so that it need not read them from there."""

from collections import deque
from collections.abc import Iterator
from typing import Final, final

from librt.strings import BytesWriter
from msgspec import msgpack
from mypy_extensions import i64

from swapchain.protocol.messagepack import write_array_head, write_binary, write_number
from swapchain.storage.store import NumberedWrite

_LOT: Final = 3 << 12  # bytes of writes that are kept as one object

_decode: Final = msgpack.Decoder(list[NumberedWrite]).decode


def encode_write(site: i64, number: i64, time: i64, frames: bytes, after: i64) -> bytes:
    """The `NumberedWrite` with these fields."""
    out = BytesWriter()
    write_array_head(out, 5)
    write_number(out, site)
    write_number(out, number)
    write_number(out, time)
    write_binary(out, frames)
    write_number(out, after)
    return out.getvalue()


@final
class UnmovedWrites:
    """They are read only after a fault, and so they stay encoded until then. Some may have been moved already."""

    def __init__(self) -> None:
        self._latest = BytesWriter()
        self._count: i64 = 0  # of the writes in that
        self._number: i64 = 0  # of the last
        self._lots: Final[deque[tuple[int, bytes]]] = (
            deque()
        )  # Each has its last number, and a list of writes.
        self._decoded: deque[NumberedWrite] = deque()  # those before the lots

    def start_with(self, writes: list[NumberedWrite]) -> None:
        self._decoded = deque(writes)

    def add(self, number: i64, encoded: bytes) -> None:
        self._latest.write(encoded)
        self._count, self._number = self._count + 1, number
        if len(self._latest) >= _LOT:
            self._close_lot()

    def drop(self, moved: i64) -> None:
        """The site's own file has so many writes."""
        while self._decoded and self._decoded[0].number <= moved:
            self._decoded.popleft()
        while self._lots and self._lots[0][0] <= moved:
            self._lots.popleft()

    def __iter__(self) -> Iterator[NumberedWrite]:
        if self._count:
            self._close_lot()
        while self._lots:
            self._decoded.extend(_decode(self._lots.popleft()[1]))
        return iter(self._decoded)

    def _close_lot(self) -> None:
        head = BytesWriter()
        write_array_head(head, self._count)
        self._lots.append((self._number, head.getvalue() + self._latest.getvalue()))
        if len(self._latest) > 2 * _LOT:  # It would keep the room of one long write for good.
            self._latest = BytesWriter()
        self._latest.truncate(0)
        self._count = 0
