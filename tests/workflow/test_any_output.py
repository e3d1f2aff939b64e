"""A name that the output's encoding lacks is printed with escapes."""

import pytest


@pytest.mark.parametrize("encoding", ["ascii", "latin-1"])
@pytest.mark.parametrize("words", ["sim net --out Łódź", "plan net", "plan net Łódź Poznań"])
def test_a_name_outside_the_encoding_ends_no_command(command, monkeypatch, tmp_path, encoding, words):
    (net := tmp_path / "net").mkdir()
    files = {
        "scenario.toml": 'name = "Łódź"\nduration_ms = 300\nwarmup_ms = 0\n[network]\nnodes = "nodes.csv"\n'
        'links = "links.csv"\n[load]\ndemand = "demand.csv"\n',
        "nodes.csv": "name,role\nŁódź,endpoint\nPoznań,endpoint\n",
        "links.csv": "a,b,delay_ab_ms,delay_ba_ms\nŁódź,Poznań,1,1\n",
        "demand.csv": "src,dst,clients\nŁódź,Poznań,1\n",
    }
    for name, text in files.items():
        (net / name).write_text(text, encoding="utf-8")
    monkeypatch.setenv("PYTHONIOENCODING", encoding)
    status, text = command(*words.split(), errors="replace")
    assert status == 0 and "\\u0141" in text, text
