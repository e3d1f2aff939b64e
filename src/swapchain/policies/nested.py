"""Swap only segments that are as long as the nesting tree asks, so that a failure costs just those two."""

from swapchain.policies.actions import Action, Swap
from swapchain.policies.view import View


def policy(view: View) -> list[Action]:
    low, high = view.reach
    lefts = [segment for segment in view.left if segment.far <= low]
    rights = [segment for segment in view.right if segment.far >= high]
    return [Swap(left, right) for left, right in zip(lefts, rights, strict=False)]
