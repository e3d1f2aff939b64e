"""Short runs of examples/published. benchmarks/published.py makes the long ones."""

import pytest

from benchmarks.published import EXAMPLES, compare, sample

# Slots to run, and the standard error that must be reached, as a share of the published value.
QUICK = {
    "four_links": (3000, 0.011),
    "two_links": (8000, 0.025),
    "rare_links": (150_000, 0.03),
    "doubling": (25_000, 0.1),
    "doubling_cutoffs": (50_000, 0.11),
}


@pytest.mark.parametrize("name", QUICK)
def test_ours_is_within_three_standard_errors(name, monkeypatch):
    monkeypatch.chdir(EXAMPLES.parent.parent)
    slots, precision = QUICK[name]
    for each in compare(name, [sample(name, {"duration_ms": slots})]):
        assert abs(each.errors_away) < 3 and each.error < precision * each.published, each
