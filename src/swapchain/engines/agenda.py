"""A node's event queue: a binary heap in one array of machine words.

With 920 nodes taking turns, every object that an event touches is a cache miss. `heapq` touches a tuple and
an integer at each comparison; this touches only the array, and never looks at a cancelled alarm again.
"""

from typing import Final

from librt.vecs import append, pop, vec
from mypy_extensions import i64

from swapchain.protocol.ports import NEVER

OWN: Final = -1  # the sender of an alarm

# An entry is two words: its due time, then a ticket of its sender, a serial number and its slot. So events of equal
# time are taken by sender, and each sender's in order, however they happened to arrive.
_SERIAL_SHIFT: Final = 24
_SENDER_SHIFT: Final = 46
_SLOTS: Final = (1 << _SERIAL_SHIFT) - 1
_SERIALS: Final = (1 << _SENDER_SHIFT - _SERIAL_SHIFT) - 1


class Agenda:
    def __init__(self) -> None:
        self.next_due: i64 = NEVER
        self.sender: i64 = 0  # of the event last taken
        self._heap = vec[i64]()
        self._size: i64 = 0  # words in use
        self._events: list[object] = []  # by slot
        self._free = vec[i64]()
        self._serial: i64 = 0

    def add(self, due: i64, sender: i64, event: object) -> i64:
        """Returns the event's slot, by which it can be cancelled until it is taken."""
        slot: i64 = len(self._events)
        if len(self._free):
            self._free, slot = pop(self._free)
            self._events[slot] = event
        else:
            self._events.append(event)
            self._heap = append(append(self._heap, 0), 0)
        self._serial = self._serial + 1 & _SERIALS
        ticket = sender + 1 << _SENDER_SHIFT | self._serial << _SERIAL_SHIFT | slot
        heap, at = self._heap, self._size
        self._size += 2
        while at:
            parent = at - 2 >> 2 << 1
            if _before(heap[parent], heap[parent + 1], due, ticket):
                break
            heap[at] = heap[parent]
            heap[at + 1] = heap[parent + 1]
            at = parent
        heap[at] = due
        heap[at + 1] = ticket
        self.next_due = heap[0]
        return slot

    def cancel(self, slot: i64) -> None:
        self._events[slot] = None

    def cancel_from(self, sender: i64) -> None:
        for at in range(1, self._size, 2):
            if self._heap[at] >> _SENDER_SHIFT == sender + 1:
                self.cancel(self._heap[at] & _SLOTS)

    def skip_cancelled(self) -> None:
        """Make `next_due` the time of an event that will really happen."""
        while self._size and self._events[self._heap[1] & _SLOTS] is None:
            self.take()

    def take(self) -> object:
        """The event that is due at `next_due`, or None if it was cancelled."""
        heap = self._heap
        slot = heap[1] & _SLOTS
        self.sender = (heap[1] >> _SENDER_SHIFT) - 1
        size = self._size = self._size - 2
        due, ticket = heap[size], heap[size + 1]
        at: i64 = 0
        while (child := 2 * at + 2) < size:
            if child + 2 < size and _before(heap[child + 2], heap[child + 3], heap[child], heap[child + 1]):
                child += 2
            if _before(due, ticket, heap[child], heap[child + 1]):
                break
            heap[at] = heap[child]
            heap[at + 1] = heap[child + 1]
            at = child
        heap[at] = due
        heap[at + 1] = ticket
        self.next_due = heap[0] if size else NEVER
        event, self._events[slot] = self._events[slot], None
        self._free = append(self._free, slot)
        return event


def _before(due: i64, ticket: i64, other_due: i64, other_ticket: i64) -> bool:
    return due < other_due or (due == other_due and ticket < other_ticket)
