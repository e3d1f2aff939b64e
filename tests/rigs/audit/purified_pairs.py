"""Reads a run's purified pairs, and repeats their steps in Stim."""

from itertools import count

import numpy as np
import stim
from rigs.planning.lines import run

from swapchain.audit.rows import RECORD
from swapchain.formats import records as r
from swapchain.formats.folder import RunFolder

SURE = {"swap_success": 1, "coherence_ms": 1e12}
# The gates of each rotation, at a step's two nodes.
GATES = {r.ABOUT_X: ("SQRT_X", "SQRT_X_DAG"), r.ABOUT_Y: ("SQRT_Y", "SQRT_Y"), r.UNROTATED: ("I", "I")}


def delivered(scenario, folder):
    pairs = run(scenario, folder / "run").pairs
    return pairs[pairs["position"] >= 0]


def first_steps(folder, node):
    """Whether each step worked that this node made, as a partner, on a half that had had none."""
    trace = np.fromfile(RunFolder(folder / "run").trace(node), RECORD)
    at = np.flatnonzero((trace["kind"] == r.PURIFY) & (trace["c"] == 0))
    return (trace["kind"][at + 1] != r.ABORT) | (trace["c"][at + 1] != r.IMPURE)


def in_stim(hops, stages, link, gate, readout, dephasing=(), shares=None, rotations=None):
    """The error rates in X, Y and Z of the pairs whose steps all worked, and whether each first step did.

    `shares` divide each link's errors among X, Y and Z. `rotations` go with `stages`, and are about X by default.
    """
    rotations = rotations or [[r.ABOUT_X] * n for _, _, n in stages]
    by_segment = {(low, high): each for (low, high, _), each in zip(stages, rotations, strict=True)}
    circuit, qubits, rounds = stim.Circuit(), count(), {(low, high): n for low, high, n in stages}

    def segment(low, high, steps=None):
        steps = rounds.get((low, high), 0) if steps is None else steps
        if steps:
            (a, b), (c, d) = segment(low, high, steps - 1), segment(low, high, steps - 1)
            near, far = GATES[by_segment[low, high][steps - 1]]
            circuit.append_from_stim_program_text(
                f"{near} {a} {c}\n{far} {b} {d}\nCX {a} {c} {b} {d}\n"
                f"DEPOLARIZE2({gate * 15 / 16}) {a} {c} {b} {d}\nM({readout}) {c} {d}\nDETECTOR rec[-1] rec[-2]"
            )
        elif high - low == 1:
            a, b = next(qubits), next(qubits)
            noise = "Z_ERROR" if low in dephasing else "DEPOLARIZE1"
            channel = (
                f"PAULI_CHANNEL_1{tuple((1 - link) * s for s in shares)}"
                if shares
                else f"{noise}({1 - link})"
            )
            circuit.append_from_stim_program_text(f"H {a}\nCX {a} {b}\n{channel} {a}")
        else:
            (a, c), (d, b) = segment(low, (low + high) // 2), segment((low + high) // 2, high)
            circuit.append_from_stim_program_text(
                f"CX {c} {d}\nDEPOLARIZE2({gate * 15 / 16}) {c} {d}\nMX({readout}) {c}\nM({readout}) {d}\n"
                f"CZ rec[-2] {b}\nCX rec[-1] {b}"
            )
        return a, b

    a, b = segment(0, hops)
    for number, basis in enumerate("XYZ"):
        circuit.append_from_stim_program_text(
            f"MPP {basis}{a}*{basis}{b}\nOBSERVABLE_INCLUDE({number}) rec[-1]"
        )
    failed, errors = circuit.compile_detector_sampler(seed=1).sample(1_000_000, separate_observables=True)
    return errors[~failed.any(axis=1)], ~failed[:, 0]
