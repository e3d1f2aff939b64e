"""A timetable: all that the nodes of a route need to know to make one pair. It travels with each booking.

Times are microseconds from the chain's start, which is its first load. Node 0 is the end that plans.
"""

from msgspec import Struct, msgpack


class Tries(Struct, array_like=True, frozen=True):
    """How one link tries: `rounds` times in series, each on up to `width` memories at once."""

    rounds: int
    period: int
    width: int
    firm: int  # so much of the width is booked; the rest is used where the calendar has room
    late: int = 0  # further rounds, if all those fail

    def first_width(self) -> int:
        """The most that the first round loads. Late rounds can do the work of extra tries, and more cheaply."""
        return self.firm if self.late >= self.rounds else self.width

    def most(self) -> int:
        """All the tries that the link may make."""
        return self.first_width() + (self.rounds - 1 + self.late) * self.width


class Timetable(Struct, array_like=True, frozen=True):
    nodes: tuple[int, ...]
    tries: tuple[Tries, ...]
    loads: tuple[int, ...]  # for each link, its first load
    ready: tuple[int, ...]  # for each node, the latest time at which it can swap or, at an end, lease
    wait_to_swap: bool  # relays swap at `ready`, not as soon as they can
    # A lease passes these nodes only once the other end's lease has reached them: the first on its way to
    # node 0, the second on its way from it. They are the commit relay, or the two nodes of the commit link.
    commit_points: tuple[int, int]
    grade: int
    opens: int
    hold: int
    expires: int
    werner: float  # of the links alone, before any storage
    leeway: int  # how far a node may exceed `planned_storage` without costing the fidelity asked for
    lead: int = 0  # a booking must leave this long before the start
    delay: int = 0  # late rounds can make the pair open this much after `opens`
    second_routes: tuple[tuple[int, ...], ...] = ()  # for the commit, each from a relay to an end
    strict: bool = False  # an end may not open the pair as `leased` when a confirm does not come

    def planned_storage(self, place: int) -> int:
        """The most that a node's halves are stored, added up, if it swaps or measures them on time."""
        links = range(max(place - 1, 0), min(place + 1, len(self.tries)))
        stored = sum(self.ready[place] - self.loads[link] for link in links)
        if len(links) == 1 or self.wait_to_swap:
            return stored
        # A relay that swaps as soon as it can keeps one half waiting for the other's last round, never both.
        return stored - min((self.tries[link].rounds - 1) * self.tries[link].period for link in links)


encode = msgpack.Encoder().encode
decode = msgpack.Decoder(Timetable).decode
