"""A request as one site's ledger has it.

The scheduler keeps its own record of the same request, a `Flow`, and only reads this one.
"""

from typing import Final, final

from msgspec import msgpack
from mypy_extensions import i64

from swapchain.formats.entries import OPEN, Request

_decode: Final = msgpack.Decoder(Request).decode


@final
class Told:
    """What the site's applications have heard of a request. Only the `Notifier` changes it."""

    def __init__(self) -> None:
        self.accepted = False
        self.pairs = 0
        self.cancel_reason = 0  # or 0, if they have heard of no cancel
        self.outcome = False


@final
class Job:
    """`data` is the encoded request. The terms that every request's handling reads are copied into fields."""

    def __init__(self, peer: i64, request: Request, data: bytes, mine: bool, index: i64) -> None:
        self.peer: Final = peer
        self.id: Final[i64] = request.id
        self.serial: Final[int] = request.serial  # 0 for a request of an outside client
        self.pairs: Final[int] = request.pairs
        self.deadline: Final[int] = request.deadline
        self.planner: Final[i64] = request.planner  # the site that books its chains
        self.priority: Final[float] = request.priority
        self.bases: Final[str | None] = request.bases if request.measure else None
        self.mine: Final = mine  # It was submitted at this site, so it is in this site's stream.
        self.index: Final = index  # its place in its stream
        self._data: Final = data

        # These follow this site's copy of the ledger, also where that is not yet on the peer's disk.
        self.durable = False  # The request is on this site's disk.
        self.delivered = 0
        self.outcome = OPEN
        self.reason = 0
        # A closing request is cancelled or past its deadline. It ends once all its pairs have their verdicts.
        self.closing = False
        self.cancel_reason = 0
        self.leases: i64 = 0  # The sequencer has sent so many whose pairs may yet need a verdict.

        self.told: Final = Told()

    @property
    def request(self) -> Request:
        request: Request = _decode(self._data)
        return request

    def wants_pairs(self) -> bool:
        """Whether this site may still book a chain, or lease a half, for the request."""
        return self.outcome == OPEN and not self.closing
