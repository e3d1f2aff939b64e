"""The Python client in a lab, whose time moves only while the client lets it."""

import asyncio

import pytest

from swapchain.client import Refusal, aio
from swapchain.client.connection import ReconnectingConnection

STEPS = 20_000


def kill(*nodes, at_ms=300):
    return f"fault=[{{at_ms={at_ms}, do='kill', nodes={list(nodes)}, for_ms=10}}]"


def play(lab, site, program):
    """Time passes only while the site is down, or the program is attached and waits."""

    async def attached():
        async with aio.connect(lab.path, site, lockstep=True) as client:
            return await program(client)

    async def main():
        task, node = asyncio.create_task(attached()), lab.network.names.index(site)
        while not task.done():
            assert lab.now_ms < STEPS / 2, "it never ended"
            lab.exchange()
            gateway = lab.gateways.get(node)
            if not gateway or (gateway.subscriptions and not gateway.holders(lab.now)):
                lab.wait(0.25)
            await asyncio.sleep(0)
        return task.result()

    return asyncio.run(main())


async def receive(site, peer, count):
    got = []
    for _ in range(count):
        try:
            got.append(await site.receive(peer))
        except Refusal as refusal:
            got.append(refusal.reason)
    return got


@pytest.mark.parametrize("ms, end_ms", [(400, 500), (205, 310)])
def test_a_sleep_keeps_its_end_through_a_restart(make_lab, ms, end_ms):
    async def program(site):
        await site.sleep_until(100)
        return await site.sleep(ms)

    assert play(make_lab(kill("aspen")), "aspen", program) == pytest.approx(end_ms, abs=2)


@pytest.mark.parametrize("struck", [["beech"], ["aspen", "beech"]])
def test_one_restart_refuses_receive_once(make_lab, struck):
    lab = make_lab(kill(*struck))
    lab.connect("aspen").call("send", peer="beech", data="MQ==")

    async def program(site):
        await site.sleep_until(700)
        lab.connect("aspen").send("send", peer="beech", data="Mg==")
        return await receive(site, "aspen", 2)

    assert play(lab, "beech", program) == ["message_lost", b"2"]


@pytest.mark.parametrize("lost", ["command", "answer"])
def test_a_send_outlasts_its_connection_and_goes_once(lab, monkeypatch, lost):
    def breaks(*_):
        monkeypatch.undo()
        raise ConnectionResetError

    async def program(site):
        await site.send("beech", b"1")
        if lost == "command":
            next(iter(lab.gateways[0].subscriptions)).close()
        else:
            monkeypatch.setattr(ReconnectingConnection, "_answer", breaks)
        for data in b"2", b"3":
            await site.send("beech", data)

    play(lab, "aspen", program)
    assert play(lab, "beech", lambda site: receive(site, "aspen", 3)) == [b"1", b"2", b"3"]


def test_a_short_reconnect_s_bounds_the_wait_for_a_silent_site(lab, monkeypatch):
    """It counts the silence that the client has borne when it first dials again."""

    async def program(site):
        left = []

        async def dial(within_s, *_):
            left.append(within_s)

        await site.sleep(0)
        site._link._reconnect_s = 1
        monkeypatch.setattr(site._link._dialler, "dial", dial)
        monkeypatch.setattr(lab, "exchange", lambda: None)
        monkeypatch.setattr(lab, "wait", lambda ms: None)
        with pytest.raises(ConnectionError):
            await site.qubit()
        return left[0]

    assert play(lab, "aspen", program) > -1
