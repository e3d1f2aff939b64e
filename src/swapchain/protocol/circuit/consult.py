"""Asks a policy what to do. It may be anyone's code, so its mistakes must cost only pairs."""

from collections.abc import Callable, Iterable
from itertools import islice
from math import ceil
from typing import Final

from swapchain.policies.actions import Action, Clear, Discard, Pause, Swap, Wait
from swapchain.policies.loading import MOST_ACTIONS
from swapchain.policies.view import LEFT, RIGHT, View

_LONGEST_WAIT: Final = float(1 << 50)


def consult(policy: Callable[[View], Iterable[object]], view: View) -> list[Action]:
    """The actions that make sense. A policy that fails is taken to wait.

    Its items are typed as objects, or compiled code would reject them all for one that is no action.
    """
    try:
        checked = [_checked(action) for action in islice(policy(view), MOST_ACTIONS)]
    except (Exception, SystemExit):
        return []
    clears = {action.side: action for action in checked if isinstance(action, Clear)}  # one message a side
    return [action for action in checked if action is not None and not isinstance(action, Clear)] + [
        *clears.values()
    ]


def _checked(action: object) -> Action | None:
    if isinstance(action, Swap):
        sides = action.left.side == LEFT and action.right.side == RIGHT
        return action if sides and _whole(action.left.key) and _whole(action.right.key) else None
    if isinstance(action, Discard):
        return action if _is_side(action.segment.side) and _whole(action.segment.key) else None
    if isinstance(action, Pause):
        return action if _is_side(action.side) else None
    if isinstance(action, Clear):
        return action if _is_side(action.side) and _whole(action.relays) else None
    if isinstance(action, Wait) and action.time > 0:
        return Wait(float(ceil(min(action.time, _LONGEST_WAIT))))
    return None


def _whole(number: object) -> bool:
    return isinstance(number, int)


def _is_side(side: object) -> bool:
    return _whole(side) and side in (LEFT, RIGHT)
