"""A request, as one end knows it."""

from swapchain.formats.entries import OPEN, Request


class Job:
    def __init__(self, peer: int, request: Request, mine: bool, index: int) -> None:
        self.peer = peer
        self.request = request
        self.id: int = request.id
        self.pairs: int = request.pairs
        self.deadline: int = request.deadline
        self.mine = mine  # it was submitted here, so it is in this end's stream
        self.index = index  # its place in that stream
        self.durable = False  # on this end's disk
        # As far as this end's copy of the ledger goes:
        self.delivered = 0
        self.outcome = OPEN
        self.reason = 0
        # It was cancelled, for this reason, or is past its deadline. It ends once its pairs have their verdicts.
        self.closing = False
        self.cancel_reason = 0
        # As far as the applications have been told:
        self.told_accepted = False
        self.told_pairs = 0
        self.told_outcome = False
        # At the end that plans: its chains that are queued, or booked and not yet settled.
        self.chains = 0
        # At the sequencer: leases sent whose pairs may yet need a verdict.
        self.leases = 0

    def wants_pairs(self) -> bool:
        """Whether this end may still book a chain, or lease a half, for the request."""
        return self.outcome == OPEN and not self.closing
