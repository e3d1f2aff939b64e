"""Swap policies that a careless researcher might write. They may cost pairs, and must never cost a promise.

Each is a pure function of its view, so a case replays. Those that break the interface do so only once they have
passed the trial that a policy gets when it is loaded, in which every key is 0.
"""

from collections.abc import Iterator
from itertools import permutations, repeat
from math import inf, nan
from random import Random
from typing import Any, Final

from swapchain.policies import (
    LEFT,
    RIGHT,
    Action,
    Clear,
    Discard,
    Pause,
    Purify,
    Segment,
    Swap,
    View,
    Wait,
    swap_asap,
)

NAMES: Final = ("erratic", "raises", "nonsense", "never_swaps", "discards_all", "purifies_at_random")


def erratic(view: View) -> Iterator[Action]:
    """Any action that the interface has, at random."""
    rng, segments = _chance(view), view.left + view.right
    for segment in segments:
        if rng.random() < 0.05:
            yield Discard(segment)
        elif segment.side == LEFT and view.right and rng.random() < 0.7:
            yield Swap(segment, rng.choice(view.right))
    if segments and rng.random() < 0.5:
        yield Wait(rng.choice(segments).age * rng.random())
    if segments and rng.random() < 0.1:
        yield Pause(rng.choice((LEFT, RIGHT)))
    if rng.random() < 0.05:
        yield Clear(rng.choice((LEFT, RIGHT)), rng.randint(1, view.hops))


def raises(view: View) -> Iterator[Action]:
    """Now and then fails, before or between its swaps."""
    rng = _chance(view)
    for action in swap_asap.policy(view):
        if _on_trial(view) or rng.random() < 0.7:
            yield action
        else:
            raise rng.choice((ValueError, KeyError, RecursionError, MemoryError, OSError, SystemExit))


def nonsense(view: View) -> Any:
    """Now and then gives what is no list of actions, or actions that cannot be carried out, and spoils its view."""
    rng, swaps = _chance(view), swap_asap.policy(view)
    if _on_trial(view) or rng.random() < 0.5:
        return swaps
    one, other = (rng.choice(view.left + view.right) for _ in range(2))
    junk: Any = rng.choice((None, "left", -1, 0, 2, 0.5, 10**30, nan, inf, -inf, [], one))
    forged = Segment(rng.choice((one.key + 1, junk)), rng.choice((one.side, junk)), junk, 1, 0, 0, 1)
    wrong = [
        junk, Action(), Swap(one, one), Swap(one, other), Swap(forged, one), Swap(one, junk), Discard(forged),
        Discard(junk), Wait(junk), Pause(junk), Clear(junk, 1), Clear(one.side, junk),
    ]  # fmt: skip
    if rng.random() < 0.1:
        view.left.reverse()
        view.right.clear()
    if rng.random() < 0.002:
        return repeat(Swap(one, other))
    mixed = [*swaps, *swaps, *rng.sample(wrong, 3)]
    rng.shuffle(mixed)
    return rng.choice((mixed, mixed, mixed, junk, wrong[2]))


def never_swaps(view: View) -> list[Action]:
    return []


def discards_all(view: View) -> list[Action]:
    return [Discard(segment) for segment in view.left + view.right]


def purifies_at_random(view: View) -> Iterator[Action]:
    """On both sides, and with no regard to what the node at the other end is doing."""
    rng = _chance(view)
    for side in (view.left, view.right):
        for kept, spent in permutations(side[:4], 2):
            if kept.far == spent.far and kept.purifiable and rng.random() < 0.4:
                yield Purify(kept, spent)
    if len(view.left + view.right) > 2 or rng.random() < 0.3:
        yield from swap_asap.policy(view)
    elif view.left and view.right:
        yield Wait(max(view.left[0].age, 1))


def _on_trial(view: View) -> bool:
    return not any(segment.key for segment in view.left + view.right)


def _chance(view: View) -> Random:
    return Random(hash((view.place, *((each.key, each.age) for each in view.left + view.right))))
