"""Finds a scenario's policy. A researcher's own is tried out at once, so that a slip stops a run before it starts."""

from collections.abc import Iterator
from itertools import islice, product

from swapchain.plugins import Plugin
from swapchain.policies import nested, sequential, swap_asap
from swapchain.policies.actions import Action, Policy
from swapchain.policies.view import LEFT, RIGHT, Segment, View

MOST_ACTIONS = 10_000  # of one call; the rest are ignored

_BUILT_IN: dict[str, Policy] = {"parallel": swap_asap.policy, "sequential": sequential.policy}


def find_policy(order: str, name: str) -> Policy:
    """The policy for `protocol.order` and `protocol.policy`. Under `auto` the nesting tree decides the order."""
    if not name:
        return _BUILT_IN.get(order, nested.policy)
    plugin = Plugin("protocol.policy", name)
    for view in _samples():
        case = (
            f"at place {view.place} of {view.hops} hops, with {len(view.left)} and {len(view.right)} halves"
        )
        try:
            result = plugin.function(view)
            actions = list(islice(result, MOST_ACTIONS)) if hasattr(result, "__iter__") else [None]
        except Exception as error:
            raise plugin.failure(case, error) from error
        if not all(isinstance(action, Action) for action in actions):
            raise plugin.error(f"must return or yield a list of actions, but {case} it gave {result!r:.80}")
    policy: Policy = plugin.function
    return policy


def _samples() -> Iterator[View]:
    """Views of two hops, which every policy can be expected to handle."""
    for lefts, rights in product(range(2), repeat=2):
        left = [Segment(0, LEFT, 0, 1, 2000, 1000, 0.98)] * lefts
        right = [Segment(0, RIGHT, 2, 1, 1000, 0, 0.99)] * rights
        yield View(1, 2, (0, 2), left, right)
