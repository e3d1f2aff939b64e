"""Chance as a keyed hash of the seed and the event, so that both sides of a link and both engines draw alike.

Every product here stays below 2**62, so compiled code keeps it in a machine word and gets the very numbers
that the interpreter does.
"""

from typing import Final

from mypy_extensions import i64

RANGE: Final = 1 << 32
_MASK: Final = RANGE - 1
_FEW: Final = 1 << 22  # numbers, which a remainder draws evenly to a thousandth


def hash32(state: i64, value: i64) -> i64:
    """Fold a number below 2**32 into a hash below RANGE."""
    x = (state ^ value) + 0x3C6EF372 & _MASK
    x = (x ^ x >> 16) * 0x21F0AAAD & _MASK
    x = (x ^ x >> 15) * 0x335A2D97 & _MASK
    return x ^ x >> 15


def hash_wide(state: i64, value: i64) -> i64:
    """Fold a number below 2**63 into a hash."""
    return hash32(hash32(state, value & _MASK), value >> 32 & _MASK)


def seed_hash(seed: int) -> i64:
    """A seed may be of any size. Its lowest 64 bits count."""
    return hash32(hash32(0, seed & _MASK), seed >> 32 & _MASK)


def threshold(probability: float) -> int:
    """A hash is below this with the given probability."""
    return round(probability * RANGE)


def below(draw: i64, count: i64) -> i64:
    """A hash as a whole number from 0 to before `count`, which may be far above RANGE."""
    return draw % count if count <= _FEW else i64(float(draw) / RANGE * float(count))


def offset(draw: i64, bound: i64) -> i64:
    """A hash as a whole number from -bound to bound."""
    return below(draw, 2 * bound + 1) - bound
