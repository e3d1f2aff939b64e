"""Turns a list of gates of any length into commands, so that a refusal comes before any gate is applied."""

from collections.abc import Iterable
from math import isfinite
from numbers import Real
from typing import Final, cast, get_args

from swapchain.client_protocol.messages import MOST_GATES, Gate, GateName, Gates, Qubit, Refusal, fault_of

_MOST_NAMED: Final = 1500  # qubits whose names fit a line
_NAMES: Final = get_args(GateName)

# A gate, and then its qubits and any angle.
GateCall = tuple[GateName, Qubit] | tuple[GateName, Qubit, Qubit | float]


def commands_for(calls: Iterable[GateCall]) -> list[Gates]:
    """If the gates need several, the first ones only have the site check the qubits of them all."""
    gates = [_gate_of(each) for each in calls]
    parts = [Gates(gates[first : first + MOST_GATES]) for first in range(0, len(gates), MOST_GATES)]
    if len(parts) < 2:
        return parts
    checks, named = [Gates([], [])], 0
    for group in _groups(gates):
        if named + len(group) > _MOST_NAMED:
            checks, named = [*checks, Gates([], [])], 0
        checks[-1].joins.append(group[:_MOST_NAMED])
        named += len(group)
    return checks + parts


def _gate_of(call: GateCall) -> Gate:
    name, *qubits = call if isinstance(call, tuple | list) and call else (None,)
    angle = float(cast(float, qubits.pop())) if qubits and isinstance(qubits[-1], Real) else None
    if name not in _NAMES or not all(isinstance(each, Qubit) for each in qubits) or not isfinite(angle or 0):
        raise Refusal("bad_command", f"a gate is its name, its qubits and any finite angle, and not {call!r}")
    gate = Gate(name, [cast(Qubit, each).qubit for each in qubits], angle)
    if fault := fault_of(gate):
        raise Refusal("bad_command", fault)
    return gate


def _groups(gates: list[Gate]) -> list[list[str]]:
    """Their qubits, with those together that they join."""
    group_of: dict[str, list[str]] = {}
    for gate in gates:
        groups = sorted((group_of.setdefault(name, [name]) for name in gate.qubits), key=len)
        if (smaller := groups[0]) is not (larger := groups[-1]):
            larger += smaller
            group_of |= dict.fromkeys(smaller, larger)
    return [group for name, group in group_of.items() if name == group[0]]
