"""What the two ends of a ledger add to their ledger updates while they reconcile."""

from itertools import islice
from typing import Final

from msgspec import Struct

from swapchain.formats.entries import Entry

# A pair that an outside client has seen open: its chain, its request, and from where the ledger may have its verdict.
Shown = tuple[int, int, int]

_PER_PART: Final = 512  # pairs of each kind, so that they fit a message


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
    number: int = 0  # they are sent in parts. These are the number of this one, and how many follow
    more: int = 0
    told: tuple[int, int, int] = (0, 0, 0)  # as in `PeerState`

    def part(self, number: int) -> "OldLeases":
        last = max(len(self.unopened) - 1, len(self.shown) - 1, 0) // _PER_PART
        number = min(number, last)
        begin, end = number * _PER_PART, (number + 1) * _PER_PART
        unopened = dict(islice(self.unopened.items(), begin, end))
        return OldLeases(self.end, unopened, self.shown[begin:end], number, last - number, self.told)


def whole(parts: list[OldLeases]) -> OldLeases:
    unopened = {chain: request for part in parts for chain, request in part.unopened.items()}
    shown = [each for part in parts for each in part.shown]
    return OldLeases(parts[0].end, unopened, shown, told=parts[0].told)


class LedgerRepair(Struct, array_like=True, gc=False):
    """Part of each update for as long as either end may lack entries."""

    own: int  # how much of the sender's stream may be fetched
    copy: int  # how much it holds of the receiver's
    outlines: tuple[Outline, Outline] | None  # of the same two streams, for a receiver that is `ASKING`
    fetches: list[FetchEntries]
    chunk: Chunk | None
    old_leases: OldLeases | None = None  # a part of them goes with the outlines
    leases_heard: int = 0  # how many parts of the receiver's the sender has
