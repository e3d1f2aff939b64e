"""Who should vote next. Each step is one entry, and is committed before the next is worked out."""

from collections.abc import Mapping
from typing import Any, Final

from swapchain.cluster.council.records import Seats, Standing
from swapchain.cluster.council.replica import MOST_VOTERS
from swapchain.cluster.council.rights import Follower
from swapchain.cluster.council.rules import Rules, S, View

_FEWEST_VOTERS: Final = 2  # the loss of either stops them, so nobody is left to drop it


def next_seats(
    seats: Seats, followers: Mapping[int, Follower], view: View[Any], rules: Rules[S, Any, Any], state: S
) -> Seats:
    """Name each voter's life, replace or drop a voter that is lost, and fill an empty seat.

    A newcomer is named, and so becomes sure, before it is seated. It then counts from its first moment.
    """

    def unsound_s(rank: int) -> float:
        return (view.now - followers[rank].sound_at if rank in followers else view.led_s) / view.stretch

    def named(*ranks: int) -> dict[int, int]:
        lives = {rank: seats.lives[rank] for rank in ranks if rank in seats.lives}
        return lives | {rank: followers[rank].life for rank in ranks if rank in followers}

    voters = seats.voters
    lost = [rank for rank in voters if unsound_s(rank) > view.timing.replace_s]
    newcomers: list[int] = []
    if lost or len(voters) < MOST_VOTERS:
        spares = [rank for rank in followers if rank not in voters and unsound_s(rank) < view.timing.right_s]
        rest = [rank for rank in voters if rank not in lost[:1]]
        newcomers = rules.choose(
            state, len(rest) + 1, sorted(spares), rest, lambda r: (r not in seats.lives,)
        )
    lives = named(*voters, *newcomers)
    if seats.former or lives != seats.lives:
        return Seats(seats.history, voters, (), lives)
    lost = [rank for rank in lost if newcomers or rank not in rules.excused(state)]
    wanted = (*(rank for rank in voters if rank not in lost[:1]), *newcomers)
    ready = all(followers[rank].standing is Standing.SURE for rank in newcomers)
    if wanted != voters and ready and len(wanted) >= _FEWEST_VOTERS:
        return Seats(seats.history, wanted, voters, lives)
    return seats
