"""A holder syncs its owners' batches together, and acknowledges only what it has synced."""

from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue
from threading import Thread

import pytest
from msgspec import Raw, msgpack
from msgspec.structs import replace
from rigs.cluster.rig import HANG_TIMEOUT, until

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.copies.holder import Holder
from swapchain.cluster.copies.keeper import Keeper
from swapchain.cluster.copies.messages import Attach, Batch, Stamp
from swapchain.cluster.map import Map, Shard
from swapchain.cluster.map_feed import MapFeed


class Line:
    """Stands for an owner's connection. It stays open, so that a refused owner can send more."""

    def __init__(self, holder, number):
        self.acks, self.interrupted, self._inbox = [], False, SimpleQueue()
        Thread(target=self._serve, args=(holder, number), daemon=True).start()

    def _serve(self, holder, number):
        with suppress(OSError):
            holder.answer(self, Attach(number, 1))

    def write(self, number):
        self._inbox.put(Raw(msgpack.encode(Batch(number, [], Stamp()))))

    def receive(self, kind):
        return self._inbox.get()

    def has_message(self):
        return not self._inbox.empty()

    def send(self, ack):
        self.acks += [ack.number] if ack else []

    def interrupt(self):
        self.interrupted = True


class Disk:
    """Each sync lasts until the test ends it."""

    def __init__(self, monkeypatch):
        monkeypatch.setattr(Keeper, "_work", lambda keeper: None)
        self.feed, self._begun, self._errors = MapFeed(), SimpleQueue(), SimpleQueue()
        self.feed.publish(Map(machines=3, shards=(Shard(0, 1, (0,), 0), Shard(1, 1, (1,), 1))))
        self.holder = Holder(2, Path("unused"), self.feed, AddressBook([("127.0.0.1", 0)]), bytes(32))
        self.holder.keeper.loaded, self.holder.keeper.append = True, self._append
        self.lines = Line(self.holder, 0), Line(self.holder, 1)

    def _append(self, batches):
        if batches:
            self._begun.put(sorted(msgpack.decode(batch)[0] for batch in batches))
            if error := self._errors.get():
                raise error

    def next_sync(self):
        return self._begun.get(timeout=HANG_TIMEOUT)

    def end_sync(self, error=None):
        self._errors.put(error)

    def send_meanwhile(self, line, number):
        line.write(number)
        until(lambda: self.holder._arrived, "it has been read")


@pytest.fixture
def disk(monkeypatch):
    """It is syncing the first owner's batch 2 and the second's batch 11."""
    first, second = (disk := Disk(monkeypatch)).lines
    first.write(1)
    assert disk.next_sync() == [1]
    first.write(2)
    disk.send_meanwhile(second, 11)
    disk.end_sync()
    assert disk.next_sync() == [2, 11] and (first.acks, second.acks) == ([1], [])
    return disk


def test_two_owners_share_a_sync(disk):
    disk.end_sync()
    until(lambda: [line.acks for line in disk.lines] == [[1, 2], [11]], "both are told")


def test_nothing_is_taken_behind_a_batch_whose_sync_has_failed(disk):
    first, second = disk.lines
    disk.end_sync(OSError())
    until(lambda: first.interrupted and second.interrupted and not disk.holder._syncing.locked(), "both end")
    second.interrupted = False
    disk.end_sync()  # which the next would need
    second.write(12)
    until(lambda: second.interrupted or second.acks, "it is answered")
    assert (first.acks, second.acks) == ([1], [])


def test_an_owner_that_is_fenced_off_takes_nothing_from_the_other(disk):
    (first, second), map = disk.lines, disk.feed.map()
    first.write(3)
    disk.send_meanwhile(second, 12)
    disk.feed.publish(replace(map, shards=(map.shards[0], replace(map.shards[1], epoch=2))))
    disk.end_sync()
    assert disk.next_sync() == [3]
    disk.end_sync()
    until(lambda: first.acks == [1, 2, 3] and second.interrupted, "both are answered")
    assert second.acks == [11] and not first.interrupted
