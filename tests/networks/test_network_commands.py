"""The entry point and the commands that write scenarios, as a user calls them."""

import sys
from pathlib import Path

import pytest

from swapchain.cli.main import main
from swapchain.cli.options import out_folder
from swapchain.scenario.load import load_scenario


@pytest.fixture
def swapchain(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)

    def call(*arguments):
        monkeypatch.setattr(sys, "argv", ["swapchain", *arguments])
        with pytest.raises(SystemExit) as ended:
            main()
        return ended.value.code, "".join(capsys.readouterr())

    return call


def test_import_says_what_it_used_ignored_and_made_up(swapchain):
    Path("net.json").write_text(
        '{"graph": {"fade_ms": 9}, "nodes": [{"id": "A", "role": "core"}, {"id": "B"}, {"id": "C"}], "edges": ['
        '{"source": "A", "target": "B", "length": 50, "latency_ms": 2, "colour": "red"},'
        '{"source": "B", "target": "A", "length": 70}, {"source": "B", "target": "C"}]}'
    )
    status, said = swapchain("import", "net.json", "--lopsided", "1")
    assert status == 0
    assert said.splitlines()[1:3] == [
        "Used: latency_ms, length (as km), role. "
        "Ignored: 1 parallel link, the graph's fade_ms, the role 'core' (taken as relay), colour.",
        "Made up: a length of 50 km for 1 link (--km); the delays of 1 link (1 ms plus fibre); "
        "3 sites, each 5 km from its relay; the demand; link_success, link_fidelity, memories where not given.",
    ]


@pytest.mark.parametrize(
    ("command", "nodes", "clients"),
    [
        ("generate chain --hops 5 --clients 3", 6, 3),
        ("generate grid --rows 2 --columns 3", 10, 16),
        ("generate continental --scale 0.1", 92, 500),
        ("import topozoo/Surfnet", 60, 40),
        ("import Surfnet --sites Delft,groningen", 52, 8),
    ],
)
def test_a_written_scenario_loads(swapchain, command, nodes, clients):
    status, said = swapchain(*command.split(), "--out", "mine", "--set", "hardware.link_success=0.5")
    assert status == 0, said
    scenario = load_scenario("mine")
    assert (scenario.name, len(scenario.nodes)) == ("mine", nodes)
    assert sum(row.clients for row in scenario.demand) == clients
    assert {link.success for link in scenario.links} == {0.5}


def test_bad_input_is_one_line_and_status_2(swapchain):
    status, said = swapchain("generate", "chain", "--hops", "0")
    assert (status, said.count("\n")) == (2, 1)
    assert said.startswith("swapchain: hops: must be at least 1")


def test_a_folder_that_cannot_be_made_is_status_3(swapchain):
    Path("file").touch()
    assert swapchain("generate", "chain", "--out", "file/below")[0] == 3


def test_default_run_folders_are_always_fresh(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("runs/demo-7").mkdir(parents=True)
    assert [out_folder(None, "demo") for _ in range(2)] == [Path("runs/demo-8"), Path("runs/demo-9")]
    assert out_folder(None, "../a b") == Path("runs/a-b-1")
