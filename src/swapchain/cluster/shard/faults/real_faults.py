"""Faults that nobody injected: a node dies or is stopped, or a machine falls silent. The dead are restarted."""

from collections.abc import Iterable
from math import inf
from time import monotonic
from typing import Final

from msgspec.structs import replace

from swapchain.cluster.roster import founders
from swapchain.cluster.shard.children.back_off import BackOff
from swapchain.cluster.shard.children.node_processes import NodeProcesses
from swapchain.cluster.shard.faults.fault_log import FaultLog
from swapchain.cluster.shard_context import ShardContext
from swapchain.files import space
from swapchain.formats.folder import FaultEvent
from swapchain.formats.scenario_model import Action

# In wall seconds.
_DRAIN_WAITS_FOR: Final = 1.0  # the longest delay, which takes seven crashes in a row to exceed
_DRAIN_WAITS_FOR_STOP: Final = 10.0
_RANGE: Final = 10**9


class RealFaults:
    def __init__(self, context: ShardContext, processes: NodeProcesses, log: FaultLog) -> None:
        self.errors: dict[int, str] = {}  # for each node, its first traceback
        self.down: dict[int, FaultEvent] = {}  # the nodes that wait for a restart
        self._stopped: dict[int, FaultEvent] = {}
        self._last_stop = -inf
        self._back_offs = {node: BackOff() for node in context.places}
        self._names = context.planner.network.names
        self._processes = processes
        self._bounds = context.bounds
        self._outage: FaultEvent | None = None
        self._log = log
        self._earlier = [event for event in log.earlier if event.fault < 0]
        self.crashes = sum(event.do == "kill" and not event.undone for event in self._earlier)
        # No two shards use one number. The first ones take turns, and each heir has a range of its own.
        is_first = context.number < (first := len(founders(context.config.machines)) or 1)
        self._step = first if is_first else 1
        start = self._step - 1 - context.number if is_first else -context.number * _RANGE
        self._number = min((event.fault for event in self._earlier), default=start)

    def end_earlier(self) -> None:
        """Those from the folder's last use ended with its processes."""
        undone = {event.fault for event in self._earlier if event.undone}
        for event in self._earlier:
            if event.fault not in undone:
                self._end(event)

    def crashed(self, node: int, cause: str, is_error: bool) -> None:
        self.crashes += 1
        self.down[node] = self._begin("kill", node)
        self._back_offs[node].died()
        if node not in self.errors:
            message = f"node {self._names[node]} {cause}"
            space.log(message)
            if is_error:
                self.errors[node] = message

    def note_inherited(self, nodes: list[int], lost_at: int) -> None:
        """They crashed with another machine, and start here now."""
        self.crashes += len(nodes)
        for node in nodes:
            self._end(self._log_new(lost_at, "kill", (node,), ()))

    def note_lost_disk(self, site: int) -> None:
        """The site is dead, and its disk holds less than it did."""
        self._end(self._log_new(self._processes.earliest_change([site]), "rollback", (site,), ()))
        self._log.flush()

    def note_stops(self, stopped: set[int]) -> None:
        """These are the nodes that an outside signal has stopped."""
        for node in stopped - self._stopped.keys():
            self._stopped[node], self._last_stop = self._begin("pause", node), monotonic()
        for node in self._stopped.keys() - stopped:
            self._end(self._stopped.pop(node))

    def note_outages(self, links: set[tuple[int, int]]) -> None:
        """These are the links to other machines that lose messages."""
        if self._outage is not None and set(self._outage.links) != links:
            self._end(self._outage)
            self._outage = None
        if self._outage is None and links:
            self._outage = self._log_new(self._bounds.floor(), "cut", (), tuple(sorted(links)))

    def note_skip(self, start: int, end: int) -> None:
        self._end(self._log_new(start, "pause", tuple(sorted(self._processes.present)), ()), end)

    def note_restart(self, nodes: Iterable[int], stopped_at: int, origin: int) -> None:
        """Requests have waited through `swapchain restart`, which no scenario has, so the rates are in doubt."""
        self._end(self._log_new(min(stopped_at or origin, origin), "pause", tuple(nodes), ()), origin)

    def next_restart(self) -> float:
        return min((self._back_offs[node].until for node in self.down), default=inf)

    def take_due(self) -> list[int]:
        """The nodes whose delay is over."""
        due = [node for node in self.down if self._back_offs[node].until <= monotonic()]
        for node in due:
            self._end(self.down.pop(node))
        return due

    def in_force(self) -> bool:
        return bool(self.down or self._stopped)

    def healing(self) -> bool:
        """Whether some node may well be back soon. One that keeps dying is given up on."""
        return bool(self._stopped) or any(
            self._back_offs[node].delay < _DRAIN_WAITS_FOR for node in self.down
        )

    def end_long_stops(self) -> None:
        """In a drain, which could otherwise wait for ever."""
        if monotonic() > self._last_stop + _DRAIN_WAITS_FOR_STOP:
            self._processes.continue_stopped()

    def _begin(self, do: Action, node: int) -> FaultEvent:
        return self._log_new(self._processes.stopped_at(node), do, (node,), ())

    def _log_new(
        self, time: int, do: Action, nodes: tuple[int, ...], links: tuple[tuple[int, int], ...]
    ) -> FaultEvent:
        self._number -= self._step
        event = FaultEvent(time, self._number, do, False, nodes, links)
        self._log.append(event)
        return event

    def _end(self, began: FaultEvent, time: int = 0) -> None:
        time = time or self._processes.earliest_change(began.nodes)
        self._log.append(replace(began, time=time, undone=True))
