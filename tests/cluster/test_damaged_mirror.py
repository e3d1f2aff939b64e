"""A damaged mirror is never handed out, and starts again empty."""

import socket
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest
from msgspec import msgpack

from swapchain.cluster.control.takeovers import Takeover, Takeovers
from swapchain.cluster.host.set_aside import set_aside
from swapchain.cluster.mirror.copies import Copies
from swapchain.cluster.mirror.restore import Mirrors, last_times
from swapchain.cluster.mirror.server import MirrorServer, hand_in
from swapchain.formats.entries import Epoch, Frame
from swapchain.formats.folder import RunFolder
from swapchain.scenario.load import load_scenario
from swapchain.storage.store import Store

KEY = bytes(32)
FRAMES = [Frame(1, 0, 0, [Epoch(0x1122334455)])]
CHANGES = {"its sum's mark": "frames = CAST(X'C0' || substr(frames, 2) AS BLOB)", "its site": "site = 1"}


def serve(file):
    """As a host that has taken over from machine 0, and vouches for its mirror."""
    copies, listener = Copies(file.parent, 2, [0]), socket.create_server(("127.0.0.1", 0))
    copies.hold(0)
    MirrorServer(file, listener, KEY, copies)
    return copies, listener.getsockname()


def disk_with(path, times):
    with closing(Store(path)) as store:
        for time in times:
            store.append(time, [Frame(1, 0, time - times[0], [Epoch(time)])])
    return path


@pytest.mark.parametrize("place", ["an entry", "its sum's mark", "its site", "the head"])
def test_a_damaged_mirror_restores_nothing_and_is_no_longer_vouched_for(tmp_path, place):
    with closing(Store(tmp_path / "old.db")) as store:
        store.append(7, FRAMES)
    hand_in(file := tmp_path / "mirrors.db", {0: tmp_path / "old.db"})
    if place in CHANGES:
        with closing(sqlite3.connect(file)) as db, db:
            db.execute(f"UPDATE writes SET {CHANGES[place]}")
    else:
        content = bytearray(file.read_bytes())
        content[content.index(msgpack.encode(0x1122334455)) + 7 if place == "an entry" else 3] ^= 1
        file.write_bytes(content)

    copies, address = serve(file)

    def restore():
        return Mirrors(0, {0: tmp_path / "0.db"}, {1: address}, KEY).restore()

    if place != "the head":
        with pytest.raises(OSError):  # after which a host asks again
            restore()
    assert restore() == set()
    assert (copies.held(), copies.in_doubt()) == ([], [0])
    assert len(list(tmp_path.glob("damaged/*/mirrors.db"))) == 1
    with closing(sqlite3.connect(file)) as db:
        assert db.execute("SELECT count(*) FROM writes").fetchone() == (0,)


def test_a_mirror_that_is_deleted_under_its_server_is_no_longer_vouched_for(tmp_path):
    hand_in(file := tmp_path / "mirrors.db", {0: disk_with(tmp_path / "old.db", [7])})
    copies, address = serve(file)
    assert copies.held() == [0]
    file.unlink()
    assert Mirrors(0, {0: tmp_path / "0.db"}, {1: address}, KEY).restore() == set()
    assert (copies.held(), copies.in_doubt()) == ([], [0]) and file.exists()


def test_a_restore_that_meets_damage_leaves_the_disk_with_all_that_it_had(tmp_path, monkeypatch):
    monkeypatch.setattr("swapchain.cluster.mirror.server._FETCH", 1)
    hand_in(file := tmp_path / "mirrors.db", {0: disk_with(tmp_path / "newer.db", [7, 8, 9, 10])})
    with closing(sqlite3.connect(file)) as db, db:
        db.execute("UPDATE writes SET frames = zeroblob(length(frames)) WHERE time = 8")
    disk = disk_with(tmp_path / "0.db", [7, 8, 9])
    with pytest.raises(OSError):
        Mirrors(0, {0: disk}, {1: serve(file)[1]}, KEY).restore()
    with closing(Store(disk)) as store:
        assert store.last() == (3, 9)


def test_a_read_that_fails_once_costs_no_mirror(tmp_path, monkeypatch):
    hand_in(file := tmp_path / "mirrors.db", {0: disk_with(tmp_path / "old.db", [7])})
    copies, address = serve(file)

    def fetch(*_):
        monkeypatch.undo()
        raise sqlite3.DatabaseError("database disk image is malformed")  # as SQLite reports EIO

    monkeypatch.setattr(MirrorServer, "_fetch", fetch)
    with pytest.raises(OSError):
        Mirrors(0, {0: tmp_path / "0.db"}, {1: address}, KEY).restore()
    assert Mirrors(0, {0: tmp_path / "0.db"}, {1: address}, KEY).restore() == {0} and copies.held() == [0]


@pytest.mark.parametrize(("time", "when"), [(8, "before"), (8, "meanwhile"), (9, "meanwhile")])
def test_a_mirror_that_lacks_a_write_is_not_handed_out(tmp_path, time, when):
    hand_in(file := tmp_path / "mirrors.db", {0: disk_with(tmp_path / "old.db", [7, 8, 9])})
    copies, address = serve(file)

    def ask():
        return Mirrors(0, {0: tmp_path / "0.db"}, {1: address}, KEY)

    if when == "meanwhile":
        ask()
    with closing(sqlite3.connect(file)) as db, db:
        db.execute("DELETE FROM writes WHERE time = ?", (time,))
    with pytest.raises(OSError):
        ask().restore()
    assert (copies.held(), copies.in_doubt()) == ([], [0])


@pytest.mark.parametrize(("name", "in_doubt"), [("disks/0.db", [2]), ("mirrors.db", [0, 1])])
def test_a_machine_that_was_taken_over_comes_back_with_a_damaged_file(tmp_path, name, in_doubt):
    folder = RunFolder.create(tmp_path / "run", load_scenario("demo"), "run")
    hand_in(folder.path / "mirrors.db", {5: disk_with(folder.disk(0), [7, 8])})
    (folder.path / name).write_bytes(b"damaged" * 1000)
    Takeovers(folder.path).take_up((Takeover((2,), (2,), 5),))
    set_aside(folder, 2, 3)
    assert Copies(folder.path, 3, ()).in_doubt() == in_doubt and not Takeovers(folder.path).uncleared()


def test_its_disks_are_found_behind_a_relative_link(tmp_path):
    folder = RunFolder.create(tmp_path / "run", load_scenario("demo"), "run")
    disk_with(folder.disk(0), [7, 8])
    folder.disks.rename(tmp_path / "quick")
    folder.disks.symlink_to("../quick")
    Takeovers(folder.path).take_up((Takeover((2,), (2,), 5),))
    set_aside(folder, 2, 3)
    with closing(sqlite3.connect(folder.path / "mirrors.db")) as mirrors:
        assert mirrors.execute("SELECT site, time FROM writes ORDER BY time").fetchall() == [(0, 7), (0, 8)]


def test_and_in_a_file_system_of_their_own(tmp_path):
    folder = RunFolder.create(tmp_path / "run", load_scenario("demo"), "run")
    disk_with(folder.disk(0), [7, 8])
    Takeovers(folder.path).take_up((Takeover((2,), (2,), 5),))
    mounted = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        'mount --bind disks disks && exec "$@"',
        "sh",
    ]
    if subprocess.run([*mounted, "true"], cwd=folder.path).returncode:
        pytest.skip("this machine allows no mount of a test's own")
    code = "from swapchain.cluster.host.set_aside import *; set_aside(RunFolder(Path.cwd()), 2, 3)"
    subprocess.run([*mounted, sys.executable, "-c", code], cwd=folder.path, check=True)
    with closing(sqlite3.connect(folder.path / "mirrors.db")) as mirrors:
        assert mirrors.execute("SELECT site, time FROM writes ORDER BY time").fetchall() == [(0, 7), (0, 8)]
    assert not list(folder.disks.iterdir())


@pytest.mark.parametrize(("mirrored", "kept"), [([7, 8, 9], 9), ([7, 50], 8), ([50], 8), ([7, 50, 51], 8)])
def test_a_current_disk_takes_from_its_mirror_only_what_continues_it(tmp_path, mirrored, kept):
    def write(path, times):
        with closing(Store(path)) as store:
            for time in times:
                store.append(time, FRAMES)
        return path

    hand_in(file := tmp_path / "mirrors.db", {0: write(tmp_path / "other.db", mirrored)})
    disks = {0: write(tmp_path / "0.db", [7, 8])}
    assert Mirrors(0, disks, {1: serve(file)[1]}, KEY).restore([0]) == ({0} if kept == 9 else set())
    assert last_times(disks) == {0: kept}
