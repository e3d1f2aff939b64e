"""A damaged mirror is never handed out, and starts again empty."""

import socket
import sqlite3
from contextlib import closing

import pytest
from msgspec import msgpack

from swapchain.cluster.mirror.restore import Mirrors
from swapchain.cluster.mirror.server import MirrorServer, hand_in
from swapchain.formats.entries import Epoch, Frame
from swapchain.storage.store import Store

KEY = bytes(32)
FRAMES = [Frame(1, 0, 0, [Epoch(0x1122334455)])]


@pytest.mark.parametrize("place", ["an entry", "the head"])
def test_a_damaged_mirror_restores_nothing_and_is_no_longer_vouched_for(tmp_path, place):
    with closing(Store(tmp_path / "old.db")) as store:
        store.append(7, FRAMES)
    hand_in(file := tmp_path / "mirrors.db", {0: tmp_path / "old.db"})
    content = bytearray(file.read_bytes())
    content[content.index(msgpack.encode(0x1122334455)) + 7 if place == "an entry" else 3] ^= 1
    file.write_bytes(content)

    emptied, listener = [], socket.create_server(("127.0.0.1", 0))
    MirrorServer(file, listener, KEY, on_empty=lambda: emptied.append(True))

    def restore():
        return Mirrors(0, {0: tmp_path / "0.db"}, {1: listener.getsockname()}, KEY).restore()

    if place == "an entry":
        with pytest.raises(OSError):  # after which a host asks again
            restore()
    assert restore() == set()
    assert emptied and len(list(tmp_path.glob("damaged/*/mirrors.db"))) == 1
    with closing(sqlite3.connect(file)) as db:
        assert db.execute("SELECT count(*) FROM writes").fetchone() == (0,)
