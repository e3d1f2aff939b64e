"""`rate_per_s` in the table of demand."""

import pytest

from swapchain.errors import BadInput
from swapchain.scenario.load import load_scenario
from swapchain.scenario.write import write_scenario


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Demand,March\nsrc,dst,Rate (per s)\nZürich,Den Haag,2.5", [(0, 2.5)]),
        ("src,dst,clients,rate_per_s\nZürich,Den Haag,,7\nDen Haag,Zürich,3,", [(3, 0), (0, 7)]),
        ("src,dst,rate_per_s\nZürich,Den Haag,0", [(0, 0)]),
    ],
)
def test_it_takes_the_place_of_clients(folder, tmp_path, text, expected):
    (folder / "demand.csv").write_text(text, encoding="utf-8")
    scenario = load_scenario(folder)
    assert [(row.clients, row.rate_per_s) for row in scenario.demand] == expected
    assert load_scenario(write_scenario(scenario, tmp_path / "copy")) == scenario


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("src,dst\nZürich,Den Haag", ":1: has no column 'clients'.*or rate_per_s in place of clients"),
        ("src,dst,rate_per_s\nZürich,Den Haag,", ":2: has neither clients nor rate_per_s"),
        ("src,dst,clients,rate_per_s\nZürich,Den Haag,1,1", ":2: has both clients and rate_per_s"),
        ("src,dst,rate_per_s\nZürich,Den Haag,-1", ":2: rate_per_s: must be at least 0"),
        ("Zürich,Den Haag,4\nsrc,dst,rate_per_s\nZürich,Den Haag,1", ":1: is a row of data above the header"),
    ],
)
def test_a_mistake_is_named(folder, text, cause):
    (folder / "demand.csv").write_text(text, encoding="utf-8")
    with pytest.raises(BadInput, match=cause):
        load_scenario(folder)
