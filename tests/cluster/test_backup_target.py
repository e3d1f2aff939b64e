"""`backup` overwrites nothing."""

from unittest.mock import Mock

import pytest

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
