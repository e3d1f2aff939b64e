import tempfile
from itertools import combinations
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Arrival, Ask, Demand, Fault, Link, Node, Scenario
from swapchain.scenario.load import load_scenario, packaged_names, with_overrides
from swapchain.scenario.write import write_scenario

names = st.from_regex(r"""[a-cA-Cé1]([a-c ,;"'#=|.<]?[a1ü,"]){0,2}""", fullmatch=True)
spans = st.floats(1e-6, 1e9) | st.sampled_from([1, 1.234, 10000])
chances = st.floats(0.25, 1) | st.sampled_from([0.9, 0.99])


@st.composite
def scenarios(draw):
    """Scenarios in the canonical order, so that what is read back must equal what was drawn."""
    chosen = draw(st.lists(names, min_size=2, max_size=5, unique=True))
    chosen.sort(key=lambda name: (name.casefold(), name))
    places = st.just(()) | st.tuples(st.floats(-1e4, 1e4), st.floats(-1e4, 1e4))
    nodes = [Node(name, True, draw(st.sampled_from([1, 32, 1024])), *draw(places)) for name in chosen]
    pairs = list(combinations(range(len(nodes)), 2))
    ends = sorted(draw(st.sets(st.sampled_from(pairs), min_size=1)))
    links = [Link(*pair, draw(spans), draw(spans), draw(chances), draw(chances)) for pair in ends]
    kinds = st.sampled_from(["keep", "measure"])
    asks = [Ask(*pair, draw(kinds), draw(st.integers(1, 3)), draw(spans), draw(spans)) for pair in ends]
    faults = st.sampled_from(
        [
            Fault(2.5, "rollback", (1, 0), to_ms=1, for_ms=3),
            Fault(0, "cut", links=(ends[0][::-1],), one_way=True),
            Fault(7, "slow", links=tuple(ends), by_ms=0.5),
        ]
    )
    return Scenario(
        tuple(nodes),
        tuple(links),
        name=draw(names),
        seed=draw(st.integers(0, 2**63 - 1)),
        demand=tuple(Demand(ask, draw(st.integers(0, 9)), 0, draw(st.none() | spans)) for ask in asks),
        arrivals=tuple(Arrival(ask, at) for at, ask in enumerate(asks[1:])),
        faults=tuple(draw(st.lists(faults, max_size=3))),
    )


@settings(max_examples=60)
@given(scenarios())
def test_what_is_written_loads_back_equal(scenario):
    with tempfile.TemporaryDirectory() as parent:
        assert load_scenario(write_scenario(scenario, Path(parent) / "out")) == scenario
    assert with_overrides(scenario) == scenario


@pytest.mark.parametrize("name", packaged_names())
def test_packaged_scenarios_load_back_equal(name, tmp_path):
    scenario = load_scenario(name)
    assert load_scenario(write_scenario(scenario, tmp_path / name)) == scenario


def test_a_name_that_a_spreadsheet_would_run_is_never_written(tmp_path):
    scenario = Scenario((Node("a", True, 1), Node("@SUM(A1)", True, 1)), ())
    with pytest.raises(BadInput, match="starts with @"):
        write_scenario(scenario, tmp_path / "out")
    assert not (tmp_path / "out").exists()


def test_a_folder_in_use_is_left_alone(folder):
    before = load_scenario(folder)
    with pytest.raises(BadInput, match="never overwritten"):
        write_scenario(load_scenario("demo"), folder)
    assert load_scenario(folder) == before
