"""Tells the host several times a second how its generation is getting on, and asks it for a move if one pays."""

from collections import Counter
from collections.abc import Callable
from threading import Thread
from time import monotonic, sleep
from typing import Final

from msgspec.structs import replace

from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.config import Beat, HostEvent, Move
from swapchain.cluster.control.membership import Membership
from swapchain.cluster.shard.balance import Balance
from swapchain.cluster.shard.checkpointer import Checkpointer
from swapchain.cluster.shard_context import ShardContext
from swapchain.cores import usable_cores
from swapchain.files.space import log
from swapchain.runtime.faults import asking_ends

_LOOKS: Final = 10  # at the nodes, for each beat
# In wall seconds.
_EVERY: Final = 0.25
_LATELY: Final = 300.0


class Pulse:
    """`started` is when this host got its config."""

    def __init__(
        self, context: ShardContext, time: Timekeeper, membership: Membership, checkpointer: Checkpointer,
        announce: Callable[[HostEvent], None], started: float,
    ) -> None:  # fmt: skip
        self._context = context
        self._time = time
        self._membership = membership
        self._checkpointer = checkpointer
        self._announce = announce
        self._started = started

    def start(self) -> None:
        """Once the nodes run."""
        past, context, now = self._context.config.past, self._context, monotonic()
        if (last := past.pending) is not None:
            past.setbacks.append(replace(last, stopped=round(now - past.stopped_at, 1)))
            past.pending = None
            past.moved_at += [now] * (last.cause == "move")
            if context.config.rank == context.ranks[0]:
                log(f"The {last.cause} stopped the run for {now - past.stopped_at:.1f} wall s, "
                    f"and {last.redone:.1f} s are done again.")  # fmt: skip
        # Copying the checkpoint and ending the nodes take about as long as starting them.
        cost, moves = 2 * (now - self._started), sum(wall > now - _LATELY for wall in past.moved_at)
        nodes = Counter(context.placement)
        balance = Balance({rank: nodes[rank] for rank in context.ranks}, cost, moves)
        Thread(target=self._beat, args=(balance,), daemon=True).start()

    def _beat(self, balance: Balance) -> None:
        context, time, state, move = self._context, self._time, self._membership.state, None
        while state.phase != "auditing":
            self._announce(Beat(time.reached(), replace(context.config.past, opened=time.opened()), move))
            self._watch()
            if move is None and state.phase == "running" and context.config.rank == context.ranks[0]:
                move = self._consider(balance)

    def _watch(self) -> None:
        """A node that is awake has work, whether or not it has a core."""
        state, cores = self._membership.state, usable_cores()
        for _ in range(_LOOKS):
            began = monotonic()
            sleep(_EVERY / _LOOKS)
            seconds, busy = monotonic() - began, min(len(self._context.bounds.awake()) / cores, 1)
            state.busy = state.busy[0] + busy * seconds, state.busy[1] + seconds

    def _consider(self, balance: Balance) -> Move | None:
        config, reached = self._context.config, self._time.reached()
        speed = (reached - self._time.origin) / 1e6 / self._membership.state.busy[1]
        too_slow = speed > 0 and (config.options.speed is None or speed < 0.9 * config.options.speed)
        left = (asking_ends(config.scenario) - reached) / 1e6 / speed if too_slow else 0.0
        if not (factors := balance.weigh(self._membership.census.busy, left)):
            return None
        self._checkpointer.wanted_from = reached
        return Move(reached, factors)
