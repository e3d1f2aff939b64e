"""Tells the host several times a second how its generation is getting on, and asks it for a move if one pays."""

from collections import Counter
from collections.abc import Callable
from threading import Thread
from time import monotonic, sleep
from typing import Final

from msgspec.structs import replace

from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.config import Beat, HostEvent, Move
from swapchain.cluster.control.census import Tally
from swapchain.cluster.control.membership import Membership
from swapchain.cluster.shard.balance import Balance
from swapchain.cluster.shard.checkpointer import Checkpointer
from swapchain.cluster.shard.children.node_processes import NodeProcesses
from swapchain.cluster.shard_context import ShardContext
from swapchain.cores import usable_cores
from swapchain.files.space import log
from swapchain.runtime.faults import asking_ends

_LOOKS: Final = 10  # at the nodes, for each beat
# In wall seconds.
_EVERY: Final = 0.25
_COPYING: Final = 4.0  # a checkpoint, with saving it. A move costs that and a start
_LATELY: Final = 300.0


class Pulse:
    """`started` is when this host got its config."""

    def __init__(
        self, context: ShardContext, time: Timekeeper, membership: Membership, processes: NodeProcesses,
        checkpointer: Checkpointer, announce: Callable[[HostEvent], None], started: float,
    ) -> None:  # fmt: skip
        self._context = context
        self._time = time
        self._membership = membership
        self._processes = processes
        self._checkpointer = checkpointer
        self._announce = announce
        self._started = started
        self._cpu_s: dict[int, float] = {}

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
        cost, moves = _COPYING + now - self._started, sum(wall > now - _LATELY for wall in past.moved_at)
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
        (wall_s, working_s, given_s), cores = self._membership.state.busy, usable_cores()
        for _ in range(_LOOKS):
            began = monotonic()
            sleep(_EVERY / _LOOKS)
            seconds, busy = monotonic() - began, min(len(self._context.bounds.awake()) / cores, 1)
            wall_s, working_s = wall_s + seconds, working_s + busy * seconds
        before, self._cpu_s = self._cpu_s, self._processes.cpu_s()
        given_s += sum(used - before.get(pid, used) for pid, used in self._cpu_s.items()) / cores
        self._membership.state.busy = Tally(wall_s, working_s, given_s)

    def _consider(self, balance: Balance) -> Move | None:
        config, reached = self._context.config, self._time.reached()
        speed = (reached - self._time.origin) / 1e6 / self._membership.state.busy.all
        too_slow = speed > 0 and (config.options.speed is None or speed < 0.9 * config.options.speed)
        left = (asking_ends(config.scenario) - reached) / 1e6 / speed if too_slow else 0.0
        if not (factors := balance.weigh(self._membership.census.busy, left)):
            return None
        return Move(
            self._checkpointer.prepare_move(),
            factors,
            balance.is_crowded(min(factors, key=factors.__getitem__)),
        )
