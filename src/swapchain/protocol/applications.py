"""What an endpoint tells its site's applications. Times are readings of the node's own clock, in microseconds."""

from typing import final

from mypy_extensions import i64, mypyc_attr

from swapchain.formats.entries import Request, Summary
from swapchain.protocol.job import Job
from swapchain.protocol.packed_entry import PackedEntry


@final
@mypyc_attr(acyclic=True)
class Pair:
    """An open `keep` pair, as an application sees it. It can be used from `opens` until before `closes`."""

    def __init__(
        self, chain: i64, peer: i64, job: Job, grade: i64, opens: i64, closes: i64, correction: i64,
        fidelity: float, memory: i64, holder: i64,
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

    def refused(self, now: i64, peer: i64, request: Request, reason: i64, retry: i64, note: str) -> None:
        """`retry` is how long to wait before asking again, or 0 for never."""
        raise NotImplementedError

    def accepted(self, now: i64, job: Job) -> None:
        raise NotImplementedError

    def opened(self, now: i64, pair: Pair) -> None:
        raise NotImplementedError

    def delivered(self, now: i64, job: Job, pair: PackedEntry, position: i64) -> None:
        raise NotImplementedError

    def voided(self, now: i64, peer: i64, request: i64, chain: i64) -> None:
        raise NotImplementedError

    def cancelled(self, now: i64, job: Job) -> None:
        """A cancel from either site is on both disks. A request may also end without this."""

    def ended(self, now: i64, job: Job) -> None:
        raise NotImplementedError

    def message(self, now: i64, peer: i64, data: bytes) -> None:
        """A `ForPrograms` has come."""

    def peer_restarted(self, now: i64, peer: i64, boot: i64) -> None:
        """The ledger is about to learn its new incarnation."""

    def may_be_used(self, peer: i64) -> None:
        """The disk may be about to store that ledger's first outside request."""

    def summarised(self, peer: i64, summary: Summary) -> None:
        """It covers just what has been told of that ledger."""

    def count_delivered(self, more: i64) -> None:
        """The ledgers have so many more of this site's requests as delivered, whether or not that is told again."""

    def count_replayed(self, own_pairs: i64, all_pairs: i64) -> None:
        """Just before `caught_up`: that ledger has delivered so many pairs for this site's requests, and in all."""

    def caught_up(self, now: i64, peer: i64, start: Summary) -> None:
        """After a restart: this ledger is reconciled, and was replayed from `start`. None of it is told again."""
        raise NotImplementedError
