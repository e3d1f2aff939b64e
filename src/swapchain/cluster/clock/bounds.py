"""How far each node of one machine may go, and which nodes have work. The protocol never sees any of this.

It is conservative parallel simulation, in shared memory. A node's *bound* is a time before which it will do nothing
more. So nothing more can come by one of its links that is due before the bound plus the link's delay, and the
neighbour may handle all that is due earlier. A node sleeps until it has such work. Whoever raises a bound wakes the
neighbours that now have some, and raises the bounds of those that have none. The last to fall asleep finds the
earliest event of all, and time jumps there. No node passes the host's *limit*.

There is no lock, so a process may be killed or stopped at any instruction. A bound that was once true stays true:
if two writers race, the worst result is one that is needlessly low.

A node is named by its *place* among this machine's. The bridge to other machines has the place after the last.
"""

import os
from copy import copy
from typing import Final

from librt.vecs import append, vec
from mypy_extensions import i64

from swapchain.cluster._native import fence
from swapchain.cluster.clock import _dispatch
from swapchain.cluster.clock.shared import SharedCells
from swapchain.cores import usable_cores
from swapchain.planning.network import Network
from swapchain.protocol.interfaces import NEVER
from swapchain.runtime.faults import shortest_death
from swapchain.storage.mapped_cells import address_of

# The head. The host writes its first cache line, and whoever finds all nodes asleep writes the second.
_LIMIT: Final = 0  # events up to this time may be handled
_HIGHEST: Final = 1  # limit so far
_SPEED: Final = 2  # simulated microseconds per wall second, lately
_SEARCHER: Final = 8  # who is looking for the earliest event. A node that starts a turn spoils the search
_EARLIEST: Final = 9  # what the last search found
_FLOOR: Final = 10  # the same, but no later than the limit was
_COMPLETE: Final = 11  # a limit up to which every event has been handled
_BUSY: Final = 12  # how many nodes had work soon after the earliest event
_HEAD: Final = 16

# A row for each node, side by side, so that a search reads little.
_AWAKE: Final = 0  # 0, 1 or _STILL
_NEXT: Final = 1  # when its next event is due, of those that it knows
_ARRIVALS: Final = 2  # some link may have unread messages
_FROM: Final = 3  # it does nothing before this time; NEVER while it is dead or stopped
_ROW: Final = 4
_STILL: Final = 2

# A slot for each node: these cells, then for each link one cell, then a `mailbox` each, then an `outlet` each.
_BOUND: Final = 0
_SAFE: Final = 1  # how far its latest turn may go
_ENOUGH: Final = 2  # it is woken once it can go this far beyond its next event
_LINKS: Final = 3
_UNTIL: Final = 4  # for each link: whatever is still to be sent over it is due then or later

_SENT: Final = 0  # batches
_TAKEN: Final = 1
_FIRST_DUE: Final = 2  # in those that are sent and not taken
_LEAST_DELAY: Final = 3  # 0 if the link comes from another machine
_MAILBOX: Final = 4

_FAR_PLACE: Final = 0
_FAR_UNTIL: Final = 1
_DELAY: Final = 2
_FAR_MAILBOX: Final = 3
_OUTLET: Final = 4
_AWAITED: Final = 0  # all that the bridge's outlets have: it wants to hear when the link's `_UNTIL` is this

# A node is woken once it can go through this part of its quickest round trip. Fewer turns cost less, but the real
# round trip between machines must fit into what is left.
_INNER_PARTS: Final = 2
_BORDER_PARTS: Final = 10

# Raising idle nodes' bounds step by step keeps busy ones running side by side. Where few are busy, a search is quicker.
_RAISES_AT_ONCE: Final = 16
_USUAL_VISITS: Final = 32
_HOST: Final = -1  # as a searcher
_BRIDGE: Final = -2


class Bounds:
    """Make it before forking. `nodes` are this machine's, by place."""

    def __init__(self, network: Network, nodes: list[int]) -> None:
        places = {node: place for place, node in enumerate(nodes)}
        self.bridge: i64 = len(nodes)
        faults = [fault for fault in network.scenario.faults if fault.when]
        self._deaths = {
            node: shortest_death([fault for fault in faults if node in fault.nodes])
            for node in {node for fault in faults for node in fault.nodes}
        }
        # The bridge's links are those that leave this machine.
        self.leaving = [s for node in nodes for s in network.spans[node].values() if s.far not in places]
        degrees = [len(network.spans[node]) for node in nodes] + [len(self.leaving)]
        sizes = [(_UNTIL + (1 + _MAILBOX + _OUTLET) * degree + 7) // 8 * 8 for degree in degrees]
        rows = (_ROW * len(degrees) + 7) // 8 * 8
        shared = SharedCells(_HEAD + rows + sum(sizes))
        flags = os.EFD_NONBLOCK | os.EFD_CLOEXEC
        self.alert = os.eventfd(0, flags)  # readable once the nodes have reached the limit
        self.bridge_alert = os.eventfd(0, flags)  # readable once the bridge is woken
        # A turn gives this no local name, since counting that reference would touch one more page.
        self._cells: Final = shared.cells
        self._address: Final = shared.address
        self._cores: i64 = usable_cores()
        _dispatch.set_up(len(degrees), self._cores)
        self._own_earliest: i64 = 0  # by this process's last search
        self._to_visit = vec[i64]()  # always empty, but with room
        self._head: i64 = shared.first
        self._rows: i64 = shared.first + _HEAD
        self._longest: i64 = max([s.back for node in nodes for s in network.spans[node].values()], default=1)
        self._slots: Final = vec[i64]([0] * len(degrees))
        slot = shared.first + _HEAD + rows
        for place, size in enumerate(sizes):
            self._slots[place] = slot
            self._cells[slot + _LINKS] = degrees[place]
            self._cells[self._rows + _ROW * place + _FROM] = NEVER
            slot += size
        # For each of the bridge's links: the place of its node here, and its number among that node's links.
        self._entering: list[tuple[int, int]] = []
        self._join_links(network, places)
        self._cells[self._head + _LIMIT] = self._cells[self._head + _HIGHEST] = -1
        self._cells[self._head + _COMPLETE] = -1

    def lookahead(self, sender: int, delay: int) -> int:
        """How far beyond this node's bound the far end of a link may go."""
        return min(delay, self._deaths.get(sender, delay))

    def _join_links(self, network: Network, places: dict[int, int]) -> None:
        cells = self._cells
        numbers = [{far: number for number, far in enumerate(spans)} for spans in network.spans]
        for node, place in places.items():
            slot, spans = self._slots[place], list(network.spans[node].values())
            # If these added up to more than the delays around some loop, its nodes could all wait for each other.
            least = self.lookahead(node, min([s.out for s in spans], default=1))
            least += min([self.lookahead(s.far, s.back) for s in spans], default=1)
            inner = all(s.far in places for s in spans)
            cells[slot + _ENOUGH] = least // (_INNER_PARTS if inner else _BORDER_PARTS)
            for number, span in enumerate(spans):
                here = span.far in places
                far = places[span.far] if here else int(self.bridge)
                far_number = numbers[span.far][node] if here else len(self._entering)
                if not here:
                    self._entering.append((place, number))
                outlet = self._outlet(slot, number)
                cells[outlet + _FAR_PLACE], cells[outlet + _DELAY] = far, self.lookahead(node, span.out)
                cells[outlet + _FAR_UNTIL] = self._slots[far] + _UNTIL + far_number
                cells[outlet + _FAR_MAILBOX] = self._mailbox(self._slots[far], far_number)
                cells[cells[outlet + _FAR_MAILBOX] + _LEAST_DELAY] = cells[cells[outlet + _FAR_UNTIL]] = (
                    self.lookahead(node, span.out)
                )

    # What a node does

    def own_copy(self) -> "Bounds":
        """For a new node. This lies among its other objects, and not in a page of its parent's."""
        own = copy(self)
        own._to_visit = vec[i64](capacity=_USUAL_VISITS)  # noqa: SLF001
        return own

    def addresses_of(self, place: i64) -> list[int]:
        """Of cells that each of this node's turns reads."""
        slot = self._slots[place]
        cells = [slot, self._head, self._rows + _ROW * place, self._mailbox(slot, 0), self._outlet(slot, 0)]
        cells += [
            self._cells[self._outlet(slot, link) + _FAR_UNTIL] for link in range(self._cells[slot + _LINKS])
        ]
        return [address_of(self._slots) + 8 * place, *[self._address + 8 * cell for cell in cells]]

    def sleep(self, place: i64) -> None:
        """Until this node is woken."""
        _dispatch.sleep(place)

    def begin_turn(self, place: i64) -> i64:
        """Returns the time up to which the node may handle events, once it has read its inbox."""
        slot, row = self._slots[place], self._rows + _ROW * place
        self._cells[row + _NEXT] = self._cells[slot + _BOUND]  # whatever it learns now is due no sooner
        self.go_on(place)
        safe = self._cells[slot + _SAFE] = min(self._until(slot) - 1, self._cells[self._head + _LIMIT])
        fence()
        return safe

    def take_arrivals(self, place: i64) -> bool:
        """Whether there is any. If so, the node must empty its inbox in this turn."""
        slot, row = self._slots[place], self._rows + _ROW * place
        if not self._cells[row + _ARRIVALS]:
            return False
        self._cells[row + _ARRIVALS] = 0
        fence()
        mailbox, end = self._mailbox(slot, 0), self._outlet(slot, 0)
        while mailbox < end:
            self._cells[mailbox + _TAKEN] = self._cells[mailbox + _SENT]
            mailbox += _MAILBOX
        return True

    def sent(self, place: i64, link: i64, first_due: i64) -> None:
        """A batch is in the inbox at the far end of this link."""
        outlet = self._outlet(self._slots[place], link)
        self._announce(self._cells[outlet + _FAR_PLACE], self._cells[outlet + _FAR_MAILBOX], first_due)

    def end_turn(self, place: i64, next_due: i64) -> None:
        """The node has sent all that it had to, and will `sleep`."""
        row = self._rows + _ROW * place
        fence()
        self._cells[row + _NEXT] = next_due
        self._cells[row + _AWAKE] = 0
        fence()
        if not self._spread(place, self._to_visit):
            self._search(place + 1)

    def stand_still(self, place: i64, now: i64) -> None:
        """The node waits for something else in the middle of its turn, until it says `go_on`."""
        self.suspend_turn(place, now)
        _dispatch.release()

    def suspend_turn(self, place: i64, now: i64) -> None:
        """The same for a node that waits in `sleep`, and then says `resume_turn`. Its core stays in use meanwhile."""
        cells, row = self._cells, self._rows + _ROW * place
        fence()
        cells[row + _NEXT] = now
        cells[row + _AWAKE] = _STILL
        fence()
        if not self._visit(self._raise(place, now, self._to_visit)):
            self._search(place + 1)

    def resume_turn(self, place: i64) -> None:
        """Its sleep may have used up a `wake`, which is owed a turn of its own."""
        if self._cells[self._rows + _ROW * place + _AWAKE] != _STILL:
            _dispatch.wake(place)
        self.go_on(place)

    def go_on(self, place: i64) -> None:
        self._cells[self._rows + _ROW * place + _AWAKE] = 1
        fence()
        if self._cells[self._head + _SEARCHER]:
            self._cells[self._head + _SEARCHER] = 0

    def present_from(self, place: i64) -> i64:
        return self._cells[self._rows + _ROW * place + _FROM]

    def highest(self) -> i64:
        """No bound lies beyond this time. So during its turn, a node may add an event for then."""
        return self._cells[self._head + _HIGHEST]

    def wake(self, place: i64) -> None:
        """Give a node a turn, whether or not it has work."""
        self._cells[self._rows + _ROW * place + _AWAKE] = 1
        if place == self.bridge:
            os.eventfd_write(self.bridge_alert, 1)
        else:
            _dispatch.wake(place)

    # What the host does

    def set_limit(self, limit: i64) -> None:
        cells = self._cells
        cells[self._head + _HIGHEST] = max(limit, cells[self._head + _HIGHEST])
        fence()
        cells[self._head + _LIMIT] = limit
        fence()
        if not self._search(_HOST):
            for place in range(self.bridge):
                row = self._rows + _ROW * place
                if not cells[row + _AWAKE] and (cells[row + _ARRIVALS] or cells[row + _NEXT] <= limit):
                    self._look_at(place, limit)

    def set_speed(self, speed: float) -> None:
        self._cells[self._head + _SPEED] = int(min(speed, 1e6) * 1e6)

    def wall_seconds(self, duration: i64) -> float:
        """How long so much simulated time takes at the present speed."""
        return float(duration) / float(max(self._cells[self._head + _SPEED], i64(1)))

    def limit(self) -> i64:
        return self._cells[self._head + _LIMIT]

    def complete(self) -> bool:
        """Whether every event up to the limit has been handled."""
        return self._cells[self._head + _COMPLETE] >= self._cells[self._head + _LIMIT]

    def earliest(self) -> i64:
        """When the next event was due, the last time that all nodes slept."""
        return self._cells[self._head + _EARLIEST]

    def floor(self) -> i64:
        """No node will do anything before this time."""
        cells, least = self._cells, self.highest()
        for place in range(self.bridge):
            since = cells[self._rows + _ROW * place + _FROM]
            least = min(least, max(cells[self._slots[place] + _BOUND], since))
        return max(least, cells[self._head + _FLOOR])

    def has_passed(self, place: i64, time: i64) -> bool:
        """Whether a node has handled all its events up to and including this time."""
        floor = self.floor()
        fence()
        bound = max(floor, self._cells[self._slots[place] + _BOUND])
        return bound > time or (floor == time and self._first(place) > time)

    def front(self) -> tuple[i64, i64]:
        """The mean time of the nodes that have work, or else NEVER, and how many of them there are for each core."""
        total = 0.0
        count: i64 = 0
        for place in range(self.bridge):
            row = self._rows + _ROW * place
            if self._cells[row + _AWAKE] == 1 and self._cells[row + _FROM] != NEVER:
                total += float(self._cells[self._slots[place] + _BOUND])
                count += 1
        return i64(total / float(count)) if count else i64(NEVER), count // self._cores

    def progress(self, place: i64) -> i64:
        """A node that has been killed or stopped has stamped nothing later than this."""
        return max(self._cells[self._slots[place] + _SAFE], self._cells[self._slots[place] + _BOUND])

    def leave(self, places: list[int]) -> None:
        """Wait no longer for these nodes. One may have been about to wake another."""
        for place in places:
            self._cells[self._rows + _ROW * place + _FROM] = NEVER
        fence()
        for place in [*self.awake(), int(self.bridge)]:
            self.wake(place)
        for place in places:
            self._spread(place, vec[i64]())

    def join(self, place: i64, time: i64) -> None:
        """A node goes on from this time, which lies beyond the limit. The others wait for it from then on."""
        cells, row = self._cells, self._rows + _ROW * place
        cells[row + _NEXT], cells[row + _AWAKE], cells[row + _ARRIVALS] = 0, 1, 1
        fence()
        cells[row + _FROM] = time
        fence()
        self.wake(place)

    def awake(self) -> list[int]:
        cells, places = self._cells, range(int(self.bridge))
        return [p for p in places if cells[self._rows + _ROW * p + _AWAKE] and self.present_from(p) != NEVER]

    # What the bridge does. It numbers its links as in `leaving`.

    def read_leaving(self, untils: vec[i64]) -> None:
        """For each link, the time before which all that is due has been put in the bridge's inbox.

        Whoever raises one of these later wakes the bridge, unless it says `rest_bridge`.
        """
        self._cells[self._rows + _ROW * self.bridge + _AWAKE] = 0
        fence()
        first = self._slots[self.bridge] + _UNTIL
        for link in range(i64(len(untils))):
            untils[link] = self._cells[first + link]
        fence()

    def rest_bridge(self) -> None:
        """It will look again soon by itself, and is woken only if the nodes run out of work, or by `await_leaving`."""
        self._cells[self._rows + _ROW * self.bridge + _AWAKE] = 1

    def await_leaving(self, links: vec[i64], until: i64) -> None:
        """Whoever raises the last of these links to this time wakes the bridge. One that does so just now may not."""
        for link in links:
            self._cells[self._outlet(self._slots[self.bridge], link) + _AWAITED] = until

    def entered(self, link: int, first_due: i64) -> None:
        """A batch from another machine is in the inbox of this link's node."""
        place, number = self._entering[link]
        self._announce(place, self._mailbox(self._slots[place], number), first_due)

    def entering(self, link: int) -> i64:
        """Whatever is still to come over this link is due then or later."""
        place, number = self._entering[link]
        return self._cells[self._slots[place] + _UNTIL + number]

    def set_entering(self, link: int, until: i64) -> i64:
        """Returns the place of the link's node, for `pass_on`."""
        place, number = self._entering[link]
        fence()
        self._cells[self._slots[place] + _UNTIL + number] = until
        return place

    def own_earliest(self) -> i64:
        """Unless more batches enter, no node here acts before this time. -1 if some node is awake."""
        return self._own_earliest if self._search(_BRIDGE) else i64(-1)

    def pass_on(self, places: vec[i64]) -> None:
        fence()
        if len(places) and not self._visit(places):
            self._search(_BRIDGE)

    # Passing bounds on

    def _spread(self, place: i64, to_visit: vec[i64]) -> bool:
        """Raise this node's bound, and see to all that this affects. True if some node is awake."""
        limit = self._cells[self._head + _LIMIT]
        bound, woken = self._look_at(place, limit)
        return self._visit(self._raise(place, bound, to_visit)) or woken

    def _visit(self, places: vec[i64]) -> bool:
        limit = self._cells[self._head + _LIMIT]
        awake = False
        raised: i64 = 0
        most: i64 = _RAISES_AT_ONCE
        at: i64 = 0
        while at < len(places):
            place = places[at]
            at += 1
            row = self._rows + _ROW * place
            if place == self.bridge:
                if not self._cells[row + _AWAKE]:
                    self.wake(place)
            elif self._cells[row + _AWAKE] and self._cells[row + _FROM] != NEVER:
                awake = awake or self._cells[row + _AWAKE] == 1
            else:
                bound, woken = self._look_at(place, limit)
                if woken:
                    awake = True
                elif bound > self._cells[self._slots[place] + _BOUND] and raised < most:
                    raised += 1
                    places = self._raise(place, bound, places)
                    if (
                        raised == most
                        and raised < _RAISES_AT_ONCE * self._cells[self._head + _BUSY]
                        and self.any_awake()
                    ):
                        most += _RAISES_AT_ONCE
        return awake

    def _look_at(self, place: i64, limit: i64) -> tuple[i64, bool]:
        """Wake a sleeping node if it has enough work. Returns a bound for it, and whether it was woken."""
        slot = self._slots[place]
        until = self._until(slot)
        fence()
        first, safe = self._first(place), min(until - 1, limit)
        ready = first <= safe and (until - first >= self._cells[slot + _ENOUGH] or safe == limit)
        if ready:
            self._cells[self._rows + _ROW * place + _AWAKE] = 1
            _dispatch.queue(place, first)
        bound = min(first, limit)
        if until < bound:
            bound = max(until, self._cells[self._head + _FLOOR])
            if bound - self._cells[slot + _BOUND] < self._cells[slot + _ENOUGH]:
                return -1, False  # too small a gain to pass on
        return bound, ready

    def _raise(self, place: i64, bound: i64, places: vec[i64]) -> vec[i64]:
        """Adds the neighbours to `places`."""
        slot = self._slots[place]
        if bound <= self._cells[slot + _BOUND]:
            return places
        self._cells[slot + _BOUND] = bound
        outlet = self._outlet(slot, 0)
        end = outlet + _OUTLET * self._cells[slot + _LINKS]
        while outlet < end:
            cell, until = self._cells[outlet + _FAR_UNTIL], bound + self._cells[outlet + _DELAY]
            if until > (before := self._cells[cell]):
                self._cells[cell] = until
                places = append(places, self._cells[outlet + _FAR_PLACE])
                if self._cells[outlet + _FAR_PLACE] == self.bridge:
                    self._tell_bridge(cell, before, until)
            outlet += _OUTLET
        fence()
        return places

    def _tell_bridge(self, cell: i64, before: i64, until: i64) -> None:
        """Wake it, if it awaits a time to which this link was the last to be raised."""
        slot = self._slots[self.bridge]
        awaited = self._cells[self._outlet(slot, cell - slot - _UNTIL) + _AWAITED]
        if before < awaited <= until:
            fence()
            for link in range(self._cells[slot + _LINKS]):
                behind = self._cells[slot + _UNTIL + link] < awaited
                if behind and self._cells[self._outlet(slot, link) + _AWAITED] == awaited:
                    return
            self.wake(self.bridge)

    def _search(self, searcher: i64) -> bool:
        """If all nodes sleep, move time to the earliest event, and wake those that can act. False if any is awake."""
        cells, head = self._cells, self._head
        if self.any_awake():
            return False
        cells[head + _SEARCHER] = searcher
        fence()
        limit = cells[head + _LIMIT]
        if self.any_awake():
            return False
        earliest: i64 = NEVER
        own = limit
        for place, number in self._entering:
            earliest = min(earliest, cells[self._slots[place] + _UNTIL + number])
        fence()
        due = vec[i64]()
        for other in range(self.bridge):
            row = self._rows + _ROW * other
            first = (
                self._first(other) if cells[row + _ARRIVALS] else max(cells[row + _NEXT], cells[row + _FROM])
            )
            earliest, own = min(earliest, first), min(own, first)
            if first <= limit and first < earliest + self._longest and not cells[row + _AWAKE]:
                due = append(due, other)
        fence()
        if cells[head + _SEARCHER] != searcher:
            return False
        floor, self._own_earliest = min(earliest, limit), own
        cells[head + _EARLIEST], cells[head + _FLOOR] = earliest, max(floor, cells[head + _FLOOR])
        if earliest <= limit:
            cells[head + _BUSY] = len(due)
        raised, stalled = self._lift(self.bridge, floor), True
        for other in due:
            self._lift(other, floor)
            if (first := self._first(other)) < self._until(self._slots[other]):
                cells[self._rows + _ROW * other + _AWAKE] = 1
                _dispatch.queue(other, first)
                stalled = False
        fence()
        resting = cells[self._rows + _ROW * self.bridge + _AWAKE] != 0
        if (stalled and searcher != _BRIDGE and len(self._entering) > 0) if resting else raised:
            self.wake(self.bridge)
        if earliest > limit and cells[head + _COMPLETE] != limit:
            cells[head + _COMPLETE] = limit
            if searcher != _HOST:
                os.eventfd_write(self.alert, 1)
        return True

    def _lift(self, place: i64, floor: i64) -> bool:
        """Tell a node that none of this machine's acts before `floor`. True if that raises a bound."""
        cells, slot = self._cells, self._slots[place]
        raised = False
        for link in range(cells[slot + _LINKS]):
            delay = cells[self._mailbox(slot, link) + _LEAST_DELAY]
            if delay and cells[slot + _UNTIL + link] < floor + delay:
                cells[slot + _UNTIL + link] = floor + delay
                raised = True
        return raised

    def any_awake(self) -> bool:
        cells, row, end = self._cells, self._rows, self._rows + _ROW * self.bridge
        while row < end:
            if cells[row + _AWAKE] == 1 and cells[row + _FROM] != NEVER:
                return True
            row += _ROW
        return False

    def _announce(self, place: i64, mailbox: i64, first_due: i64) -> None:
        sent = self._cells[mailbox + _SENT]
        if sent == self._cells[mailbox + _TAKEN] or first_due < self._cells[mailbox + _FIRST_DUE]:
            self._cells[mailbox + _FIRST_DUE] = first_due
        self._cells[mailbox + _SENT] = sent + 1
        fence()
        self._cells[self._rows + _ROW * place + _ARRIVALS] = 1

    def _first(self, place: i64) -> i64:
        """When a node's next event is due, unread messages included."""
        slot, row = self._slots[place], self._rows + _ROW * place
        first: i64 = NEVER
        if self._cells[row + _ARRIVALS]:
            mailbox, end = self._mailbox(slot, 0), self._outlet(slot, 0)
            while mailbox < end:
                if self._cells[mailbox + _SENT] != self._cells[mailbox + _TAKEN]:
                    first = min(first, self._cells[mailbox + _FIRST_DUE])
                mailbox += _MAILBOX
        fence()
        return max(min(first, self._cells[row + _NEXT]), self._cells[row + _FROM])

    def _until(self, slot: i64) -> i64:
        until: i64 = NEVER
        for cell in range(slot + _UNTIL, slot + _UNTIL + self._cells[slot + _LINKS]):
            until = min(until, self._cells[cell])
        return until

    def _mailbox(self, slot: i64, link: i64) -> i64:
        return slot + _UNTIL + self._cells[slot + _LINKS] + _MAILBOX * link

    def _outlet(self, slot: i64, link: i64) -> i64:
        return slot + _UNTIL + (1 + _MAILBOX) * self._cells[slot + _LINKS] + _OUTLET * link
