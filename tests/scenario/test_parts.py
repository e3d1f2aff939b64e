"""Overrides that reach one node, one link, some rows of demand, or a function's parameter."""

import pytest

from swapchain.errors import BadInput
from swapchain.scenario.load import load_scenario, with_overrides
from swapchain.sweep.axes import parse_axes


@pytest.mark.parametrize(
    ("override", "file", "old", "new"),
    [
        ("node.den haag.memories=40", "nodes.csv", "24", "40"),
        ("node.Den Haag.memories=", "nodes.csv", "24", ""),
        ("nodes.r2.memories=16", "nodes.csv", "r2,relay,", "r2,relay,16"),
        ("node.r1.role=both", "nodes.csv", "r1,relay", "r1,both"),
        ("link.r1.r2.link_success=0.25", "links.csv", "2.125,1,", "2.125,1,0.25"),
        ("link.r2.r1.delay_ab_ms=1.234", "links.csv", "2.125,1", "2.125,1.234"),
        ("link.Den Haag.*.delay_ba_ms=7", "links.csv", "12.4", "7"),
        ("demand.Zürich.Den Haag.clients=2", "demand.csv", "12", "2"),
    ],
)
def test_a_cell_is_set_as_if_in_its_file(folder, edit, override, file, old, new):
    overridden, later = load_scenario(folder, [override]), with_overrides(load_scenario(folder), [override])
    edit(file, lambda text: text.replace(old, new))
    assert overridden == later == load_scenario(folder)


def test_a_cell_keeps_its_value_whatever_the_order_of_the_overrides(folder):
    (folder / "other.csv").write_text("src;dst;clients;hold_ms\nZürich;Den Haag;1;0,5", encoding="utf-8")
    overrides = [
        "node.r2.memories=5",
        "demand.*.*.rate_per_s=1.234",
        "hardware.relay_memories=9",
        "load.demand=other.csv",
    ]
    scenario = load_scenario(folder, overrides)
    assert [node.memories for node in scenario.nodes] == [24, 16, 5, 32]
    assert [(row.clients, row.rate_per_s, row.ask.hold_ms) for row in scenario.demand] == [(0, 1.234, 0.5)]


def test_names_may_hold_dots(folder, edit):
    for file in ("nodes.csv", "links.csv"):
        edit(file, lambda text: text.replace("r1", "St. Gallen").replace("r2", "10.0.0.2"))
    scenario = load_scenario(folder, ["link.St. Gallen.10.0.0.2.km=8", "node.10.0.0.2.fade_ms=20"])
    assert [link.km for link in scenario.links if link.km] == [8]
    assert scenario.nodes[0].hardware == (("fade_ms", 20),)


def test_parameters_join_their_function(folder):
    overrides = [
        "protocol.policy.wait=2.5",
        "protocol.policy=mine:policy(wait=1, levels=[1,2])",
        "protocol.policy.how=late",
    ]
    assert (
        load_scenario(folder, overrides).protocol.policy == "mine:policy(how='late', levels=[1, 2], wait=2.5)"
    )
    assert parse_axes(["protocol.policy=a:f(x=1,y=2),a:g"]) == {"protocol.policy": ["a:f(x=1,y=2)", "a:g"]}


@pytest.mark.parametrize(
    ("overrides", "cause"),
    [
        ("node.Zurich.memories=3", "unknown node 'Zurich'; did you mean 'Zürich'"),
        ("node.r1.memory=3", "'memory' is no column that can be set; did you mean 'memories'"),
        ("node.r1.name=r3", "'name' is no column that can be set"),
        ("node.r1.memories=0", "node.r1.memories: must be at least 1"),
        ("node.r1=3", "must have the form node.NAME.COLUMN"),
        ("link.r1.km=3", "must have the form link.A.B.COLUMN"),
        ("link.r2.Zürich.km=3", "the table of links has no such row"),
        ("link.r1.r2.delay_ab_ms=", "has no default"),
        ("load.demand=;demand.*.*.clients=1", "the table of demand has no such row"),
        ("protocol.order.gap=1", "only a function of your own has parameters"),
        ("protocol.policy=a:f;protocol.policy.x=inf", "protocol.policy.x: .* a finite number"),
        ("protocol.policy=a:f(1)", "as name=value"),
        ("protocol.policy=a:f(x=open('y'))", "as name=value"),
    ],
)
def test_a_mistake_is_named(folder, overrides, cause):
    with pytest.raises(BadInput, match=cause):
        load_scenario(folder, overrides.split(";"))
