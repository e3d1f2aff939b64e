"""The faults that a node carries out on itself, at their exact times: those on its links, and those with a `when`."""

from swapchain.engines.faults import Holds, arm, fired_in, on_links, span_of
from swapchain.engines.station import Station
from swapchain.protocol.ports import NEVER, Alarm
from swapchain.scenario.model import Fault


class Saboteur(Alarm):
    def __init__(self, station: Station) -> None:
        super().__init__()
        self._station = station
        self._faults: dict[int, Fault] = {}

    @property
    def armed(self) -> int:
        """After `Died`, the fault whose moment it was."""
        return fired_in(self._station)

    def plan(self, faults: dict[int, Fault]) -> None:
        self._faults = faults
        self.ring(self._station.clock())

    def ring(self, now: int) -> None:
        station, time = self._station, self._station.now
        holds, upcoming = Holds(station.node.kit.network), NEVER
        waiting: dict[int, Fault] = {}
        for number, fault in self._faults.items():
            start, end = span_of(fault)
            if time < start:
                upcoming = min(upcoming, start)
            elif on_links(fault) and time < end:
                holds.change(time, number, fault, False)
                upcoming = min(upcoming, end)
            elif not on_links(fault):
                waiting[number] = fault
        arm(station, waiting)
        for neighbour in station.node.kit.network.spans[station.me]:
            mute, deaf, slowed = holds.link(station.me, neighbour)
            station.set_link(neighbour, mute, deaf, slowed)
        station.cancel(self)
        if upcoming < NEVER:
            station.wake(self, upcoming + station.skew)
