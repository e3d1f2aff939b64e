"""The lease rules, step by step. With REWRITE_TRANSCRIPTS=1, each file is written anew; read the difference."""

import os
from pathlib import Path

import pytest
from faults.script import play

FOLDER = Path(__file__).parent / "transcripts"


@pytest.mark.parametrize("name", sorted(file.stem for file in FOLDER.glob("*.txt")))
def test_transcript(tmp_path, name):
    file = FOLDER / f"{name}.txt"
    played = play(file.read_text(), tmp_path)
    if os.environ.get("REWRITE_TRANSCRIPTS") == "1":
        file.write_text(played)
    assert played == file.read_text()
    assert "never happens" not in played
