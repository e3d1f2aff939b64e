"""Under `up`, a majority takes over the nodes of a machine that stays silent. `models/takeover.pml` is the model.

Every host that hears of the decision ends its nodes, as in a crash, and starts again with the new placement. From then
on it hears only hosts that have done the same, which fences the lost machine. `join` has the heirs' part.
"""

import os
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from threading import Lock, RLock, Thread
from time import monotonic, sleep
from typing import Any, Final

from msgspec.structs import replace

from swapchain.cluster.clock.right_to_serve import uptime
from swapchain.cluster.config import Handover
from swapchain.cluster.control.api import AcceptTakeover, PromiseBallot
from swapchain.cluster.control.fork_server import ForkServer
from swapchain.cluster.control.heartbeat import FRESH, Membership
from swapchain.cluster.control.reservations import Reservations
from swapchain.cluster.control.takeovers import Takeover, Votes, latest
from swapchain.cluster.handover import hand_over
from swapchain.cluster.host.proposal import lost_and_absent, votes
from swapchain.cluster.host_context import HostContext
from swapchain.cluster.net.rpc import ask
from swapchain.failures import describe
from swapchain.files.space import log, when_it_works

_LOOK_EVERY: Final = 0.05  # wall seconds
_RETRY_AFTER: Final = 0.5
_TURN: Final = 1.0
_FOR_EVER: Final = 1e9  # as a running host would wait for a majority
_CLOCKS_AGREE: Final = 0.95  # a lease ends so much earlier by its holder's clock


class TakeoverService:
    """`knowledge` gives what this host knows of its folder and its time, once no node runs."""

    def __init__(
        self, context: HostContext, lock: RLock, membership: Membership, reservations: Reservations,
        fork_server: ForkServer, knowledge: Callable[[], Handover], started: float,
    ) -> None:  # fmt: skip
        self._context = context
        self._config = context.config
        self._lock = lock
        self._membership = membership
        self._reservations = reservations
        self._fork_server = fork_server
        self._knowledge = knowledge
        self._started = started
        self._after = context.config.options.take_over_after or 0.0
        self._count = 0  # of this host's last ballot
        self._voting = Lock()  # so that this host never promises a ballot and also announces an earlier one

    def start(self) -> None:
        Thread(target=self._await_decision, daemon=True).start()
        if self._context.takes_over:
            Thread(target=self._report, daemon=True).start()
            Thread(target=self._watch, daemon=True).start()

    def leased_until(self) -> int:
        """In `uptime`: until then no majority can have taken over from this machine."""
        if not self._context.takes_over:
            return uptime() + FRESH
        leases = sorted(peer.lease for peer in self._membership.peers.values())
        return leases[len(self._context.hosts) // 2] + int(_CLOCKS_AGREE * self._after * 1e9)

    def vote(self, request: PromiseBallot | AcceptTakeover) -> Votes | bool | None:
        """No word of a decision that this machine's last host had sent can have arrived since the poll began."""
        membership = self._membership
        with self._voting:
            if (
                not votes(membership.state)
                or membership.superseded.is_set()
                or not membership.has_listened(2)
            ):
                raise ConnectionRefusedError
            if isinstance(request, PromiseBallot):
                return self._context.takeovers.promise(request.ballot)
            return self._context.takeovers.accept(request.ballot, request.takeover)

    def _report(self) -> None:
        """In a thread of its own, so that a ballot that hangs leaves no old word in the heartbeats."""
        own, peers = self._membership.state, self._membership.peers
        while True:
            own.silent = self._membership.silent_for(self._after)
            own.vouches = [rank for rank in self._context.copies.held() if peers[rank].mirrored]
            sleep(_LOOK_EVERY)

    def _watch(self) -> None:
        """Any voter may propose. Each leaves those before it some time to do so."""
        looks = 0
        while True:
            sleep(_LOOK_EVERY)
            with suppress(OSError):
                self._pass_on_withdrawals()
                looks = looks + 1 if (takeover := self._due()) or self._is_left_open() else 0
                turn = sum(rank < self._config.rank for rank in self._voters())
                if looks * _LOOK_EVERY > turn * _TURN:
                    looks = 0
                    with suppress(OSError):
                        self._propose(takeover)
                    self._pass_on_withdrawals()
                    sleep(_RETRY_AFTER)

    def _pass_on_withdrawals(self) -> None:
        takeovers, own = self._context.takeovers, self._membership.state
        own.withdrawn = max(state.withdrawn for state in self._membership.present().values())
        takeovers.withdraw(own.withdrawn)
        if (stored := takeovers.votes).takeover is None:
            own.withdrawn = stored.accepted

    def _is_left_open(self) -> bool:
        """Whether this host has voted for a takeover, and yet every machine is there."""
        everyone = len(self._voters()) == len(self._context.hosts)
        return everyone and self._context.takeovers.votes.takeover is not None

    def _voters(self) -> list[int]:
        present = self._membership.present()
        return [rank for rank, state in present.items() if votes(state) and state.has_majority]

    def _due(self, without: Collection[int] = ()) -> Takeover | None:
        context, membership = self._context, self._membership
        if self._config.rank not in self._voters():
            return None
        holders = [reservation.mirror for reservation in self._reservations.by_rank]
        with_sites = {context.placement[site] for site in context.sites}
        present = {rank: state for rank, state in membership.present().items() if rank not in without}
        if not (due := lost_and_absent(present, holders, {*context.placement}, with_sites)):
            return None
        lost, absent = due
        beats = filter(None, (membership.peers[rank].heartbeat for rank in lost))
        time = min((beat.reached for beat in beats if votes(beat.state)), default=membership.state.origin)
        return Takeover(lost, absent, time)

    def _propose(self, takeover: Takeover | None) -> None:
        """If every machine promises, none knows of a decision and none can come, so all votes are withdrawn."""
        voters = [rank for rank in self._voters() if rank != self._config.rank]
        if not self._membership.is_majority(voters):
            return
        self._count = max(self._count, self._context.takeovers.votes.promised[0]) + 1
        ballot = self._count, self._config.rank
        answers: dict[int, Votes] = self._poll(voters, PromiseBallot(ballot), Votes | None)
        promises, mute = answers.values(), {*voters} - answers.keys()
        if everyone := len(answers) == len(self._context.hosts):
            self._membership.state.withdrawn = ballot
        if everyone or takeover is None:
            return
        earlier = latest(promises).takeover
        if earlier and answers.keys() >= {*earlier.lost}:
            return  # it may have been decided, so nothing else may be; but its machines are back
        # A voter that does not answer could not start as an heir, nor give out a mirror.
        if (proposal := earlier or (self._due(without=mute) if mute else takeover)) is None:
            return
        try:
            self._poll(sorted({*voters} - mute), AcceptTakeover(ballot, proposal), bool)
        except OSError:
            if earlier is None:  # only a ballot's proposer can find it decided
                self._membership.state.withdrawn = ballot
            raise
        with self._voting:
            if self._context.takeovers.votes.promised == ballot:
                self._membership.hear_of((*self._context.takeovers.past, proposal))

    def _poll(self, voters: list[int], request: PromiseBallot | AcceptTakeover, kind: Any) -> dict[int, Any]:
        """The answers by rank. This host votes first.

        Raises unless a majority agrees and none refuses, within the time for which a host with a new folder listens.
        """
        began, hosts, key = uptime(), self._context.hosts, self._config.key
        if not (own := self.vote(request)):
            raise ConnectionRefusedError
        pool = ThreadPoolExecutor(len(voters))
        calls = {rank: pool.submit(ask, hosts[rank], key, request, kind, FRESH / 1e9) for rank in voters}
        pool.shutdown(wait=False)
        for _ in range(2):  # the slowest get the second half of the time only if they are needed
            done = wait(calls.values(), FRESH / 2e9).done
            answers = {
                rank: call.result() for rank, call in calls.items() if call in done and not call.exception()
            }
            if self._membership.is_majority(answers):
                break
        else:
            raise next(filter(None, (call.exception() for call in done)), TimeoutError())
        if not all(answers.values()) or uptime() > began + FRESH:
            raise ConnectionRefusedError
        return answers | {self._config.rank: own}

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
        self._hand_over(lost if len(new) == 1 else [])

    def try_again(self) -> None:
        """For a host that could not start after a takeover. It returns only if that has been told to stop."""
        with self._lock:
            self._fork_server.close()
            self._fork_server.await_descendants()
            self._membership.working.clear()
            sleep(1.5 * FRESH / 1e9)  # for the others to stop waiting for its start
            self._hand_over(self._context.spares)

    def _hand_over(self, lost: Collection[int]) -> None:
        config, copies = self._config, self._context.copies
        if self._membership.state.leaving:
            log("This machine was told to stop, so it does not start again.")
        elif not self._membership.state.interrupted:
            handover = self._knowledge()
            handover.vouches = [rank for rank in copies.held() if rank in lost]
            handover.last_mirrored = copies.last_write
            patience = _FOR_EVER if handover.current else config.join_timeout
            elapsed = monotonic() - self._started
            hand_over(replace(config, handover=handover, join_timeout=patience, elapsed=elapsed))
