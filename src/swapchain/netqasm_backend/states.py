"""What only a simulator can tell an application: `get_qubit_state`, and NetQASM's `toolbox.sim_states`."""

from typing import Any

import numpy as np

from swapchain.netqasm_backend.executor import SiteController
from swapchain.qubits.state_vector import ZERO, Amplitudes, unitary


def get_qubit_state(qubit: Any, reduced_dm: bool = True) -> Amplitudes:
    """The density matrix in this run, of the qubit alone or with those that it is entangled with."""
    qubit.assert_active()
    qubit.connection.flush()
    controller: SiteController = qubit.connection.controller
    held = controller.executor.qubit_at(qubit.connection.app_id, int(qubit.qubit_id))
    x, y, z = controller.party.run(lambda site: site.peek(held))
    if reduced_dm or np.isclose(x * x + y * y + z * z, 1):
        return np.array([[1 + z, x - 1j * y], [x + 1j * y, 1 - z]], np.complex128) / 2
    return to_dm(np.array(controller.party.run(lambda site: site.peek_state(held))))


def qubit_from(phi: float, theta: float) -> Amplitudes:
    return np.asarray(unitary("rz", phi) @ unitary("ry", theta) @ ZERO)


def to_dm(q: Amplitudes) -> Amplitudes:
    return np.outer(q, q.conj())


def get_fidelity(q1: Amplitudes, q2: Amplitudes) -> float:
    """Of what `qubit_from` gave, and a ket or a density matrix. As in NetSquid, it is not squared."""
    other = to_dm(np.ravel(q2)) if np.size(q2) == 2 else q2
    return float(np.sqrt(abs(q1.conj() @ other @ q1)))
