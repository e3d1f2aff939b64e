import json

import pytest

import swapchain
from swapchain.scenario.write import write_scenario


@pytest.mark.parametrize(("written", "expected"), [("duration_ms = 10000", 10000), ("", 31000)])
def test_only_a_duration_that_was_left_out_follows_another_trace(tmp_path, written, expected):
    (tmp_path / "nodes.csv").write_text("name,role\nA,endpoint\nB,endpoint\n")
    (tmp_path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\nA,B,1,1\n")
    (tmp_path / "late.csv").write_text("at_ms,src,dst\n30500,A,B\n")
    (tmp_path / "scenario.toml").write_text(
        f'{written}\n[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n'
    )
    loaded = swapchain.load(tmp_path)
    for source in (tmp_path, loaded, write_scenario(loaded, tmp_path / "copy")):
        assert swapchain.load(source, {"load.trace": tmp_path / "late.csv"}).duration_ms == expected


@pytest.mark.xfail(reason="earlier releases did not record that it was written", raises=AssertionError)
def test_an_earlier_releases_folder_keeps_a_written_duration(tmp_path):
    folder = swapchain.simulate("line8", {"duration_ms": 10000}, out=tmp_path / "run").folder
    stored = json.loads((file := folder.path / "scenario.json").read_text())
    file.write_text(json.dumps({key: value for key, value in stored.items() if key != "pinned"}))
    (tmp_path / "late.csv").write_text("at_ms,src,dst\n30500,west,east\n")
    assert swapchain.load(folder.path, {"load.trace": tmp_path / "late.csv"}).duration_ms == 10000
