"""`view.state` belongs to one node and one function, and holds only data."""

import pickle
from collections import Counter, defaultdict, deque
from random import random

import numpy as np
import pytest

from swapchain.errors import BadInput
from swapchain.plugins.own_code import OwnCode
from swapchain.plugins.saved_state import load_state, save_state
from swapchain.policies import View, Wait
from swapchain.policies.custom import CustomPolicy
from swapchain.policies.node_view import NodeState
from swapchain.scenario.settings import load

VIEW = View(1, 3, (0, 2), [], [])


def loaded(function):
    scenario = load("line8", {"protocol.policy": function})
    own_code = OwnCode(scenario)
    return CustomPolicy(scenario.protocol.policy, own_code), own_code.mistakes


def counts(view):
    view.state["calls"] = view.state.get("calls", 0) + 1
    if view.hops == 4:
        raise ValueError
    return [Wait(view.state["calls"])]


def test_each_node_has_its_own_and_neither_the_trial_nor_a_repeated_call_counts():
    (policy, mistakes), one, other = loaded(counts), NodeState("r1"), NodeState("r2")
    assert [policy(VIEW, one)[0].time for _ in range(50)] == list(range(1, 51))
    assert policy(VIEW, other)[0].time == 1 and mistakes.count == 0


def test_a_call_that_fails_leaves_it_as_it_was():
    (policy, mistakes), state = loaded(counts), NodeState("r1")
    policy(VIEW, state)
    assert policy(View(1, 4, (0, 2), [], []), state) == []
    assert policy(VIEW, state)[0].time == 2 and mistakes.count == 1


def keeps_a_function(view):
    view.state["table"] = defaultdict(lambda: 1)
    return []


def keeps_unseeded_numbers(view):
    view.state["drawn"] = random()
    return []


@pytest.mark.parametrize(
    ("function", "problem"),
    [
        (keeps_a_function, "lambda.* in view.state, which holds only"),
        (keeps_unseeded_numbers, "two different"),
    ],
)
def test_what_a_checkpoint_could_not_bring_back_is_refused(function, problem):
    with pytest.raises(BadInput, match=problem):
        loaded(function)


def test_containers_and_arrays_come_back_as_they_were():
    state = {
        (1, "a"): [deque([1.5], 3), Counter("aab"), defaultdict(list, x=[None]), {2, 3}, b"", 1j],
        "arrays": [np.arange(6.0).reshape(2, 3).T, np.float64(2), np.int32(3), np.array(True), np.zeros(0)],
    }
    back = load_state(save_state(state))
    assert repr(back) == repr(state)
    back["arrays"][0][0, 0] = 1


def test_saved_bytes_can_name_no_other_code():
    with pytest.raises(KeyError):
        load_state(pickle.dumps({"f": print}))
