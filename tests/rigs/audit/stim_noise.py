"""The error rates of a noisy pair, as Stim computes them and as a run measures them."""

from itertools import pairwise
from math import exp, prod

import stim
from rigs.audit.physics import X, Y, Z

BASES = {"X": X, "Y": Y, "Z": Z}


def store(circuit, qubit, hardware, time):
    """Amplitude and phase damping, twirled."""
    t1, t2 = (1000 * each for each in hardware.memory_times_ms())
    flip = (1 - exp(-time / t1)) / 4
    circuit.append("PAULI_CHANNEL_1", qubit, [flip, flip, max((1 - exp(-time / t2)) / 2 - flip, 0)])


def stim_error_rate(scenario, stored, basis, read_ends):
    """Exact, for a chain whose halves are stored for these times. Link i has the halves 2i and 2i + 1."""
    hardware, circuit, last = scenario.node_hardware(), stim.Circuit(), len(stored) - 1
    for i, link in enumerate(scenario.links):
        noise = "Z_ERROR" if (link.noise or scenario.hardware.link_noise) == "dephasing" else "DEPOLARIZE1"
        circuit += stim.Circuit(f"H {2 * i}\nCX {2 * i} {2 * i + 1}\n{noise}({1 - link.fidelity}) {2 * i}")
    for half, time in enumerate(stored):
        store(circuit, half, hardware[(half + 1) // 2], time)
    for at, relay in enumerate(hardware[1:-1], 1):
        left, right, misread = 2 * at - 1, 2 * at, relay.readout_error
        circuit += stim.Circuit(f"""
            CX {left} {right}
            DEPOLARIZE2({relay.swap_error * 15 / 16}) {left} {right}
            MX({misread}) {left}
            MZ({misread}) {right}
            CZ rec[-2] {last}
            CX rec[-1] {last}
        """)
    for end in (0, -1):
        circuit.append(f"M{basis}", end % len(stored), hardware[end].readout_error * read_ends)
    circuit += stim.Circuit("DETECTOR rec[-1] rec[-2]")
    errors = [each.args_copy()[0] for each in circuit.detector_error_model() if each.type == "error"]
    return (1 - prod(1 - 2 * chance for chance in errors)) / 2


def errs(nodes, chain, basis):
    for node in nodes:
        node._trace.now = 0
    for link, (left, right) in enumerate(pairwise(nodes)):
        left.load(1, chain, left.quantum_links[link + 1], 0)
        right.load(0, chain, right.quantum_links[link], 0)
    for node in nodes:
        node._trace.now = 1000
    correction = nodes[1].swap(0, 1, chain) ^ nodes[2].swap(0, 1, chain)
    bits = nodes[0].measure(1, chain, basis, False) ^ nodes[3].measure(0, chain, basis, True)
    return bits ^ (correction & basis).bit_count() & 1 ^ (basis == Y)


def error_rates(pairs):
    werner, x, z = 2 * (1 - pairs["fidelity"]) / 3, pairs["bias_x"], pairs["bias_z"]
    return {"X": werner + x, "Y": werner - x - z, "Z": werner + z}
