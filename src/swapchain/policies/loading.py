"""Finds a scenario's policy."""

from swapchain.plugins.own_code import OwnCode
from swapchain.policies import nested, sequential, swap_asap
from swapchain.policies.actions import Policy
from swapchain.policies.custom import CustomPolicy, PolicyAtNode
from swapchain.policies.node_view import NodeState

_BUILT_IN: dict[str, Policy] = {"parallel": swap_asap.policy, "sequential": sequential.policy}


def find_policy(order: str, name: str, own_code: OwnCode) -> Policy:
    """The policy for `protocol.order` and `protocol.policy`. Under `auto` the nesting tree decides the order."""
    return CustomPolicy(name, own_code) if name else _BUILT_IN.get(order, nested.policy)


def with_state(policy: Policy, state: NodeState) -> Policy:
    """The built-in policies keep none."""
    return PolicyAtNode(policy, state) if isinstance(policy, CustomPolicy) else policy


def policy_name(order: str, name: str) -> str:
    """Of the one that `find_policy` finds."""
    return name or (order if order in _BUILT_IN else "nested")


def least_reach(policy: Policy, place: int, reach: tuple[int, int]) -> tuple[int, int] | None:
    """For a policy that does nothing but swap, oldest first, the segments that reach so far: those two places.

    A relay carries such a policy out by itself, because to build a view would cost more than the swap.
    """
    if policy is nested.policy:
        return reach
    return (place - 1, place + 1) if policy is swap_asap.policy else None
