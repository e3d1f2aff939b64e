"""Mirrors of a machine's disks in other machines' mirror servers. This machine has rank 0."""

import socket
from contextlib import closing
from threading import Event, Thread
from time import sleep

import pytest
from cluster.rig import until
from msgspec import msgpack

from swapchain.cluster.host.write_log_service import WriteLogService
from swapchain.cluster.mirror.client import MirrorClient
from swapchain.cluster.mirror.copies import Copies
from swapchain.cluster.mirror.restore import Mirrors, last_times
from swapchain.cluster.mirror.server import Append, Attach, MirrorServer, Position
from swapchain.cluster.mirror.state import MirrorState
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.node.mirrored_disk import MirroredDisk
from swapchain.cluster.writes.appender import Appender
from swapchain.cluster.writes.slots import Slots
from swapchain.formats.entries import Epoch, Frame
from swapchain.formats.folder import RunFolder
from swapchain.protocol.interfaces import NEVER
from swapchain.scenario.load import load_scenario
from swapchain.storage import write_log
from swapchain.storage.store import Store

KEY = bytes(32)
A, B, DISTANT = 3, 4, 9
DISK, LAP = 2, 1 << 16


class Server(MirrorServer):
    """It can be held, as a paused machine is."""

    def __init__(self, path):
        self.running = Event()
        self.running.set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = self.listener.getsockname()
        super().__init__(path, self.listener, KEY, Copies(path.parent, 4, ()))

    def _append(self, connection, appends):
        self.running.wait()
        return super()._append(connection, appends)


class Machine:
    def __init__(self, path, stall_timeout=1e9):
        self.path = path
        self.folder = RunFolder.create(path / "run", load_scenario("demo"), "run")
        self.servers = {rank: Server(path / f"mirror{rank}") for rank in (1, 2, 3)}
        self.slots, self.state = Slots([A, B]), MirrorState(2, 4)
        self.state.set_present([1, 2, 3])
        self.majority, self.stopped = Event(), False
        self.majority.set()
        Thread(target=self.record_mirrors, daemon=True).start()
        last_times({site: self.folder.disk(site) for site in (A, B)})
        write_log.create(self.folder.disks, LAP)
        self.mirror = MirrorClient(
            self.folder, self.slots.of, self.state, 0, self.mirror_servers(1, 2, 3), KEY, stall_timeout
        )
        self.appender = Appender(self.folder.disks, self.slots, LAP, self.mirror.offer)
        self.disks = {site: self.boot(site) for site in (A, B)}

    def record_mirrors(self):
        while not self.stopped:
            ticket = self.state.wanted()[0]
            if self.majority.is_set():
                self.state.grant(ticket)
            sleep(0.005)

    def boot(self, site):
        return MirroredDisk(self.folder.disk(site), site, self.slots, self.state, DISK)

    def mirror_servers(self, *ranks):
        return {rank: self.servers[rank].address for rank in ranks}

    def write(self, site, time, peer):
        self.disks[site].write(time, msgpack.encode([Frame(peer, 0, 0, [Epoch(time)])]))
        assert self.appender.step()
        return self.disks[site]

    def settle(self):
        until(lambda: self.state.has(0, NEVER - 1) and self.state.has(1, NEVER - 1), "all is mirrored")

    def mirrors(self, *ranks, disk=None):
        disk = disk or self.path / f"restored{len(list(self.path.glob('restored*')))}"
        return Mirrors(1000, {A: disk}, self.mirror_servers(*ranks), KEY), disk

    def restored(self, *ranks, disk=None):
        mirrors, disk = self.mirrors(*ranks, disk=disk)
        mirrors.restore()
        with closing(Store(disk)) as store:
            return [frame.entries[0].boot for frame in store.frames()]

    def stop(self):
        self.stopped = True
        self.state.set_present([])
        for server in self.servers.values():
            server.running.set()
            server.listener.close()


@pytest.fixture
def machine(tmp_path):
    machine = Machine(tmp_path)
    yield machine
    machine.stop()


def test_a_mirror_that_is_slow_to_go_through_its_file_is_waited_for(tmp_path, monkeypatch):
    def slowly(self, site, most, position=Server._position):
        sleep(0.6)  # for each of two sites, as with a file of some gigabytes
        return position(self, site, most)

    monkeypatch.setattr(Server, "_position", slowly)
    made = []
    Thread(target=lambda: made.append(Machine(tmp_path)), daemon=True).start()
    (machine,) = until(lambda: made, "the sites have a mirror")
    machine.write(A, 10, B)
    machine.settle()
    assert machine.restored(1, 2, 3) == [10]
    machine.stop()


def hold(machine, *ranks):
    machine.settle()
    for rank in ranks:
        machine.servers[rank].running.clear()


def test_only_the_second_site_to_store_an_entry_waits_for_the_mirror(machine):
    hold(machine, 1, 2, 3)
    assert machine.write(A, 10, B).done()
    assert machine.write(B, 11, A).done()  # A's write was not over when this one began
    assert machine.write(B, 13, DISTANT).done()
    copy = machine.write(B, 15, A)
    assert not copy.done()
    for server in machine.servers.values():
        server.running.set()
    copy.wait()
    assert copy.done() and machine.restored(1, 2, 3) == [10]


def test_a_write_that_was_waited_for_stays_done_when_a_peer_that_is_behind_writes(machine):
    copy = machine.write(B, 15, A)
    copy.wait()
    hold(machine, 1, 2, 3)
    machine.write(A, 10, B)
    assert copy.done()


def test_a_site_does_not_start_again_before_its_writes_are_mirrored(machine):
    hold(machine, 1, 2, 3)
    machine.write(A, 10, B)
    booting = Thread(target=machine.boot, args=(A,))
    booting.start()
    booting.join(0.3)
    assert booting.is_alive()
    machine.servers[2].running.set()
    booting.join()
    assert machine.restored(2) == [10]


def test_time_goes_on_without_a_mirror_that_is_late_but_the_write_does_not_count(tmp_path):
    machine = Machine(tmp_path, stall_timeout=0.2)
    hold(machine, 1, 2, 3)
    machine.write(A, 10, B)
    copy = machine.write(B, 12, A)
    copy.wait()
    assert not copy.done()
    machine.stop()


def test_the_next_machine_gets_the_whole_disk_when_a_mirror_fails(machine):
    machine.write(A, 1, B)
    hold(machine, 1, 3)
    machine.write(A, 5, B)
    machine.settle()
    assert machine.restored(2) == [1, 5]


def test_a_mirror_follows_a_disk_that_was_rolled_back(machine):
    service = WriteLogService(machine.folder, machine.slots, machine.state, None)
    for kept, times, expected in ((0, (1, 2, 3), [1, 2, 3]), (1, (5, 6), [1, 5, 6]), (3, (9,), [1, 2, 3, 9])):
        service.roll_back(A, kept, times[0] - 1)
        machine.disks[A] = machine.boot(A)
        for time in times:
            machine.write(A, time, B)
        machine.settle()
        assert machine.restored(1, 2, 3) == expected


def test_a_disk_that_is_newer_than_its_mirrors_is_left_alone(machine):
    machine.write(A, 1, B)
    machine.settle()
    with closing(Store(machine.path / "newer")) as store:
        store.append(2, [Frame(B, 0, 0, [Epoch(2)])])
    assert machine.restored(1, 2, 3, disk=machine.path / "newer") == [2]


def test_a_delayed_write_from_an_earlier_connection_undoes_nothing(tmp_path):
    address, positions = Server(tmp_path / "mirror").address, dict[int, Position]
    with (
        closing(RpcConnection.call(address, KEY, 60)) as old,
        closing(RpcConnection.call(address, KEY, 60)) as new,
    ):
        old.ask(Attach(0, {A: 2}), positions)
        new.ask(Attach(0, {A: 2}), positions)
        new.ask(Append([(A, 1, 1, b"\x90"), (A, 2, 2, b"\x90")]), int)
        with pytest.raises(OSError):
            old.ask(Append([(A, 1, 1, b"\x90")]), int)
        assert new.ask(Attach(0, {A: 2}), positions) == {A: (2, 2)}


def test_a_new_mirror_counts_only_once_a_majority_has_recorded_it(machine):
    hold(machine, 1, 3)
    machine.majority.clear()
    machine.write(A, 10, B)
    copy = machine.write(B, 15, A)
    until(lambda: machine.state.wanted()[1] == 2, "the next machine has a complete mirror")
    sleep(0.3)
    assert not copy.done()
    machine.majority.set()
    copy.wait()
    assert copy.done() and machine.restored(2) == [10]
