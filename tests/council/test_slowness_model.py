"""Spin checks which machines are relieved for being slow, and finds a counterexample when a rule is taken out."""

import pytest
from rigs.spin import broken_property

pytestmark = pytest.mark.needs("spin", "gcc")

SWITCHES = {
    "NEVER_JUDGE": "is_relieved",
    "FIXED_LIMIT": "fair",
    "TRUST_THE_RECOVERED": "load_settles",
    "ANY_HEIR": "load_settles",
    "ALWAYS_GIVE_BACK": "no_see_saw",
    "RELIEVE_THE_NEEDED": "three_copies",
}


def test_only_a_minority_is_relieved_and_nothing_goes_back_and_forth(tmp_path):
    assert broken_property(tmp_path, "slowness", "") is None


@pytest.mark.parametrize(("switch", "broken"), SWITCHES.items())
def test_each_rule_is_needed(tmp_path, switch, broken):
    assert broken_property(tmp_path, "slowness", f"{switch} ONLY={broken}") == broken
