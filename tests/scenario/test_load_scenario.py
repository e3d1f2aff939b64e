import pytest

from swapchain.errors import BadInput
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Arrival, Ask, Demand, Fault, Link, Node
from swapchain.scenario.load import load_scenario, packaged_names, with_overrides


def test_names_become_numbers_and_defaults_are_filled_in(folder):
    scenario = load_scenario(folder)
    assert scenario.name == "lab"
    assert scenario.nodes == (
        Node("Den Haag", True, 24),
        Node("r1", False, 16),
        Node("r2", False, 16),
        Node("Zürich", True, 32),
    )
    assert scenario.links == (
        Link(0, 2, 5, 12.4, 0.5, 0.99),
        Link(1, 2, 2.125, 1, 0.9, 0.99),
        Link(1, 3, 3, 1.5, 0.9, 0.99),
    )
    assert scenario.demand == (Demand(Ask(0, 3), 3), Demand(Ask(3, 0), 12))
    assert scenario.arrivals == (Arrival(Ask(0, 3), 12.5), Arrival(Ask(3, 0), 1001))


def test_packaged_scenarios_load_by_name_and_the_demo_by_default():
    assert {"demo", "continental", "crash8"} <= set(packaged_names())
    assert [load_scenario(name).name for name in packaged_names()] == packaged_names()
    assert load_scenario(None) == load_scenario("demo")
    continental = load_scenario("continental")
    assert (len(continental.nodes), sum(row.clients for row in continental.demand)) == (920, 5000)


def test_a_changed_default_spares_the_cells_that_have_their_own_value(folder):
    changes = ["hardware.link_success=0.7", "hardware.relay_memories=4", "load.kind=measure"]
    scenario = load_scenario(folder, changes)
    assert [link.success for link in scenario.links] == [0.5, 0.7, 0.9]
    assert [node.memories for node in scenario.nodes] == [24, 16, 4, 32]
    assert [row.ask.kind for row in scenario.demand] == ["measure", "keep"]


@pytest.mark.parametrize(
    "overrides",
    [
        [],
        ["hardware.link_success=0.5", "hardware.relay_memories=4"],
        ["load.kind=measure", "load.hold_ms=7", "seed=9"],
        ["load.demand="],
        ["channel={loss=0.1}", 'fault=[{at_ms=1, do="cut", links=[["r2", "r1"]]}]'],
    ],
)
def test_overrides_act_alike_on_files_on_a_loaded_scenario_and_on_a_run_folder(folder, tmp_path, overrides):
    expected, plain = load_scenario(folder, overrides), load_scenario(folder)
    RunFolder.create(tmp_path / "run", plain, "sim")
    assert (expected == plain) == (not overrides)
    assert with_overrides(plain, overrides) == expected
    assert load_scenario(tmp_path / "run", overrides) == expected


def test_overrides_in_two_steps_equal_one(folder):
    halfway = load_scenario(folder, ["hardware.link_success=0.5"])
    last = ["hardware.link_success=0.6"]
    assert with_overrides(halfway, last) == load_scenario(folder, last)


def test_faults_can_be_removed_or_changed_one_key_at_a_time():
    assert load_scenario("crash8", ["fault=[]"]).faults == ()
    scenario = load_scenario("crash8", ["fault.1.for_ms=70", "fault[1].do=pause"])
    hub = [node.name for node in scenario.nodes].index("hub")
    assert scenario.faults[1] == Fault(3000, "pause", (hub,), for_ms=70)


def test_an_own_swap_order_is_only_checked_for_its_shape():
    assert load_scenario(None, ["protocol.order=my.Orders:best"]).protocol.order == "my.Orders:best"


def test_a_file_in_an_override_may_be_where_the_user_stands(folder, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ("mine.csv", "demand.csv"):
        (tmp_path / name).write_text("src,dst,clients\nZürich,Den Haag,7\n", encoding="utf-8")
    assert [row.clients for row in load_scenario(folder, ["load.demand=mine.csv"]).demand] == [7]
    with pytest.raises(BadInput, match="give a full path"):
        load_scenario(folder, ["load.demand=demand.csv"])


def test_sites_with_no_route_between_them_are_not_an_input_error(folder, edit):
    edit("links.csv", lambda text: text.replace("r1,r2,2.125,1,\n", ""))
    assert len(load_scenario(folder).demand) == 2


def test_the_keys_of_circuits_survive_a_later_override(folder):
    keys = ["scheduler=auto", "cutoff_ms=20", "policy=lab.rules:mine", "route=lab.rules:way"]
    scenario = load_scenario(folder, ["hardware.attempt_ms=0.5", *(f"protocol.{key}" for key in keys)])
    assert with_overrides(scenario, ["seed=2"]).protocol == scenario.protocol
    assert (scenario.hardware.attempt_ms, scenario.protocol.cutoff_ms) == (0.5, 20)
    assert (scenario.protocol.policy, scenario.protocol.route) == ("lab.rules:mine", "lab.rules:way")
    undone = with_overrides(scenario, ["protocol.cutoff_ms=auto", "protocol.policy="]).protocol
    assert (undone.cutoff_ms, undone.policy) == (None, "")


@pytest.mark.parametrize(
    "setting",
    [
        "protocol.policy=mine",
        "protocol.route=my file.py:way",
        "protocol.cutoff_ms=-1",
        "protocol.cutoff_ms=soon",
        "hardware.attempt_ms=-1",
    ],
)
def test_bad_values_for_circuits_are_refused(folder, setting):
    with pytest.raises(BadInput, match=setting.partition("=")[0]):
        load_scenario(folder, [setting])
