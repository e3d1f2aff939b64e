"""Drawn numbers for a planner's estimates. They owe nothing to the run's seed, so all nodes find the same."""

from typing import Final

from mypy_extensions import i64

_MODULUS: Final = 2_147_483_647
_FACTOR: Final = 48_271


class Draws:
    def __init__(self, series: int) -> None:
        self._state: i64 = 1 + _FACTOR * (series + 1) ** 3 % (_MODULUS - 1)

    def next(self) -> float:
        """Above 0 and below 1."""
        self._state = self._state * _FACTOR % _MODULUS
        return float(self._state) / float(_MODULUS)
