"""Only circuits run under `greedy`, so a refusal must speak of them, and not of a timetable."""

import re

import pytest
from msgspec.structs import replace
from rigs.planning.drawn_networks import answer, asking, drawn

from swapchain import simulate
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


@pytest.mark.parametrize(("seed", "fade_ms", "step"), [(17, 12, 0.0003), (53, 25, 0.0001), (2, 12, 0.0001)])
def test_a_route_that_is_served_at_some_fidelity_is_never_too_far(seed, fade_ms, step):
    """With seed 17, two higher figures work only with lucky clocks, so the refusal names neither."""
    scenario = greedy(seed, fade_ms)
    note = answer(asking(scenario, min_fidelity=1)).note
    named = float(re.search(r"^the best circuit .* gives fidelity ([\d.]+),", note)[1])
    reasons = [
        answer(asking(scenario, min_fidelity=least)).reason
        for least in (0.5, named - 0.003, named, named + step)
    ]
    assert reasons == [0, 0, 0, LOW_FIDELITY]


@pytest.mark.parametrize("scheduler", ["greedy", "calendar"])
def test_a_request_for_the_fidelity_that_a_refusal_names_is_served(scheduler):
    """With seed 5, a circuit's segments cannot meet in time for the fidelity that its formula gives."""
    checked = 0
    for seed in range(12):
        scenario = greedy(seed, 25)
        scenario = replace(scenario, protocol=replace(scenario.protocol, scheduler=scheduler))
        if (refusal := answer(asking(scenario, min_fidelity=1))).reason == LOW_FIDELITY:
            named = float(re.search(r"gives fidelity ([\d.]+),", refusal.note)[1])
            assert answer(asking(scenario, min_fidelity=named)).serves(), seed
            checked += 1
    assert checked >= 6


@pytest.mark.parametrize("seed", [5, 189, 219])
def test_a_request_for_that_fidelity_gets_its_pair(tmp_path, seed):
    scenario = greedy(seed, 25)
    named = float(re.search(r"gives fidelity ([\d.]+),", answer(asking(scenario, min_fidelity=1)).note)[1])
    run = simulate(asking(scenario, min_fidelity=named, deadline_ms=60_000), out=tmp_path / "run")
    assert run.summary.pairs_delivered == 1
