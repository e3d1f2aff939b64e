"""Two textbook disciplines, for `protocol.queue`, and two rules for `protocol.admit`."""

from swapchain.policies import Wait


def first_come_first_served(view):
    return min(view.waiting, key=lambda request: request.submitted)


def shortest_first(view):
    """The request for the fewest pairs is next, but one that has begun is not interrupted."""
    serving = view.state.get("serving")
    chosen = min(view.waiting, key=lambda request: (request.id != serving, request.pairs, request.submitted))
    view.state["serving"] = chosen.id
    return chosen


def admit_all(view):
    return True


def admit_a_few(view, most=4):
    """The others wait outside, and are refused if their deadlines come first."""
    return len(view.open) < most or Wait(view.pair_time)
