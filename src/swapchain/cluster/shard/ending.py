"""The drain, and the time at which it ends. That is the time at which `sim` ends, however quick each machine is.

Every host stops its nodes just before one time, its *stand*, and looks at them. If it sees there that the run is not
over, it moves its stand on by whole base timeouts, and the others follow. Otherwise it waits for what they see.
The hosts first find the time at which all built-in clients have their answers, and then that at which all is settled.
"""

from typing import Final

from msgspec.structs import replace

from swapchain.cluster import counter_layout
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.control.census import COMING, HELD_UP, Extremes, Stand
from swapchain.cluster.shard.children.node_processes import NodeProcesses
from swapchain.cluster.shard.faults.fault_injector import FaultInjector
from swapchain.cluster.shard_context import ShardContext
from swapchain.runtime.faults import Drain

_MOST_STEPS: Final = 64  # at once towards a fault's end, which a heal may yet bring forward


class Ending:
    """Make it once the nodes have reached the time at which the clients stop asking."""

    def __init__(
        self, context: ShardContext, processes: NodeProcesses, injector: FaultInjector, time: Timekeeper
    ) -> None:
        self.stand = Stand(time.unused())
        self.drain = Drain(context.planner.network, time.unused())
        self._context = context
        self._processes = processes
        self._injector = injector
        self._time = time
        self._epoch = context.feed.map().generation

    def is_over(self, census: Extremes, hopeful: bool) -> bool:
        """Updates the `stand`.

        Unless the drain is `hopeful`, a machine that is away or a disk that cannot be mended is a lasting fault.
        """
        least, most = census
        self.drain.changed(most.last_change)
        if most.answered >= 0:
            self._note_answered(most.answered)
        now = max(self.stand.at, most.at)
        self._stand_at(now)
        if not self._time.has_passed(now) or self._processes.answers_due() or self._injector.holds_time():
            return False

        settled, healing = not self._processes.unsettled(), self._note_changes(now, most.joining, hopeful)
        if healing or not (settled or now > self.drain.deadline()):
            self._stand_at(self._next_look(now))
            return False
        self.stand = replace(self.stand, arrived=True, settled=settled, last_change=self.drain.last_change)
        if least.stand < self.stand.progress():
            return False
        if not (settled and least.settled):
            return now > self.drain.deadline()
        if self.stand.answered is None:
            self._note_answered(now)
            return False
        # The census may be older than the map, and so know nothing of a shard that has begun to start or to end.
        all_serve = all(shard.state == "serving" for shard in self._context.feed.map().shards)
        if all_serve or not hopeful or now > self.drain.deadline():
            return True
        self._stand_at(self._next_look(now))  # a machine that is away may yet come back
        return False

    def _stand_at(self, time: int) -> None:
        self.stand = Stand(time, answered=self.drain.counts.answered, last_change=self.drain.last_change)

    def _note_answered(self, time: int) -> None:
        if self.drain.counts.answered is None:
            self.drain.note_answered(time, self._processes.total(counter_layout.MESSAGES))
            self._processes.ask_all()
            self._stand_at(self.stand.at)

    def _note_changes(self, now: int, joining: int, hopeful: bool) -> bool:
        """Returns whether a fault is still to end, a disk to be mended, or a machine to join."""
        injector, epoch = self._injector, self._context.feed.map().generation
        back, self._epoch = epoch > self._epoch, epoch
        awaited = self._context.serves and joining >= (HELD_UP if hopeful else COMING)
        healing = awaited or injector.healing() or (hopeful and injector.rolling_back())
        self.drain.changed(now if healing or back else min(injector.last_undo(), now))
        return healing

    def _next_look(self, now: int) -> int:
        """It skips the times at which nothing can have changed here, or at which a fault is still to end."""
        schedule, step = self._injector.schedule, self._context.planner.network.base_timeout
        idle_until = min(self._context.bounds.earliest(), schedule.next_time(), self.drain.deadline())
        healed = min(self._injector.last_undo(), self._injector.next_heal())
        until = max(idle_until, min(healed, now + _MOST_STEPS * step))
        return now + max((until - now) // step, 1) * step
