"""The auditor's own arithmetic of noise, which shares nothing with the protocol's.

A pair's state, and the error that a step adds to it, is a row of three Pauli eigenvalues: X, Y and Z.
"""

import numpy as np

from swapchain.audit.rows import Rows
from swapchain.formats.scenario_model import Scenario


class Noise:
    def __init__(self, scenario: Scenario) -> None:
        nodes = scenario.node_hardware()
        t1, t2 = np.array([hardware.memory_times_ms() for hardware in nodes], float).T * 1000
        self.rates = np.column_stack([1 / t2, 1 / t2, 1 / t1])
        # By node: the chance that a gate does not depolarise, and what a measured bit keeps of an eigenvalue.
        self.gate = np.array([1 - hardware.swap_error for hardware in nodes], float)
        self.readout = np.array([1 - 2 * hardware.readout_error for hardware in nodes], float)
        self._swaps = self.gate[:, None] * self.readout[:, None] ** np.array([1, 2, 1])
        shares = np.array([link.error_shares(scenario.hardware) for link in scenario.links]).reshape(-1, 3)
        wrong = np.array([1 - link.fidelity for link in scenario.links], float)
        # An error along one axis leaves the result in that basis alone, and flips the other two.
        self._links = np.repeat(1 - 2 * wrong[:, None] * (1 - shares), 2, axis=0)
        self._flips = 2 * (1 - shares)

    def link_at(self, sides: Rows, fidelity: Rows) -> Rows:
        """With another fidelity than its row of the links has."""
        states: Rows = 1 - (1 - fidelity)[:, None] * self._flips.take(sides >> 1, axis=0)
        return states

    def link(self, sides: Rows) -> Rows:
        states: Rows = self._links.take(sides, axis=0)
        return states

    def storage(self, nodes: Rows, times: Rows) -> Rows:
        error: Rows = np.exp(self.rates.take(nodes, axis=0) * -times[:, None])
        return error

    def swap(self, nodes: Rows) -> Rows:
        errors: Rows = self._swaps.take(nodes, axis=0)
        return errors


def fidelities(states: Rows) -> Rows:
    fidelity: Rows = (1 + (states[:, 0] + states[:, 1] + states[:, 2])) / 4
    return fidelity


def biases(states: Rows) -> tuple[Rows, Rows]:
    """How far the error rates in X and in Z are above those of a Werner pair of the same fidelity."""
    x, y, z = states.T
    return (y + z - 2 * x) / 6, (x + y - 2 * z) / 6
