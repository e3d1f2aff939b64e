"""A timetable: all that the nodes of a route need to know to make one pair. It travels with each booking.

Times are microseconds from the chain's start, which is its first load. Node 0 is the end that plans.
This module is interpreted, so what follows from a timetable is worked out in `stays.py`.
"""

from msgspec import Struct, msgpack


class Tries(Struct, array_like=True, frozen=True):
    """How one link tries: `rounds` times in series, each on up to `width` memories at once."""

    rounds: int
    period: int
    width: int
    firm: int  # so much of the width is booked; the rest is used where the calendar has room
    late: int = 0  # further rounds, if all those fail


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
    leeway: (
        int  # how far a node may exceed `planned_storage`, weighed, without costing the fidelity asked for
    )
    lead: int = 0  # a booking must leave this long before the start
    delay: int = 0  # late rounds can make the pair open this much after `opens`
    second_routes: tuple[tuple[int, ...], ...] = ()  # for the commit, each from a relay to an end
    slowed: tuple[tuple[int, int, int], ...] = ()  # the route's `ExtraDelays`, which the times allow for
    ends_open: tuple[int, int] = (0, 0)  # by then at node 0 and at the last, of which `opens` is the later
    window: tuple[int, int] = (-1, -1)  # the stages of the schedule that it was planned for, if they matter


encode = msgpack.Encoder().encode
decode = msgpack.Decoder(Timetable).decode
