"""What an endpoint tells its site's applications. Times are readings of the node's own clock, in microseconds."""

from swapchain.formats.entries import Request, Summary
from swapchain.protocol.job import Job
from swapchain.protocol.packed_entry import PackedEntry


class Pair:
    """An open `keep` pair, as an application sees it. It can be used from `opens` until before `closes`."""

    def __init__(
        self, chain: int, peer: int, job: Job, grade: int, opens: int, closes: int, correction: int,
        fidelity: float, memory: int, holder: int,
    ) -> None:  # fmt: skip
        self.chain = chain
        self.peer = peer
        self.job = job
        self.grade = grade
        self.opens = opens
        self.closes = closes
        self.correction = correction
        self.fidelity = fidelity
        self.memory = memory
        self.holder = holder  # the chain or circuit for which the memory was loaded


class Applications:
    """What a site is told, of its own requests and of those made to it. A call may submit or use in turn."""

    def refused(self, now: int, peer: int, request: Request, reason: int, retry: int, note: str) -> None:
        """`retry` is how long to wait before asking again, or 0 for never."""
        raise NotImplementedError

    def accepted(self, now: int, job: Job) -> None:
        raise NotImplementedError

    def opened(self, now: int, pair: Pair) -> None:
        raise NotImplementedError

    def delivered(self, now: int, job: Job, pair: PackedEntry, position: int) -> None:
        raise NotImplementedError

    def voided(self, now: int, peer: int, request: int, chain: int) -> None:
        raise NotImplementedError

    def cancelled(self, now: int, job: Job) -> None:
        """A cancel from either site is on both disks. A request may also end without this."""

    def ended(self, now: int, job: Job) -> None:
        raise NotImplementedError

    def message(self, now: int, peer: int, data: bytes) -> None:
        """A `ForPrograms` has come."""

    def peer_restarted(self, now: int, peer: int, boot: int) -> None:
        """The ledger is about to learn its new incarnation."""

    def may_be_used(self, peer: int) -> None:
        """The disk may be about to store that ledger's first outside request."""

    def summarised(self, peer: int, summary: Summary) -> None:
        """It covers just what has been told of that ledger."""

    def count_delivered(self, more: int) -> None:
        """The ledgers have so many more of this site's requests as delivered, whether or not that is told again."""

    def count_replayed(self, pairs: int) -> None:
        """Just before `caught_up`: that ledger has delivered so many pairs for this site's requests."""

    def caught_up(self, now: int, peer: int, start: Summary) -> None:
        """After a restart: this ledger is reconciled, and was replayed from `start`. None of it is told again."""
        raise NotImplementedError
