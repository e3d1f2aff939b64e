"""The machines of a cluster: those of its hosts file, and then those that have joined. A drained one keeps its rank.

Machines only ever join or are drained, so two lists of any age can be merged.
"""

from msgspec.structs import replace

from swapchain.cluster.config import Machine
from swapchain.cluster.map import Map

Roster = tuple[Machine, ...]


def founders(roster: Roster) -> Roster:
    """As in the hosts file."""
    return tuple(replace(machine, drained=False) for machine in roster if not machine.joined_in)


def members(roster: Roster) -> list[int]:
    return [rank for rank, machine in enumerate(roster) if not machine.drained]


def merged(own: Roster, other: Roster) -> Roster:
    """It keeps its own addresses, and takes nothing from a cluster with another hosts file."""
    if len(founders(own)) != len(founders(other)):
        return own
    return _with_drained(own + other[len(own) :], {*range(len(other))} - {*members(other)})


def as_in(map: Map, own: Roster) -> Roster:
    if len(founders(own)) + len(map.joined) != map.machines:
        return own
    return merged(own, _with_drained(founders(own) + map.joined, {*map.drained}))


def put_into(map: Map, roster: Roster) -> Map:
    joined = tuple(machine for machine in roster if machine.joined_in)
    drained = tuple(rank for rank, machine in enumerate(roster) if machine.drained)
    return replace(map, machines=len(roster), joined=joined, drained=drained)


def _with_drained(roster: Roster, ranks: set[int]) -> Roster:
    return tuple(replace(m, drained=True) if rank in ranks else m for rank, m in enumerate(roster))
