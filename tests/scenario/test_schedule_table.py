"""`network.schedule` is read, checked and stored like the other tables."""

import pytest

import swapchain
from swapchain import BadInput
from swapchain.formats.link_timeline import LinkTimeline
from swapchain.report.differences import differences
from swapchain.scenario.write import write_scenario

ALL = "at_ms,a,b,link_success,link_fidelity,delay_ab_ms,delay_ba_ms\n"


def scenario_with(path, schedule, *settings):
    (path / "nodes.csv").write_text("name,role\neast,endpoint\nsky,relay\nwest,endpoint\n")
    (path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms,km\neast,sky,2,3,10\nsky,west,2,2,10\n")
    (path / "pass.csv").write_text(schedule)
    (path / "scenario.toml").write_text(
        'duration_ms = 10\nnetwork = {nodes = "nodes.csv", links = "links.csv", schedule = "pass.csv"}'
    )
    return swapchain.load(path, settings)


def over_time(link):
    timeline = LinkTimeline(link)
    values = [(k.success, k.fidelity, k.delay_ab_ms, k.delay_ba_ms) for k in timeline.links]
    return dict(zip(timeline.times, values, strict=True))


def test_a_value_holds_until_a_row_changes_it_whatever_the_order_of_rows_and_ends(tmp_path):
    scenario = scenario_with(tmp_path, ALL + "9,east,sky,0,,,\n5,sky,east,0.5,,7,\n7,east,sky,,0.8,1,\n")
    assert over_time(scenario.links[0]) == {
        0: (0.9, 0.99, 2, 3),
        5000: (0.5, 0.99, 2, 7),
        7000: (0.5, 0.8, 1, 7),
        9000: (0, 0.8, 1, 7),
    }
    assert not scenario.links[1].changes


def test_attenuation_and_modes_apply_to_a_rows_chance(tmp_path):
    rows = "at_ms,a,b,link_success\n0,east,sky,0.5\n1,east,sky,0\n"
    scenario = scenario_with(tmp_path, rows, "hardware.attenuation_db_per_km=1", "hardware.modes=2")
    assert [each[0] for each in over_time(scenario.links[0]).values()] == [pytest.approx(1 - 0.95**2), 0]


def test_it_is_read_as_a_spreadsheet_saves_it(tmp_path):
    scenario = scenario_with(tmp_path, "Pass 1\nAt (ms);A;B;Link success (%);Notes\n1,5;east;sky;12,5;rise\n")
    assert over_time(scenario.links[0])[1500][0] == 0.125


def test_it_is_stored_with_a_run_and_written_with_a_scenario(tmp_path):
    scenario = scenario_with(tmp_path, ALL + "5,sky,east,0.5,0.9,7,\n")
    swapchain.simulate(scenario, out=tmp_path / "run")
    (tmp_path / "pass.csv").unlink()
    assert swapchain.load(tmp_path / "run", ["seed=2"]).links == scenario.links
    assert swapchain.load(write_scenario(scenario, tmp_path / "copy")).links == scenario.links
    assert not swapchain.load(tmp_path / "run", ["network.schedule="]).links[0].changes


def test_a_comparison_names_the_column_that_differs(tmp_path):
    tables = "5,sky,east,0.5,,,", "5,sky,east,0.4,,,", ""
    runs = [swapchain.simulate(scenario_with(tmp_path, ALL + rows)) for rows in tables]
    assert differences(runs[:2]) == {"schedule.east.sky.link_success": ["0.5", "0.4"]}
    assert differences(runs[1:]) == {
        "schedule": ["1 row", "0 rows"],
        "schedule.east.sky": ["present", "absent"],
    }


@pytest.mark.parametrize(
    ("rows", "settings", "cause"),
    [
        ("5,east,west,1,,,", (), ":2: there is no link between 'east' and 'west'"),
        ("5,east,skye,1,,,", (), ":2: b: .*did you mean 'sky'"),
        ("5,east,sky,,,,", (), ":2: changes nothing"),
        ("5,east,sky,1,,,\n5,sky,east,0,,,", (), ":3: the link .* changes at 5 ms on line 2 already"),
        ("-1,east,sky,1,,,", (), ":2: at_ms: "),
        (",east,sky,1,,,", (), ":2: at_ms: is empty"),
        ("5,east,sky,1.5,,,", (), ":2: link_success: "),
        ("5,east,sky,,0.1,,", (), ":2: link_fidelity: "),
        ("5,east,sky,,,-2,", (), ":2: delay_ab_ms: "),
        ("5,east,sky,,0.4,,", ("hardware.link_noise=dephasing",), ":2: link_fidelity: .* only dephases"),
        ("5,east,sky,0,,,", ("hardware.link_model=double_click",), ":2: the link .* has a link_model"),
    ],
)
def test_a_bad_row_is_named(tmp_path, rows, settings, cause):
    with pytest.raises(BadInput, match=f"pass.csv{cause}"):
        scenario_with(tmp_path, ALL + rows, *settings)


def test_real_processes_need_a_delay_at_all_times(tmp_path):
    with pytest.raises(BadInput, match="has a delay of 0"):
        swapchain.run_cluster(scenario_with(tmp_path, ALL + "5,east,sky,,,0,"))
