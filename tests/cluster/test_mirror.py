"""Mirrors of a disk in other machines' vaults."""

import socket
from contextlib import closing

import pytest

from swapchain.cluster.line import Line
from swapchain.cluster.mirror import Mirror, restore
from swapchain.cluster.vault import Attach, Held, Keep, Vault
from swapchain.formats.entries import Era, Frame
from swapchain.storage.store import Store

KEY = bytes(32)
SITE, NEARBY = 3, 4


@pytest.fixture
def vaults(tmp_path):
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]
    for number, listener in enumerate(listeners):
        Vault(tmp_path / f"vault{number}", listener, KEY)
    yield [listener.getsockname() for listener in listeners]
    for listener in listeners:
        listener.close()


def write(store, mirror, time):
    frames = [Frame(NEARBY, 0, 0, [Era(time)])]
    store.append(time, frames)
    mirror.catch_up()


def restored(path, vaults):
    restore({SITE: path}, vaults, KEY)
    with closing(Store(path)) as store:
        return [frame.entries[0].boot for frame in store.frames()]


def test_the_next_machine_gets_the_whole_disk_when_a_mirror_fails(tmp_path, vaults):
    disk = tmp_path / "disk"
    with closing(Store(disk)) as store, closing(Mirror(Store(disk), SITE, vaults, KEY)) as mirror:
        write(store, mirror, 1)
        with closing(Line.call(vaults[0], KEY, 60)) as usurper:  # the first vault now turns the mirror away
            usurper.ask(Attach(SITE), Held)
            write(store, mirror, 2)
    assert restored(tmp_path / "a", vaults[:1]) == [1]
    assert restored(tmp_path / "b", vaults[1:]) == restored(tmp_path / "a", vaults) == [1, 2]


def test_a_mirror_follows_a_disk_that_was_rolled_back(tmp_path, vaults):
    disk = tmp_path / "disk"
    for times in ((1, 2, 3), (5, 6, 7)):
        with closing(Store(disk)) as store:
            store.roll_back(1, times[0])
            for time in times:  # a life that died before its mirror had these
                store.append(time, [Frame(NEARBY, 0, 0, [Era(time)])])
        Mirror(Store(disk), SITE, vaults[:1], KEY).close()
    assert restored(tmp_path / "new", vaults) == [1, 5, 6, 7]


def test_a_disk_that_is_newer_than_its_mirrors_is_left_alone(tmp_path, vaults):
    disk = tmp_path / "disk"
    with closing(Store(disk)) as store:
        with closing(Mirror(Store(disk), SITE, vaults, KEY)) as mirror:
            write(store, mirror, 1)
        store.append(2, [Frame(9, 0, 0, [Era(2)])])
    assert restored(disk, vaults) == [1, 2]


def test_a_delayed_write_from_an_earlier_line_undoes_nothing(tmp_path, vaults):
    with closing(Line.call(vaults[0], KEY, 60)) as old, closing(Line.call(vaults[0], KEY, 60)) as new:
        old.ask(Attach(SITE), Held)
        new.ask(Attach(SITE), Held)
        new.ask(Keep(SITE, 0, [(1, b"\x90"), (2, b"\x90")]), int)
        with pytest.raises(ConnectionError):
            old.ask(Keep(SITE, 0, [(1, b"\x90")]), int)
        assert new.ask(Attach(SITE), Held) == Held(2, 2)
