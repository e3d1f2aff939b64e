"""Fits the times that link models give for a try to one another, since chains start only when all links have a tick."""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from itertools import product
from math import lcm, prod
from statistics import median
from typing import Final

from msgspec.structs import replace

from swapchain.formats.scenario_model import Hardware, Link
from swapchain.scenario.notes import TOLERANCE, note

MOST_TICKS: Final = 100  # of the slowest link, until all links have a tick at once
_PRIMES: Final = (2, 3, 5, 7, 11, 13, 17, 19, 23, 29)


def with_fitting_ticks(links: Sequence[Link], hardware: Hardware) -> Sequence[Link]:
    """Rounds those times up. A link with an `attempt_ms` keeps to whole multiples of that.

    Finer rounding makes the common tick rarer, so the loss of both together decides.
    """
    ticking = [link for link in links if link.tick(hardware)]
    ticks = {link.tick(hardware) for link in ticking}
    fixed = {link.tick(hardware) for link in ticking if link.clock(hardware)}
    if len(ticks) < 2 or not (free := sorted(ticks - fixed)):
        return links
    most, pair = MOST_TICKS * max(ticks), median(link.tick(hardware) / link.success for link in ticking)
    fits = [
        {tick: allowed[bisect_left(allowed, tick)] for tick in free}
        for allowed in (free, *map(_divisors, _rich_in_divisors(most)))
        if allowed[-1] >= free[-1] and lcm(*allowed, *fixed) <= most
    ]
    if not fits:
        return links
    best = min(fits, key=lambda fit: _stretch(fit) + lcm(*fit.values(), *fixed) / pair)
    if _stretch(best) + (common := lcm(*best.values(), *fixed)) / pair > TOLERANCE:
        note(
            f"link_model: tries take up to {_stretch(best):.0%} longer than it says, and chains start only every "
            f"{common / 1000:g} ms, since all links must share a tick. So rates are too low"
        )
    return [
        replace(link, modelled=replace(link.modelled, attempt_ms=best[link.tick(hardware)] / 1000))
        if link.modelled and link.tick(hardware) in best
        else link
        for link in links
    ]


def _stretch(fit: dict[int, int]) -> float:
    return max(rounded / tick for tick, rounded in fit.items()) - 1


def _rich_in_divisors(most: int, powers: tuple[int, ...] = ()) -> Iterator[tuple[int, ...]]:
    """The numbers up to `most` in which no prime has a higher power than a smaller one, as those powers."""
    yield powers
    for prime in _PRIMES[len(powers) :][:1]:
        for power in range(1, 1 + min(powers, default=most.bit_length())):
            if prime**power <= most:
                yield from _rich_in_divisors(most // prime**power, (*powers, power))


def _divisors(powers: tuple[int, ...]) -> list[int]:
    factors = (
        [prime**each for each in range(power + 1)] for prime, power in zip(_PRIMES, powers, strict=False)
    )
    return sorted(map(prod, product(*factors)))
