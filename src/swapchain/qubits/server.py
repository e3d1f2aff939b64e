"""Carries out the sites' steps, on one state vector for each group of qubits that gates or pairs have joined.

A qubit that is abandoned, or a half that is never taken, is traced out. It just stays in its vector, and is measured
only when room is needed, so the moment at which it was given up changes nobody's bits.
"""

import sys
from collections import defaultdict
from contextlib import suppress
from heapq import heappop, heappush
from multiprocessing.connection import Connection
from random import Random
from time import monotonic, process_time
from typing import Final

from msgspec import msgpack

from swapchain.own_process import ignore_stop_signals
from swapchain.qubits.state_vector import BELL, ZERO, Amplitudes, StateVector, unitary
from swapchain.qubits.steps import (
    MOST_ENTANGLED,
    MOST_SHOWN,
    Aged,
    Collapse,
    Fit,
    Gate,
    Inspect,
    Joined,
    Prepare,
    Result,
    Step,
    TakeHalf,
)

_NOBODY: Final = -1
_LONG_CALL: Final = 0.002  # CPU seconds
_LATELY: Final = 10.0  # wall seconds


class _Qubit:
    def __init__(self, site: int, state: "StateVector[_Qubit]") -> None:
        self.site = site  # that has it, or may take it
        self.state = state
        self.name = site, -1  # its first site, and its number there once that has it
        self.aged_until: int | None = None


def _make(amplitudes: Amplitudes, *sites: int) -> list[_Qubit]:
    state = StateVector[_Qubit]([], amplitudes)
    state.qubits += [_Qubit(site, state) for site in sites]
    return list(state.qubits)


def _inspect(qubit: _Qubit, whole: bool) -> Result:
    state = qubit.state
    result = Result(bloch=state.bloch_vector(qubit))
    if whole and len(state.qubits) <= MOST_SHOWN:
        shown = sorted(state.qubits, key=lambda each: (each is not qubit, each.name))
        result.amplitudes = state.in_order(shown)
        result.joined = [Joined(*each.name, each.aged_until) for each in shown]
    return result


def _fits(groups: list[list[_Qubit]]) -> bool:
    """Whether each group can be joined, after the ones before it. Qubits that nobody has can make room."""
    joined: dict[StateVector[_Qubit], frozenset[StateVector[_Qubit]]] = {}
    for group in groups:
        states = frozenset(state for each in group for state in joined.get(each.state, [each.state]))
        if states != joined.get(group[0].state):
            if sum(each.site != _NOBODY for state in states for each in state.qubits) > MOST_ENTANGLED:
                return False
            joined |= dict.fromkeys(states, states)
    return True


class _Untaken:
    """The halves that wait for one site, of pairs that one peer has taken."""

    def __init__(self) -> None:
        self.halves: dict[int, _Qubit] = {}  # by pair
        self.forgotten_until = -1  # a half that closes by then may have been dropped
        self._closing: list[tuple[int, int]] = []

    def add(self, step: TakeHalf, half: _Qubit) -> None:
        while self._closing and self._closing[0][0] < step.over:
            closes, pair = heappop(self._closing)
            if left := self.halves.pop(pair, None):
                left.site, self.forgotten_until = _NOBODY, max(self.forgotten_until, closes)
        self.halves[step.pair] = half
        heappush(self._closing, (step.closes, step.pair))


class QubitServer:
    """An earlier server may have given out halves of the pairs whose identities are below `first_pair`."""

    def __init__(self, first_pair: int) -> None:
        self._first_pair = first_pair
        self._qubits: dict[int, dict[int, _Qubit]] = defaultdict(dict)  # by site and number
        self._untaken: dict[tuple[int, int], _Untaken] = defaultdict(_Untaken)  # by site and peer
        self._random = Random(first_pair)

    def run(self, site: int, steps: list[Step]) -> Result:
        result = Result()
        for step in steps:
            if (result := self._run(site, step)).failure:
                break
        return result

    def _run(self, site: int, step: Step) -> Result:
        own = self._qubits[site]
        if isinstance(step, Gate):
            return self._apply(step, [own[number] for number in step.qubits])
        if isinstance(step, Aged):
            own[step.qubit].aged_until = step.until
            return Result()
        if isinstance(step, Fit):
            fits = _fits([[own[number] for number in group] for group in step.groups])
            return Result("" if fits else "too_large")
        if isinstance(step, TakeHalf):
            return self._take(site, step)
        if isinstance(step, Collapse | Inspect):
            state = own[step.qubit].state
            sharers = {each.site for each in state.qubits} - {site, _NOBODY}
            if step.past is not None and (awaited := sharers.difference(step.past)):
                return Result(awaited=sorted(awaited))
            if isinstance(step, Inspect):
                return _inspect(own[step.qubit], step.whole)
            bit = state.collapse(own.pop(step.qubit), step.draw)
            if step.keep:
                self._give(site, step.qubit, *_make(ZERO[::-1] if bit else ZERO, site))
            return Result(bit=bit)
        if isinstance(step, Prepare):
            self._give(site, step.qubit, *_make(ZERO, site))
        else:
            for number in list(own) if step.qubits is None else step.qubits:
                own.pop(number).site = _NOBODY
        return Result()

    def _take(self, site: int, step: TakeHalf) -> Result:
        untaken = self._untaken[site, step.peer]
        half = untaken.halves.pop(step.pair, None)
        if half is None:
            if step.pair < self._first_pair or step.closes <= untaken.forgotten_until:
                return Result("lost")
            half, other = _make(BELL, site, step.peer)
            self._untaken[step.peer, site].add(step, other)
        self._give(site, step.qubit, half)
        return Result()

    def _give(self, site: int, number: int, qubit: _Qubit) -> None:
        self._qubits[site][number], qubit.name = qubit, (site, number)

    def _apply(self, gate: Gate, qubits: list[_Qubit]) -> Result:
        state, other = qubits[0].state, qubits[-1].state
        if other is not state:
            both = state.qubits + other.qubits
            for each in both if len(both) > MOST_ENTANGLED else ():
                if each.site == _NOBODY:
                    each.state.collapse(each, self._random.random())
            state.absorb(other)
            for each in other.qubits:
                each.state = state
        state.apply(unitary(gate.name, gate.angle), qubits)
        return Result()


class _Costs:
    """Each site shares out its own time, but all share the server's. So a long call counts once for each such site."""

    def __init__(self) -> None:
        self._long_calls: dict[int, float] = {}  # by site, the wall time of its last

    def of(self, site: int, seconds: float) -> float:
        if seconds < _LONG_CALL:
            return seconds
        self._long_calls[site] = wall = monotonic()
        return seconds * sum(each > wall - _LATELY for each in self._long_calls.values())


def main(first_pair: int) -> None:
    """Serves its shard over standard input, which is a socket, until that closes."""
    server, shard, decoder = QubitServer(first_pair), Connection(0), msgpack.Decoder(tuple[int, list[Step]])
    costs = _Costs()
    with suppress(EOFError, ConnectionError):
        while True:
            site, steps = decoder.decode(shard.recv_bytes())
            began, result = process_time(), server.run(site, steps)
            result.cost_s = costs.of(site, process_time() - began)
            shard.send_bytes(msgpack.encode(result))


if __name__ == "__main__":
    ignore_stop_signals()  # it ends with its shard
    main(int(sys.argv[1]))
