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


Mail = Letter | Confirm | Blocked

encode_mail = msgpack.Encoder().encode
decode_mail = msgpack.Decoder(Mail).decode
