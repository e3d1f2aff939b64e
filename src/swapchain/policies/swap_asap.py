"""Swap as soon as there is a half on each side."""

from swapchain.policies.actions import Action, Swap
from swapchain.policies.view import View


def policy(view: View) -> list[Action]:
    return [Swap(left, right) for left, right in zip(view.left, view.right, strict=False)]
