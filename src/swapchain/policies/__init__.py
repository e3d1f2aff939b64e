"""Swap policies for circuits. A policy is a function from what one relay knows to what it does next."""

from swapchain.policies.actions import Action, Clear, Discard, Pause, Policy, Purify, Swap, Wait
from swapchain.policies.switch_view import Claim, Demand, SwitchView
from swapchain.policies.view import LEFT, RIGHT, Segment, View

__all__ = [
    "LEFT", "RIGHT", "Action", "Claim", "Clear", "Demand", "Discard", "Pause", "Policy", "Purify", "Segment",
    "Swap", "SwitchView", "View", "Wait",
]  # fmt: skip
