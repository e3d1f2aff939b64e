from swapchain.policies import Discard, Swap, Wait


def policy(view, patience=2.0):
    """Swaps at once. Each relay learns how long its halves wait for a partner, and drops those that wait far longer."""
    usual = view.state.get("usual wait", 10_000.0)
    for left, right in zip(view.left, view.right, strict=False):
        usual += (max(left.waited, right.waited) - usual) / 16
        yield Swap(left, right)
    for segment in view.left[len(view.right) :] + view.right[len(view.left) :]:
        left_over = patience * usual + 1000 - segment.waited
        if left_over <= 0:
            usual += segment.waited / 16  # its partner would have taken as long again as any other
        yield Wait(left_over) if left_over > 0 else Discard(segment)
    view.state["usual wait"] = usual
