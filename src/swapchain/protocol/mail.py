"""What endpoints are sent from afar, as bytes that the relays on the way do not read."""

from msgspec import Struct, msgpack

from swapchain.protocol.ledger_messages import Letter


class Confirm(Struct, array_like=True, gc=False, tag=1):
    """The sender has the commit, and here it is. For a `leased` pair, the sender is a gate."""

    chain: int
    correction: int
    stored: int


class Blocked(Struct, array_like=True, gc=False, tag=2):
    """The last link of this path, which leads from the receiver, is down."""

    path: tuple[int, ...]


class Query(Struct, array_like=True, gc=False, tag=3):
    """The sender has leased its half and has not heard enough. An end that has the commit answers with a confirm."""

    chain: int


class Poll(Struct, array_like=True, gc=False, tag=4):
    """The sequencer asks the follower for a `Watermark`."""


class Watermark(Struct, array_like=True, gc=False, tag=5):
    """The follower's stream reports, in its first `length` entries, every pair that opened there before `time`."""

    time: int
    length: int


Mail = Letter | Confirm | Blocked | Query | Poll | Watermark

encode_mail = msgpack.Encoder().encode
decode_mail = msgpack.Decoder(Mail).decode
