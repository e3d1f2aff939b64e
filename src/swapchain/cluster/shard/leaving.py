"""What SIGTERM means to a shard of a `run`. One machine's is its own, and only one to all of them stops the run."""

from collections.abc import Callable
from time import monotonic
from typing import Final

from swapchain.cluster.clock.right_to_serve import uptime
from swapchain.cluster.control.census import STARTING
from swapchain.cluster.control.membership import Membership

# In wall seconds.
OTHERS_WITHIN: Final = 5.0  # for a signal to all machines to be heard of
SILENCE_IN_A_STOP: Final = 10.0  # so much is borne, since giving up then can only lose work


class Leaving:
    def __init__(self, membership: Membership, stop_run: Callable[[], None]) -> None:
        self.alone = False  # the host is to end without an audit, and the others go on as after a crash
        self._membership = membership
        self._stop_run = stop_run
        self._by: float | None = None
        self._told_at = 0  # in `uptime`

    def terminate(self) -> None:
        """For any thread, and for signal handlers."""
        own = self._membership.state
        if not self._membership.peers() or own.phase == "auditing":
            self._stop_run()
        elif not own.leaving:
            own.leaving, self._told_at, self._by = True, uptime(), monotonic() + OTHERS_WITHIN
            if own.phase in STARTING:
                self.alone = own.interrupted = True

    def check(self) -> None:
        """For the host's main loop. A word from before this host's signal may be the last of one that has left."""
        if self._by is None:
            return
        membership = self._membership
        census = membership.census  # which is old while a host or the leader stalls
        surely_staying = census.all.most.staying and not census.silent and census.echo > uptime() - 10**9
        if census.echo > self._told_at and not (census.all.most.staying or census.silent):
            self._by = None
            self._stop_run()
        elif monotonic() > self._by + (0 if surely_staying else SILENCE_IN_A_STOP):
            self.alone = membership.state.interrupted = True
