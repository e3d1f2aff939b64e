"""Which of the ends of fibres are one place. Ends with different ids never are, whatever they are called."""

import re
from collections import Counter
from collections.abc import Hashable, Iterable, Sequence
from typing import Final, NamedTuple
from unicodedata import normalize

from swapchain.networks.geometry import great_circle_km
from swapchain.scenario.rules import shown

_WIDEST_KM: Final = 50  # of one place; lines may end anywhere in a city
_NO_ID: Final = re.compile(r"[\W_]*|n\W?a\.?|nan|none|null|unknown|tb[acd]", re.I)

Spot = tuple[float, float]  # longitude and latitude


class End(NamedTuple):
    """Either may be empty."""

    name: str
    id: str = ""

    @classmethod
    def of(cls, name: str, id_: str) -> "End":
        """Beside a name, a word such as n/a is no id."""
        return cls(name, "" if name and _NO_ID.fullmatch(id_) else plain_id(id_))


def plain_id(text: str) -> str:
    """One column may have 2 where another has 2.0 or 002."""
    return whole[1] if (whole := re.fullmatch(r"0*(\d+)([.,]0)?", text)) else text


def _alike(name: str) -> str:
    return plain_id(normalize("NFKC", name).casefold().removesuffix("."))


class Places:
    """Letters' case or width, a final full stop and a number's zeros part no names. The commonest spelling stays."""

    def __init__(self, ends: Iterable[End]) -> None:
        counts = Counter(ends)
        spellings = Counter[str]()
        for end, count in counts.items():
            spellings[end.name] += count
        self._usual = {_alike(name): name for name, _ in reversed(spellings.most_common())}
        self.misspelt = [name for name, _ in spellings.most_common() if self._usual[_alike(name)] != name]
        self._names: dict[str, str] = {}
        self._ids: dict[str, list[str]] = {}
        for end in sorted(end for end in counts if end.name and end.id):
            name = self._usual[_alike(end.name)]
            if end.id not in self._names:
                self._ids.setdefault(name, []).append(end.id)
            if (other := self._names.setdefault(end.id, name)) != name:
                raise ValueError(
                    f"the id {shown(end.id)} is called both {shown(other)} and {shown(name)}; "
                    "give each place one id and one name"
                )
        self._spots: dict[End, Sequence[Spot]] = {}

    def whole(self, end: End) -> End:
        """With the name or the id that other fibres give it."""
        if end.id:
            return End(self._names.get(end.id, ""), end.id)
        ids = self._ids.get(name := self._usual[_alike(end.name)], [""])
        if len(ids) > 1:
            raise ValueError(f"several places are called {shown(name)}, and one fibre's end there has no id")
        return End(name, ids[0])

    def is_shared(self, name: str) -> bool:
        return len(self._ids.get(name, ())) > 1

    def key(self, place: End) -> Hashable:
        """Of its node in a graph: its name, if that is enough."""
        return place.name if place.name and not self.is_shared(place.name) else place

    def label(self, place: End) -> dict[str, str]:
        """The attribute that names its node, where the key does not."""
        return {"label": place.name or place.id} if self.key(place) is place else {}

    def locate(self, place: End, spots: Sequence[Spot]) -> None:
        """It is at one of these. A name without an id must not stand for places that lie far apart."""
        if place.id:
            return
        known = self._spots.setdefault(place, spots)
        gaps = [min(great_circle_km(spot, other) for other in spots) for spot in known]
        if min(gaps) > _WIDEST_KM:
            raise ValueError(
                f"fibres end at {shown(place.name)} in places at least {min(gaps):,.0f} km apart; "
                "give those places different names, or ids"
            )
        self._spots[place] = [spot for spot, gap in zip(known, gaps, strict=True) if gap <= _WIDEST_KM]
