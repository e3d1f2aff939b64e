"""A node's or an edge's attributes, found however their names are spelled, and read in their units."""

import re
from collections.abc import Iterable, Mapping
from functools import lru_cache
from typing import Any, NamedTuple

from swapchain.errors import BadInput
from swapchain.networks.provenance import Usage
from swapchain.scenario.numerals import PRESUMED, Notation, read_number
from swapchain.scenario.rules import Number, Unfit, tidy


def _units(sizes: Mapping[str, float]) -> dict[str, float]:
    return {word: size for words, size in sizes.items() for word in words.split()}


_LENGTHS_ALONE = {"km kilometres kilometers": 1, "metres meters": 1e-3, "mi mile miles": 1.609344}
# A column that is called just so need not hold lengths.
_NOT_ALONE = _units(
    {
        "kilometre kilometer kilomètre kilomètres kilometern": 1,
        "m metre meter mètre mètres metern metros metri": 1e-3,
    }
)
KM = _units(_LENGTHS_ALONE) | _NOT_ALONE
MS = _units(
    {
        "ms msec millis milliseconds": 1,
        "us usec micros microseconds": 1e-3,
        "ns nsec nanoseconds": 1e-6,
        "ps picoseconds": 1e-9,
        "s sec secs seconds": 1e3,
    }
)
DEGREES = _units({"deg degrees": 1})
SHARE = _units({"pct percent inpercent": 0.01})

WITH_UNIT = re.compile(r"(.*\d)\s*(\D+)")
_PLURAL = re.compile(r"([a-z]s|[A-Z]S)\s*$")


class Cell(str):
    """A spreadsheet's text, with its column's way of writing numbers, and any reason not to use it."""

    notation: Notation
    doubt: str

    def __new__(cls, text: str, notation: Notation, doubt: str = "") -> "Cell":
        cell = super().__new__(cls, text)
        cell.notation, cell.doubt = notation, doubt
        return cell


class Percent(float):
    """A share that a workbook shows in percent. Whatever its heading says, 0.9 is 90%."""


class Measure(float):
    """A number that a workbook shows with a word after it, which may be its unit."""

    unit: str

    def __new__(cls, value: float, unit: str) -> "Measure":
        measure = super().__new__(cls, value)
        measure.unit = unit
        return measure


@lru_cache(maxsize=4096)
def fold(name: str) -> str:
    """`Length (km)`, `lengthKm` and `length_km` are one name."""
    return re.sub(r"[\W_]", "", name.casefold().replace("\u03bc", "u").replace("%", "percent"))


class Quantity:
    """The names under which graphs hold one quantity. A name that ends in a unit comes before a bare one."""

    def __init__(
        self,
        stems: Iterable[str],
        rule: Number,
        units: Mapping[str, float] | None = None,
        unit_needed: bool = False,
    ) -> None:
        self.rule, self.units = rule, SHARE if rule.is_share else units or {}
        stems = [fold(stem) for stem in stems]
        named = [
            (stem + unit, unit) for stem in stems for unit in self.units if stem or unit not in _NOT_ALONE
        ]
        bare = [(stem, "") for stem in stems if stem and not unit_needed]
        self.names = {name: (rank, unit) for rank, (name, unit) in enumerate([*named, *bare])}

    def unit_in(self, name: str) -> str:
        """Of one of its names, as the graph spells it. The last letter of `Delays` is none."""
        unit = self.names[fold(name)][1]
        return "" if unit == "s" and _PLURAL.search(name) else unit


class Reading(NamedTuple):
    value: float
    name: str  # as the graph spells it
    has_unit: bool  # in its name or in its text


class Attributes:
    """Whatever is read is noted as used. The rest stays noted as ignored."""

    def __init__(self, place: str, values: Mapping[Any, Any], usage: Usage) -> None:
        self.place, self._usage = place, usage
        self._values = {str(name): value for name, value in values.items() if not _is_empty(value)}
        self.names = {fold(name): name for name in sorted(self._values)}
        usage.seen.update(self._values)

    def value(self, *names: str) -> Any:
        """The first of these that is there, or None."""
        name = next((self.names[each] for each in names if each in self.names), None)
        if name is None:
            return None
        self._usage.used.setdefault(name, "")
        return self._values[name]

    def number(self, quantity: Quantity) -> float | None:
        reading = self.read(quantity)
        return None if reading is None else reading.value

    def read(self, quantity: Quantity, bare_unit: str | None = None) -> Reading | None:
        """`bare_unit` applies where the graph states none."""
        found = min(self.names.keys() & quantity.names.keys(), key=quantity.names.__getitem__, default=None)
        if found is None:
            return None
        name, value = self.names[found], self.value(found)
        unit = quantity.unit_in(name)
        if isinstance(value, Cell) and value.doubt:
            raise BadInput(f"{self.place}: {name}: {value.doubt}; rename one of them")
        notation = value.notation if isinstance(value, Cell) else PRESUMED
        if isinstance(value, str) and (parts := WITH_UNIT.fullmatch(value.strip())):
            value, unit = (parts[1], fold(parts[2])) if fold(parts[2]) in quantity.units else (value, unit)
        if isinstance(value, Measure) and quantity.units and (unit := fold(value.unit)) not in quantity.units:
            raise BadInput(
                f"{self.place}: {name}: its cell's format shows the unit {value.unit!r}, which is unknown"
            )
        if isinstance(value, Percent) and unit in SHARE:
            unit = ""
        if bare_unit and not unit:
            self._usage.used[name] = f" (as {bare_unit})"
        size = quantity.units.get(unit or bare_unit or "", 1)
        return Reading(
            checked(f"{self.place}: {name}", value, quantity.rule, size, notation), name, bool(unit)
        )


def checked(place: str, value: Any, rule: Number, size: float = 1, notation: Notation = PRESUMED) -> float:
    """Graph files often hold their numbers as text, and graphs made in Python as NumPy's scalars."""
    try:
        if isinstance(value, str):
            value = read_number(tidy(value), notation)
        elif getattr(value, "shape", None) == ():
            value = value.item()
        if size != 1:
            value = float(f"{Number(-1e300, 1e300).check(value) * size:.12g}")
        return rule.check(value)
    except Unfit as cause:
        raise BadInput(f"{place}: {cause}") from None


def _is_empty(value: object) -> bool:
    if isinstance(value, str):
        return value.strip() in ("", "nan", "NaN")
    return value is None or (isinstance(value, float) and value != value)
