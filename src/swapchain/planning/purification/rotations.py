"""Chooses the rotation of each round of a scheme. journal/purification-rotations.md has the rules that were compared.

The rotation that gains most in one round is usually the best. But if one kind of error outweighs both others, the
first round does better with the second best, which leaves the next round less that it cannot see.
"""

from typing import Final

from swapchain.formats.records import ABOUT_X
from swapchain.noise import PairState, best_rotations
from swapchain.planning.purification.tree import Tree, TreeSegment

Rotations = list[tuple[int, ...]]  # for each segment of a tree, the rotation of each of its rounds

_GAIN: Final = 1e-9  # in fidelity. Less is rounding

# The rules that are compared.
_BEST: Final = 0
_SECOND_BEST_AT_FIRST: Final = 1
_DEJMPS: Final = 2


def best_rotation(tree: Tree, segment: TreeSegment, state: PairState) -> int:
    """For one round in which nothing waits."""
    state = tree.before_round(segment, state, 0.0)
    return best_rotations(state, state)[0]


def rotations_for(tree: Tree, waits: list[list[float]]) -> Rotations:
    """Those that give the best pair. `waits` has each segment's wait before each of its rounds, and after the last."""
    best = _Choice(tree, waits, _BEST)
    is_dejmps = all([rotation == ABOUT_X for each in best.rotations for rotation in each])
    others = [] if is_dejmps else [_Choice(tree, waits, _DEJMPS)]
    if best.had_second_best:
        others.append(_Choice(tree, waits, _SECOND_BEST_AT_FIRST))
    for other in others:
        if other.fidelity > best.fidelity + _GAIN:
            best = other
    return best.rotations


def _has_main_error(state: PairState) -> bool:
    """Whether one kind of error is likelier than both others together."""
    largest = max(state.x, max(state.y, state.z))
    likeliest = (1 + 2 * largest - (state.x + state.y + state.z)) / 4
    return 2 * likeliest > 1 - state.fidelity()


class _Choice:
    """The rotations that one rule gives, and the fidelity that follows."""

    def __init__(self, tree: Tree, waits: list[list[float]], rule: int) -> None:
        self.rotations: Final[Rotations] = []
        self.had_second_best = False  # in a first round, where one kind of error outweighed both others
        states: list[PairState] = []
        unpurified: list[bool] = []
        for i, segment in enumerate(tree.segments):
            state, rotations = tree.made(segment, states, waits[i][0]), list[int]()
            is_first = all([unpurified[part] for part in segment.parts])
            for wait in waits[i][:-1]:
                rotations.append(self._choose(tree.before_round(segment, state, wait), rule, is_first))
                state, is_first = tree.after_round(segment, state, wait, rotations[-1])[0], False
            states.append(state)
            unpurified.append(is_first)
            self.rotations.append(tuple(rotations))
        self.fidelity: Final = states[-1].fidelity()

    def _choose(self, state: PairState, rule: int, is_first: bool) -> int:
        if rule == _DEJMPS:
            return ABOUT_X
        ranked = best_rotations(state, state)
        if is_first and len(ranked) == 3 and _has_main_error(state):
            self.had_second_best = True
            return ranked[1 if rule == _SECOND_BEST_AT_FIRST else 0]
        return ranked[0]
