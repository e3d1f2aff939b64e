"""Finds a scenario's policy."""

from swapchain.plugins.mistakes import Mistakes
from swapchain.policies import nested, sequential, swap_asap
from swapchain.policies.actions import Policy
from swapchain.policies.custom import CustomPolicy

_BUILT_IN: dict[str, Policy] = {"parallel": swap_asap.policy, "sequential": sequential.policy}


def find_policy(order: str, name: str, mistakes: Mistakes) -> Policy:
    """The policy for `protocol.order` and `protocol.policy`. Under `auto` the nesting tree decides the order."""
    return CustomPolicy(name, mistakes) if name else _BUILT_IN.get(order, nested.policy)
