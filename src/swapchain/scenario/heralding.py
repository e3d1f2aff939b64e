"""The built-in link models: two nodes send photons to a beam splitter between them, and its detectors herald a pair.

The detectors do not count photons. Each model gives the diagonal of the heralded state in the Bell basis.
"""

from collections.abc import Callable
from math import exp, sqrt
from typing import Final, NamedTuple

from swapchain.scenario.rules import Number


class Fibre(NamedTuple):
    """What a link model is told of a link."""

    a: str
    b: str
    km: float
    attenuation_db_per_km: float
    delay_ms: float  # the mean of the two directions

    def transmission(self, share: float = 1) -> float:
        """The chance that a photon crosses this share of the length."""
        return float(10 ** (-share * self.km * self.attenuation_db_per_km / 10))


class Heralded(NamedTuple):
    """A link model's answer."""

    success: float  # of one attempt
    attempt_ms: float  # the time for a try, or 0 if only the link's delay limits it
    x: float  # the eigenvalues of a new pair
    y: float
    z: float


_CHANCE: Final = Number(0, 1)
_EFFICIENCY: Final = Number(0, 1, above=True)
PARAMETERS: Final = {
    "alpha": Number(0, 0.5, above=True),
    "visibility": _CHANCE,
    "efficiency": _EFFICIENCY,
    "detector_efficiency": _EFFICIENCY,
    "dark_counts": Number(0, 1, below=True),
    "station": _CHANCE,
    "phase_noise_rad": Number(0, 100),
    "emission_ms": Number(0, 10**6),
}
_LEAST_SEEN: Final = 1e-50  # so that no length rounds a herald's chance to nothing


class _Station:
    """The chance of exactly one click in one time window, by the nodes that have sent a photon."""

    def __init__(self, link: Fibre, place: float, efficiency: float, dark: float, visibility: float) -> None:
        a, b = (max(efficiency * link.transmission(share), _LEAST_SEEN) for share in (place, 1 - place))
        self.seen_a, self.seen_b = a, b
        quiet = 1 - dark  # the other detector
        self.neither = 2 * dark * quiet
        self.only_a = a * quiet + (1 - a) * self.neither
        self.only_b = b * quiet + (1 - b) * self.neither
        bunched = a * b * (1 + visibility) / 2
        self.both = (bunched + a * (1 - b) + b * (1 - a)) * quiet + (1 - a) * (1 - b) * self.neither
        self.coherence = sqrt(a * b * visibility) * quiet  # between `only_a` and `only_b`


def _heralded(right: float, wrong: float, coherence: float, attempt_ms: float) -> Heralded:
    """From the chances of a herald with the two spins right and wrong in Z."""
    success = right + wrong
    across = 2 * coherence / success
    return Heralded(success, attempt_ms, across, across, (right - wrong) / success)


def _attempt_ms(link: Fibre, station: float, emission_ms: float) -> float:
    """The farther node waits for its photon's way to the station, and for the herald's way back."""
    return emission_ms + 2 * max(station, 1 - station) * link.delay_ms


def single_click(
    link: Fibre,
    alpha: float = 0.1,
    visibility: float = 1,
    efficiency: float = 1,
    detector_efficiency: float = 1,
    dark_counts: float = 0,
    station: float = 0.5,
    phase_noise_rad: float = 0,
    emission_ms: float = 0,
) -> Heralded:
    """A spin is bright with chance `alpha`. The node nearer to the station dims, so that both are seen as often."""
    click = _Station(link, station, efficiency * detector_efficiency, dark_counts, visibility)
    seen_odds = alpha / (1 - alpha) * min(click.seen_a, click.seen_b)
    a, b = (seen_odds / (seen_odds + seen) for seen in (click.seen_a, click.seen_b))
    return _heralded(
        a * (1 - b) * click.only_a + b * (1 - a) * click.only_b,
        a * b * click.both + (1 - a) * (1 - b) * click.neither,
        sqrt(a * (1 - a) * b * (1 - b)) * click.coherence * exp(-(phase_noise_rad**2) / 2),
        _attempt_ms(link, station, emission_ms),
    )


def double_click(
    link: Fibre,
    visibility: float = 1,
    efficiency: float = 1,
    detector_efficiency: float = 1,
    dark_counts: float = 0,
    station: float = 0.5,
    emission_ms: float = 0,
) -> Heralded:
    """A spin's state decides in which of two windows its photon comes, and each window must have one click."""
    click = _Station(link, station, efficiency * detector_efficiency, dark_counts, visibility)
    return _heralded(
        click.only_a * click.only_b / 2,
        click.both * click.neither / 2,
        click.coherence**2 / 4,
        _attempt_ms(link, station, emission_ms),
    )


BUILT_IN: Final[dict[str, Callable[..., Heralded]]] = {
    "single_click": single_click,
    "double_click": double_click,
}
