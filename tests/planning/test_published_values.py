"""Short runs of examples/published. benchmarks/published.py makes the long ones."""

import pytest
from msgspec.structs import replace

import swapchain
from benchmarks.published import CHAINS, EXAMPLES, chain, compare, mean_wait, sample
from swapchain.formats.records import CIRCUIT, RECORD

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


@pytest.mark.xfail(strict=True, reason="each booking of a circuit then costs a slot")
def test_very_short_slots_give_the_same_wait_in_slots():
    settings = {"hardware.attempt_ms": 0.01, "protocol.cutoff_ms": 0.02, "duration_ms": 100, "warmup_ms": 0}
    summary = swapchain.simulate(EXAMPLES / "two_links.toml", settings).summary
    assert 10_000 / summary.delivered == pytest.approx(5.6, rel=0.07)


def test_the_exact_calculation_gives_the_published_values():
    assert mean_wait(4, 0.9, 1, 2) == pytest.approx(1.388770, abs=1e-6)
    assert mean_wait(2, 0.5, 0.5, 2) == pytest.approx(5.6)
    assert mean_wait(4, 1, 0.5, 2) == pytest.approx(2**3)


@pytest.mark.parametrize("name", [name for name, (_, p, _, _) in CHAINS.items() if p > 0.5])
def test_relays_that_swap_in_one_slot_do_not_hear_of_each_other_first(name):
    (each,) = compare(name, [sample(name, {"duration_ms": 600 + round(200 * mean_wait(*CHAINS[name]))})])
    assert abs(each.errors_away) < 3 and each.error < 0.09 * each.published, each


@pytest.mark.parametrize(("links", "link_success"), [(8, 0.1), (4, 0.02)])
def test_nested_discards_no_segment_unless_it_has_a_cut_off(links, link_success):
    """A circuit that ends, while its pair is still wanted, would be one."""
    never = chain(links, link_success, 0.5, 90_000)
    settings = {"duration_ms": 20_000, "protocol.order": "nested", "hardware.coherence_ms": 1e18}
    runs = [never, replace(never, protocol=replace(never.protocol, cutoff_ms=None))]
    for run in (swapchain.simulate(scenario, settings) for scenario in runs):
        first_site = RECORD.iter_unpack(run.folder.trace(0).read_bytes())
        circuits = sum(record[-1] == CIRCUIT for record in first_site)
        assert 25 < run.summary.delivered > 0.97 * circuits
