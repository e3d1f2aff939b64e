"""A map that is restored may lack a revocation. So a cluster that starts from one revokes every token that it has."""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from swapchain.cluster.access import Access
from swapchain.cluster.host.roll_call import Greeting


class OldTokens:
    """Every host works this out, so the first decision has it, whichever host leads."""

    def __init__(self) -> None:
        self.revocation = Access()
        self._gone_back: Sequence[Greeting] = ()
        self._is_settled = False

    def hear(self, there: Sequence[Greeting], members: int, voters: int = 0) -> None:
        """Nothing changes once any of these hosts has a leader. A cluster that is at work has missed nothing.

        The `voters` may decide before most members have come. Until a host has its seat, all members count.
        """
        voters = voters or members
        self._is_settled |= any(one.in_touch for one in there)
        if not self._is_settled and 2 * len(there) > voters:
            self._gone_back = there if _have_old_maps(there) or _are_put_back(there, voters) else ()
            grants = (each for one in self._gone_back for each in one.known.access.grants.items())
            self.revocation = Access(
                grants={digest: replace(grant, revoked=True) for digest, grant in grants if not grant.revoked}
            )

    @property
    def put_back(self) -> bool | None:
        """As in `Report`."""
        return all(one.logged for one in self._gone_back) if self._gone_back else None

    def warnings(self, listens: bool) -> Iterator[str]:
        if self.revocation.grants or (listens and self._gone_back and _have_old_maps(self._gone_back)):
            yield (
                "no earlier token works any more, since these folders may lack its revocation. "
                "Give each team a new one with `swapchain token add`."
            )
        if not listens and any(one.known.access.key for one in self._gone_back):
            yield "this cluster was open to teams. They can reach it only if it is started with --listen again."


def _have_old_maps(there: Sequence[Greeting]) -> bool:
    """Whether their ledgers know of later decisions."""
    decided = max(max(one.known.lineage.length, one.logged) for one in there)
    return any(one.lineage.length > decided for one in there)


def _are_put_back(there: Sequence[Greeting], voters: int) -> bool:
    """One old folder among enough sound ones is within what the council makes up for."""
    old = sum(one.inventory.in_doubt for one in there)
    sound = sum(one.rank in one.known.ranks and not one.inventory.in_doubt for one in there)
    return old > 1 or (old == 1 and 2 * sound < voters)
