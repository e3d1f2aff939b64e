"""Swap policies for circuits. A policy is a function from what one relay knows to what it does next."""

from swapchain.policies.actions import Action, Clear, Discard, Pause, Policy, Purify, Swap, Wait
from swapchain.policies.view import LEFT, RIGHT, Segment, View

__all__ = [
    "LEFT", "RIGHT", "Action", "Clear", "Discard", "Pause", "Policy", "Purify", "Segment", "Swap", "View",
    "Wait",
]  # fmt: skip
