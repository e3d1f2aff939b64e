"""A policy's own actions change its view, so it is asked again."""

import swapchain
from swapchain.policies import LEFT, RIGHT, Pause, swap_asap

KEYS = {"duration_ms": 1500, "protocol.scheduler": "greedy"}


def pausing(view):
    yield from (Pause(side) for side, held in ((LEFT, view.left), (RIGHT, view.right)) if held)
    yield from swap_asap.policy(view)


def all_at_once(view):
    return swap_asap.policy(view)


def one_at_a_time(view):
    return list(swap_asap.policy(view))[:1]


def run(policy):
    return swapchain.simulate("line8", KEYS | {"protocol.policy": policy})


def test_a_pause_ends_with_the_segments_that_it_was_for():
    assert run(pausing).summary.starved_clients == 0


def test_swaps_may_be_given_one_at_a_time():
    assert run(one_at_a_time).pairs.equals(run(all_at_once).pairs)
