"""Heartbeats, reservations and grants, between hosts that run in this process."""

import socket
from threading import Thread
from time import sleep
from types import SimpleNamespace

import pytest
from cluster.rig import until

from swapchain.cluster.clock.right_to_serve import RightToServe, uptime
from swapchain.cluster.control.heartbeat import FRESH, HostState, Membership
from swapchain.cluster.control.reservations import Reservation, Reservations
from swapchain.cluster.host.grants import Grants
from swapchain.cluster.host.majority import Majority
from swapchain.cluster.mirror.state import MirrorState

KEY, SECOND = bytes(32), 10**9


class Port(socket.socket):
    """It keeps what it has sent, and can be cut off."""

    def __init__(self):
        super().__init__(type=socket.SOCK_DGRAM)
        self.bind(("127.0.0.1", 0))
        self.sent, self.cut = [], False

    def sendto(self, datagram, address):
        if not self.cut:
            self.sent.append(datagram)
            super().sendto(datagram, address)


@pytest.fixture
def hosts(tmp_path):
    made = []

    def make(count):
        ports = [Port() for _ in range(count)]
        for rank, port in enumerate(ports):
            members = Membership(rank, [p.getsockname() for p in ports], KEY, {}, SimpleNamespace(origin=0))
            (folder := tmp_path / str(rank)).mkdir()
            mirror = MirrorState(1, count)
            majority = Majority(folder, rank, members, mirror)
            made.append(
                SimpleNamespace(port=port, members=members, majority=majority, mirror=mirror, folder=folder)
            )
            members.start(port)
            majority.start()
        return made

    yield make
    for host in made:
        host.members.peers = {}


def test_a_replayed_heartbeat_makes_no_machine_absent(hosts):
    a, b = hosts(2)
    until(lambda: 0 in b.members.present(), "they hear each other")
    recorded, replaying = list(a.port.sent), True
    a.members.state.closing = True
    sleep(0.05)
    b.members.send_now()  # so that its heartbeats do not follow right after the other's

    def replay():
        with socket.socket(type=socket.SOCK_DGRAM) as stranger:
            while replaying:
                for datagram in recorded:
                    stranger.sendto(datagram, b.port.getsockname())
                sleep(0.001)

    until(lambda: b.members.peers[0].heartbeat.state.closing, "the news has come")
    (thread := Thread(target=replay)).start()
    try:
        sleep(2.5 * FRESH / SECOND)
        until(lambda: 1 in a.members.present() and 0 in b.members.present(), "they still hear each other")
        assert b.members.peers[0].heartbeat.state.closing
    finally:
        replaying = False
        thread.join()


def test_a_heartbeat_that_is_overtaken_changes_nothing(hosts):
    a, b = hosts(2)
    until(lambda: 0 in b.members.present() and 1 in a.members.present(), "they hear each other")
    a.members.send_to(1)
    earlier, a.members.state.closing = a.port.sent[-1], True
    a.members.send_to(1)
    until(lambda: b.members.peers[0].heartbeat.state.closing, "the news has come")
    assert b.members._take(earlier) and b.members.peers[0].heartbeat.state.closing


def test_a_limit_and_a_mirror_may_be_used_once_a_majority_has_them_on_disk(hosts):
    first, *others = hosts(5)
    for host in others[1:]:
        host.port.cut = True
    assert first.majority.reserve(100) == 0
    first.majority.begin(7)
    ticket = first.mirror.want(3)
    until(lambda: first.majority.awaited() == [2, 3, 4], "one other has it")
    sleep(0.3)
    assert first.majority.reserve(100) == 0 and not first.mirror.granted(ticket)
    others[1].port.cut = False
    until(lambda: first.majority.reserve(100) == 100 and first.mirror.granted(ticket), "both may be used")
    for host in (first, *others[:2]):
        assert Reservations(host.folder, 5).by_rank[0] == Reservation((7, 2), 100, (7, 2), 3)


def test_a_limit_that_has_come_down_must_be_recorded_anew(hosts):
    first, other = hosts(2)
    first.majority.reserve(100)
    first.majority.begin(0)
    until(lambda: first.majority.reserve(100) == 100, "it is recorded")
    other.port.cut = True
    assert first.majority.reserve(50) == 50 and first.majority.reserve(100) == 50


def test_a_host_that_joins_takes_the_highest_limit_and_the_latest_mirror(tmp_path):
    stored = Reservations(tmp_path, 1)
    stored.cover([[Reservation((0, 9), 500, (0, 9), 1)], [Reservation((40, 2), 60, (40, 2), 2)]])
    assert Reservations(tmp_path, 1).by_rank == [Reservation((40, 2), 500, (40, 2), 2)]


@pytest.mark.parametrize(("machines", "needed"), [(1, 0), (2, 1), (3, 2), (4, 2), (5, 3)])
def test_how_many_others_a_host_must_hear_from(machines, needed):
    members = Membership(0, [("", 0)] * machines, KEY, {}, None)
    enough = [members.meets_every_majority(set(range(1, count + 1))) for count in range(machines)]
    assert enough.index(True) == needed


class Site:
    """On the first of three machines, each of which has the node of its rank."""

    def __init__(self):
        self.beats, self.right = {}, RightToServe(0, [0, 1, 2], 3)
        members = SimpleNamespace(
            peers={1: None, 2: None},
            alive=lambda: self.beats,
            sent_after=lambda beat: beat.sent,
            is_majority=bool,
            state=HostState(),
        )
        self.grants = Grants(0, self.right, members, lambda rank: 1.0)
        self.now = uptime() - 60 * SECOND

    def wait(self, seconds, hearing, acted=0, unused=0, phase="running"):
        for _ in range(round(10 * seconds)):
            self.now += SECOND // 10
            self.beats |= {
                rank: SimpleNamespace(
                    sent=self.now,
                    grant=SECOND,
                    acted=acted,
                    reached=acted,
                    unused=unused,
                    state=HostState(phase),
                )
                for rank in hearing
            }
            self.grants.look(self.now)


@pytest.fixture
def site(monkeypatch):
    site = Site()
    monkeypatch.setattr("swapchain.cluster.clock.right_to_serve.uptime", lambda: site.now)
    site.wait(1, (1, 2))
    assert site.right.allows(0, [1, 2])
    return site


def test_after_a_pause_a_site_answers_only_from_the_others_time_on(site):
    site.now += 5 * SECOND
    assert not site.right.allows(0, [])
    site.wait(0.1, (1,), acted=300)
    assert not site.right.allows(900, []) and site.grants.awaited == [2]
    site.wait(0.1, (1, 2), acted=500)
    assert not site.right.allows(499, []) and site.right.allows(500, [1, 2])


def test_after_a_pause_a_restarted_host_counts_only_from_where_it_starts(site):
    """Its last host may have gone on without this machine, and it has not acted yet to show how far."""
    site.now += 5 * SECOND
    site.wait(3, (1, 2), phase="gathering")
    assert not site.right.allows(10**9, [])
    site.wait(0.1, (1, 2), unused=800, phase="starting")
    assert not site.right.allows(799, []) and site.right.allows(800, [1, 2])


def test_after_a_pause_a_site_answers_nothing_without_a_majority(site):
    site.now += 5 * SECOND
    site.wait(10, ())
    assert not site.right.allows(10**9, [])
    site.wait(0.1, (1,))
    assert site.right.allows(0, [1])


def test_a_site_goes_on_without_a_silent_machine_but_uses_no_pair_that_it_shares_with_it(site):
    site.wait(1.1, (1,))
    assert site.right.allows(0, [0, 1]) and not site.right.allows(0, [2])


def test_once_a_third_machine_is_lost_a_lease_is_not_called_over_while_the_other_end_is_behind(site):
    site.wait(1.1, (1,), acted=99)
    assert not site.right.is_past(1, 100, 500)
    site.wait(0.1, (1,), acted=100)
    assert site.right.is_past(1, 100, 0)


def test_a_lease_is_not_called_over_while_its_other_end_on_this_machine_may_be_behind(site):
    """Two sites whose relay was on a lost machine have no link that ties their times."""
    site.wait(2, (1,), acted=500)
    assert site.right.is_past(0, 60, 60) and not site.right.is_past(0, 61, 60)


def test_a_lease_is_called_over_once_a_silent_machine_has_no_grant_left(site, monkeypatch):
    monkeypatch.setattr("swapchain.cluster.host.grants.uptime", lambda: site.now)
    granted_until = 0
    while not site.right.is_past(2, 100, 0):
        granted_until = max(granted_until, site.now + SECOND * site.grants.grant_to(2))
        site.wait(0.1, (1,))
    assert 0 < granted_until <= site.now and not site.grants.grant_to(2) and site.grants.grant_to(1)
