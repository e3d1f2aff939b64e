"""The lease rules, step by step. With REWRITE_TRANSCRIPTS=1, each file is written anew; read the difference."""

import os
from pathlib import Path

import pytest
from rigs.faults import pair_script
from rigs.faults.script import Script, play

FOLDER = Path(__file__).parent / "transcripts"
REWRITE = os.environ.get("REWRITE_TRANSCRIPTS") == "1"


@pytest.mark.parametrize("name", sorted(file.stem for file in FOLDER.glob("*.txt")))
def test_transcript(tmp_path, name):
    file = FOLDER / f"{name}.txt"
    played = play(file.read_text(), Script(tmp_path))
    if REWRITE:
        file.write_text(played)
    assert played == file.read_text()
    assert "never happens" not in played


@pytest.mark.parametrize("way", pair_script.WAYS)
@pytest.mark.parametrize("name", sorted(file.stem for file in FOLDER.glob("agreement/*.txt")))
def test_agreement(tmp_path, name, way):
    file = FOLDER / "agreement" / f"{name}.txt"
    transcript = file.read_text()
    if REWRITE:
        (tmp_path / "anew").mkdir()
        transcript = pair_script.rewritten(transcript, tmp_path / "anew")
        if way == "chain":
            file.write_text(transcript)
    assert pair_script.played(transcript, way, tmp_path) == pair_script.expected(transcript, way)
    assert "never happens" not in transcript
