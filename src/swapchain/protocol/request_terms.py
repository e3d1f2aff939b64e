"""The numbers of a `Request` in machine words, where a msgspec `Struct` has an object for each."""

from typing import Final

from mypy_extensions import i64, mypyc_attr


@mypyc_attr(acyclic=True)
class RequestTerms:
    """A request has them as an `Applicant` until it enters its ledger, and from then on as a `Job`."""

    def __init__(
        self, identity: i64, peer: i64, mine: bool, serial: i64, measure: bool, pairs: i64, deadline: i64, hold: i64,
        confirmed: bool, min_fidelity: float, priority: float,
    ) -> None:  # fmt: skip
        self.hold: Final = hold
        self.min_fidelity: Final = min_fidelity
        self.priority: Final = priority
        self.id: Final = identity
        self.peer: Final = peer
        self.serial: Final = serial  # 0 for a request of an outside client
        self.pairs: Final = pairs
        self.deadline: Final = deadline
        self.mine: Final = mine  # It was submitted at this site, so it is in this site's stream.
        self.measure: Final = measure
        self.confirmed: Final = confirmed
