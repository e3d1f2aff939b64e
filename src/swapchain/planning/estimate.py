"""What a route should give two sites that have it to themselves, and that always want pairs."""

from typing import NamedTuple


class Estimate(NamedTuple):
    rate: float  # pairs a microsecond
    fidelity: float  # the mean, as a pair opens, which is when a built-in client uses it
