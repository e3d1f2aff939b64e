"""Whose word is enough.

Any two quorums must share a voter that remembers. Two majorities share one voter, which will do if it is sure. If one
of the two is larger by one, they share two, and at most one of those has an old folder. An empty folder is known for
what it is, and there may be several, so those count only when no voter is left out.

Even all the voters prove nothing then. They may have lost their seats long ago, and those that knew of it may be the
ones that have forgotten. So unless every majority of them has a sure one, every other member must agree too.

| Voters              | 1 | 2 | 3 | 4 | 5 |
| Sure ones           | 1 | 2 | 2 | 3 | 3 |
| Sure or restarted   | 1 | 2 | 3 | 3 | 4 |
"""

from collections.abc import Collection, Mapping, Set

from swapchain.cluster.council.records import Seats, Standing

Word = tuple[int, Standing]  # the name and standing with which a host has said something


def is_quorum(seats: Seats, said: Mapping[int, Word], unanimous: bool) -> bool:
    """While the voters change, it takes both sets: quorums of the two might share only an old folder."""
    return _enough(seats.voters, seats, said, unanimous) and (
        not seats.former or _enough(seats.former, seats, said, unanimous)
    )


def remembers(seats: Seats, said: Mapping[int, Word]) -> bool:
    """Whether every majority of the voters has a sure one among these. If so, they know of every decision."""
    sure = {rank for rank, word in said.items() if word == (seats.lives.get(rank), Standing.SURE)}
    return all(is_in_every_majority(sure, voters) for voters in (seats.voters, seats.former) if voters)


def is_in_every_majority(ranks: Set[int], voters: Collection[int]) -> bool:
    return 2 * len(ranks & {*voters}) >= len(voters)


def enough_for_a_start(voters: int) -> int:
    """When none of them is sure."""
    return min(voters, (voters + 1) // 2 + 1)


def _enough(voters: tuple[int, ...], seats: Seats, said: Mapping[int, Word], unanimous: bool) -> bool:
    present = admitted = sure = 0
    for rank in voters:
        if rank in said:
            name, standing = said[rank]
            present += 1
            admitted += standing is not Standing.NEW
            sure += standing is Standing.SURE and seats.lives.get(rank) == name
    majority = len(voters) // 2 + 1
    if sure >= majority or admitted >= len(voters) - majority + 2:
        return True
    return present == len(voters) and (unanimous or sure > len(voters) - majority)
