from swapchain.policies import Discard, Wait, nested

LONGEST_WAITS = (15_000, 25_000, 40_000)  # microseconds, for each nesting level


def policy(view, patience=1):
    """Doubling, in which a segment waits for its partner only for so long."""
    yield from nested.policy(view)
    for segment in view.left + view.right:
        left_over = patience * LONGEST_WAITS[min(segment.level, 2)] - segment.waited
        yield Wait(left_over) if left_over > 0 else Discard(segment)
