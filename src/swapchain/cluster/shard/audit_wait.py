"""Stops a shard's time while its disk is short of room, until the live audit has freed some.

The shard says that it is `crowded`. The other shards soon have to wait for it, and the first of them hurries a
checkpoint and a round. So a run that is quicker than its audit slows down, and does not fill the disk.
"""

from contextlib import suppress
from math import inf
from threading import Thread
from time import monotonic, sleep
from typing import Final

from swapchain.audit.pipeline import checkpoint_file
from swapchain.audit.room import Forecast, Room
from swapchain.audit.schedule import LEAST_STEP, MOST_BACKLOG
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.control.membership import Membership
from swapchain.cluster.shard_context import ShardContext
from swapchain.files.space import in_trouble, log
from swapchain.formats.scenario_model import micros

# All in wall seconds.
_LOOK_EVERY: Final = 0.05
_FREEING: Final = 1.0  # from when a round counts until its traces have gone
# While no round is under way, after which the shard goes on after all. A checkpoint and its copies take a while.
_PATIENCE: Final = 10.0
_PATIENCE_FOR_CHECKPOINTS: Final = 60.0


class AuditWait:
    def __init__(self, context: ShardContext, time: Timekeeper, membership: Membership) -> None:
        self._context, self._time, self._membership = context, time, membership
        self._options = options = context.config.options
        # Outside clients are kept waiting only for room.
        self._room = Room(context.folder.path, inf if options.stay_up else MOST_BACKLOG, len(context.hosts))
        end = 0 if options.stay_up else micros(context.config.scenario.duration_ms)
        self._forecast = Forecast(context.folder.path, end, options.drop_traces is False)

    def start(self) -> None:
        """Once the nodes run."""
        Thread(target=self._watch, daemon=True).start()

    def _watch(self) -> None:
        state = self._membership.state
        while state.phase == "running":
            with suppress(OSError):  # it could not look, which says nothing of the room
                if not self._options.stay_up and self._forecast.look(self._time.reached()):
                    state.room_warning = self._forecast.warning
                    log(self._forecast.warning)
                if self._must_wait():
                    state.crowded = True
                    self._wait()
            state.crowded = False
            sleep(_LOOK_EVERY)

    def _must_wait(self) -> bool:
        """No round is held while a machine is away, nor on a disk that is full or failing."""
        state = self._membership.state
        return (
            self._options.drop_traces is not False
            and state.phase == "running"
            and not (state.closing or in_trouble())
            and self._context.feed.map().is_calm()
            and self._room.is_short()
        )

    def _wait(self) -> None:
        context, membership = self._context, self._membership
        # No round need get further.
        goal = self._time.reached() - 2 * context.planner.network.base_timeout - LEAST_STEP
        patience = _PATIENCE_FOR_CHECKPOINTS if self._options.saves_checkpoints else _PATIENCE
        deadline, rounds = monotonic() + patience, 0
        while self._must_wait():
            if not rounds and checkpoint_file.until_in(saved := checkpoint_file.read(context.folder)) >= goal:
                rounds = checkpoint_file.rounds_in(saved)
            if rounds and (not context.config.rewinds or context.feed.map().rewinding.rounds >= rounds):
                deadline = min(deadline, monotonic() + _FREEING)
            elif membership.state.in_round or membership.most.in_round:
                deadline = monotonic() + patience
            if monotonic() > deadline:
                return self._room.give_up()
            sleep(2 * _LOOK_EVERY)
