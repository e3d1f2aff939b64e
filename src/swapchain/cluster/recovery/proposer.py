"""Decides when this keeper proposes a generation, and when it gives up waiting for one."""

from collections import Counter
from concurrent.futures import Future
from threading import Thread
from time import sleep
from typing import Final

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import HostConfig, Move
from swapchain.cluster.recovery.messages import Plan, Report
from swapchain.cluster.recovery.peers import Peers, Unavailable
from swapchain.cluster.recovery.placer import Placer
from swapchain.cluster.recovery.proposal import Incomplete, Proposal, is_quorum, propose
from swapchain.cluster.recovery.rests import Rests
from swapchain.errors import BadInput, RunFailed
from swapchain.files.space import log
from swapchain.runtime.faults import asking_ends

# All in wall seconds.
_LISTEN: Final = 2.0  # a keeper that has just started waits so long for those that it does not hear
_SETTLE: Final = 0.4  # for the others to notice what this one has
_TURN: Final = 2.0  # each machine leaves a proposal to the one before it for so long
_PROBATION: Final = 5.0  # for a machine that has been left behind twice. It doubles each time


class Proposer:
    """For the main thread. A `group` is some machines that all hear each other, with their reports."""

    def __init__(self, config: HostConfig, peers: Peers) -> None:
        self.failed = 0  # the last generation that it proposed in vain
        self.waiting_for = ""
        self._config = config
        self._peers = peers
        self._placer = Placer(config)
        self._rests = Rests(len(config.machines))
        self._clock = AwakeClock()
        self._began = self._calm_since = self._well_at = self._clock()
        self._seen: tuple[list[int], int] = [], 0
        self._heard_since: dict[int, float] = {}
        self._members: set[int] = set()
        self._losses: Counter[int] = Counter()
        self._considered = 0  # the checkpoint at which newcomers last were
        self._moved = 0  # the last generation whose move it has proposed
        self._attempt: tuple[int, Future[None]] | None = None
        self._obstacle = ""

    def step(self, group: dict[int, Report], plan: Plan | None, move: Move | None) -> None:
        """`plan` is this machine's generation, if all is well with it, and `move` what its host asks for."""
        now, seen = self._clock(), (sorted(group), group[self._config.rank].promised)
        self._heard_since = {rank: self._heard_since.get(rank, now) for rank in group}
        if seen != self._seen:
            self._seen, self._calm_since = seen, now
        if self._busy():
            return
        if not any(report.healthy for report in self._peers.reports().values()):
            return self._seek(group)
        self._calm_since = self._well_at = now
        self.waiting_for, self._obstacle = "" if plan else "the next checkpoint, to be given work", ""
        if plan is not None:
            self._losses.update(self._members - plan.lives.keys())
            if plan.rests is not None and plan.lives.keys() != self._members:
                self._rests.begin(plan.rests, now)
            self._members = set(plan.lives)
            if group[self._config.rank].kept and self._config.rank in plan.generation.ranks[:2]:
                self._placer.prepare()
            self._take_in_newcomers(group, plan)
            if move and self._attempt is None and self._moved != plan.generation.number:
                self._move(group, plan, move)

    def _busy(self) -> bool:
        if self._attempt is not None and self._attempt[1].done():
            (number, attempt), self._attempt = self._attempt, None
            try:
                attempt.result()
            except (Unavailable, Incomplete) as failure:
                self._obstacle, self.failed = str(failure), number
            self._calm_since = self._clock()
        return self._attempt is not None

    def _seek(self, group: dict[int, Report]) -> None:
        config, now, own = self._config, self._clock(), group[self._config.rank]
        for rank, (report, mismatch) in self._peers.strangers.copy().items():
            # Of two that disagree, the one that has started is right, or else the first in the list.
            if (report.healthy or rank == 0) and not own.sure:
                sleep(0.3)  # so that it hears why, too
                raise BadInput(f"turned away from the run: {config.name([rank])}, {mismatch}")
        missing = [rank for rank in range(len(config.machines)) if rank not in group]
        quorum = is_quorum(group.values(), len(config.machines))
        self.waiting_for = "" if quorum and not self._obstacle else config.name(missing)
        if now > self._well_at + config.join_timeout and (not quorum or self._obstacle):
            why = [f"{config.name([r])}, {self._peers.mismatches.get(r, 'did not show up')}" for r in missing]
            why += ["`--resume` goes on from the last checkpoint"] if own.accepted else []
            reasons = "; ".join(filter(None, [self._obstacle, *why]))
            raise RunFailed(f"after {config.join_timeout:g} s of waiting, {reasons}")
        wait = _TURN * sorted(group).index(config.rank) + (_SETTLE if missing or own.promised else 0)
        if quorum and (not missing or now > self._began + _LISTEN) and now >= self._calm_since + wait:
            self._propose(group)

    def _take_in_newcomers(self, group: dict[int, Report], plan: Plan) -> None:
        """Right after a checkpoint, when going back costs least, and only if it is not the last."""
        before, kept = max(self._considered, plan.generation.time), group[self._config.rank].kept
        if kept <= before or self._config.rank != plan.generation.ranks[0]:
            return
        self._considered, now = kept, self._clock()
        steady = {
            rank
            for rank, since in self._heard_since.items()
            if now >= since + _PROBATION * (2 ** max(self._losses[rank] - 1, 0) - 1)
        } - self._rests.resting(now)
        if steady - self._members and 2 * kept - before < asking_ends(self._config.scenario):
            self._propose({rank: group[rank] for rank in steady | self._members})

    def _move(self, group: dict[int, Report], plan: Plan, move: Move) -> None:
        if group[self._config.rank].kept < move.time:
            return
        self._moved, factors, rests = plan.generation.number, move.factors, self._rests.choose(move.factors)
        slowest = min(factors, key=factors.__getitem__)
        share = "All" if rests is not None else f"{1 - factors[slowest]:.0%}"
        log(
            f"{share} of the work is moved away from {self._config.name([slowest])}, which holds the others up."
        )
        members = {rank: group[rank] for rank in plan.lives if rank != rests}
        self._propose(members, factors if rests is None else dict.fromkeys(members, 1.0), rests)

    def _propose(
        self, group: dict[int, Report], factors: dict[int, float] | None = None, rests: int | None = None
    ) -> None:
        """No two machines use the same number."""
        config, attempt = self._config, Future[None]()
        latest = max(max(report.promised, report.failed) for report in self._peers.reports().values())
        number = (latest // len(config.machines) + 1) * len(config.machines) + config.rank

        def work() -> None:
            try:
                propose(self._placer, self._peers, Proposal(number, group, factors or {}, rests))
                attempt.set_result(None)
            except Exception as error:
                attempt.set_exception(error)

        self._attempt = number, attempt
        Thread(target=work, daemon=True).start()
