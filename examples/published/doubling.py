"""Doubling as Li, Coopmans and Elkouss model it. From the repository's root:

swapchain sim examples/published/doubling_cutoffs.toml
"""

from swapchain.policies import LEFT, RIGHT, Clear, Discard, Swap, Wait

SLOT = 1000  # microseconds
CUTOFFS = (16, 31, 55)  # the slots for which a segment of each nesting level waits for its partner


def with_cutoffs(view):
    return doubling(view, CUTOFFS)


def without_cutoffs(view):
    return doubling(view, ())


def doubling(view, cutoffs):
    size = view.place & -view.place  # this relay joins two segments of so many links
    held = view.left + view.right
    ready = [segment for segment in held if segment.links >= size]
    # After a swap or a cut-off, both sides start from nothing.
    restart = [Clear(LEFT, size - 1), Clear(RIGHT, size - 1)]
    if len(ready) == 2:
        return [Swap(*ready), *restart]
    if not ready or ready[0].level >= len(cutoffs):
        return []
    # A partner that comes in the last slot still counts, so the cut-off falls half a slot later.
    time_left = (cutoffs[ready[0].level] + 0.5) * SLOT - ready[0].waited
    return [Wait(time_left)] if time_left > 0 else [*map(Discard, held), *restart]
