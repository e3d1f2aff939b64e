"""What a scenario says is used, refused, or named in a note."""

import pytest

from swapchain.errors import BadInput
from swapchain.scenario.load import load_scenario, with_overrides
from swapchain.scenario.notes import note


@pytest.fixture
def notes(caplog):
    note.cache_clear()
    return lambda: [record.getMessage() for record in caplog.records]


def with_column(heading, cell="7"):
    def change(text):
        header, *rows = text.splitlines()
        return "\n".join([f"{header},{heading}", *(f"{row},{cell}" for row in rows)])

    return change


@pytest.mark.parametrize("heading", ["# memories", "#Memories", "# of memories"])
def test_a_hash_before_a_count_means_number_of(folder, edit, notes, heading):
    edit("nodes.csv", lambda text: text.replace("memories", heading).replace("r1,relay,16", "r1,relay,12"))
    assert {node.name: node.memories for node in load_scenario(folder).nodes}["r1"] == 12
    assert not notes()


@pytest.mark.parametrize("file", ["nodes.csv", "links.csv", "demand.csv", "requests.csv"])
@pytest.mark.parametrize("above", [lambda text: "# ", lambda text: f"# {text.splitlines()[0]}\n"])
def test_a_header_as_numpy_writes_it_or_repeated_in_a_comment(folder, edit, notes, file, above):
    clean = load_scenario(folder)
    edit(file, lambda text: above(text) + text)
    assert load_scenario(folder) == clean
    assert not notes()


@pytest.mark.parametrize(
    ("file", "heading", "words"),
    [
        ("links.csv", "# link_fidelity", "two readings; head it 'link_fidelity' to use it"),
        ("demand.csv", "# piars", "two readings; head it 'pairs'"),
        ("demand.csv", "#fidelity", "two readings; head it 'min_fidelity'"),
        ("demand.csv", "min_fidelty", "unknown column 'min_fidelty'; did you mean 'min_fidelity'"),
        ("links.csv", "%", "unknown column '%'"),
    ],
)
def test_a_heading_that_may_mean_a_column_is_refused(folder, edit, file, heading, words):
    edit(file, with_column(heading))
    with pytest.raises(BadInput, match=words):
        load_scenario(folder)


@pytest.mark.parametrize("heading", ["# owner", "# memories"])
def test_a_column_that_is_switched_off_is_named(folder, edit, notes, heading):
    clean = load_scenario(folder)
    edit("nodes.csv", with_column(heading))
    assert load_scenario(folder) == clean
    assert [f"nodes.csv:1: the column {heading!r} is skipped" in line for line in notes()] == [True]


def test_a_first_column_without_a_heading_is_named_unless_it_numbers_the_rows(folder, edit, notes):
    edit("links.csv", lambda text: "".join(f"{n or ''},{row}" for n, row in enumerate(text.splitlines(True))))
    load_scenario(folder)
    assert not notes()
    edit("links.csv", lambda text: text.replace("\n2,", "\n0.95,"))
    load_scenario(folder)
    assert ["column 1 has no heading" in line for line in notes()] == [True]


def test_delays_under_a_microsecond_are_not_rounded_silently(folder, edit, notes):
    edit("links.csv", lambda text: text.replace("2.125,1", "0.0004,1.0001").replace("12.4,5", "5,0.0015"))
    with_overrides(load_scenario(folder), ["seed=2"])
    assert len(notes()) == 1
    assert "links: delay_ab_ms: 0.0004 is rounded to 0.001, and 1 other value is rounded too" in notes()[0]


@pytest.mark.parametrize(
    ("setting", "place"),
    [
        ("hardware.clock_error_ms=1e-6", "hardware.clock_error_ms"),
        ("channel.jitter_ms=0.0002", "channel.jitter_ms"),
        ("load.hold_ms=0.0005", "demand: hold_ms"),
        ('fault=[{at_ms=1, do="pause", nodes=["r1"], for_ms=0.0001}]', "fault: for_ms"),
    ],
)
def test_nor_are_other_times(folder, notes, setting, place):
    load_scenario(folder, [setting])
    assert f"note: {place}: " in notes()[0]
    assert "is rounded to 0.001" in notes()[0]


def test_a_cell_may_repeat_its_columns_unit_and_no_other(folder, edit):
    clean = load_scenario(folder)
    edit("links.csv", lambda text: text.replace("1.5,3,", "1.5 ms,3ms,"))
    assert load_scenario(folder) == clean
    edit("links.csv", lambda text: text.replace("3ms", "3 s"))
    with pytest.raises(BadInput, match="delay_ba_ms: must be a number"):
        load_scenario(folder)


@pytest.mark.parametrize(
    ("line", "words"), [("seed =\u00a02", "no-break space"), ("name = \u201clab\u201d", "quotation mark")]
)
def test_a_toml_error_names_a_character_that_looks_right(folder, edit, line, words):
    edit("scenario.toml", lambda text: f"{line}\n{text}")
    with pytest.raises(BadInput, match=f"line 1.*{words}"):
        load_scenario(folder)


def test_an_empty_name_is_the_folders(folder, edit):
    edit("scenario.toml", lambda text: f'name = ""\n{text}')
    assert load_scenario(folder).name == "lab"


def test_min_fidelity_is_a_key_and_a_column_of_both_tables(folder, edit):
    def asked(scenario):
        return [[row.ask.min_fidelity for row in rows] for rows in (scenario.demand, scenario.arrivals)]

    assert asked(load_scenario(folder)) == [[0.5, 0.5], [0.5, 0.5]]
    edit("demand.csv", lambda text: text.replace("kind", "kind,min_fidelity").replace("keep", "keep,0"))
    edit("requests.csv", with_column("min_fidelity", "90%"))
    assert asked(with_overrides(load_scenario(folder), ["load.min_fidelity=0.7"])) == [[0.7, 0], [0.9, 0.9]]
