"""An owner, holders and heirs with real files and sockets. The test plays the council."""

import errno
import filecmp
import os
import shutil
import socket
import sqlite3
from contextlib import closing, suppress
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from random import Random
from threading import Condition, Event
from time import sleep

import pytest
from msgspec import msgpack
from msgspec.structs import replace
from rigs.cluster.rig import HANG_TIMEOUT, until

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.copies import holder, keeper, owner, sources
from swapchain.cluster.copies.estate import Estate
from swapchain.cluster.copies.heir import Heir
from swapchain.cluster.copies.holder import Holder
from swapchain.cluster.copies.messages import Attach, CopyReport, Gathered, GetTips, GetWrites
from swapchain.cluster.copies.own_copy import OwnCopy
from swapchain.cluster.copies.sender import Sender
from swapchain.cluster.copies.sources import Hosts
from swapchain.cluster.map import Earlier, Map, Shard
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net import rpc
from swapchain.cluster.net.rpc import serve
from swapchain.cluster.writes.appender import Appender
from swapchain.cluster.writes.lookout import Lookout, inode_of
from swapchain.cluster.writes.mover import move_laps
from swapchain.cluster.writes.slots import Slots
from swapchain.formats.entries import Epoch, Frame
from swapchain.formats.folder import RunFolder
from swapchain.storage import store as store_module
from swapchain.storage import write_log
from swapchain.storage.store import NumberedWrite, Store, fold

KEY, SITES, RELAY, LAP = bytes(32), [0, 1], 2, 1 << 16


class Waits(Exception):
    """An heir would wait for one of these ranks."""


class Work(Condition):
    """The holders' calls that are under way. A fork meanwhile could inherit a lock of SQLite's, which nobody frees."""

    calls = 0

    def counted(self, usual):
        def call(*arguments):
            self._add(1)
            try:
                return usual(*arguments)
            finally:
                self._add(-1)

        return call

    def _add(self, count):
        with self:
            self.calls += count
            self.notify()


WORK = Work()


def halt(its):
    its.close()
    its._thread.join()  # as the end of a host's process would


class CopiedShard:
    """One shard, at first on machine 0. `ledgers` has the entries that each site was told are durable."""

    def __init__(self, path, machines):
        self.homes = [path / f"host-{rank}" for rank in range(machines)]
        self.feed, self.holders, self.processes = MapFeed(), {}, []
        self.may_fetch, self.time = Event(), 0
        self.may_fetch.set()
        self.slow, self.asked_for_tips = (), set()
        self.ledgers = {site: [] for site in SITES}
        shard = Shard(0, 0, (*SITES, RELAY), 0, copies=(0,))
        self.feed.publish(Map(machines=machines, lives=dict.fromkeys(range(machines), 1), shards=(shard,)))
        self.listeners = [socket.create_server(("127.0.0.1", 0)) for _ in self.homes]
        self.addresses = AddressBook([listener.getsockname() for listener in self.listeners])
        for rank, listener in enumerate(self.listeners):
            serve(listener, KEY, partial(self._answer, rank))
            self.restart(rank)
        self.start_on(0)

    @property
    def shard(self):
        return self.feed.map().shards[0]

    def _answer(self, rank, connection):
        request = connection.receive(Attach | GetTips | Gathered | GetWrites)
        if isinstance(request, GetWrites):
            self.may_fetch.wait()
        if isinstance(request, GetTips):
            self.asked_for_tips.add(rank)
        if rank not in self.holders:
            raise ConnectionResetError
        self.holders[rank].answer(connection, request)

    def _decide(self, **changes):
        shards, lives = (replace(self.shard, **changes),), dict.fromkeys(self.holders, 1)
        self.feed.publish(replace(self.feed.map(), shards=shards, lives=lives))

    def stop(self, *ranks):
        for rank in set(ranks) & self.holders.keys():
            if rank == self.shard.rank:
                self.kill_owner()
            halt(self.holders.pop(rank).keeper)
        self._decide()

    def lose(self, *ranks):
        self.stop(*ranks)
        for rank in ranks:
            shutil.rmtree(self.homes[rank])

    def restart(self, rank):
        self.stop(rank)
        self.homes[rank].mkdir(exist_ok=True)
        self.holders[rank] = Holder(rank, self.homes[rank], self.feed, self.addresses, KEY)
        self._decide()

    def kill_owner(self):
        while self.processes:
            (process := self.processes.pop()).kill()
            process.join()

    def start_on(self, rank, meanwhile=lambda: None):
        def wait(ranks):
            raise Waits(ranks)

        self.kill_owner()
        if (old := self.shard).rank != rank:
            self._decide(
                rank=rank,
                number=10 + old.epoch,
                earlier=(*old.earlier, Earlier(old.number, old.rank, 0, old.epoch)),
            )
        self._decide(epoch=old.epoch + 1, whole=False)
        self.folder, self.slots = RunFolder(self.shard.folder(self.homes[rank])), Slots(SITES)
        self.folder.disks.mkdir(parents=True, exist_ok=True)
        write_log.remove(self.folder.disks, self.folder.disk)
        heir = Heir(
            self.shard,
            Estate(self.shard, self.homes[rank]),
            partial(Hosts, self.addresses, KEY, self.feed, meanwhile),
            wait,
            self.feed.map().review,
            self.slow,
        )
        self.found = heir.gather((0, 0), SITES, lambda found: meanwhile())
        self.slots.copy_mark(self.found.mark)
        for write in self.found.last.values():
            self._hand_over(write)
        write_log.create(self.folder.disks, LAP)
        self.start_appender()

    def start_appender(self):
        def append():
            copies = Sender(self.shard, self.folder, self.slots, self.feed, self.addresses, KEY, telling.send)
            Appender(self.folder.disks, self.slots, LAP, copies).run()

        self.kill_owner()
        self.reports, telling = get_context("fork").Pipe()
        self.report = CopyReport()
        with WORK:
            assert WORK.wait_for(lambda: not WORK.calls, HANG_TIMEOUT)
            for work in partial(move_laps, self.folder, self.slots), append:
                self.processes.append(get_context("fork").Process(target=work))
                self.processes[-1].start()
        self.wait(lambda: self.report.listed)

    def wait(self, condition):
        def holds():
            while self.reports.poll():
                self.report = self.reports.recv()
            shard, wants = self.shard, self.report.wants
            if wants and wants.version == shard.version:
                former = tuple({*shard.former, *shard.copies} - {*wants.copies})
                self._decide(copies=wants.copies, version=shard.version + 1, former=former, whole=False)
            elif not shard.whole and self.report.whole == shard.version:
                self._decide(former=(), whole=True)
            return condition()

        until(lambda: any(holds() for _ in range(2000)), "the copies get there")

    def await_whole(self, *copies):
        self.wait(lambda: self.report.whole == self.shard.version and set(self.shard.copies) >= set(copies))

    def _hand_over(self, write):
        self.slots.fill(write.site, write.number, write.time, msgpack.encode(write))
        self.slots.hand_over(write.site)

    def write(self, count=3, entries=1):
        for _ in range(count):
            self.time += 1
            for site, ledger in self.ledgers.items():
                new = [Epoch(Random(self.time + n).getrandbits(40)) for n in range(entries)]
                (number, after), frames = self.slots.last(site), [Frame(1 - site, 0, len(ledger), new)]
                self._hand_over(NumberedWrite(site, number + 1, self.time, msgpack.encode(frames), after))
                ledger += new
            self.wait(lambda: all(map(self.slots.durable, SITES)))

    def roll_back(self, site, time, ledger):
        self.time += 1
        with write_log.lock(self.folder.disks):
            write_log.roll_back(
                self.folder.disk(site), site, self.slots.last_time(site), time, self.time, True
            )
        with closing(Store(self.folder.disk(site))) as store:
            self._hand_over(store.last_write(site))
        self.wait(lambda: self.slots.durable(site))
        self.ledgers[site] = list(ledger)

    def assert_heir_has_all(self, rank):
        self.start_on(rank)
        assert not self.found.lost
        for site, ledger in self.ledgers.items():
            with closing(Store(self.folder.disk(site))) as store:
                store.check()
                assert fold(store.frames()).get(1 - site, [[]])[0] == ledger

    def held(self, rank, pattern):
        return sorted(self.homes[rank].glob(f"held/{pattern}"))


@pytest.fixture
def cluster(tmp_path, monkeypatch, request):
    monkeypatch.setattr(keeper, "lap_size", lambda sites: LAP)
    monkeypatch.setattr(keeper, "_LEAST_FILL", 0.1)
    # Only the test makes a machine silent. A stalled one, or a slow disk, must not count as that.
    monkeypatch.setattr(owner, "_PATIENCE", HANG_TIMEOUT)
    monkeypatch.setattr(owner, "_MOST_PATIENCE", HANG_TIMEOUT)
    monkeypatch.setattr(sources, "CALL_S", HANG_TIMEOUT)
    monkeypatch.setattr(holder, "_LOOKS", 20 * holder._LOOKS)
    monkeypatch.setattr(store_module, "PACK_SIZE", 4096)
    for kind, name in (keeper.Keeper, "_step"), (Holder, "_read"), (Holder, "_tips"):
        monkeypatch.setattr(kind, name, WORK.counted(getattr(kind, name)))
    cluster = CopiedShard(tmp_path, getattr(request, "param", 5))
    yield cluster
    cluster.stop(*cluster.holders)
    cluster.kill_owner()
    for listener in cluster.listeners:
        # Or its thread stays in `accept`, which a signal restarts on whatever has that descriptor by then.
        listener.shutdown(socket.SHUT_RDWR)
        listener.close()


@pytest.mark.parametrize("lost", [(0, 1), (0, 2), (1, 2)])
def test_any_one_copy_has_all_that_was_confirmed(cluster, lost):
    cluster.write(40, entries=50)
    HighWaterMark(cluster.folder.path).write(777)
    cluster.wait(lambda: cluster.slots.copy_mark(777))
    cluster.kill_owner()
    cluster.lose(*lost)
    cluster.assert_heir_has_all(4)
    assert cluster.found.mark == 777 and not cluster.found.trusted


def test_a_write_waits_while_there_is_no_second_machine(cluster):
    cluster.stop(1, 2, 3, 4)
    cluster._hand_over(NumberedWrite(0, 1, 1, b"\x90", -1))
    cluster.wait(lambda: write_log.LogReader(cluster.folder.disks).read())
    assert not cluster.slots.durable(0) and not cluster.slots.copy_mark(5)
    cluster.restart(3)
    cluster.wait(lambda: cluster.slots.durable(0) and cluster.slots.copy_mark(5))
    assert cluster.shard.copies == (0, 3)


def test_writes_go_on_for_many_laps_during_a_fill_and_an_heir_splices_the_copies(cluster):
    cluster.write(40, entries=50)
    cluster.may_fetch.clear()
    cluster.stop(1)
    while len(cluster.held(3, "0.loose-*")) < 4:
        cluster.write()
    assert cluster.shard.former == (1,) and cluster.report.whole == -1
    cluster.lose(0, 2)
    cluster.may_fetch.set()
    with pytest.raises(Waits):
        cluster.start_on(4)
    cluster.restart(1)
    cluster.assert_heir_has_all(4)


def test_a_newcomer_ends_up_with_one_whole_file_and_the_former_holder_with_none(cluster):
    cluster.write(40, entries=50)
    cluster.wait(lambda: cluster.held(1, "*.db"))
    cluster.may_fetch.clear()
    cluster.stop(1)
    while not cluster.held(3, "0.loose-*"):
        cluster.write()
    cluster.restart(1)
    cluster.may_fetch.set()
    cluster.await_whole(3)
    while cluster.held(3, "*.loose-*") or cluster.held(1, "*.db"):
        cluster.write()
    cluster.lose(0, 2)
    cluster.assert_heir_has_all(4)


@pytest.mark.parametrize("restarted", [(), (1, 2)])
def test_an_heir_waits_for_a_slow_machine_only_if_no_other_vouches(cluster, restarted):
    cluster.write(40, entries=50)
    cluster.kill_owner()
    for rank in restarted:
        cluster.restart(rank)
    cluster.slow, cluster.asked_for_tips = [0], set()
    cluster.assert_heir_has_all(1)
    assert (0 in cluster.asked_for_tips) == bool(restarted) and not cluster.found.trusted


def test_one_restarted_holder_is_not_believed(cluster):
    cluster.write()
    cluster.lose(0, 2)
    cluster.restart(1)
    with pytest.raises(Waits, match="0, 2"):
        cluster.start_on(1)
    cluster.restart(0)
    with pytest.raises(Waits, match=r"\{2\}"):
        cluster.start_on(1)
    cluster.restart(2)
    cluster.assert_heir_has_all(1)
    assert cluster.found.trusted == {1}


def copy_the_changed(source, target):
    """As `rsync -a` does."""
    if not (os.path.exists(target) and filecmp.cmp(source, target)):
        shutil.copy2(source, target)


PUTTING_BACK = {
    "a new folder": lambda old, held: shutil.rmtree(held) or old.rename(held),
    "plain copies": partial(shutil.copytree, dirs_exist_ok=True, copy_function=shutil.copy),
    "the changed files": partial(shutil.copytree, dirs_exist_ok=True, copy_function=copy_the_changed),
    "no log": lambda old, held: [file.unlink() for file in held.glob("log-*")],
}


def set_back(cluster, ranks, how):
    cluster.write()
    cluster.await_whole()
    for rank in ranks:
        shutil.copytree(cluster.homes[rank] / "held", cluster.homes[rank] / "old")
    cluster.write()
    cluster.stop(0, 1, 2)
    for rank in ranks:
        PUTTING_BACK[how](cluster.homes[rank] / "old", cluster.homes[rank] / "held")


@pytest.mark.parametrize("how", PUTTING_BACK)
def test_an_heir_says_so_if_the_only_copy_was_put_back(cluster, how):
    set_back(cluster, [1], how)
    cluster.lose(0, 2)
    for rank in 0, 1, 1, 1, 2:  # a restart must not make it forget
        cluster.restart(rank)
        until(lambda rank=rank: cluster.holders[rank].keeper.loaded, "it has read its files")
    cluster.start_on(0)
    assert sorted(cluster.found.lost) == SITES


@pytest.mark.parametrize("cluster", [3], indirect=True)
def test_an_heir_says_so_if_the_only_copy_is_of_a_machine_that_died_earlier(cluster):
    cluster.write()
    cluster.await_whole(1, 2)
    known = cluster.feed.map()
    cluster.stop(2)
    cluster.write()
    cluster.lose(0, 1)
    cluster.feed.publish(known)  # the later maps are lost too
    for rank in 0, 1, 2:
        cluster.restart(rank)
    cluster.start_on(0)
    assert sorted(cluster.found.doubted) == SITES


def test_two_copies_that_were_put_back_do_not_stand_in_for_the_third(cluster):
    set_back(cluster, [1, 2], "a new folder")
    cluster.restart(1)
    cluster.restart(2)
    with pytest.raises(Waits, match="0"):
        cluster.start_on(1)
    cluster.restart(0)
    cluster.assert_heir_has_all(1)
    cluster.await_whole(2)
    cluster.lose(0, 1)
    for rank in 0, 1, 2:
        cluster.restart(rank)
    cluster.assert_heir_has_all(2)  # which counts again, since it has been sent a tip


class Killed(Exception):
    pass


@pytest.mark.parametrize("lost", ["*", "disks/[0-9l]*"], ids=["its folder", "its ledgers"])
@pytest.mark.parametrize("fetched", [0, 1])
def test_what_an_heir_has_begun_to_fetch_does_not_stand_in_for_a_copy(cluster, lost, fetched):
    def kill():
        if all(cluster.folder.disk(site).exists() for site in SITES):
            writes = OwnCopy(cluster.folder.path).last_writes(SITES, SITES) if fetched else ()
            if all(write.number for write in writes):
                raise Killed

    set_back(cluster, [1], "a new folder")
    for path in list(cluster.homes[0].glob(lost)):
        (shutil.rmtree if path.is_dir() else os.unlink)(path)
    for rank in 0, 1, 2:
        cluster.restart(rank)
    with pytest.raises(Killed):
        cluster.start_on(0, kill)
    cluster.stop(2)
    with pytest.raises(Waits, match="2"):
        cluster.start_on(0)
    cluster.restart(2)
    cluster.assert_heir_has_all(0)
    cluster.lose(1)
    cluster.restart(0)
    cluster.restart(2)
    cluster.assert_heir_has_all(0)  # whose own copy counts again


def test_an_heir_says_so_if_no_copy_is_left(cluster):
    cluster.write()
    cluster.lose(0, 1, 2)
    for rank in 0, 1, 2:
        cluster.restart(rank)
    cluster.start_on(0)
    assert sorted(cluster.found.lost) == SITES


def test_an_heir_says_so_if_a_restored_backup_was_lost_before_it_had_copies(cluster):
    cluster.lose(*range(5))
    cluster._decide(copies=(0,), former=(), version=0)
    for rank in range(5):
        cluster.restart(rank)
    cluster.start_on(1)
    assert sorted(cluster.found.lost) == SITES


def test_a_rollback_to_before_a_wipe_is_one_write(cluster):
    cluster.write(20, entries=50)
    time, ledger = cluster.time, list(cluster.ledgers[0])
    cluster.write(20)
    cluster.roll_back(0, -1, [])
    cluster.write(60)
    cluster.may_fetch.clear()
    cluster.roll_back(0, time, ledger)
    cluster.lose(0, 2)
    cluster.may_fetch.set()
    cluster.assert_heir_has_all(1)
    assert cluster.found.last[0].time == cluster.time


def test_an_appender_that_is_killed_goes_on_from_the_disk(cluster):
    cluster.write(30)
    cluster.lose(1)
    cluster.start_appender()
    cluster.await_whole(3)
    cluster.lose(0, 2)
    cluster.assert_heir_has_all(3)


def flip_a_byte_of_each_part(file):
    with closing(Store(file)) as store:
        parts = [part[-1] for part in store.packs_after(0, -1, 1 << 60).parts]
    content = bytearray(file.read_bytes())
    for part in parts:
        content[content.index(part[:40]) + 30] ^= 1
    file.write_bytes(content)
    assert parts


@pytest.mark.parametrize("cluster", [3], indirect=True)
@pytest.mark.parametrize("how", ["deleted", "damaged", "all deleted"])
@pytest.mark.parametrize("running", [True, False])
def test_a_holder_makes_its_files_again(cluster, how, running):
    cluster.write(60, entries=50)
    cluster.restart(1)  # which moves all
    cluster.write(1)
    cluster.await_whole(1)  # a holder that has lost its place meanwhile would just drop its files
    until(lambda: cluster.holders[1].keeper.holdings.is_whole(cluster.shard), "it has checked its files")
    if not running:
        cluster.stop(1)
    (file,) = cluster.held(1, "0.db")
    {"deleted": os.unlink, "damaged": flip_a_byte_of_each_part}.get(how, lambda f: shutil.rmtree(f.parent))(
        file
    )
    if not running:
        cluster.restart(1)
    until(
        lambda: (how != "damaged" or (cluster.homes[1] / "damaged").exists()) and file.exists(), "it notices"
    )
    cluster.write(1)
    cluster.await_whole(1)  # the owner may have struck it off the list while it was stopped
    until(lambda: cluster.holders[1].keeper.holdings.is_whole(cluster.shard), "it is filled")
    cluster.lose(0, 2)
    cluster.restart(2)
    cluster.assert_heir_has_all(2)


def test_an_heir_passes_over_a_copy_that_has_rotted(cluster, monkeypatch):
    cluster.write(60, entries=50)
    cluster.wait(lambda: len(cluster.holders[1].keeper.unmoved(0)) < 20)
    cluster.lose(0)
    halt(cluster.holders[1].keeper)
    monkeypatch.setattr(owner, "_PATIENCE", 1.0)  # the heir has to find that holder silent
    flip_a_byte_of_each_part(*cluster.held(1, "0.db"))
    cluster.assert_heir_has_all(4)


def test_an_heir_whose_own_copy_cannot_be_opened_fetches_another(cluster):
    cluster.write(60, entries=50)
    cluster.wait(lambda: cluster.held(1, "0.db"))
    cluster.lose(0)
    halt(cluster.holders[1].keeper)
    cluster.held(1, "0.db")[0].write_bytes(b"damaged" * 1000)
    cluster.assert_heir_has_all(1)


def fail_reads_of(file, monkeypatch):
    """Of those blocks, so a new file of that name can be read."""
    os.link(file, bad := file.parent.with_name("bad blocks"))

    def failing(usual, error):
        def call(path, *arguments, **options):
            with suppress(FileNotFoundError, TypeError):
                if os.path.samefile(path, bad):
                    raise error()
            return usual(path, *arguments, **options)

        return call

    def of_sqlite():
        error = sqlite3.OperationalError("disk I/O error")
        error.sqlite_errorcode = sqlite3.SQLITE_IOERR_READ
        return error

    monkeypatch.setattr(store_module, "connect", failing(store_module.connect, of_sqlite))
    monkeypatch.setattr(Path, "open", failing(Path.open, partial(OSError, errno.EIO, "Input/output error")))


@pytest.mark.parametrize("cluster", [3], indirect=True)
@pytest.mark.parametrize("heir", [1, 2], ids=["the heir's", "the last holder's"])
def test_two_machines_go_on_though_one_cannot_read_its_copy(cluster, monkeypatch, heir):
    cluster.write(60, entries=50)
    cluster.wait(lambda: len(cluster.holders[1].keeper.unmoved(0)) < 60)
    cluster.lose(0)
    cluster.stop(1)
    fail_reads_of(*cluster.held(1, "0.db"), monkeypatch)
    cluster.restart(1)
    cluster.assert_heir_has_all(heir)
    cluster.await_whole()
    cluster.write(30)


def test_an_owner_reports_that_its_own_log_hangs(cluster, monkeypatch):
    def append(lap, writes):
        while os.getpid() != tester and hanging.exists():
            sleep(0.01)
        usual(lap, writes)

    hanging, usual, tester = cluster.homes[0] / "hanging", write_log.LapWriter.append, os.getpid()
    monkeypatch.setattr(write_log.LapWriter, "append", append)
    cluster.start_appender()
    cluster.write(1)
    hanging.touch()
    cluster._hand_over(NumberedWrite(0, 2, 2, b"\x90", 1))
    cluster.wait(lambda: cluster.report.hangs)
    hanging.unlink()
    cluster.wait(lambda: cluster.slots.durable(0) and not cluster.report.hangs)


def test_a_holder_reports_that_its_log_hangs(cluster):
    with (its := cluster.holders[1].keeper).lock:
        until(its.hangs, "it says so")
    until(lambda: not its.hangs(), "that is over")


@pytest.mark.parametrize("moved", [None, -1], ids=["all are in the file", "the last is only in the log"])
def test_a_file_in_which_a_reader_meets_rot_is_to_be_mended(cluster, moved):
    cluster.write(60, entries=50)
    cluster.kill_owner()
    logged = write_log.LogReader(cluster.folder.disks).read_site(0)
    write_log.move(disk := cluster.folder.disk(0), logged[:moved])
    lookout, slots = Lookout(cluster.folder, cluster.slots), cluster.slots
    flip_a_byte_of_each_part(disk)
    os.utime(disk, (1, 1))
    with closing(Store(disk)):  # as its site has it
        slots.set_inode(0, inode_of(disk))
        lookout.note_own_change(0)
        OwnCopy(cluster.folder.path).read(GetWrites(0, slots.last(0), 0, 1 << 20, packed=True))
        lookout.look(0)
    assert slots.doubts().keys() == {0}


def test_a_lost_owner_keeps_its_files_until_the_new_copies_are_whole(cluster):
    cluster.write(30)
    cluster.stop(0)
    cluster.start_on(1)
    cluster.restart(0)
    cluster.await_whole()
    cluster.wait(lambda: not any(cluster.homes[0].glob("disks/*")) and not cluster.held(1, "*.db"))
    assert not any((home / "damaged").exists() for home in cluster.homes)
    cluster.lose(1, 2)
    cluster.assert_heir_has_all(0)


@pytest.mark.parametrize("rank", [0, 1], ids=["the owner's", "a holder's"])
def test_a_copy_that_turns_up_after_all_were_given_up_is_not_deleted(cluster, rank):
    cluster.write(40)
    home = cluster.homes[rank]
    cluster.wait(lambda: any(home.glob("*/0.db")))
    cluster.stop(0, 1, 2)
    shutil.copytree(home, kept := home.with_name("kept"))
    cluster.lose(0, 1, 2)
    for each in 0, 1, 2:
        cluster.restart(each)
    cluster.start_on(3)
    cluster.lose(0, 1)
    cluster.await_whole(2, 4)
    kept.rename(home)
    cluster.restart(rank)
    cluster.wait(lambda: not any(home.glob("*/0.db")))
    assert any(home.glob("damaged/*/0.db"))


@pytest.mark.parametrize("rank", [0, 1], ids=["the owner's", "a holder's"])
def test_a_needless_copy_stays_while_the_machines_that_have_its_writes_are_silent(cluster, monkeypatch, rank):
    def ask(hosts, other, request, kind, usual=Hosts.ask):
        if cut.is_set() and isinstance(request, GetWrites):
            hosts.silent.add(other)
            unanswered.append(hosts)
        return usual(hosts, other, request, kind)

    cut, unanswered, home = Event(), [], cluster.homes[rank]
    monkeypatch.setattr(Hosts, "ask", ask)
    cluster.write(40)
    cluster.wait(lambda: any(home.glob("*/0.db")))
    cluster.stop(0, 1)
    cluster.start_on(3)
    cluster.await_whole(2, 4)
    cut.set()
    cluster.restart(rank)
    cluster.wait(lambda: len(set(unanswered)) > 6 or (home / "damaged").exists())
    assert any(home.glob("*/0.db")) and not (home / "damaged").exists()
    cut.clear()
    cluster.wait(lambda: not any(home.glob("*/0.db")))
    assert not (home / "damaged").exists()


def test_no_write_waits_for_a_machine_on_trial_that_reads_nothing(cluster, monkeypatch):
    def follow(holder, line, usual=Holder._follow):
        return (
            stalled.append(os.dup(line.connection.socket.fileno()))
            if holder._rank == 3
            else usual(holder, line)
        )

    def keep_alive(connection, usual=rpc.keep_alive):
        usual(connection)
        for option in socket.SO_SNDBUF, socket.SO_RCVBUF:
            connection.setsockopt(socket.SOL_SOCKET, option, 1 << 14)

    stalled = []
    monkeypatch.setattr(Holder, "_follow", follow)
    monkeypatch.setattr(rpc, "keep_alive", keep_alive)
    for name in "_PATIENCE", "_MOST_PATIENCE":
        monkeypatch.setattr(owner, name, 10 * HANG_TIMEOUT)
    cluster.start_appender()
    cluster.await_whole(1, 2)
    cluster.feed.publish(replace(cluster.feed.map(), zones=dict(enumerate("AABCA"))))
    cluster.wait(lambda: stalled)
    cluster.wait(lambda: cluster.write(1, entries=100) or stalled[1:])
    assert cluster.shard.copies == (0, 1, 2)
    for descriptor in stalled:
        os.close(descriptor)
