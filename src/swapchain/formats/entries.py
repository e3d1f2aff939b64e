"""What a ledger holds.

Two sites share one ledger of two append-only streams. Each end writes its own stream and keeps a copy of
the other's. The end with the lower node number is the *sequencer*, and writes stream 0; the *follower*
writes stream 1. Only the sequencer writes `Delivered`, `Void` and `Ended`, so their order is the ledger's.

An identity, of a request or of a chain, is `stamp * ID_NODES + number`. The stamp is a reading of its maker's clock, in
microseconds. The number is the maker's own or, if that needs more than one identity a microsecond, an *alias*: its own
plus a multiple of the count of nodes. A node uses no stamp twice with the same number.
"""

from typing import Any, Final, TypeVar, cast

from msgspec import Raw, Struct, msgpack

ID_NODES: Final = 1 << 16
IDENTITY_LIMIT: Final = 10**19  # after a restore, clients see identities with more digits before these
_Identities = TypeVar("_Identities")


def maker_of(identity: _Identities, nodes: int) -> _Identities:
    """Of one identity or of an array, in a network of so many nodes."""
    return cast(_Identities, cast(Any, identity) % ID_NODES % nodes)


def own_identity(name: str) -> int:
    """The protocol's identity of a request or a pair, from the one that clients see."""
    return int(name) % IDENTITY_LIMIT


OUTCOMES: Final = ("open", "delivered", "expired", "failed")
OPEN: Final = 0
DELIVERED: Final = 1
EXPIRED: Final = 2
FAILED: Final = 3

REASONS: Final = (
    "",
    "too_far",
    "no_route",
    "overloaded",
    "unreachable",
    "cancelled",
    "disk_full",
    "low_fidelity",
    "disk_error",
)
TOO_FAR: Final = 1
NO_ROUTE: Final = 2
OVERLOADED: Final = 3
UNREACHABLE: Final = 4
CANCELLED: Final = 5
DISK_FULL: Final = 6
LOW_FIDELITY: Final = 7
DISK_ERROR: Final = 8
PERMANENT: Final = (TOO_FAR, NO_ROUTE, LOW_FIDELITY)

# A basis, a Pauli correction and a qubit's hidden bits all use two bits: 1 for X and 2 for Z.
BASES: Final = {"X": 1, "Z": 2, "Y": 3}
BASIS_NAMES: Final = {number: name for name, number in BASES.items()}

# What a pair is, as a number in entries and records.
GRADES: Final = ("leased", "confirmed", "measured")
LEASED: Final = 0
CONFIRMED: Final = 1
MEASURED: Final = 2

FIDELITY_PARTS: Final = 1 << 53  # so that a whole number holds a float exactly

# The tag of each kind of entry, which is the first field of its MessagePack array.
EPOCH_TAG: Final = 0
REQUEST_TAG: Final = 1
OPENED_TAG: Final = 2
CANCEL_TAG: Final = 3
DELIVERED_TAG: Final = 4
VOID_TAG: Final = 5
ENDED_TAG: Final = 6
JUMP_TAG: Final = 7


class Epoch(Struct, array_like=True, gc=False, tag=EPOCH_TAG):
    """The stream's author restarted. Lets two copies of a stream find where they part."""

    boot: int


def agreed_epochs(length: int, epochs: dict[int, int]) -> list[int]:
    """The places of those that both ends have held. An author appends nothing after one until it is on both disks."""
    return [place for place in epochs if place + 1 < length and place + 1 not in epochs]


class Request(Struct, array_like=True, gc=False, omit_defaults=True, tag=REQUEST_TAG):
    """A request, in the stream of the site where it was submitted."""

    id: int
    key: str  # the client's; with `serial`, it makes sending a request again harmless
    serial: int  # lets a client reuse its key for its next request; outside clients leave it 0
    measure: bool
    pairs: int
    deadline: int  # microseconds on the cluster clock
    hold: int  # microseconds
    confirmed: bool = False  # only `confirmed` pairs will do
    min_fidelity: float = 0.0
    bases: str = "XYZ"  # for `measure`: each end draws one of these for each pair
    planner: int = -1  # the end that books its chains; the protocol fills this in
    priority: float = 1.0  # left out if it is 1, as releases without priorities left it
    qubit: bool = False  # its kept pairs are used in the sites' processors. Only their gateways read this


class Opened(Struct, array_like=True, gc=False, omit_defaults=True, tag=OPENED_TAG):
    """The follower opened a pair or, for `measure`, has measured its half and has the commit."""

    chain: int
    request: int
    basis: int  # 0 for `keep`
    result: int  # the measured bit or, for `keep`, the fidelity at this opening in `FIDELITY_PARTS`
    fell_back: bool = False  # up to run folder format 5: it opened there as `leased`, against its plan


class Cancel(Struct, array_like=True, gc=False, tag=CANCEL_TAG):
    """An end wants a request to fail. The sequencer ends it once its pairs have their verdicts."""

    request: int
    reason: int


class Delivered(Struct, array_like=True, gc=False, tag=DELIVERED_TAG):
    """A pair opened at both ends. Its position is the number of `Delivered` entries before it.

    A request's last pair also ends it as delivered. Bits are as measured: the follower's application
    gets its bit with the correction applied.
    """

    chain: int
    request: int
    grade: int
    correction: int
    fidelity: float  # for `keep`, at the later of the two openings
    bases: tuple[int, int]  # the sequencer's, then the follower's; zeros for `keep`
    bits: tuple[int, int]


class Void(Struct, array_like=True, gc=False, tag=VOID_TAG):
    """A pair that opened at some end, or may have, does not count."""

    chain: int
    request: int


class Ended(Struct, array_like=True, gc=False, tag=ENDED_TAG):
    """A request expired or failed."""

    request: int
    outcome: int
    reason: int


class Jump(Struct, array_like=True, gc=False, tag=JUMP_TAG):
    """Both disks have lost verdicts that outside clients had been told. Later ones must not get their numbers."""

    place: int  # its own, in the sequencer's stream
    least: int  # position and cursor from here on


Entry = Epoch | Request | Opened | Cancel | Delivered | Void | Ended | Jump


SUMMARIES: Final = 2  # in place of a stream's number: a site's own latest `Summary` of the ledger, at place 0


class Unfinished(Struct, array_like=True, gc=False):
    request: Request
    index: int  # its place in its stream
    pairs: int  # delivered so far
    cancel: int  # why it was cancelled, or 0


class Mailing(Struct, array_like=True, frozen=True, gc=False):
    """The applications that have sent a peer messages which may be unread, and which a restart would lose."""

    time: int = 0  # of the last change
    apps: tuple[str, ...] = ()


class Summary(Struct, array_like=True, gc=False):
    """What was still open after so many agreed entries of each stream. A restarted site goes on from there."""

    lengths: tuple[int, int] = (0, 0)
    epochs: tuple[int, int] = (0, 0)  # the boot time of each stream's last `Epoch` among those, or 0
    position: int = 0  # of the next delivered pair
    requests: tuple[Unfinished, ...] = ()
    unanswered: tuple[tuple[int, int], ...] = ()  # the chain and request of each `Opened` with no verdict
    unreported: tuple[int, ...] = ()  # the latest chains with a verdict and no `Opened`
    outside: bool = False  # whether an outside client has ever made a request
    marked: int = 0  # the boot time of this site's latest `Epoch` that it knows to be agreed
    delivered: int = 0  # requests that were submitted here. Releases before 0.4.0 did not count them
    mailing: Mailing | None = None
    pairs: int = (
        0  # delivered for requests that were submitted here. Releases before 0.6.0 did not count them
    )
    # It has the request of each verdict and cancel that it covers. Releases before 0.7.0 could miss an outside request,
    # and then got it wrong in every later summary too.
    in_order: bool = False
    jumps: tuple[Jump, ...] = ()


NOTES_PEER: Final = ID_NODES - 1  # a site's `Notes` are filed as its summary of a ledger with this number


class Notes(Struct, array_like=True, frozen=True, gc=False):
    """What a site has told outside clients before any ledger had it. Each of its `Notes` replaces the one before."""

    mailing: dict[int, Mailing] = {}  # by peer. A `Summary` may have a later one
    # The pairs that had opened and had no verdict yet. Each has its peer, its chain, its request, and the place in the
    # sequencer's stream from which its verdict may lie.
    shown: tuple[tuple[int, int, int, int], ...] = ()

    def added_to(self, write: bytes = msgpack.encode([])) -> bytes:
        """A write is an encoded list of `Frame`. By default the notes get one of their own."""
        return msgpack.encode([*msgpack.decode(write, type=list[Raw]), (NOTES_PEER, SUMMARIES, 0, [self])])


class Frame(Struct, array_like=True, gc=False):
    """Part of one durable write: from `first` on, a stream holds `entries` and nothing after them."""

    peer: int
    stream: int
    first: int
    entries: list[Entry]
