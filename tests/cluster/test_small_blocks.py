"""A file system with blocks smaller than a page needs root, so this one only says that it has them."""

import errno
import os
from types import SimpleNamespace

from swapchain.cluster.node.disk import RealDisk
from swapchain.cluster.writes.slots import Slots


def test_a_site_waits_for_room_before_sqlite_maps_small_blocks(tmp_path, monkeypatch):
    (disks := tmp_path / "disks").mkdir()
    seen_while_full = []

    def allocate(file, start, size, real=os.posix_fallocate):
        if len(seen_while_full) == 3:
            return real(file, start, size)
        seen_while_full.append(list(disks.glob("0.db*")))
        raise OSError(errno.ENOSPC, "full")

    monkeypatch.setattr(os, "statvfs", lambda path: SimpleNamespace(f_frsize=1024))
    monkeypatch.setattr(os, "posix_fallocate", allocate)
    assert RealDisk(disks / "0.db", 0, Slots([0])).outlines() == {}
    assert seen_while_full == [[], [], []]
