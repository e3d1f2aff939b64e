"""A host's proxy in this process, with a map that the test writes and a site that answers every line with a pong."""

import asyncio
import json
import socket
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from rigs.cluster.rig import HANG_TIMEOUT

from swapchain.client import aio
from swapchain.client.routes import RemoteRoute
from swapchain.client_protocol.address import LOOPBACK, listen
from swapchain.client_protocol.remote import digest_of, new_secret
from swapchain.cluster.access import Access, Grant
from swapchain.cluster.config import RunOptions
from swapchain.cluster.map import Map, Shard
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.run_dir import ClusterInfo, make_folder, new_key, write_cluster_info
from swapchain.scenario.load import load_scenario
from swapchain.teams import proxy as proxy_module
from swapchain.teams.proxy import Proxy
from swapchain.teams.session import Cluster

FOR_EVER = 2**62


@asynccontextmanager
async def host(path):
    make_folder(path, scenario := load_scenario(None), False)
    write_cluster_info(path, ClusterInfo((), RunOptions(), 0), new_key())
    (site, address), heard = listen(path, "aspen"), []

    async def answer(reader, writer):
        reply = {"type": "welcome", "site": "aspen", "peers": [], "version": 1, "proof": address.proof}
        async for line in reader:
            heard.append(json.loads(line))
            writer.write(json.dumps(reply, separators=",:").encode() + b"\n")
            reply = {"type": "pong", "behind": [], "waiting": [], "ref": 0}

    with socket.create_server((LOOPBACK, 0)) as listener:
        secret, feed, where = new_secret(), MapFeed(), f"{LOOPBACK}:{listener.getsockname()[1]}"
        access = Access(new_key(), {digest_of(secret): Grant("red", 1, 1)})
        shard = Shard(0, 1, tuple(range(len(scenario.nodes))), 0)
        feed.publish(Map(machines=3, shards=(shard,), access=access, listening={0: where}), FOR_EVER)
        proxy = Proxy(path, feed)
        serving, token = asyncio.create_task(proxy.serve(listener)), f"{proxy._cluster.pin}.{secret}"
        server = await asyncio.start_server(answer, sock=site)
        async with asyncio.timeout(HANG_TIMEOUT):
            yield SimpleNamespace(feed=feed, where=where, token=token, heard=heard)
        serving.cancel()
        server.close()
        await asyncio.wait([serving])


async def say_hello(it):
    route = RemoteRoute(it.where, "aspen", it.token)
    reader, writer = await route.open(*route.addresses(""))
    writer.write(json.dumps({"type": "hello", "token": it.token, "site": "aspen"}).encode() + b"\n")
    return await reader.readline(), reader, writer


async def until(condition):
    while not condition():
        await asyncio.sleep(0.01)


@pytest.fixture
def run(tmp_path):
    async def with_host(test):
        async with host(tmp_path / "lab") as it:
            await test(it)

    return lambda test: asyncio.run(with_host(test))


def test_a_host_that_is_cut_off_passes_nothing_on_since_it_may_have_missed_a_revocation(run):
    @run
    async def _(it):
        _, reader, writer = await say_hello(it)
        it.feed.publish(map := it.feed.map(), 0)
        writer.write(b'{"type":"ping"}\n')
        assert (await say_hello(it))[0] == b""
        revoked = {digest: replace(grant, revoked=True) for digest, grant in map.access.grants.items()}
        it.feed.publish(replace(map, access=replace(map.access, grants=revoked)), FOR_EVER)
        assert [json.loads(line).get("reason") async for line in reader] == ["revoked"]
        assert [each["type"] for each in it.heard] == ["hello"]


def test_a_client_is_kept_for_a_moment_while_its_site_is_out_of_reach(run, monkeypatch):
    tries, address = [], Cluster.address

    def only_at_the_third_try(*given):
        tries.append(given)
        if len(tries) != 3:
            raise ConnectionRefusedError
        return address(*given)

    monkeypatch.setattr(Cluster, "address", only_at_the_third_try)

    @run
    async def _(it):
        assert b"welcome" in (await say_hello(it))[0]
        assert (await say_hello(it))[0] == b""


def test_a_client_that_stays_connected_learns_of_a_new_host(run):
    @run
    async def _(it):
        async with aio.connect(it.where, "aspen", token=it.token, reconnect_s=HANG_TIMEOUT) as site:
            with socket.create_server((LOOPBACK, 0)) as new:
                port, route = new.getsockname()[1], site._link._route
                listening = {0: it.where, 1: f"{LOOPBACK}:{port}"}
                it.feed.publish(replace(it.feed.map(), listening=listening), FOR_EVER)
                await until(lambda: port in [address.port for address in route.addresses("")])


def test_a_client_moves_to_its_sites_own_host_if_it_can_reach_that(run, tmp_path):
    @run
    async def _(it):
        with socket.create_server((LOOPBACK, 0)) as own, socket.create_server((LOOPBACK, 0)) as silent:
            other = Proxy(tmp_path / "lab", it.feed)
            serving = asyncio.create_task(other.serve(own))
            for best, through_it in (own, 1), (silent, 0):
                listening = {0: f"{LOOPBACK}:{best.getsockname()[1]}", 1: it.where}
                it.feed.publish(replace(it.feed.map(), listening=listening), FOR_EVER)
                async with aio.connect(it.where, "aspen", token=it.token, reconnect_s=HANG_TIMEOUT):
                    assert other._cluster.connections.total() == through_it
                await until(lambda: not other._cluster.connections.total())
            serving.cancel()
            await asyncio.wait([serving])


def test_lines_pass_whole_and_in_order_though_the_client_reads_late(run):
    """They are more than all the buffers on the way hold."""

    @run
    async def _(it):
        _, reader, writer = await say_hello(it)
        writer.write(b"".join(b'{"ref":%d}\n' % ref for ref in range(150_000)))
        await until(lambda: len(it.heard) > 150_000)
        assert [each["ref"] for each in it.heard[1:]] == list(range(150_000))
        assert {await reader.readline() for _ in range(150_000)} == {
            b'{"type":"pong","behind":[],"waiting":[],"ref":0}\n'
        }


def test_silent_callers_make_room_and_leave_teams_connected(run, monkeypatch):
    monkeypatch.setattr(proxy_module, "most_strangers", lambda: 2)
    monkeypatch.setattr(proxy_module, "_HELLO_WITHIN", 2 * HANG_TIMEOUT)

    @run
    async def _(it):
        _, reader, writer = await say_hello(it)
        silent = [await asyncio.open_connection(*it.where.split(":")) for _ in range(4)]
        assert b"welcome" in (await say_hello(it))[0]
        assert [await oldest.read() for oldest, _ in silent[:3]] == [b""] * 3
        writer.write(b'{"type":"ping"}\n')
        assert b"pong" in await reader.readline()
