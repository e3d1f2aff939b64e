"""Finds the two columns, or properties, that name a fibre's ends."""

import re
from collections.abc import Iterable
from typing import Final, NamedTuple

from swapchain.networks.attributes import fold
from swapchain.scenario.rules import shown

_SIDES: Final = (
    ("from", "to"), ("a", "b"), ("a", "z"), ("1", "2"), ("u", "v"), ("start", "end"), ("src", "dst"), ("src", "dest"),
    ("source", "target"), ("source", "destination"), ("source", "dest"), ("origin", "destination"),
)  # fmt: skip
_PLACE: Final = "(?:node|site|city|town|location|station|pop|end|point|side)*"
_NAME: Final = f"{_PLACE}(?:name|id)?"
_AXES: Final = {"longitude": f"{_PLACE}(?:lon|long|lng|longitude)", "latitude": f"{_PLACE}(?:lat|latitude)"}
EXAMPLES: Final = "from and to, source and target, or Node A and Node Z"


class EndColumns(NamedTuple):
    names: tuple[str, str]
    positions: tuple[
        dict[str, str], dict[str, str]
    ]  # for each end, the columns of its longitude and latitude
    ids: tuple[str, str] | None = None  # if there are ids as well as names


def end_columns(headings: Iterable[str]) -> EndColumns | None:
    """They differ only in a word such as `from` or `to`. Raises `ValueError` if several pairs could be meant."""
    folded = {fold(heading): heading for heading in headings}

    def with_side(side: str, pattern: str) -> dict[str, str]:
        """By what is left without that word."""
        parts = {key: re.fullmatch(f"({_PLACE}|{pattern}){side}({pattern})?", key) for key in folded}
        rests = {found[1] + (found[2] or ""): key for key, found in parts.items() if found}
        return {rest: folded[key] for rest, key in rests.items() if re.fullmatch(pattern, rest)}

    def position(side: str) -> dict[str, str]:
        return {axis: column for axis, words in _AXES.items() for column in with_side(side, words).values()}

    found: dict[tuple[str, str], tuple[str, EndColumns]] = {}
    for one, other in _SIDES:
        firsts, seconds = with_side(one, _NAME), with_side(other, _NAME)
        for rest in sorted(firsts.keys() & seconds.keys()):
            pair = firsts[rest], seconds[rest]
            found[pair] = rest, EndColumns(pair, (position(one), position(other)))
    ids = [ends for rest, ends in found.values() if rest.endswith("id")]
    names = [ends for rest, ends in found.values() if not rest.endswith("id")]
    for pairs in (names, ids):
        if len(pairs) > 1:
            choices = ", or ".join(" and ".join(map(shown, ends.names)) for ends in pairs)
            raise ValueError(f"a fibre's ends could be {choices}; rename those that are not")
    if names and ids:
        return names[0]._replace(ids=ids[0].names)
    return next(iter(names + ids), None)
