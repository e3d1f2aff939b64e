"""Fits the times that link models give for a try to one another, since chains start only when all links have a tick."""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from itertools import product
from math import lcm, prod
from typing import Final

from msgspec.structs import replace

from swapchain.formats.scenario_model import Hardware, Link
from swapchain.scenario.notes import TOLERANCE, note

MOST_TICKS: Final = 100  # of the slowest link, until all links have a tick at once
_PRIMES: Final = (2, 3, 5, 7, 11, 13, 17, 19, 23, 29)


def with_fitting_ticks(links: Sequence[Link], hardware: Hardware) -> Sequence[Link]:
    """Rounds those times up, as little as will do. A link with an `attempt_ms` keeps to whole multiples of that."""
    ticks = {link.tick(hardware) for link in links} - {0}
    fixed = {link.tick(hardware) for link in links if link.clock(hardware)}
    most = MOST_TICKS * max(ticks, default=1)
    if lcm(*ticks) <= most or not (free := sorted(ticks - fixed)):
        return links
    fits = [
        {tick: divisors[bisect_left(divisors, tick)] for tick in free}
        for divisors in map(_divisors, _rich_in_divisors(most))
        if divisors[-1] >= free[-1] and lcm(divisors[-1], *fixed) <= most
    ]
    if not fits:
        return links
    best = min(fits, key=_stretch)
    if _stretch(best) > TOLERANCE:
        note(
            f"link_model: tries take up to {_stretch(best):.0%} longer than it says, so that all links share a tick"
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
