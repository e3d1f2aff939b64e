"""The pure state of some qubits, and the gates."""

from collections.abc import Hashable
from math import cos, sin, sqrt
from typing import Final, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from swapchain.client_protocol.messages import GateName

Amplitudes = NDArray[np.complex128]
Q = TypeVar("Q", bound=Hashable)

ZERO: Final = np.array([1, 0], complex)
BELL: Final = np.array([[sqrt(0.5), 0], [0, sqrt(0.5)]], complex)
_FIXED: Final[dict[str, Amplitudes]] = {
    "x": np.array([[0, 1], [1, 0]], complex),
    "y": np.array([[0, -1j], [1j, 0]]),
    "z": np.diag([1, -1 + 0j]),
    "h": np.array([[1, 1], [1, -1]], complex) / sqrt(2),
    "s": np.diag([1, 1j]),
    "t": np.diag([1, (1 + 1j) / sqrt(2)]),
    "cnot": np.eye(4, dtype=complex)[[0, 1, 3, 2]],
    "cz": np.diag([1, 1, 1, -1 + 0j]),
}


def unitary(name: GateName, angle: float) -> Amplitudes:
    if name in _FIXED:
        return _FIXED[name]
    return cos(angle / 2) * np.eye(2, dtype=complex) - 1j * sin(angle / 2) * _FIXED[name[1]]


class StateVector(Generic[Q]):
    """It has an axis for each of `qubits`."""

    def __init__(self, qubits: list[Q], amplitudes: Amplitudes) -> None:
        self.qubits = qubits
        self.amplitudes = amplitudes

    def absorb(self, other: "StateVector[Q]") -> None:
        self.qubits += other.qubits
        self.amplitudes = np.multiply.outer(self.amplitudes, other.amplitudes)

    def apply(self, matrix: Amplitudes, qubits: list[Q]) -> None:
        self.amplitudes = (matrix @ self._rows(qubits)).reshape(self.amplitudes.shape)

    def collapse(self, qubit: Q, draw: float) -> int:
        """Measures it in Z, and takes it out."""
        rows = self._rows([qubit])
        weights = [np.vdot(row, row).real for row in rows]
        bit = int(draw * sum(weights) < weights[1])
        del self.qubits[0]
        self.amplitudes = (rows[bit] / sqrt(weights[bit])).reshape([2] * len(self.qubits))
        return bit

    def bloch_vector(self, qubit: Q) -> tuple[float, float, float]:
        zero, one = self._rows([qubit])
        across = complex(2 * np.vdot(zero, one))
        return across.real, across.imag, float((np.vdot(zero, zero) - np.vdot(one, one)).real)

    def in_order(self, qubits: list[Q]) -> list[tuple[float, float]]:
        """The amplitudes' real and imaginary parts. The first qubit is the highest bit."""
        return [(each.real, each.imag) for each in self._rows(qubits).ravel().tolist()]

    def _rows(self, first: list[Q]) -> Amplitudes:
        """Puts these qubits first, and returns a row for each of their basis states."""
        order = first + [qubit for qubit in self.qubits if qubit not in first]
        self.amplitudes = self.amplitudes.transpose([self.qubits.index(qubit) for qubit in order])
        self.qubits = order
        return self.amplitudes.reshape(1 << len(first), -1)
