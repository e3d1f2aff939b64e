"""A request as one site's ledger has it.

The scheduler keeps its own `record` of the same request, a `Flow`, and changes nothing else here.
"""

from typing import Final, final

from librt.strings import read_u32_be
from msgspec import msgpack
from mypy_extensions import i64, mypyc_attr

from swapchain.formats.entries import BASES, OPEN, Request
from swapchain.protocol.messagepack import find_text, read_flag, read_float, read_number
from swapchain.protocol.request_terms import RequestTerms

_decode: Final = msgpack.Decoder(Request).decode

_FIRST_FIELD: Final = 2  # its place in an encoded entry, after the array's head and the tag
_ALL_BASES: Final = 0xA358595A  # "XYZ", encoded
_ALL_NUMBERS: Final = bytes([BASES[name] for name in "XYZ"])


class Record:
    """What the ledger's listener keeps of a request. The ledger never reads it."""


@final
@mypyc_attr(acyclic=True)
class Job(RequestTerms):
    """`data` is the encoded `Request`, which explains the terms that are read from it here."""

    def __init__(self, peer: i64, data: bytes, mine: bool, index: i64) -> None:
        identity, at = read_number(data, _FIRST_FIELD)
        serial, at = read_number(data, find_text(data, at)[1])  # after the key
        measure, at = read_flag(data, at)
        pairs, at = read_number(data, at)
        deadline, at = read_number(data, at)
        hold, at = read_number(data, at)
        confirmed, at = read_flag(data, at)
        min_fidelity, bases_at = read_float(data, at)
        planner, at = read_number(data, find_text(data, bases_at)[1])
        priority, at = read_float(data, at)

        super().__init__(
            identity, peer, mine, serial, measure, pairs, deadline, hold, confirmed, min_fidelity, priority
        )

        # These follow this site's copy of the ledger, also where that is not yet on the peer's disk.
        self.durable = False  # The request is on this site's disk.
        # A closing request is cancelled or past its deadline. It ends once all its pairs have their verdicts.
        self.closing = False
        self.outcome: i64 = OPEN
        self.delivered: i64 = 0
        self.leases: i64 = 0  # The sequencer has sent so many whose pairs may yet need a verdict.

        self.record: Record | None = None
        self.planner: Final = planner  # the site that books its chains
        self.bases: Final = _bases(data, bases_at) if measure else b""  # their numbers, a byte each
        self.index: Final = index  # its place in its stream
        self.next_unstored: Job | None = None  # among its ledger's requests that are not yet `durable`

        # What the site's applications have heard of it. Only the `Notifier` changes these.
        self.told_accepted = False
        self.told_outcome = False
        self.told_pairs: i64 = 0
        self.told_cancel_reason: i64 = 0  # or 0, if they have heard of no cancel

        self.reason: i64 = 0  # why it failed
        self.cancel_reason: i64 = 0
        self._data: Final = data

    @property
    def request(self) -> Request:
        """This is slow. A built-in client's request never needs it."""
        request: Request = _decode(self._data)
        return request

    def wants_pairs(self) -> bool:
        """Whether this site may still book a chain, or lease a half, for the request."""
        return self.outcome == OPEN and not self.closing


def _bases(data: bytes, at: i64) -> bytes:
    if i64(read_u32_be(data, at)) == _ALL_BASES:
        return _ALL_NUMBERS
    start, end = find_text(data, at)
    return bytes([BASES[name] for name in data[start:end].decode()])
