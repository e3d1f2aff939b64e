"""Only circuits run under `greedy`, so a refusal must speak of them, and not of a timetable."""

import re

import pytest
from msgspec.structs import replace
from planning.drawn_networks import answer, asking, drawn

from swapchain.formats.entries import LOW_FIDELITY, TOO_FAR


def greedy(seed, fade_ms):
    scenario = drawn(seed)
    protocol = replace(scenario.protocol, scheduler="greedy", purify="never")
    hardware = replace(scenario.hardware, fade_ms=fade_ms)
    return asking(replace(scenario, protocol=protocol, hardware=hardware), deadline_ms=1e6)


@pytest.mark.parametrize(("seed", "fade_ms"), [(24, 6), (33, 25), (58, 12)])
def test_a_route_that_is_too_far_at_any_fidelity_is_not_refused_for_its_fidelity(seed, fade_ms):
    reasons = [answer(asking(greedy(seed, fade_ms), min_fidelity=least)).reason for least in (0.5, 1)]
    assert reasons == [TOO_FAR, TOO_FAR]


@pytest.mark.parametrize(("seed", "fade_ms"), [(17, 12), (53, 25), (2, 12)])
def test_a_route_that_is_served_at_some_fidelity_is_never_too_far(seed, fade_ms):
    scenario = greedy(seed, fade_ms)
    note = answer(asking(scenario, min_fidelity=1)).note
    named = float(re.search(r"^a circuit .* gives fidelity ([\d.]+) even", note)[1])
    reasons = [
        answer(asking(scenario, min_fidelity=least)).reason
        for least in (0.5, named - 0.003, named - 0.0001, named + 0.0001)
    ]
    assert reasons[0] == 0 and reasons[-1] == LOW_FIDELITY and TOO_FAR not in reasons
