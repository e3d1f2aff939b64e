from swapchain.policies import Purify, Swap


def policy(view):
    """Purify each link once, and then swap as soon as possible."""
    for side in (view.left, view.right):
        raw = [
            segment for segment in side if segment.links == 1 and not segment.rounds and segment.purifiable
        ]
        if side is view.right or view.place == 1:  # one node of each link leads, and an end has no policy
            yield from map(Purify, raw[1::2], raw[::2])
    left, right = (
        [segment for segment in side if segment.links > 1 or segment.rounds or not segment.purifiable]
        for side in (view.left, view.right)
    )
    yield from map(Swap, left, right)
