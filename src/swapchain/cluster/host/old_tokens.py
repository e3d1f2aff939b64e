"""A map that is restored may lack a revocation. So a cluster that starts from one revokes every token that it has."""

from collections.abc import Collection, Iterator, Sequence

from msgspec.structs import replace

from swapchain.cluster.access import Access, Doubt
from swapchain.cluster.host.roll_call import Greeting
from swapchain.cluster.map import Map, ServingReport


class OldTokens:
    """Every host works this out, so the first decision has it, whichever host leads."""

    def __init__(self) -> None:
        self._gone_back: Sequence[Greeting] = ()
        self._too_few: Sequence[Greeting] = ()  # to make up for one old folder, though others may yet come
        self._clears: int | None = None
        self._is_settled = False

    def hear(self, there: Sequence[Greeting], members: int, voters: Collection[int] = ()) -> None:
        """Nothing changes once any of these hosts has a leader. A cluster that is at work has missed nothing.

        The `voters` may decide before most members have come. Until a host has its seat, all members count.
        """
        seats = len(voters) or members
        self._is_settled |= any(one.in_touch for one in there)
        if self._is_settled or 2 * len(there) <= seats:
            return
        old = [one.life for one in there if one.inventory.in_doubt]
        lacking = (seats + 1) // 2 - sum(map(_is_sound, there)) if old else 0
        self._gone_back, self._too_few, self._clears = (), (), None
        emptied = sum(not one.known.lineage.length for one in there if not voters or one.rank in voters)
        has_lost_votes = 2 * emptied > seats and any(one.known.access.grants for one in there)
        if has_lost_votes or _have_old_maps(there) or len(old) > 1 or lacking > max(seats - len(there), 0):
            self._gone_back = there
        elif lacking > 0:
            self._too_few = there
        elif old:
            self._clears = old[0]  # one old folder among enough sound ones is what the council makes up for

    def report(self, report: ServingReport, map: Map) -> ServingReport:
        """The council can meet before this host has heard its last voter, so the leader settles a doubt."""
        if (doubt := self._doubt()) and doubt.life in map.cleared:
            self._too_few = ()
        elif doubt and map.access.includes(doubt.revocation):
            self._gone_back, self._too_few = self._too_few, ()
        access = () if map.access.includes(self.revocation) else (self.revocation,)
        return replace(
            report, put_back=self.put_back, access=access, doubt=self._doubt(), clears=self._clears
        )

    def _doubt(self) -> Doubt | None:
        if not (revocation := _revocation(self._too_few)).grants:
            return None
        return Doubt(next(one.life for one in self._too_few if one.inventory.in_doubt), revocation)

    @property
    def revocation(self) -> Access:
        return _revocation(self._gone_back)

    @property
    def put_back(self) -> bool | None:
        """As in `ServingReport`."""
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


def _is_sound(one: Greeting) -> bool:
    """Without nodes, a folder has no mark of the clock that would show it to be a copy."""
    return one.inventory.original or (one.rank in one.known.ranks and not one.inventory.in_doubt)


def _revocation(there: Sequence[Greeting]) -> Access:
    grants = (each for one in there for each in one.known.access.grants.items())
    return Access(grants={digest: replace(its, revoked=True) for digest, its in grants if not its.revoked})
