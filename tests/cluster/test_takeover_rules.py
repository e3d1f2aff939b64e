"""The rules of a takeover, each by itself and in this process."""

from collections import Counter
from contextlib import closing, suppress
from types import SimpleNamespace

import pytest
from cluster.test_mirror import DISTANT, A, hold, machine  # noqa: F401
from msgspec import json, msgpack

from swapchain.client_protocol.address import FORWARDED, Address, address_file, find_addresses
from swapchain.cluster.clock.right_to_serve import RightToServe, uptime
from swapchain.cluster.config import Handover, HostConfig, Machine, RunOptions
from swapchain.cluster.control.api import AcceptTakeover, PromiseBallot, Records
from swapchain.cluster.control.heartbeat import HostState, Membership
from swapchain.cluster.control.reservations import Reservation
from swapchain.cluster.control.takeovers import Takeover, Takeovers, Votes
from swapchain.cluster.host.grants import Grants
from swapchain.cluster.host.join import Joining
from swapchain.cluster.host.majority import Majority
from swapchain.cluster.host.restoring import Restorer
from swapchain.cluster.host.set_aside import set_aside
from swapchain.cluster.host.takeover import TakeoverService
from swapchain.cluster.mirror.state import MirrorState
from swapchain.cluster.node.mirrored_disk import FullyMirroredDisk
from swapchain.cluster.placement.heirs import inherit
from swapchain.files.durable import boot_id
from swapchain.formats.entries import Epoch, Frame
from swapchain.formats.folder import RunFolder
from swapchain.planning.network import Network
from swapchain.scenario.load import load_scenario
from swapchain.storage.database import connect
from swapchain.storage.soundness import with_sum
from swapchain.storage.store import Store

SECOND = 10**9
OF_2, OF_1 = Takeover((2,), (2,), 5), Takeover((1,), (1,), 7)


def test_a_vote_outlives_the_host_and_a_promise_is_kept(tmp_path):
    assert Takeovers(tmp_path).promise((2, 0)) == Votes((2, 0))
    assert Takeovers(tmp_path).promise((2, 0)) is None
    assert not Takeovers(tmp_path).accept((1, 1), OF_1)
    assert Takeovers(tmp_path).accept((2, 0), OF_2)
    assert Takeovers(tmp_path).promise((2, 1)) == Votes((2, 1), (2, 0), OF_2)


def test_a_host_that_joins_takes_in_the_highest_promise_and_the_latest_acceptance(tmp_path):
    Takeovers(tmp_path).cover([Votes((3, 1), (1, 1), OF_1), Votes((2, 0), (2, 0), OF_2)])
    assert Takeovers(tmp_path).votes == Votes((3, 1), (2, 0), OF_2)


def test_a_late_vote_does_not_count_for_the_next_takeover(tmp_path):
    takeovers = Takeovers(tmp_path)
    takeovers.take_up((OF_2,))
    assert not takeovers.accept((1, 0), OF_2)
    assert (Takeovers(tmp_path).past, Takeovers(tmp_path).votes) == ((OF_2,), Votes())


def test_only_the_lost_nodes_move_and_a_spare_gets_them_first():
    network = Network(load_scenario("demo"))
    placement = [node % 4 for node in range(20)]
    first = inherit(network, placement, OF_2, [1.0] * 4)
    assert sorted(Counter(first).values()) == [6, 7, 7] and 2 not in first
    assert all(new == old for new, old in zip(first, placement, strict=True) if old != 2)
    assert inherit(network, first, OF_1, [1.0] * 4) == [2 if rank == 1 else rank for rank in first]


class Host:
    """One of three machines, each of which has had the site of its rank. Its heartbeats are passed on by hand."""

    def __init__(self, path, rank, past=(), handover=None, count=3):
        (path := path / str(rank)).mkdir(exist_ok=True)
        machines = tuple(Machine("127.0.0.1", 1 + r) for r in range(count))
        options = RunOptions(stay_up=True, take_over_after=4)
        config = HostConfig(str(path), load_scenario("demo"), options, bytes(32), machines, rank)
        config.handover, time = handover, SimpleNamespace(origin=0)
        Takeovers(path).take_up(past)
        hosts = [(m.address, m.port) for m in machines]
        self.members = Membership(rank, hosts, config.key, {}, time, None, past)
        self.members._port, self.sent = self, []
        self.majority = Majority(path, rank, self.members, MirrorState(1, count), takeovers=True)
        context = SimpleNamespace(
            config=config, hosts=hosts, takes_over=True, takeovers=Takeovers(path), sites=[0, 1, 2],
            placement=[0, 1, 2], folder=SimpleNamespace(run_id=lambda: "", header=lambda: SimpleNamespace(run_id="")),
        )  # fmt: skip
        self.restorer = Restorer(context, self.members, self.majority.stored, None)
        self.joining = Joining(context, self.members, self.majority, time, self.restorer)
        self.service = TakeoverService(context, None, self.members, self.majority.stored, None, None, 0.0)

    def sendto(self, datagram, address):
        self.sent.append(datagram)


def talk(one, other, wall):
    for sender, receiver in [(one, other), (other, one)] * 3:
        wall.now += 1
        sender.members.send_to(receiver.members._rank)
        while sender.sent:
            receiver.members._take(sender.sent.pop(0))


@pytest.fixture(autouse=True)
def wall(monkeypatch):
    """It stands still, so no heartbeat grows stale."""
    wall = SimpleNamespace(now=uptime())
    for module in ("control.heartbeat", "clock.right_to_serve", "host.takeover"):
        monkeypatch.setattr(f"swapchain.cluster.{module}.uptime", lambda: wall.now)
    return wall


def test_a_host_that_has_taken_over_is_deaf_to_the_lost_machine_and_tells_it_why(tmp_path, wall):
    heir, lost = Host(tmp_path, 0, (OF_2,)), Host(tmp_path, 2)
    talk(lost, heir, wall)
    assert heir.members.peers[2].heartbeat is None and lost.members.peers[0].heartbeat is None
    assert lost.members.superseded.is_set() and lost.members.takeovers == (OF_2,)


def test_a_host_that_may_have_forgotten_a_takeover_records_nothing_and_gives_no_lease(tmp_path, wall):
    unsure, lost = Host(tmp_path, 0), Host(tmp_path, 2)
    asked = lost.members.state.reservation = Reservation(limit=9)
    talk(lost, unsure, wall)
    unsure.majority._record_others()
    assert unsure.majority.stored.by_rank[2] != asked and lost.service.leased_until() < wall.now
    unsure.members.state.sure = True
    talk(lost, unsure, wall)
    unsure.majority._record_others()
    assert unsure.majority.stored.by_rank[2] == asked
    assert wall.now < lost.service.leased_until() < unsure.members.peers[2].leased + 4 * SECOND


@pytest.mark.parametrize(("count", "needed"), [(3, 1), (4, 1), (5, 2), (6, 2)])
def test_a_lease_lasts_while_the_machines_that_give_none_are_no_majority(tmp_path, wall, count, needed):
    host = Host(tmp_path, 0, count=count)
    for rank in range(1, needed + 1):
        assert host.service.leased_until() < wall.now
        host.members.peers[rank].lease = wall.now
    assert host.service.leased_until() > wall.now


def test_a_site_answers_nothing_once_the_lease_has_run_out(tmp_path, wall):
    right, until = RightToServe(0, [0], 3), wall.now + 1
    grants = Grants(0, right, Host(tmp_path, 0).members, lambda rank: 0.0, lambda: until, {1, 2})
    grants.look(wall.now)
    assert right.allows(0, [])
    wall.now += 1
    assert not right.allows(0, [])


@pytest.mark.parametrize(
    ("change", "due"),
    [({}, True), ({"silent": []}, False), ({"vouches": []}, False), ({"mirrored": False}, False),
     ({"closing": True}, False)],
)  # fmt: skip
def test_a_takeover_is_proposed_only_if_all_miss_the_machine_and_its_mirror_is_whole(tmp_path, change, due):
    host, usual = Host(tmp_path, 0), {"phase": "running", "mirrored": True, "silent": [2]}
    states = {0: HostState(**usual), 1: HostState(**usual | {"vouches": [2]} | change)}
    host.members.present = lambda: states
    host.majority.stored.store({2: Reservation(mirror=1)})
    assert host.service._due() == (Takeover((2,), (2,), 0) if due else None)


def test_a_proposer_carries_on_what_another_may_have_decided(tmp_path, monkeypatch):
    host, other = Host(tmp_path, 0), Host(tmp_path, 1)
    host.members.state.phase = other.members.state.phase = "running"
    host.members.send_to = lambda rank: None
    host.members.present = lambda: {0: host.members.state, 1: other.members.state}
    monkeypatch.setattr("swapchain.cluster.host.takeover.ask", lambda *call: other.service.vote(call[2]))
    other.service._context.takeovers.accept((0, 2), OF_2)
    host.service._propose(OF_1)
    assert host.members.takeovers == (OF_2,)


def test_an_heir_starts_after_all_that_the_lost_machine_had_reserved(tmp_path):
    heir = Host(tmp_path, 0, (OF_2,))
    heir.majority.stored.store({0: Reservation(limit=10), 2: Reservation(limit=70)})
    assert heir.joining.first_unused() == 70


def test_a_bare_majority_is_enough_only_if_none_of_it_may_have_an_old_folder(tmp_path):
    handed_over = Host(tmp_path, 0, (OF_2,), Handover(True, [])).joining
    assert handed_over._know_all([1], [1]) and not handed_over._know_all([1], [])
    assert not Host(tmp_path, 0, (OF_2,)).joining._know_all([1], [1])


@pytest.mark.parametrize(
    ("heard", "awaited"),
    [({1: [2]}, []), ({3: [2]}, [1]), ({2: [], 3: []}, [1]), ({1: []}, [2]), ({1: [], 2: []}, [])],
)
def test_an_heir_needs_the_holder_and_the_lost_machine_too_if_the_holder_has_restarted(
    tmp_path, heard, awaited
):
    heir = Host(tmp_path, 0, (OF_2,), count=4)
    heir.majority.stored.store({2: Reservation(mirror=1)})
    tables = {rank: Records(True, [], Votes(), vouches) for rank, vouches in heard.items()}
    assert heir.restorer._awaited_for(2, tables) == awaited


@pytest.mark.parametrize(("sure", "in_doubt", "awaited", "whole"), [
    (True, [], [], True), (True, [2], [], False), (False, [], [1], False),
])  # fmt: skip
def test_beside_an_empty_folder_a_holder_counts_only_once_it_knows_whether_it_is_old(
    tmp_path, sure, in_doubt, awaited, whole
):
    heir = Host(tmp_path, 0, (OF_2,))
    heir.majority.stored.store({2: Reservation(mirror=1)})
    tables = {1: Records(sure, [], Votes(), [], in_doubt), 2: Records(True, [], Votes(), [], [2])}
    assert (heir.restorer._awaited_for(2, tables), heir.restorer._has_whole_copy(2, tables)) == (
        awaited,
        whole,
    )


def test_where_a_site_may_be_taken_over_every_write_waits_for_the_mirror(machine):  # noqa: F811
    disk = machine.disks[A] = FullyMirroredDisk(machine.folder.disk(A), A, machine.slots, machine.state)
    hold(machine, 1, 2, 3)
    assert not machine.write(A, 10, DISTANT).done()
    for server in machine.servers.values():
        server.running.set()
    disk.wait()
    assert disk.done() and machine.restored(1, 2, 3) == [10]


def test_a_machine_that_comes_back_keeps_its_disks_as_mirrors_and_its_traces_aside(tmp_path):
    folder = RunFolder.create(tmp_path / "run", load_scenario("demo"), "run")
    folder.trace(A).write_bytes(b"trace")
    with closing(Store(folder.disk(A))) as store:
        store.append(10, frames := [Frame(DISTANT, 0, 0, [Epoch(10)])])
    Takeovers(folder.path).take_up((OF_2,))
    set_aside(folder, 1, 3)
    assert folder.disk(A).exists()
    set_aside(folder, 2, 3)
    assert not folder.disk(A).exists() and (folder.path / f"taken-over/1/traces/{A}.trace").exists()
    with closing(connect(folder.path / "mirrors.db")) as db:
        stored = with_sum(A + 1 + 10, msgpack.encode(frames))
        assert db.execute("SELECT * FROM writes").fetchall() == [(A, 0, 10, stored)]


def test_a_client_tries_its_own_host_first_and_no_port_of_another_machine(tmp_path):
    places = {"host-0": boot_id(), "host-1": "", f"host-1/{FORWARDED}": "", "host-2": "another machine's"}
    for port, (place, boot) in enumerate(places.items()):
        (file := address_file(tmp_path / place, "west")).parent.mkdir(parents=True)
        file.write_bytes(json.encode(Address("127.0.0.1", port, "token", "proof", boot)))
        (tmp_path / place.split("/")[0] / FORWARDED).mkdir(exist_ok=True)
    assert [address.port for address in find_addresses(tmp_path / "host-1", "west")] == [1, 2, 0]


def test_word_of_a_decision_counts_only_while_it_is_fresh(tmp_path, wall):
    decider, other = Host(tmp_path, 0), Host(tmp_path, 1)
    talk(other, decider, wall)
    decider.members.hear_of((OF_2,))
    wall.now += 3 * SECOND
    other.members._take(decider.sent[0])
    assert other.members.takeovers == ()
    talk(other, decider, wall)
    assert other.members.takeovers == (OF_2,)


@pytest.mark.parametrize("why", ["it knows of a decision", "its last host's word may be under way"])
def test_a_host_promises_nothing_if_a_decision_may_have_come_from_its_machine(tmp_path, monkeypatch, why):
    host = Host(tmp_path, 0)
    host.members.state.phase = "running"
    assert host.service.vote(PromiseBallot((1, 1)))
    if why == "it knows of a decision":
        host.members.send_to = lambda rank: None
        host.members.hear_of((OF_2,))
    else:
        monkeypatch.setattr("swapchain.cluster.control.heartbeat.monotonic", lambda: 3.0)
    with suppress(ConnectionRefusedError):
        assert not host.service.vote(PromiseBallot((2, 1)))


def test_a_proposer_that_has_promised_a_later_ballot_announces_no_decision(tmp_path, monkeypatch):
    host, other = Host(tmp_path, 0), Host(tmp_path, 1)
    host.members.state.phase = other.members.state.phase = "running"
    host.members.present = lambda: {0: host.members.state, 1: other.members.state}

    def ask(address, key, request, *_):
        if isinstance(request, AcceptTakeover):
            host.service.vote(PromiseBallot((9, 1)))
        return other.service.vote(request)

    monkeypatch.setattr("swapchain.cluster.host.takeover.ask", ask)
    host.service._propose(OF_2)
    assert host.members.takeovers == ()
