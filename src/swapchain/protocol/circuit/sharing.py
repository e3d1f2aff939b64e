"""For `scheduler = "greedy"`: how a node shares its memories among the circuits that are trying.

A circuit gets a memory for each of its links, or none at all. If there are too few, those that serve the oldest
requests come first. All nodes agree on that order, so the oldest request's circuit has memories all along its route.
"""

from typing import Final

from swapchain.protocol.circuit.role import CircuitRole, MemorySharing


class GreedySharing(MemorySharing):
    def __init__(self, memories: int) -> None:
        self._memories: Final = memories
        self._shares: Final[dict[CircuitRole, int]] = {}

    def join(self, now: int, role: CircuitRole) -> None:
        self._shares[role] = 0
        self._share(now)

    def leave(self, now: int, role: CircuitRole) -> None:
        del self._shares[role]
        self._share(now)

    def _share(self, now: int) -> None:
        shares = dict.fromkeys(sorted(self._shares, key=lambda role: (role.seniority, role.circuit)), 0)
        free, hungry = self._memories, list(shares)
        while hungry:
            fed: list[CircuitRole] = []
            for role in hungry:
                more = min(len(role.sides), role.plan.memories - shares[role])
                if 0 < more <= free:
                    shares[role] += more
                    free -= more
                    fed.append(role)
            hungry = fed
        changed = [role for role in shares if shares[role] != self._shares[role]]
        changed.sort(key=lambda role: shares[role] > self._shares[role])  # those that give memories go first
        self._shares.update(shares)
        for role in changed:
            if role in self._shares:  # an end may have closed its circuit meanwhile
                role.set_share(now, self._shares[role])
