"""NetQASM's bases, and how a `measure` pair gives the bits of any two of them."""

from functools import cache
from math import pi
from random import Random
from typing import Final

import numpy as np

from swapchain.client_protocol.messages import Basis, GateName
from swapchain.qubits.state_vector import ZERO, StateVector, unitary

Turns = tuple[tuple[GateName, float], ...]  # the rotations that come before a measurement in Z

# The axes of NetQASM's three rotations, by its number for them.
_AXES: Final[tuple[tuple[GateName, ...], ...]] = (("rx", "ry", "rx"), ("ry", "rz", "ry"), ("rz", "rx", "rz"))
_PAULIS: Final[tuple[Basis, ...]] = ("X", "Y", "Z")


def turns(axes: int, angles: list[int], halvings: int = 4) -> Turns:
    """The angles are in units of pi, halved so often."""
    return tuple((gate, n * pi / 2**halvings) for gate, n in zip(_AXES[axes], angles, strict=True) if n)


def undone(basis: Turns) -> Turns:
    return tuple((gate, -angle) for gate, angle in reversed(basis))


# By NetQASM's numbers: the bases Z, X, Y, Z + X and Z - X, and the sets of them to draw from.
_NAMED: Final = [turns(0, each) for each in ([0, 0, 0], [0, 24, 0], [8, 0, 0], [0, 28, 0], [0, 4, 0])]
RANDOM_BASES: Final = {1: _NAMED[:2], 2: _NAMED[:3], 3: _NAMED[3:]}


@cache
def _direction(basis: Turns) -> tuple[float, ...]:
    """The Bloch vector of the state that gives 0."""
    state = StateVector([0], ZERO)
    for gate, angle in undone(basis):
        state.apply(unitary(gate, angle), [0])
    return tuple(round(each, 12) for each in state.bloch_vector(0))


def number_of(basis: Turns) -> int:
    """NetQASM's, or -1 if it has none."""
    return next((n for n, each in enumerate(_NAMED) if _direction(each) == _direction(basis)), -1)


def draw_reading(near: Turns, far: Turns, random: Random) -> tuple[Basis, int]:
    """An axis for both sites, and whether to flip one bit. The bits then have just the chances of these two bases.

    Under Pauli noise each bit is fair, and the correlation along directions a and b is the sum of a[i] * b[i] * t[i],
    where t[i] is that along axis i at both ends. So each axis is used with the chance |a[i] * b[i]|, and with the
    chance that is left the bits are made independent.
    """
    shares = np.multiply(_direction(near), _direction(far))
    [drawn] = random.choices(range(4), [*abs(shares), max(0.0, 1 - sum(abs(shares)))])
    if drawn == 3:
        return "Z", random.randrange(2)
    return _PAULIS[drawn], int(shares[drawn] < 0)
