"""What a graph's edges say about the link between two nodes."""

import re
from dataclasses import astuple, dataclass
from math import inf

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import LinkNoise
from swapchain.networks.attributes import KM, MS, Attributes, Quantity, Reading, fold
from swapchain.networks.geometry import LENGTH
from swapchain.scenario.rules import Choice, Number
from swapchain.scenario.schema import LAYOUTS, LINK_NOISE

FIBRE_MS_PER_KM = 0.005
_LIGHT_MS_PER_KM = 1 / 300
_COLUMNS = {name: rule for name, rule in LAYOUTS["links"].rules.items() if isinstance(rule, Number)}
_ANY_LENGTH = Number(0, 10**12)
_OTHER_UNITS = ("ft", "feet", "foot", "kft", "yd", "yards", "cm", "mm", "nm", "nmi")
_NO_UNIT = re.compile(
    r"(first|middle|last)[\W_]*mile(?!s)|\d[ _]?nm", re.I
)  # a part of a route, or a wavelength
_OF = ("", "link_", "fibre_", "fiber_")
_LENGTH = Quantity(
    ["", *(of + stem for of in _OF for stem in ("dist", "distance", "length"))], _ANY_LENGTH, KM
)
_DELAY, _DELAY_AB, _DELAY_BA = (
    Quantity(
        [of + stem + way for of in (*_OF, "propagation_") for stem in ("delay", "latency")],
        _COLUMNS["delay_ab_ms"],
        MS,
    )
    for way in ("", "_ab", "_ba")
)
_SUCCESS = Quantity(
    ["link_success", "success", "success_probability", "success_prob", "p_success"],
    _COLUMNS["link_success"],
)
_FIDELITY = Quantity(["link_fidelity", "fidelity"], _COLUMNS["link_fidelity"])
# A bare `attenuation` may be in dB, in dB/km or in dB/m, so it is not read.
_ATTENUATION = Quantity(["attenuation_db_per_km", "attenuation_db_km"], _COLUMNS["attenuation_db_per_km"])
_MODES = Quantity(["modes"], _COLUMNS["modes"])


class DrawnLength(float):
    """The kilometres along an edge's line on a map, as its attribute `geometry`."""


def is_length(name: str) -> bool:
    return fold(name) in _LENGTH.names


@dataclass
class EdgeValues:
    """A link between two names, in their sorted order. What the graph does not give is None."""

    km: float | None = None
    there_ms: float | None = None
    back_ms: float | None = None
    success: float | None = None
    fidelity: float | None = None
    attenuation: float | None = None
    modes: float | None = None
    noise: LinkNoise | None = None

    @property
    def timed(self) -> bool:
        return self.there_ms is not None or self.back_ms is not None

    @property
    def one_way(self) -> bool:
        return (self.there_ms is None) != (self.back_ms is None)

    def rank(self) -> tuple[float | str, ...]:
        """Of parallel edges the first is kept: one that makes pairs, the shortest, the quickest, and the best known."""
        km, there, back, *rest = (inf if value is None else value for value in astuple(self)[:-1])
        unknown = rest.count(inf) + (self.noise is None)
        return (
            self.success == 0,
            km,
            min(there, back),
            max(there, back),
            there,
            unknown,
            *rest,
            self.noise or "",
        )

    def with_way_back(self, other: "EdgeValues") -> "EdgeValues":
        """From the two directions of one link. Where both have a value, that of the shorter is kept."""
        first, second = map(astuple, sorted((self, other), key=EdgeValues.rank))
        return EdgeValues(*(one if one is not None else two for one, two in zip(first, second, strict=True)))


class EdgeReader:
    """`length` names the attribute with lengths. The units apply where an attribute states none."""

    def __init__(self, length: str | None, unit: str, delay_unit: str | None) -> None:
        self._unit = Choice(("km", "m", "mi")).at("unit", unit)
        self._delay_unit = delay_unit and Choice(("ms", "us", "ns", "ps", "s")).at("delay_unit", delay_unit)
        self._length = _LENGTH if length is None else _NamedLength(length)
        self.length_names: set[str] = set()
        self.assumed_km = False  # whether some length stated no unit, and was taken as km

    def read(
        self,
        edge: Attributes,
        direct_km: float | None,
        drawn: float | None,
        forward: bool,
        directed: bool,
        ordered: bool,
    ) -> EdgeValues:
        """`forward` is whether the edge starts at the link's first name, and `ordered` whether that is known."""
        km = self._km(edge, direct_km, 0 if drawn else (direct_km or 0) / 2)
        if drawn and km is None:
            km = float(edge.value("geometry"))
        elif drawn and km is not None and km < drawn / 2:
            raise BadInput(
                f"{edge.place}: cannot be {km:g} km long, since its line is {drawn:,.1f} km long; "
                "to measure the lines, add --length geometry"
            )
        both, ab, ba = (
            self._ms(edge, way, direct_km if km is None else km) for way in (_DELAY, _DELAY_AB, _DELAY_BA)
        )
        ab, ba = both if ab is None else ab, both if ba is None and not directed else ba
        if not ordered and ab != ba:
            raise BadInput(
                f"{edge.place}: has a delay for each way, but an undirected NetworkX graph does not keep "
                "which end is a; use a DiGraph"
            )
        there, back = (ab, ba) if forward else (ba, ab)
        success, fidelity, loss, modes = map(edge.number, (_SUCCESS, _FIDELITY, _ATTENUATION, _MODES))
        if (noise := edge.value("linknoise")) is not None:
            noise = LINK_NOISE.at(f"{edge.place}: link_noise", noise)
        return EdgeValues(km, there, back, success, fidelity, loss, modes, noise)

    def _km(self, edge: Attributes, direct_km: float | None, least: float) -> float | None:
        stated = edge.value("lengthunit", "distanceunit")
        stated = stated and Choice(KM).at(f"{edge.place}: the unit of its length", stated)
        if (length := edge.read(self._length, stated or self._unit)) is None:
            return None
        self.length_names.add(length.name)
        self.assumed_km |= not (length.has_unit or stated) and self._unit == "km"
        if length.value > LENGTH.high or (direct_km and direct_km > 1 and length.value > 500 * direct_km):
            hint = "" if length.has_unit or stated else "; if lengths are in metres, add --unit m"
            raise BadInput(f"{edge.place}: cannot be {length.value:,.0f} km long{hint}")
        if not (length.has_unit or stated) and max(length.value, 0.5) < least:
            raise BadInput(
                f"{edge.place}: cannot be {length.value:g} km long, since its ends are {direct_km:,.0f} km apart; "
                f"if it is, put the unit in the name, as in {length.name}_{self._unit}"
            )
        return length.value

    def _ms(self, edge: Attributes, way: Quantity, km: float | None) -> float | None:
        if (delay := edge.read(way, self._delay_unit or "ms")) is None:
            return None
        if not (delay.has_unit or self._delay_unit or _may_be_ms(delay, km)):
            raise BadInput(
                f"{edge.place}: {delay.name} has no unit, and {delay.value:g} ms is unlikely for this link; "
                "give the unit with --delay-unit"
            )
        return delay.value


def _may_be_ms(delay: Reading, km: float | None) -> bool:
    """No quicker than light, give or take rounding, and not a hundred times as slow as fibre."""
    if km is None:
        return 0.1 <= delay.value <= 200
    return 0.5 * _LIGHT_MS_PER_KM * km <= delay.value <= 50 + 100 * FIBRE_MS_PER_KM * km


class _NamedLength(Quantity):
    """The attribute that `--length` names. Any word of its name may be its unit."""

    def __init__(self, name: str) -> None:
        super().__init__([], _ANY_LENGTH, KM)
        self.names = {fold(name): (0, "")}

    def unit_in(self, name: str) -> str:
        rest = _NO_UNIT.sub(" ", name)
        spaced = re.sub(r"(?<=[a-z])(?=[A-Z][a-z]|[A-Z]+\b)", " ", rest).casefold()
        words = re.findall(r"[^\W\d_]+", re.sub(r"(length|distance|len|dist)", r" \1 ", spaced))
        words += re.findall(r"[^\W\d_]+", rest.casefold())
        units = sorted({*words} & {*KM, *_OTHER_UNITS})
        if len({KM.get(unit) for unit in units}) > 1 or not KM.keys() >= {*units}:
            raise BadInput(
                f"length: the unit of {name!r} seems to be {' or '.join(units)}; it must be one of km, m and mi"
            )
        return units[0] if units else ""
