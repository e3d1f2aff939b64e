"""What a signal to a host means. One machine's is its own, and only one to all of them stops the run."""

from collections.abc import Callable
from time import monotonic
from typing import Final

from swapchain.cluster.clock.right_to_serve import uptime
from swapchain.cluster.control.heartbeat import STARTING, Membership
from swapchain.cluster.host_context import HostContext

OTHERS_WITHIN: Final = 5.0  # wall seconds, for a signal to all machines to be heard of


class Leaving:
    def __init__(self, context: HostContext, membership: Membership, stop_run: Callable[[], None]) -> None:
        self.alone = False  # the host is to end without an audit, and the others go on as after a crash
        self._context = context
        self._membership = membership
        self._stop_run = stop_run
        self._by: float | None = None
        self._told_at = 0  # in `uptime`

    def interrupt(self) -> None:
        """Ctrl-C stops a whole run, but never the other machines of a cluster that stays up."""
        if self._context.config.options.stay_up:
            self.terminate()
        else:
            self._stop_run()

    def terminate(self) -> None:
        """For any thread, and for signal handlers."""
        context, own = self._context, self._membership.state
        if not self._membership.peers or context.config.rank in context.spares or own.phase == "auditing":
            self._stop_run()
        elif not own.leaving:
            own.leaving, self._told_at, self._by = True, uptime(), monotonic() + OTHERS_WITHIN
            if own.phase in STARTING:
                self.alone = own.interrupted = True

    def check(self) -> None:
        """For the host's main loop. A word from before this host's signal may be the last of one that has left."""
        if self._by is None:
            return
        membership, present = self._membership, self._membership.present()
        spares, others = self._context.spares, present.keys() & membership.peers
        lately = {rank: beat.state for rank, beat in membership.sent_since(self._told_at).items()}
        waiting = {rank for rank, state in lately.items() if state.leaving and not state.interrupted}
        staying = others - waiting - spares
        if membership.peers.keys() - others - spares:  # a spare cannot speak for a machine that is away
            others -= spares
        if not staying and membership.is_majority(others):
            self._by = None
            self._stop_run()
        elif monotonic() > self._by:
            self.alone = membership.state.interrupted = True
