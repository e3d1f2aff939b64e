"""What runs still get wrong. Each test says what a user would want, and is expected to fail."""

import pytest
from rigs.faults.rig import SURE, A, B, audited, line, network

from swapchain.formats.scenario_model import Ask
from swapchain.scenario.load import load_scenario


def xfail(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError)


@xfail("a confirm needs a crossing out and one back, which take longer than a memory lasts")
def test_no_end_uses_a_pair_whose_result_the_other_never_gets_on_a_route_too_long_to_confirm(tmp_path):
    cuts = [f'{{at_ms={100 + 157 * n}, do="partition", nodes=["east"], for_ms=70}}' for n in range(12)]
    scenario = load_scenario("skew12", ["duration_ms=2100", "warmup_ms=0", f"fault=[{', '.join(cuts)}]"])
    assert audited(scenario, tmp_path).summary.uses_without_result == 0


@xfail("the last message of any agreement can be lost")
def test_a_confirmed_pair_opens_at_both_ends_or_at_neither(tmp_path):
    kills = [f'at_ms = {at}, do = "kill", nodes = ["b"], for_ms = 10' for at in range(100, 2000, 211)]
    settings = "protocol.commit=confirmed", "duration_ms=2100"
    scenario = network(line(1), *settings, clients=[(Ask(A, B), 16)], faults=kills)
    assert audited(scenario, tmp_path).summary.pairs_one_sided == 0


@xfail("a site that has lost its record of an opening cannot report it")
def test_a_crash_voids_no_pair_that_opened_at_both_ends(tmp_path):
    kills = [f'at_ms = {at}, do = "kill", nodes = ["a"], for_ms = 10' for at in (100, 300)]
    pairs = audited(network(line(1), *SURE, clients=[(Ask(A, B), 16)], faults=kills), tmp_path).tables.pairs
    assert not (pairs["void"] & ~pairs["one_sided"]).any()
