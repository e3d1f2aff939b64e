"""Keeps a shard's host told of its report, and its sites of how far the other shards have got."""

from collections.abc import Callable
from threading import Thread
from time import sleep
from typing import Final

from msgspec.structs import replace

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.control.census import STARTING
from swapchain.cluster.control.membership import Membership
from swapchain.cluster.map import ShardReport
from swapchain.cluster.shard.children.bridge_service import BridgeService
from swapchain.cluster.shard.children.write_log_service import WriteLogService
from swapchain.cluster.shard_context import ShardContext

# All in wall seconds.
_LOOK_EVERY: Final = 0.02
_REPORT_EVERY: Final = 0.25  # at least
_MISSED_AFTER: Final = 4.0  # without a holder that cannot be replaced


class Liaison:
    def __init__(
        self, context: ShardContext, time: Timekeeper, membership: Membership, bridge: BridgeService,
        write_log: WriteLogService,
    ) -> None:  # fmt: skip
        self._context, self._time, self._membership = context, time, membership
        self._bridge, self._write_log = bridge, write_log
        self._clock = AwakeClock(_REPORT_EVERY)
        self._holders_missed: dict[int, float] = {}  # since when

    def start(self, tell: Callable[[ShardReport], None]) -> None:
        Thread(target=self._work, args=(tell,), daemon=True).start()

    def _work(self, tell: Callable[[ShardReport], None]) -> None:
        report, state, told, due = self._context.report, self._membership.state, None, 0.0
        while True:
            census = self._membership.census
            self._context.right_to_serve.note_reached(census.group.least.reached)
            state.held_up, report.over = bool(report.waiting_for), state.phase == "auditing"
            report.ready |= report.over  # only a live shard has a part in the audit
            if self._clock() >= due:
                # While the census lacks a live shard, nothing shows that it has gone on.
                known = min(census.all.least.reached, self._time.reached()) or report.reached
                report.reached = 0 if state.phase in STARTING else known
                report.misses, told, due = self._misses(), None, self._clock() + _REPORT_EVERY
            if report != told:
                tell(told := replace(report))
            sleep(_LOOK_EVERY)

    def _misses(self) -> tuple[int, ...]:
        now, since = self._clock(), self._holders_missed
        self._holders_missed = since = {rank: since.get(rank, now) for rank in self._write_log.misses}
        if self._membership.most.auditing:
            return ()
        holders = (rank for rank in since if now > since[rank] + _MISSED_AFTER)
        return tuple(sorted({*holders, *self._bridge.missed()}))
