"""Each mistake is named with its file, its line or key, and its cause."""

import pytest

from swapchain.errors import BadInput
from swapchain.scenario.load import load_scenario


def message(*arguments):
    with pytest.raises(BadInput) as caught:
        load_scenario(*arguments)
    assert "\n" not in str(caught.value)
    return str(caught.value)


@pytest.mark.parametrize(
    ("file", "old", "new", "expected"),
    [
        ("nodes.csv", "r2,relay", "r1,relay", ":5: the node 'r1' is on line 4 already"),
        ("nodes.csv", "r2,relay", "r2,realy", ":5: role: unknown value 'realy'; did you mean 'relay'?"),
        ("nodes.csv", "r2,relay", "=1+1,relay", ":5: name: '=1+1' starts with ="),
        ("nodes.csv", "r2,relay", "r\x1b2,relay", ":5: name: 'r\\x1b2' holds a control character"),
        ("nodes.csv", "24", "1025", ":3: memories: must be at least 1 and at most 1,024, not 1025"),
        ("nodes.csv", "24", "2.5", ":3: memories: must be a whole number"),
        ("nodes.csv", "memories", "memory", ":1: unknown column 'memory'; did you mean 'memories'?"),
        ("nodes.csv", "memories", "Role", ":1: has the column 'role' twice"),
        ("nodes.csv", "memories", "x_km", ":3: has only one of x_km and y_km"),
        ("nodes.csv", "name,role,memories\n", "", ":1: has no header row"),
        ("links.csv", "Zürich,r1", "Zurich,r1", ":2: a: unknown node 'Zurich'; did you mean 'Zürich'?"),
        ("links.csv", "r1,r2", "r1,r1", ":3: links 'r1' to itself"),
        ("links.csv", "r1,r2", "r1,Zürich", ":3: 'r1' and 'Zürich' are linked on line 2 already"),
        ("links.csv", "2.125", "-1", ":3: delay_ab_ms: must be at least 0"),
        ("links.csv", "2.125", "nan", ":3: delay_ab_ms: must be a number"),
        ("links.csv", "2.125", "1e999", ":3: delay_ab_ms: must be at least 0 and at most"),
        ("links.csv", "2.125", "", ":3: delay_ab_ms: is empty"),
        ("links.csv", "12.4", "12,4", ":4: '0.5' is under no heading"),
        ("links.csv", "r1,r2", '"r1,r2', ":3: a quote opens here"),
        ("links.csv", "delay_ba_ms", "km", ":1: has no column 'delay_ba_ms'"),
        ("demand.csv", "Den Haag,12", "r1,12", ":2: dst: 'r1' is a relay"),
        ("demand.csv", "Den Haag,12", "Zürich,12", ":2: src and dst are both 'Zürich'"),
        ("demand.csv", "12", "1000000", ": has 1,000,003 clients, and the limit is 1,000,000"),
        (
            "demand.csv",
            "kind\nZürich,Den Haag,12,keep",
            "stop_ms\nZürich,Den Haag,1,0",
            ":2: stop_ms: must be",
        ),
        (
            "requests.csv",
            "1001,Zürich,Den Haag\n12.5",
            '"1,001",Zürich,Den Haag\n12',
            ":2: at_ms: '1,001' has two readings",
        ),
        ("requests.csv", "1001", "#DIV/0!", ":2: at_ms: must be a number"),
        ("requests.csv", "at_ms", "5,Zürich,Den Haag\nat_ms", ":1: is a row of data above the header"),
        ("scenario.toml", "[load]", "[load", ": is not a scenario in TOML"),
        ("scenario.toml", "[load]", "[laod]", ": unknown key 'laod'; did you mean 'load'?"),
        ("scenario.toml", "[load]", "[load]\nseed = 2", ": unknown key 'load.seed'; seed goes above all"),
        ("scenario.toml", "[load]", "[fault]", ": fault: must be a list of tables, each headed [[fault]]"),
        ("scenario.toml", 'links = "links.csv"', "", ": network.links: is missing"),
        ("scenario.toml", "links.csv", "link.csv", ": network.links: there is no file"),
    ],
)
def test_a_mistake_in_a_file(folder, edit, file, old, new, expected):
    edit(file, lambda text: text.replace(old, new))
    assert message(folder).startswith(f"{folder / file}{expected}")


@pytest.mark.parametrize(
    ("override", "expected"),
    [
        ("seed", "must be key=value"),
        ("seed=true", "seed: must be a number"),
        ("fade_ms=3", "did you mean 'hardware.fade_ms'?"),
        ("hardware.fade=3", "did you mean 'fade_ms'?"),
        ("hardware=3", "hardware: must be a section"),
        ("hardware.fade_ms=nan", "hardware.fade_ms: must be above 0"),
        ("hardware.fade_ms=inf", "hardware.fade_ms: must be above 0"),
        ("hardware.fade_ms=1", "fade_spread_ms: must be less than fade_ms"),
        ("channel.loss=1", "channel.loss: must be at least 0 and below 1"),
        ("warmup_ms=10000", "warmup_ms: must be less than duration_ms"),
        ("protocol.order=nestd", "did you mean 'nested'?"),
        ("protocol.order=a b:c", 'must have the form "module:function"'),
        ("fault=[{", "is not a TOML value"),
        ("fault.0.at_ms=1", "the scenario has 0 faults"),
    ],
)
def test_a_mistake_in_an_override(folder, override, expected):
    assert expected in message(folder, [override])


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ('nodes=["r1"]', ": needs the key 'do'"),
        ('do="kil", nodes=["r1"]', ".do: unknown value 'kil'; did you mean 'kill'?"),
        ('do="kill", node=["r1"]', ": unknown key 'node'; did you mean 'nodes'?"),
        ('do="kill"', ": 'kill' needs the key 'nodes'"),
        ('do="kill", nodes="r1"', ".nodes: must be a list"),
        ('do="kill", nodes=["r11"]', ".nodes: unknown node 'r11'; did you mean 'r1'?"),
        ('do="kill", nodes=["r1"], by_ms=1', ".by_ms: does not go with 'kill'"),
        ('do="kill", nodes=["r1"], in_flight=2', '.in_flight: needs when = "after_swap"'),
        ('do="kill", nodes=["r1"], when="after_swap", in_flight=9', ".in_flight: 'r1' has 16 memories"),
        ('do="kill", nodes=["Zürich"], when="after_swap"', ".when: 'Zürich' is an endpoint"),
        ('do="rollback", nodes=["r1"], to_ms=6', ".to_ms: 6 is later than at_ms"),
        ('do="cut", links=[["r2", "Zürich"]]', ".links: no link joins 'r2' and 'Zürich'"),
        ('do="cut", links=["r1", "r2"]', ".links: must be a list"),
        ('do="cut", links=[["r1", "r2"]], one_way=1', ".one_way: must be true or false"),
        ('do="slow", links=[["r1", "r2"]]', ": 'slow' needs the key 'by_ms'"),
        ('do="partition", nodes=["r1", "r2", "Zürich", "Den Haag"]', ".nodes: lists every node"),
    ],
)
def test_a_mistake_in_a_fault(folder, keys, expected):
    assert f"fault[0]{expected}" in message(folder, [f"fault=[{{at_ms=5, {keys}}}]"])


def test_a_mistyped_scenario_gets_a_suggestion(folder):
    assert message("continetal").endswith("did you mean 'continental'?")
    assert message(f"{folder}b").endswith(f"did you mean '{folder}'?")
    assert "holds no scenario.toml" in message(folder.parent)


@pytest.mark.parametrize(("encoding", "line"), [("cp1252", 2), ("utf-16", 1)])
def test_another_encoding_is_named(folder, edit, encoding, line):
    edit("nodes.csv", lambda text: text.encode(encoding))
    assert f"nodes.csv:{line}: is not UTF-8" in message(folder)


@pytest.mark.parametrize("extra", [59_997, 200_000])
def test_too_many_nodes_are_refused(folder, edit, extra):
    edit("nodes.csv", lambda text: text + "".join(f"n{number},relay\n" for number in range(extra)))
    assert "more rows than the limit of 60,000" in message(folder)
