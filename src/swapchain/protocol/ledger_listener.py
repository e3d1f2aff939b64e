"""All that passes between a ledger and the scheduler, neither of which imports the other.

The ledger keeps the promises. It says what has happened, and nothing that its listener does can change a verdict.
"""

from typing import final

from mypy_extensions import i64

from swapchain.protocol.job import Job


@final
class Load:
    """What one site's scheduler tells the other's. It rides on the ledger's updates, and the ledger never reads it."""

    def __init__(self) -> None:
        self.backlog: i64 = 0  # how long requests wait for a chain
        self.kept_out: i64 = (
            0  # the summed priorities of the requests that wait for admission, in thousandths
        )
        # The part of that sum which comes from requests with far less than the usual priority.
        self.light: i64 = 0
        self.crowding: i64 = (
            0  # how long chains wait in the calendars of the route, if priorities differ there
        )


class LedgerListener:
    """Hears of each entry as soon as it is appended or arrives, and so before the applications do.

    After a restart it also hears of the entries that are replayed. It must not call the ledger.
    """

    def on_request(self, now: i64, job: Job) -> None:
        """A request of either site has entered the ledger."""
        raise NotImplementedError

    def on_durable(self, now: i64, job: Job) -> None:
        """The request is on this site's disk. It may have ended meanwhile."""
        raise NotImplementedError

    def on_delivered(self, now: i64, job: Job, chain: i64) -> None:
        """If this was the request's last pair, it now has its outcome, and no `on_ended` follows."""
        raise NotImplementedError

    def on_void(self, now: i64, job: Job, chain: i64) -> None:
        """A pair of an open request will not be delivered."""
        raise NotImplementedError

    def on_ended(self, now: i64, job: Job) -> None:
        """The request has expired or failed."""
        raise NotImplementedError

    def on_replayed(self, now: i64, jobs: list[Job]) -> None:
        """The replay after a restart is done, so those of these requests that have not ended are really open."""
        raise NotImplementedError

    def on_awaited(self, now: i64, job: Job, chain: i64) -> None:
        """An earlier incarnation of this site opened this pair, which may yet be delivered."""
        raise NotImplementedError

    def on_peer_load(self, now: i64) -> None:
        """An update has brought the peer's latest `Load`."""
        raise NotImplementedError
