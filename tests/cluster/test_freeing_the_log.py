"""A large write log is gone from its folder at once, and from its disk soon after."""

import os
from contextlib import closing
from pathlib import Path

from rigs.cluster.rig import until

from swapchain.storage import write_log
from swapchain.storage.store import Store


def test_a_large_log_is_freed_after_its_writes_have_been_moved(tmp_path, monkeypatch):
    def held():
        return [
            name
            for name in map(os.path.realpath, Path("/proc/self/fd").iterdir())
            if f"{tmp_path}/log-" in name
        ]

    def sync(path, usual=write_log.sync):
        during.append(held())
        usual(path)

    during = []
    write_log.create(tmp_path, 8 << 20)
    with closing(write_log.LapWriter(tmp_path, 0)) as lap:
        lap.append([b"\x94\x00\x01\x05\xc4\x01\x90"])  # site 0's first write, at the time 5
    monkeypatch.setattr(write_log, "sync", sync)
    monkeypatch.setattr(write_log, "_AMPLE", 0)
    assert not write_log.remove(tmp_path, lambda site: tmp_path / f"{site}.db")
    assert len({*during[-1]}) == 2 and [file.name for file in tmp_path.iterdir()] == ["0.db"]
    with closing(Store(tmp_path / "0.db")) as store:
        assert store.last() == (1, 5)
    until(lambda: not held(), "its blocks are freed")
