"""`backup` overwrites nothing, and leaves no part of a file."""

from functools import partial
from itertools import count
from unittest.mock import Mock

import pytest
from rigs.cluster.cut_short import is_cut_short

from swapchain.cluster.backup import snapshot
from swapchain.errors import BadInput


def test_a_file_that_appears_during_a_backup_is_kept(tmp_path, monkeypatch):
    file = tmp_path / "backup"

    def take_one(control, path, wait_s):
        path.mkdir()
        file.write_bytes(b"another's")

    monkeypatch.setattr(snapshot, "ControlClient", Mock())
    monkeypatch.setattr(snapshot, "_take_one", take_one)
    with pytest.raises(BadInput, match="never overwritten"):
        snapshot.back_up(tmp_path / "cluster", file, 1)
    assert file.read_bytes() == b"another's" and list(tmp_path.iterdir()) == [file]


@pytest.mark.parametrize("by", ["kill", "full disk"])
def test_its_file_appears_whole_or_not_at_all(tmp_path, monkeypatch, by):
    monkeypatch.setattr(snapshot, "ControlClient", Mock())
    monkeypatch.setattr(snapshot, "_take_one", lambda control, path, wait_s: path.mkdir())
    for step in count():
        file = tmp_path / str(step)
        if not is_cut_short(partial(snapshot.back_up, tmp_path / "cluster", file, 1), step, by):
            break
        assert not file.exists() or file.read_bytes().startswith(b"swapchain backup")
    assert step > 2
