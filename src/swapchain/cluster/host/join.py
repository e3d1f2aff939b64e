"""What a starting shard waits for, and the time from which it goes on."""

from time import sleep
from typing import Final

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.control.heartbeat import Membership
from swapchain.cluster.host.live_faults import LiveFaults
from swapchain.cluster.host_context import HostContext
from swapchain.errors import RunFailed

# All in wall seconds.
_LOOK_EVERY: Final = 0.005
_LISTEN: Final = 2.0  # for shards that are starting too
_DOWN_HOPES: Final = 10.0  # for a start that is held up


class Joining:
    def __init__(self, context: HostContext, membership: Membership) -> None:
        self._context = context
        self._membership = membership
        self._hopeless = AwakeClock()

    def pause(self) -> None:
        """Raises if the shard is not to start any more."""
        own, states = self._membership.state, self._membership.present().values()
        if not (own.held_up and any(state.closing for state in states)):
            self._hopeless = AwakeClock()
        if own.interrupted or self._hopeless() > _DOWN_HOPES:
            raise RunFailed("stopped before the run had begun")
        if any(state.phase == "auditing" for state in states):
            raise RunFailed("the run that this host was to join is over")
        sleep(_LOOK_EVERY)

    def await_peers(self) -> None:
        """Those of a generation must all be heard. Otherwise only the live ones, whose times this one must not go back on."""
        config, membership, waited = self._context.config, self._membership, AwakeClock()
        while True:
            unheard = [peer.shard for peer in membership.peers.values() if peer.heartbeat is None]
            missing = sorted({s.rank for s in unheard if s.is_live or waited() < _LISTEN})
            self._context.report.waiting_for = config.name(missing) if waited() > _LISTEN else ""
            if not missing:
                return
            if config.generation and waited() > (patience := self._turn(missing) * config.join_timeout):
                raise RunFailed(f"after {patience:g} s of waiting, {config.name(missing)}, did not show up")
            self.pause()

    def first_unused(self) -> int:
        """By the others."""
        return max((beat.unused for beat in self._membership.heartbeats().values()), default=0)

    def await_faults(self, live_faults: LiveFaults) -> None:
        """Before the nodes start from a checkpoint. Any shard may have been the only one that knew of a later fault."""

        def knows_all() -> bool:
            states = [beat.state for beat in self._membership.heartbeats().values()]
            return all(s.phase != "gathering" and s.faults <= live_faults.known().count() for s in states)

        while not knows_all():
            self.pause()

    def _turn(self, missing: list[int]) -> int:
        """The council needs only TCP, so a generation may have machines that exchange no datagrams.

        It goes on without the first that gives up. That must be one without a majority, if there is one, and
        otherwise only one of each two that miss each other.
        """
        config = self._context.config
        if 2 * (len(self._membership.peers) + 1 - len(missing)) <= len(config.machines):
            return 1
        return 2 if missing[0] < config.rank else 3
