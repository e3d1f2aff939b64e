"""A node's event queue: a binary heap in one array of machine words.

With 920 nodes taking turns, every object that an event touches is a cache miss. `heapq` touches a tuple and
an integer at each comparison; this touches only the array, and never looks at a cancelled timer again.
That keeps its slot until it is due, or until the array is full and is cleared of all such.
"""

from typing import Final

from librt.vecs import append, vec
from mypy_extensions import i64

from swapchain.formats.entries import ID_NODES
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.messages import Event
from swapchain.protocol.transport.link_repair import TAG_BITS

OWN: Final = -1  # the sender of a timer
LATE: Final = 1 << 16  # plus its stage, that of a timer which comes after the messages of its instant

# An entry is two words: its due time, then a ticket of its sender, a serial number and its slot. So events of equal
# time are taken by sender, and each sender's in order, however they happened to arrive. A message's
# serial number is its tag on its link.
_SERIAL_SHIFT: Final = 24
_SERIAL_BITS: Final = 22
_SENDER_SHIFT: Final = _SERIAL_SHIFT + _SERIAL_BITS
_SLOTS: Final = (1 << _SERIAL_SHIFT) - 1
_SERIALS: Final = (1 << _SERIAL_BITS) - 1
_FEW: Final = 1024  # events, among which the cancelled ones are not worth looking for
# mypyc folds a constant only if it is defined without the names of other modules.
assert (LATE, _SERIAL_BITS) == (ID_NODES, TAG_BITS)


class EventQueue:
    """Beyond the heap's end, the array holds the slots that are free, in the places of tickets."""

    def __init__(self) -> None:
        self.next_due: i64 = NEVER
        self.sender: i64 = 0  # of the event last taken
        self.tag: i64 = 0  # likewise
        self.slot: i64 = 0  # likewise
        self._size: i64 = 0  # words in use
        self._serial: i64 = 0
        self._heap = vec[i64]()
        self._events = vec[Event | None]()  # by slot
        self._clear_from: i64 = _FEW  # slots. With fewer, a full array only grows

    def count(self) -> i64:
        """Of the events that wait, cancelled or not."""
        return self._size >> 1

    def add(self, due: i64, sender: i64, event: Event | None) -> i64:
        """Returns the event's slot, by which it can be cancelled until it is taken."""
        if self._serial == _SERIALS:
            self._renumber()
        self._serial += 1
        return self.add_tagged(due, sender, event, self._serial)

    def _renumber(self) -> None:
        """The timers keep their order, and later ones come after them. A cancelled one needs no number of its own."""
        heap, self._serial = self._heap, 0
        tickets = {
            int(heap[at]): int(at)
            for at in range(1, self._size, 2)
            if not OWN < (heap[at] >> _SENDER_SHIFT) - 1 < LATE
        }
        for ticket in sorted(tickets):
            slot: i64 = ticket & _SLOTS
            self._serial += i64(self._events[slot] is not None)
            sender: i64 = ticket >> _SENDER_SHIFT
            heap[tickets[ticket]] = sender << _SENDER_SHIFT | self._serial << _SERIAL_SHIFT | slot

    def add_tagged(self, due: i64, sender: i64, event: Event | None, tag: i64) -> i64:
        if self._size == len(self._heap):
            self._make_room()
        at = self._size
        slot = self._heap[at + 1]
        self._events[slot] = event
        self._size = at + 2
        _rise(self._heap, at, due, sender + 1 << _SENDER_SHIFT | tag << _SERIAL_SHIFT | slot)
        if due < self.next_due:
            self.next_due = due
        return slot

    def _make_room(self) -> None:
        """After a clearing, at least half of the slots are free or new. So the next is not soon."""
        if len(self._events) >= self._clear_from:
            self._clear_out()
            self._clear_from = max(self._clear_from, 2 * self.count())
        while self._size == len(self._heap) or _FEW <= len(self._events) < self._clear_from:
            if len(self._events) > _SLOTS:
                raise OverflowError("too many events wait at one node")
            self._heap = append(append(self._heap, 0), len(self._events))
            self._events = append(self._events, None)

    def _clear_out(self) -> None:
        """Free the slots of the cancelled events. The others keep theirs."""
        heap, events = self._heap, self._events
        size: i64 = 0
        for at in range(0, self._size, 2):
            due, ticket = heap[at], heap[at + 1]
            if events[ticket & _SLOTS] is None:
                heap[at + 1] = ticket & _SLOTS
            else:
                heap[at + 1] = heap[size + 1]
                _rise(heap, size, due, ticket)
                size += 2
        self._size, self.next_due = size, heap[0] if size else i64(NEVER)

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

    def take(self) -> Event | None:
        """The event that is due at `next_due`, or None if it was cancelled."""
        heap = self._heap
        ticket = heap[1]
        slot = self.slot = ticket & _SLOTS
        self.sender = (ticket >> _SENDER_SHIFT) - 1
        self.tag = ticket >> _SERIAL_SHIFT & _SERIALS
        event = self._events[slot]
        self._events[slot] = None
        size = self._size = self._size - 2
        at: i64 = 0
        # The gap sinks to the bottom, by arithmetic: a branch here would be mispredicted half the time.
        while (child := 2 * at + 2) < size:
            child += _compare(heap[child + 2], heap[child + 3], heap[child], heap[child + 1]) >> 63 & 2
            heap[at] = heap[child]
            heap[at + 1] = heap[child + 1]
            at = child
        if at < size:
            _rise(heap, at, heap[size], heap[size + 1])
        heap[size + 1] = slot
        self.next_due = heap[0] if size else i64(NEVER)
        return event


def _compare(due: i64, ticket: i64, other_due: i64, other_ticket: i64) -> i64:
    """Negative if the first entry comes before the other."""
    return due - other_due + (ticket - other_ticket >> 63)


def _rise(heap: vec[i64], at: i64, due: i64, ticket: i64) -> None:
    """Put an entry into the gap at this place, or as far above it as it belongs."""
    while at:
        parent = at - 2 >> 2 << 1
        if _compare(heap[parent], heap[parent + 1], due, ticket) < 0:
            break
        heap[at] = heap[parent]
        heap[at + 1] = heap[parent + 1]
        at = parent
    heap[at] = due
    heap[at + 1] = ticket
