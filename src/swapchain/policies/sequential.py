"""Extend a segment from the first end, one link at a time. A link tries only once the segment has come to it."""

from swapchain.policies.actions import Action, Pause, Swap
from swapchain.policies.view import RIGHT, View


def policy(view: View) -> list[Action]:
    lefts = [segment for segment in view.left if segment.far == 0]
    swaps: list[Action] = [Swap(left, right) for left, right in zip(lefts, view.right, strict=False)]
    return swaps if len(lefts) > len(swaps) else [*swaps, Pause(RIGHT)]
