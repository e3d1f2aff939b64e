"""What the audit of a live run remembers of one ledger from round to round, in place of all that it has checked."""

from msgspec import Struct, field

from swapchain.audit.rows import NEVER


class Prefix(Struct, array_like=True, frozen=True):
    """The first entries of a stream."""

    count: int = 0
    digest: int = 0
    delivered: int = 0  # pairs among them


class StreamState(Struct, array_like=True):
    agreed: Prefix = Prefix()  # that both disks have held. Every later copy must start with it.
    # For each end: the `reading` of its disk, and how much of `agreed` that has been seen to hold.
    copies: list[tuple[int, Prefix]] = field(default_factory=lambda: [(0, Prefix())] * 2)
    boot: int = -NEVER  # of the last `Epoch` in `agreed`


class LedgerState(Struct, array_like=True):
    """Of two values, the first is the sequencer's."""

    until: int = -NEVER  # the requests that were over by then have been checked
    streams: tuple[StreamState, StreamState] = field(default_factory=lambda: (StreamState(), StreamState()))
    entries: bytes = b""  # the agreed `ENTRY` rows of the other requests
    # Each end's incarnation, and the last position that it was told in it.
    places: list[tuple[int, int]] = field(default_factory=lambda: [(0, -1)] * 2)
    heard: tuple[int, int] = (-NEVER, -NEVER)  # when the last outcome that each end was told was agreed
    lost_at: int = -NEVER  # when both disks were last lost together
    shelved: bool = False  # its rows are put by for the last round
    outside_until: int = -NEVER  # the `until` of the last round that let outside clients' requests go
    serving: dict[int, tuple[int, int]] = {}  # as in `Ledgers`
