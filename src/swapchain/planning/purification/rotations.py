"""Chooses the rotation of each round of a scheme. journal/purification-rotations.md has the rules that were compared.

The rotation that gains most in one round is usually the best. But if one kind of error outweighs both others, the
first round does better with the second best, which leaves the next round less that it cannot see.
"""

from typing import Final

from swapchain.formats.records import ABOUT_X, ABOUT_Y, UNROTATED
from swapchain.noise import ALIKE, PairState, best_rotation
from swapchain.planning.purification.tree import Tree

Rotations = list[tuple[int, ...]]  # for each segment of a tree, the rotation of each of its rounds

_GAIN: Final = 1e-9  # in fidelity. Less is rounding

# The rules that are compared.
_BEST: Final = 0
_SECOND_BEST_AT_FIRST: Final = 1
_DEJMPS: Final = 2


def rotations_for(tree: Tree, waits: list[list[float]]) -> Rotations:
    """Those that give the best pair. `waits` has each segment's wait before each of its rounds, and after the last."""
    best = _Choice(tree, waits, _BEST)
    others = [] if best.is_dejmps else [_Choice(tree, waits, _DEJMPS)]
    if best.had_second_best:
        others.append(_Choice(tree, waits, _SECOND_BEST_AT_FIRST))
    for other in others:
        if other.fidelity > best.fidelity + _GAIN:
            best = other
    return best.rotations


def _second_best(state: PairState) -> int:
    """The second best rotation if one kind of error is likelier than both others together, and they differ. Else -1."""
    total = state.x + state.y + state.z
    least, most = min(state.x, min(state.y, state.z)), max(state.x, max(state.y, state.z))
    likeliest = (1 + 2 * most - total) / 4
    if 2 * likeliest <= 1 - state.fidelity() or total - most - 2 * least <= ALIKE:
        return -1
    return ABOUT_X if least < state.y < most else ABOUT_Y if least < state.x < most else UNROTATED


class _Choice:
    """The rotations that one rule gives, and the fidelity that follows."""

    def __init__(self, tree: Tree, waits: list[list[float]], rule: int) -> None:
        self.rotations: Final[Rotations] = []
        self.is_dejmps = True
        self.had_second_best = False  # in some first round
        states: list[PairState] = []
        unpurified: list[bool] = []
        for i, segment in enumerate(tree.segments):
            state = tree.made(segment, states, waits[i][0])
            rotations: tuple[int, ...] = ()
            is_first = not segment.parts or (unpurified[segment.parts[0]] and unpurified[segment.parts[1]])
            for done in range(len(waits[i]) - 1):
                state = tree.before_round(segment, state, waits[i][done])
                rotation = self._choose(state, rule, is_first)
                state, is_first = tree.step(segment, state, rotation)[0], False
                rotations += (rotation,)
                self.is_dejmps = self.is_dejmps and rotation == ABOUT_X
            states.append(state)
            unpurified.append(is_first)
            self.rotations.append(rotations)
        self.fidelity: Final = states[-1].fidelity()

    def _choose(self, state: PairState, rule: int, is_first: bool) -> int:
        if rule == _DEJMPS:
            return ABOUT_X
        if is_first and (second := _second_best(state)) >= 0:
            self.had_second_best = True
            if rule == _SECOND_BEST_AT_FIRST:
                return second
        return best_rotation(state, state)
