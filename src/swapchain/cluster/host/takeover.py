"""Under `up`, a majority takes over the nodes of a machine that stays silent. `models/takeover.pml` is the model.

Every host that hears of the decision ends its nodes, as in a crash, and starts again with the new placement. From then
on it hears only hosts that have done the same, which fences the lost machine. `join` has the heirs' part.
"""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import RLock, Thread
from time import monotonic, sleep
from typing import Any, Final

from msgspec.structs import replace

from swapchain.cluster.clock.right_to_serve import uptime
from swapchain.cluster.config import Handover
from swapchain.cluster.control.api import AcceptTakeover, PromiseBallot
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.cluster.control.heartbeat import FRESH, HostState, Membership
from swapchain.cluster.control.reservations import Reservations
from swapchain.cluster.control.takeovers import Takeover, Votes
from swapchain.cluster.handover import hand_over
from swapchain.cluster.host_context import HostContext
from swapchain.cluster.net.rpc import ask
from swapchain.failures import describe
from swapchain.files.space import log, when_it_works
from swapchain.plugins.kept_code import keep_modules

_LOOK_EVERY: Final = 0.05  # wall seconds
_RETRY_AFTER: Final = 0.5
_FOR_EVER: Final = 1e9  # as a running host would wait for a majority
_CLOCKS_AGREE: Final = 0.95  # a lease ends so much earlier by its holder's clock


class TakeoverService:
    """`is_current` says whether this host has made sure of its folder."""

    def __init__(
        self, context: HostContext, lock: RLock, membership: Membership, reservations: Reservations,
        fork_server: ForkServer, is_current: Callable[[], bool], started: float,
    ) -> None:  # fmt: skip
        self._context = context
        self._config = context.config
        self._lock = lock
        self._membership = membership
        self._reservations = reservations
        self._fork_server = fork_server
        self._is_current = is_current
        self._started = started
        self._after = context.config.options.take_over_after or 0.0
        self._count = 0  # of this host's last ballot
        self._modules = self._config.handover.modules if self._config.handover else {}
        if context.takes_over and not self._config.handover:
            self._modules = keep_modules(self._config.scenario)

    def start(self) -> None:
        Thread(target=self._await_decision, daemon=True).start()
        if self._context.takes_over:
            Thread(target=self._watch, daemon=True).start()

    def leased_until(self) -> int:
        """In `uptime`: until then no majority can have taken over from this machine."""
        if not self._context.takes_over:
            return uptime() + FRESH
        leases = sorted(peer.lease for peer in self._membership.peers.values())
        return leases[len(self._context.hosts) // 2] + int(_CLOCKS_AGREE * self._after * 1e9)

    def vote(self, request: PromiseBallot | AcceptTakeover) -> Votes | bool | None:
        if not _votes(self._membership.state):
            raise ConnectionRefusedError
        if isinstance(request, PromiseBallot):
            return self._context.takeovers.promise(request.ballot)
        return self._context.takeovers.accept(request.ballot, request.takeover)

    def _watch(self) -> None:
        own, peers = self._membership.state, self._membership.peers
        while True:
            sleep(_LOOK_EVERY)
            own.silent = self._membership.silent_for(self._after)
            own.vouches = [rank for rank in self._context.mirror.held() if peers[rank].mirrored]
            if own.silent and (takeover := self._due()):
                with suppress(OSError):
                    self._propose(takeover)
                sleep(_RETRY_AFTER)

    def _due(self) -> Takeover | None:
        """For the first of the voters, if all of them miss the same machines and have those machines' ledgers."""
        context, membership = self._context, self._membership
        voters = {rank: state for rank, state in membership.present().items() if _votes(state)}
        absent = tuple(rank for rank in membership.peers if rank not in voters)
        lost = tuple(rank for rank in absent if rank in context.placement)
        leads = min(voters, default=None) == self._config.rank
        if not (lost and leads and membership.is_majority(voters.keys() - {self._config.rank})):
            return None
        if not all(rank in state.silent for rank in lost for state in voters.values()):
            return None
        for rank in {context.placement[site] for site in context.sites}:
            if rank in voters:
                safe = voters[rank].mirrored  # so no heir still depends on the last takeover's mirrors
            else:
                holder = voters.get(self._reservations.by_rank[rank].mirror)
                safe = holder is not None and rank in holder.vouches
            if not safe:
                return None
        beats = filter(None, (membership.peers[rank].heartbeat for rank in lost))
        time = min((beat.reached for beat in beats if _votes(beat.state)), default=membership.state.origin)
        return Takeover(lost, absent, time)

    def _propose(self, takeover: Takeover) -> None:
        voters = [rank for rank in self._membership.peers if rank not in takeover.absent]
        self._count = max(self._count, self._context.takeovers.votes.promised[0]) + 1
        ballot = self._count, self._config.rank
        promises: list[Votes] = self._ask_all(voters, PromiseBallot(ballot), Votes | None)
        takeover = max(promises, key=lambda votes: votes.accepted).takeover or takeover
        self._ask_all(voters, AcceptTakeover(ballot, takeover), bool)
        self._membership.hear_of((*self._context.takeovers.past, takeover))

    def _ask_all(self, voters: list[int], request: PromiseBallot | AcceptTakeover, kind: Any) -> list[Any]:
        """This host first. Raises unless all agree, within the time for which a host with a new folder listens."""
        began, hosts, key = uptime(), self._context.hosts, self._config.key
        if all(answers := [self.vote(request)]):
            with ThreadPoolExecutor(len(voters)) as pool:
                answers += pool.map(lambda rank: ask(hosts[rank], key, request, kind, FRESH / 1e9), voters)
        if not all(answers) or uptime() > began + FRESH:
            raise ConnectionRefusedError
        return answers

    def _await_decision(self) -> None:
        self._membership.superseded.wait()
        with self._lock:  # which keeps the main thread from the nodes, and from ending the process
            if self._membership.state.phase == "auditing":
                return
            try:
                self._take_up(self._membership.takeovers)
            except Exception as error:
                log(f"this host could not start again after a takeover: {describe(error)}")
            os._exit(3)

    def _take_up(self, takeovers: tuple[Takeover, ...]) -> None:
        context, membership, config = self._context, self._membership, self._config
        new = takeovers[len(context.takeovers.past) :]
        lost = sorted({rank for takeover in new for rank in takeover.lost})
        log(f"Other machines take over the nodes of {config.name(lost)}.")
        self._fork_server.close()
        self._fork_server.await_descendants()
        for rank in membership.peers.keys() & lost:
            sleep(max(self._after - (uptime() - membership.peers[rank].leased) / 1e9, 0.0))
        when_it_works(lambda: context.takeovers.take_up(takeovers))
        if not membership.state.interrupted:
            handover = Handover(
                self._is_current(), context.mirror.held() if len(new) == 1 else [], self._modules
            )
            patience = _FOR_EVER if handover.current else config.join_timeout
            elapsed = monotonic() - self._started
            hand_over(replace(config, handover=handover, join_timeout=patience, elapsed=elapsed))


def _votes(state: HostState) -> bool:
    return state.phase == "running" and not state.closing
