"""The traces of a shard of the past go from keeper to keeper, whichever of two heirs is the quicker."""

import asyncio
import shutil
import socket
from contextlib import ExitStack
from typing import Union

import pytest
from rigs.cluster.rig import until

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig, RunOptions
from swapchain.cluster.map import Earlier, Map, ServingReport, Shard
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.net.rpc import serve
from swapchain.cluster.services.trace_service import TraceService
from swapchain.formats.folder import RunFolder
from swapchain.scenario.load import load_scenario


@pytest.fixture
def hosts(tmp_path):
    """The first has run shard 0."""

    def start(rank):
        def answer(connection):
            service.answer(connection, connection.receive(Union[service.requests]))  # noqa: UP007

        (home := tmp_path / str(rank)).mkdir()
        config = HostConfig(str(home), load_scenario("demo"), RunOptions(), b"key", (), rank)
        service = TraceService(config, RunFolder(home), MapFeed(), addresses)
        serve(listeners[rank], b"key", answer)
        return service

    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3)]
        addresses = AddressBook([listener.getsockname() for listener in listeners])
        services = [start(rank) for rank in range(3)]
        (tmp_path / "0/traces").mkdir()
        (tmp_path / "0/traces/0.trace").write_bytes(b"evidence")
        yield services


def leaves(keeper, heir):
    earlier = Earlier(0, 0, 0, served=1, kept_by=keeper or None)
    shard = Shard(heir, 2, (0,), 3, earlier=(earlier,))
    return Map(machines=3, lives=dict.fromkeys(range(3), 1), shards=(shard,), leaving=(keeper,))


def fetches(host, map):
    """Returns what it has once it tells the council so."""
    host.feed.publish(map)
    until(lambda: asyncio.run(host.match(map)) or host.report(ServingReport(1)).kept, "it has the traces")
    return [file.read_bytes() for file in host.home.path.glob("kept/0/traces/*.trace")]


@pytest.mark.parametrize("emptied", [False, True])
def test_a_slow_heir_does_not_take_an_empty_folder_for_the_traces(hosts, emptied):
    first, quick, slow = hosts
    first.feed.publish(leaves(0, heir=1))
    assert fetches(quick, leaves(0, heir=1)) == [b"evidence"]
    for host in first, quick:
        host.feed.publish(leaves(1, heir=2))
    if emptied:
        shutil.rmtree(first.home.path / "traces")
    assert fetches(slow, leaves(0, heir=2)) == [b"evidence"] * (not emptied)
    assert fetches(slow, leaves(1, heir=2)) == [b"evidence"]
