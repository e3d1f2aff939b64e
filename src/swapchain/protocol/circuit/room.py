"""What a node and its neighbour on a circuit have told each other about room for it.

A circuit that has no room at one node would only waste the memories of the others. So each node tells each neighbour
whether it, and all the nodes behind it, have room. Only changes are sent, and no promise rests on them.
"""

from typing import Final

from mypy_extensions import i64, mypyc_attr

from swapchain.protocol.circuit_messages import Room
from swapchain.protocol.interfaces import LinkPort


@mypyc_attr(acyclic=True)
class RoomOnLink:
    """At first both sides take it that there is room, or both that there is none."""

    def __init__(self, port: LinkPort, circuit: i64, clear: bool) -> None:
        self.beyond = clear  # the neighbour and the nodes behind it have room
        self._port: Final = port
        self._circuit: Final = circuit
        self._told = clear
        self._sent: i64 = 0
        self._heard: i64 = 0

    def hear(self, room: Room) -> bool:
        """Returns whether it is news."""
        if room.serial <= self._heard:
            return False
        self._heard, self.beyond = room.serial, room.clear
        return True

    def tell(self, clear: bool, rank: i64, anyway: bool) -> None:
        if anyway or clear != self._told:
            self._told = clear
            self._sent += 1
            self._port.send(Room(self._circuit, self._sent, clear, rank), True)
