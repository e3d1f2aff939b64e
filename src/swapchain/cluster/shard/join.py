"""What a starting shard waits for, and the time from which it goes on."""

from time import sleep
from typing import Final

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.control.census import PHASES
from swapchain.cluster.control.membership import Membership
from swapchain.cluster.shard.faults.live_faults import LiveFaults
from swapchain.cluster.shard_context import ShardContext
from swapchain.errors import RunFailed

# All in wall seconds.
_LOOK_EVERY: Final = 0.005
_LISTEN: Final = 2.0  # for shards that are starting too
_DOWN_HOPES: Final = 10.0  # for a start that is held up


class RunIsOver(RunFailed):
    def __init__(self) -> None:
        super().__init__("the run that this host was to join is over")


class Joining:
    def __init__(self, context: ShardContext, membership: Membership) -> None:
        self._context = context
        self._membership = membership
        self._hopeless = AwakeClock()

    def pause(self) -> None:
        """Raises if the shard is not to start any more."""
        own, most = self._membership.state, self._membership.most
        if not (own.held_up and (own.closing or most.closing)):
            self._hopeless = AwakeClock()
        if own.interrupted or self._hopeless() > _DOWN_HOPES:
            raise RunFailed("stopped before the run had begun")
        if most.auditing and (own.held_up or not self._context.serves):
            raise RunIsOver
        sleep(_LOOK_EVERY)

    def await_peers(self) -> None:
        """Those of a generation must all be heard. Otherwise only the live ones, after whose times this one starts."""
        config, membership, waited = self._context.config, self._membership, AwakeClock()
        while True:
            unheard = [shard for shard in membership.peers() if shard.number in membership.census.silent]
            missing = sorted({s.rank for s in unheard if s.is_live or waited() < _LISTEN})
            self._context.report.waiting_for = config.name(missing) if waited() > _LISTEN else ""
            if not missing or (membership.most.auditing and self._context.serves):
                return
            if config.rewinds and waited() > (patience := config.join_timeout):
                raise RunFailed(f"after {patience:g} s of waiting, {config.name(missing)}, did not show up")
            self.pause()

    def await_faults(self, live_faults: LiveFaults) -> None:
        """Before the nodes start from a checkpoint. Any shard may have been the only one that knew of a later fault."""
        while True:
            least, most = self._membership.census.all
            if least.phase > PHASES.index("gathering") and most.faults <= live_faults.known().count():
                return
            self.pause()
