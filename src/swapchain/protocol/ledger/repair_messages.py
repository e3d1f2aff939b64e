"""What the two ends of a ledger add to their ledger updates while they reconcile."""

from msgspec import Struct

from swapchain.formats.entries import Entry

# A pair that an outside client has seen open: its chain, its request, and from where the ledger may have its verdict.
Shown = tuple[int, int, int]


class Outline(Struct, array_like=True, gc=False):
    """Enough of a stream to find where another version of it forks."""

    length: int
    epochs: dict[int, int]  # the place of each `Epoch` entry, and its boot time
    since: int = 0  # some of those before this place are left out
    marked: int = 0  # of the sender's own stream, as in a `Summary`


class FetchEntries(Struct, array_like=True, gc=False):
    """A restoring end asks for the entries of a stream from `first` until before `end`."""

    stream: int
    first: int
    end: int
    asked: int  # when, on its clock


class Chunk(Struct, array_like=True, gc=False):
    fetch: FetchEntries
    entries: list[Entry]


class OldLeases(Struct, array_like=True, gc=False):
    """The leases that an end had with its peer's earlier incarnations, as it heard of the restart."""

    end: int  # none of their pairs opens or is used from then on
    unopened: dict[int, int]  # the request of each chain that may have opened at the peer only
    shown: list[Shown] = []  # by this end's own earlier incarnations


class LedgerRepair(Struct, array_like=True, gc=False):
    """Part of each update for as long as either end may lack entries."""

    own: int  # how much of the sender's stream may be fetched
    copy: int  # how much it holds of the receiver's
    outlines: tuple[Outline, Outline] | None  # of the same two streams, for a receiver that is `ASKING`
    fetches: list[FetchEntries]
    chunk: Chunk | None
    old_leases: OldLeases | None = None  # goes with the outlines
