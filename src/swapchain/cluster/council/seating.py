"""Who should vote next. Each step is one entry, and is committed before the next is worked out."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, Final

from swapchain.cluster.council.records import Seats, Standing
from swapchain.cluster.council.rights import Follower
from swapchain.cluster.council.rules import NextVoters, Rules, S, View

_FEWEST_VOTERS: Final = 2  # the loss of either stops them, so nobody is left to drop it


def remembering(next_voters: NextVoters[S]) -> NextVoters[S]:
    """The leader asks many times a second, nearly always the same, and the answer weighs every host for every seat."""
    asked: object = None
    answer: list[int] = []

    def ask(
        state: S, voters: Sequence[int], spares: Sequence[int], leader: int, cost: Callable[[int], tuple[float, ...]]
    ) -> list[int]:  # fmt: skip
        nonlocal asked, answer
        if (question := (state, [*voters], [*spares], leader, [*map(cost, (*voters, *spares))])) != asked:
            asked, answer = question, next_voters(state, voters, spares, leader, cost)
        return answer

    return ask


def next_seats(
    seats: Seats, followers: Mapping[int, Follower], view: View[Any], rules: Rules[S, Any, Any], state: S
) -> Seats:
    """Name each voter's life, replace or drop a voter that is lost, fill empty seats, and improve the council.

    A newcomer is named, and so becomes sure, before it is seated. It then counts from its first moment.
    A sound voter gives up its seat only while the others are sound too, so that the change needs nobody who is gone.
    """

    def unsound_s(rank: int) -> float:
        return (view.now - followers[rank].sound_at if rank in followers else view.led_s) / view.stretch

    def is_steady(rank: int) -> bool:
        return rank in followers and unsound_s(rank) < view.timing.election_s

    def named(*ranks: int) -> dict[int, int]:
        lives = {rank: seats.lives[rank] for rank in ranks if rank in seats.lives}
        return lives | {rank: followers[rank].name for rank in ranks if rank in followers}

    voters = seats.voters
    lost = [rank for rank in voters if unsound_s(rank) > view.timing.replace_s]
    spares = [
        rank for rank in sorted(followers) if rank not in voters and unsound_s(rank) < view.timing.right_s
    ]
    rest = [rank for rank in voters if rank not in lost[:1]]
    better = rules.next_voters(state, rest, spares, view.rank, lambda rank: (rank not in seats.lives,))
    if not ({*rest} <= {*better} or all(map(is_steady, {*voters, *better}))):
        better = rest
    newcomers = [rank for rank in better if rank not in voters]
    lives = named(*voters, *newcomers)
    if seats.former or lives != seats.lives:
        return Seats(seats.history, voters, (), lives)
    lost = [rank for rank in lost if newcomers or rank not in rules.excused(state)]
    unseated = lost[:1] or {*rest} - {*better}
    wanted = (*(rank for rank in voters if rank not in unseated), *newcomers)
    ready = all(followers[rank].standing is Standing.SURE for rank in newcomers)
    if wanted != voters and ready and len(wanted) >= _FEWEST_VOTERS:
        return Seats(seats.history, wanted, voters, lives)
    return seats
