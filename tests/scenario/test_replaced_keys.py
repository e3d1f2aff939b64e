"""No key of `--set` or of a sweep is replaced by another without a word."""

import pytest

from swapchain.errors import BadInput
from swapchain.scenario.load import load_scenario
from swapchain.scenario.notes import note
from swapchain.sweep.grid import make_grid


def kill(at_ms, for_ms):
    return f'[{{at_ms={at_ms},do="kill",nodes=["hub"],for_ms={for_ms}}}]'


@pytest.fixture
def notes(caplog):
    note.cache_clear()
    return lambda: " ".join(record.getMessage() for record in caplog.records)


@pytest.mark.parametrize("key", ["fault.0.for_ms", "fault[0].for_ms"])
def test_a_key_of_one_fault_is_set_after_the_list(key, notes):
    grid = make_grid("crash8", {"fault": [kill(100, 5), kill(200, 5)]}, 1, [f"{key}=70"])
    faults = [point.resolve().faults[0] for point in grid.points()]
    assert [(fault.at_ms, fault.for_ms) for fault in faults] == [(100, 70), (200, 70)]
    assert not notes()


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("link.r1.r2.km=80", "link.*.*.km=10"),
        ("link.r1.r2.delay_ab_ms=8", "link.r2.r1.delay_ba_ms=9"),
        ("node.r1.memories=8", "nodes.r1.memories=4"),
        ("demand.*.*.clients=3", "demand.*.*.rate_per_s=5"),
        ("hardware.fade_ms=30", "hardware={fade_ms=40}"),
    ],
)
def test_a_key_that_a_different_one_replaces_is_refused(folder, first, second):
    with pytest.raises(BadInput) as refused:
        load_scenario(folder, [first, second])
    assert f"{first.split('=')[0]}: has no effect, because {second.split('=')[0]}" in str(refused.value)


def test_an_exception_to_a_rule_and_a_repeated_value_pass_in_silence(folder, notes):
    changes = ["link.*.*.km=10", "link.r1.r2.km=80", "seed=3", "seed=3", "hardware.link_success=0.4"]
    assert sorted(link.km for link in load_scenario(folder, changes).links) == [10, 10, 80]
    assert not notes()


@pytest.mark.parametrize(
    ("changes", "said"),
    [
        (["seed=3", "seed=4"], "seed=3: has no effect, because seed=4 replaces it"),
        (["link.*.*.link_success=0.5", "hardware.link_success=0.4"], "hardware.link_success: has no effect"),
        (["node.*.memories=8", "hardware.relay_memories=4"], "hardware.relay_memories: has no effect"),
    ],
)
def test_a_repeated_key_and_an_unused_default_get_a_note(folder, notes, changes, said):
    load_scenario(folder, changes)
    assert said in notes()


@pytest.mark.parametrize(
    ("key", "values"), [("hardware.fade_ms", [30, 40]), ("hops", [2, 3]), ("seed", [1, 2])]
)
def test_so_does_a_key_that_is_both_set_and_varied(notes, key, values):
    make_grid(None, {key: values}, None, [f"{key}=20"], "chain")
    assert f"{key}=20: has no effect" in notes()


def test_varied_values_that_another_key_makes_alike_are_refused():
    with pytest.raises(BadInput, match="give the same runs"):
        make_grid("crash8", {"fault": [kill(100, 5), kill(100, 9)]}, 1, ["fault.0.for_ms=70"])
    with pytest.raises(BadInput, match="give the same runs"):
        make_grid("crash8", {"fault": [kill(100, 5), kill(100, 9)], "fault.0.for_ms": [1, 2]}, 1, [])
