"""Valid scenarios that are not served yet. docs/known-issues.md lists them."""

import pytest
from faults.rig import SURE, audited, line, network, one

from swapchain.explore.random_cases import draw_case
from swapchain.explore.trial import judge


@pytest.mark.xfail(reason="a request expires on an idle, healthy network")
def test_an_idle_network_serves_what_it_accepted():
    assert not judge(draw_case(7016191), cpu_s=30).failures


def test_the_largest_clock_error_runs(tmp_path):
    scenario = network(line(2), *SURE, "hardware.clock_error_ms=1e10", requests=one(deadline_ms=300))
    audited(scenario, tmp_path)
