"""Follows purified pairs. Such a pair is a tree: each step on its segment has spent another, which has its own steps.

A step is right if two nodes made it on the two ends of one part of the kept segment, both spent the ends of one other
segment after the same rotation, and their bits agreed.
The arithmetic goes through the sixteen ways in which two pairs can be wrong.
An error or a correction is two bits: 1 flips the result of measuring X, and 2 that of measuring Z.
"""

from collections import defaultdict
from dataclasses import dataclass
from math import exp

import numpy as np

from swapchain.audit.checks.entanglement import Chains, Paths
from swapchain.audit.checks.min_delays import MinDelays
from swapchain.audit.findings import Findings, ms
from swapchain.audit.rows import Rows
from swapchain.audit.traces import TraceState
from swapchain.formats import records as r

State = tuple[float, float, float]  # the eigenvalues in X, Y and Z


class _Broken(Exception):
    """Says what is wrong with a tree."""


@dataclass
class _Part:
    """Of a segment. Its state has the storage of its two outer halves only up to `since`."""

    ends: tuple[int, int]
    since: tuple[int, int]
    state: State
    correction: int = 0


# What each rotation makes of the errors none, Z, X and Y. It keeps the error along its axis, and exchanges the others.
_ROTATED = {r.ABOUT_X: (0, 3, 2, 1), r.ABOUT_Y: (0, 2, 1, 3), r.UNROTATED: (0, 1, 2, 3)}


def _step(kept: int, spent: int, rotation: int) -> tuple[int, int]:
    """The kept pair's two bits after a step, and whether the two nodes' measured bits differ."""
    kept, spent = _ROTATED[rotation][kept], _ROTATED[rotation][spent]
    return kept ^ spent & 1, (kept ^ spent) >> 1


_STEPS = {
    rotation: [(kept, spent, *_step(kept, spent, rotation)) for kept in range(4) for spent in range(4)]
    for rotation in _ROTATED
}


def _chances(state: State) -> list[float]:
    x, y, z = state
    return [(1 + x + y + z) / 4, (1 - x - y + z) / 4, (1 + x - y - z) / 4, (1 - x + y - z) / 4]


def after_step(kept: State, spent: State, gate: float, readout: float, rotation: int) -> State:
    """If the bits agree. `gate` is the chance that no gate depolarises, and `readout` the bias of the comparison."""
    first, second, chances = _chances(kept), _chances(spent), [(1 - gate) / 8] * 4
    for one, other, error, differ in _STEPS[rotation]:
        chances[error] += gate * first[one] * second[other] * (1 - readout if differ else 1 + readout) / 2
    none, in_x, in_z, in_both = (chance / max(sum(chances), 1e-300) for chance in chances)
    return none - in_x + in_z - in_both, none - in_x - in_z + in_both, none + in_x - in_z - in_both


def _times(one: State, other: State) -> State:
    return one[0] * other[0], one[1] * other[1], one[2] * other[2]


class _Trees:
    """Of some whole circuits. Halves are places in `circuits.halves`."""

    def __init__(self, circuits: Chains) -> None:
        halves, noise = circuits.halves, circuits.context.noise
        self._circuits, self._noise = circuits, noise
        spent = np.flatnonzero(halves["ended_by"] == r.PURIFY)
        spent = spent.take(np.argsort(halves["basis"].take(spent), kind="stable"))
        named = (circuits.rank, circuits.node, halves["partner_peer"], halves["partner_attempt"])
        self.steps: dict[int, list[int]] = defaultdict(
            list
        )  # for each kept half, those that it spent, in order
        kept = circuits.locate(*(values.take(spent) for values in named))
        for half, other in zip(kept[kept >= 0].tolist(), spent[kept >= 0].tolist(), strict=True):
            self.steps[half].append(other)
        self._across, self._partner = circuits.across.tolist(), circuits.partner.tolist()
        self._node, self._loaded, self._ended, self._result = (
            halves[field].tolist() for field in ("node", "loaded", "ended", "result")
        )
        self._links, self._rates = circuits.link_states(np.arange(len(halves))).tolist(), noise.rates.tolist()
        self._swaps = noise.swap(np.arange(len(self._rates))).tolist()
        self._used: set[int] = set()
        self.last_acts: dict[int, int] = {}  # by node, in the tree that was last followed

    def follow(self, start: int) -> tuple[State, int]:
        """The state, as if its ends had not stored it, and the correction of the segment that ends in this half."""
        self._used, self.last_acts = set(), {}
        part = self._segment(start)
        first, last = part.ends
        return self._stored(part, self._loaded[first], self._loaded[last]), part.correction

    def _segment(self, start: int) -> _Part:
        """Goes along it. A swap joins two parts once their halves there have made all their steps."""
        parts: list[_Part] = []
        left: dict[int, list[int]] = {}
        while start >= 0:
            if (facing := self._across[start]) < 0 or start in self._used:
                raise _Broken(f"{self._circuits.describe(start)} was no link pair that it could spend")
            self._used.add(start)
            ends = start, facing
            left |= {half: self.steps.get(half, [])[::-1] for half in ends}
            parts.append(_Part(ends, (self._loaded[start], self._loaded[facing]), self._links[start]))
            self._make_steps(parts[-1], left)
            while len(parts) > 1 and not left[parts[-2].ends[1]] and not left[parts[-1].ends[0]]:
                parts[-2:] = [self._swapped(*parts[-2:])]
                self._make_steps(parts[-1], left)
            start = self._partner[facing]
        for half, spent in left.items():
            if spent:
                raise _Broken(
                    f"{self._circuits.describe(half)} was purified at {ms(self._ended[spent[-1]])}, "
                    "and no other node made that step on the same two segments"
                )
        return parts[0]

    def _make_steps(self, part: _Part, left: dict[int, list[int]]) -> None:
        here, there = (left[half] for half in part.ends)
        while here and there and self._far_half(here[-1]) == there[-1]:
            halves = here.pop(), there.pop()
            spent, times = self._segment(halves[0]), (self._ended[halves[0]], self._ended[halves[1]])
            (rotation, bit), (far_rotation, far_bit) = (divmod(self._result[half], 2) for half in halves)
            if rotation != far_rotation or rotation not in _ROTATED:
                raise _Broken(
                    f"{self._circuits.describe(part.ends[0])} was purified at {ms(times[0])}, "
                    "and the two nodes did not make the same rotation"
                )
            part.correction, differ = _step(part.correction, spent.correction, rotation)
            if bit ^ far_bit != differ:
                raise _Broken(
                    f"{self._circuits.describe(part.ends[0])} was kept after its purification at {ms(times[0])} failed"
                )
            first, last = (self._note(half) for half in halves)
            gate, readout = (
                float(each[first] * each[last]) for each in (self._noise.gate, self._noise.readout)
            )
            states = self._stored(part, *times), self._stored(spent, *times)
            part.state = after_step(*states, gate, readout, rotation)
            part.since = times

    def _far_half(self, half: int) -> int:
        for _ in self._rates:  # no segment is longer
            if (half := self._across[half]) < 0 or self._partner[half] < 0:
                break
            half = self._partner[half]
        return half

    def _swapped(self, left: _Part, right: _Part) -> _Part:
        half = left.ends[1]
        time = self._ended[half]
        state = _times(self._stored(left, left.since[0], time), self._stored(right, time, right.since[1]))
        return _Part(
            (left.ends[0], right.ends[1]),
            (left.since[0], right.since[1]),
            _times(state, self._swaps[self._note(half)]),
            left.correction ^ right.correction ^ self._result[half],
        )

    def _note(self, half: int) -> int:
        """The pair depends on the act that ended this half. Returns its node."""
        node: int = self._node[half]
        self.last_acts[node] = max(self.last_acts.get(node, 0), self._ended[half])
        return node

    def _stored(self, part: _Part, *until: int) -> State:
        state = part.state
        for half, since, time in zip(part.ends, part.since, until, strict=True):
            x, y, z = (exp(min(rate * (since - time), 300)) for rate in self._rates[self._node[half]])
            state = _times(state, (x, y, z))
        return state


class PurifiedSegments(Chains):
    """The segments of circuits that have purified. `numbers` and `halves` are in the order of `circuits.halves`."""

    def __init__(self, circuits: Chains, halves: Rows, findings: Findings, numbers: Rows) -> None:
        super().__init__(circuits.context, halves, findings, numbers)
        self._circuits, self._trees = circuits, _Trees(circuits)
        self._purified = np.isin(self.ids, numbers[list(self._trees.steps)])
        self._gapped = np.zeros(len(self.ids), bool)

    def has_trace_gap(self, trace_states: list[TraceState], acts: Rows) -> Rows:
        """What a segment has spent may be of any time in its circuit."""
        in_circuit = self._circuits.has_trace_gap(trace_states, acts).take(self._circuits.rank.take(self.ids))
        self._gapped = super().has_trace_gap(trace_states, acts) | (self._purified & in_circuit)
        return self._gapped

    def walk(self, starts: Rows, fars: Rows, min_delays: MinDelays) -> Paths:
        paths, ranks = super().walk(starts, fars, min_delays), self.rank.take(starts)
        chosen = np.flatnonzero(paths.whole & (self._purified & ~self._gapped).take(ranks))
        ends, circuits = self.halves.take(starts.take(chosen)), self._circuits
        in_circuits = circuits.rank.take(self.ids.take(ranks.take(chosen)))
        firsts = circuits.locate(in_circuits, ends["node"], ends["peer"], ends["attempt"])
        followed: dict[int, tuple[State, int, dict[int, int]]] = {}
        broken: dict[int, str] = {}
        acts = [np.zeros((0, 3), np.int64)]
        for row, (i, first) in enumerate(zip(chosen.tolist(), firsts.tolist(), strict=True)):
            try:
                if ranks[i] not in followed:
                    followed[ranks[i]] = *self._trees.follow(first), self._trees.last_acts
            except _Broken as why:
                broken[row] = f"{self.describe(starts[i])} was leased, but {why}"
                continue
            paths.state[i], paths.correction[i], last_acts = followed[ranks[i]]
            acts.append(np.array([(i, *act) for act in last_acts.items()]))
        self._findings.flag(
            "use", np.isin(range(len(chosen)), list(broken)), ends["loaded"], broken.__getitem__
        )
        places, nodes, times = np.concatenate(acts).T
        np.maximum.at(
            paths.known_at, places, times + min_delays.delays(nodes, self.node.take(starts.take(places)))
        )
        return paths
