"""The census, between shards and hosts that run in this process."""

import socket
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from msgspec.structs import replace
from rigs.cluster.rig import until

from swapchain.cluster.clock.right_to_serve import RightToServe, uptime
from swapchain.cluster.control.census import Extremes, Heartbeat, Least, Most, Stand
from swapchain.cluster.control.membership import Membership
from swapchain.cluster.map import Map, Shard
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import serve
from swapchain.cluster.services.census_service import CensusService

KEY = bytes(32)


def map_of(count):
    return Map(machines=count, shards=tuple(Shard(rank, 1, (rank,), rank) for rank in range(count)))


class ThreeMembers:
    """Three machines, which all have one map. Each has the node of its rank."""

    def __init__(self):
        self.feed = MapFeed()
        self.feed.publish(map_of(3))
        self.listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(3)]
        for listener in self.listeners:
            service = CensusService(None, None, self.feed, None)
            serve(listener, KEY, lambda call, service=service: service.answer(call, call.receive(Heartbeat)))

    def start(self, number, reached, group=0):
        time = SimpleNamespace(
            origin=0, reached=lambda: reached, unused=lambda: reached + 1, acted=lambda: reached
        )
        shard = Membership(self.feed.map().shard(number), self.feed, time, lambda: group)
        shard.state.phase = "running"
        shard.start([listener.getsockname() for listener in self.listeners].__getitem__, KEY)
        self.hears(shard)
        return shard

    def change(self, number, **fields):
        map = self.feed.map()
        shards = tuple(replace(shard, **fields) if shard.number == number else shard for shard in map.shards)
        self.feed.publish(replace(map, shards=shards))

    def hears(self, shard):
        """A census that is taken from now on."""
        since = uptime()
        return until(lambda: shard.census.echo > since and shard.census, "it hears")


@pytest.fixture
def cluster():
    yield (cluster := ThreeMembers())
    cluster.feed.publish(Map())


def test_a_live_shard_holds_the_time_back_until_it_is_heard_or_away(cluster):
    first, _ = cluster.start(0, 500), cluster.start(1, 99)
    assert cluster.hears(first).group.least.reached == 0 and 2 in first.census.silent
    until(lambda: [shard.number for shard in first.silent_for(0.6)] == [2], "it is missed")
    cluster.change(2, state="away")
    assert cluster.hears(first).group.least.reached == 99 and 2 not in first.census.silent


def test_what_an_earlier_epoch_says_does_not_count(cluster):
    first, second, _ = (cluster.start(number, 100) for number in range(3))
    second.state.closing = True
    until(lambda: first.most.closing, "the news has come")
    cluster.change(1, epoch=2)
    assert not cluster.hears(first).all.most.closing and first.least.reached == 0


def test_a_shard_that_is_starting_holds_up_no_lease_but_learns_the_others_time(cluster):
    cluster.change(2, state="starting")
    first, _, third = cluster.start(0, 500), cluster.start(1, 600), cluster.start(2, 7)
    assert cluster.hears(first).group.least.reached == 500 and third.most.unused == 601


def test_a_site_does_not_wait_for_the_time_of_a_shard_that_it_has_no_link_to(cluster):
    first, _, third = cluster.start(0, 500), cluster.start(1, 600), cluster.start(2, 7, group=2)
    assert cluster.hears(first).group.least.reached == 500 and third.census.group.most.acted == 7


def test_no_drain_ends_before_a_new_leader_has_heard_every_shard(cluster):
    shards = [cluster.start(number, 100) for number in range(2)]
    for shard in shards:
        shard.state.stand = stand = Stand(100, True, True, 50)
    cluster.feed.set_leader(1)
    assert all(cluster.hears(shard).all.least.stand < stand.progress() for shard in [*shards, *shards])
    cluster.start(2, 100).state.stand = stand
    until(lambda: shards[0].least.stand == stand.progress() and shards[0].least.settled, "all have arrived")


def test_a_census_of_a_thousand_shards_is_no_longer_than_one_of_three():
    def sizes(count):
        (feed := MapFeed()).publish(map_of(count))
        service, sent = CensusService(None, None, feed, None), {}
        service._clock = lambda: 0.0
        for number in range(count):
            beat = Heartbeat(number, 1, 0, 1, False, Extremes(Least(reached=number), Most(unused=9)), (0, 0))
            service.answer(SimpleNamespace(send=lambda census, n=number: sent.update({n: census})), beat)
        until(lambda: count - 1 in sent, "all are told")
        feed.publish(Map())
        return {len(msgpack.encode(sent[number])) for number in range(1, count)}

    assert sizes(1000) == sizes(3)


def test_a_site_answers_only_with_a_right_and_from_the_others_time_on():
    right = RightToServe((feed := MapFeed()).right, [0], 3)
    right.hold_until(500)
    feed.publish(map_of(3), uptime() + 10**12)
    assert right.allows(500) and not right.allows(499)
    feed.publish(feed.map(), uptime())
    assert not right.allows(500)


def test_a_lease_is_not_called_over_while_its_other_end_may_be_behind():
    """Even two sites of one shard may have no link that ties their times, if their relay was on a lost machine."""
    right = RightToServe(MapFeed().right, [0, 1], 3)
    right.note_reached(99)
    assert right.is_past(2, 99, 0) and not right.is_past(2, 100, 500)
    assert right.is_past(1, 60, 60) and not right.is_past(1, 61, 60)
