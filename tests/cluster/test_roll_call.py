"""Hosts find each other though they are too busy to answer at once."""

import asyncio
import socket
import time

from msgspec.structs import replace
from rigs.cluster.rig import HANG_TIMEOUT

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig, Machine, RunOptions
from swapchain.cluster.founding.greeting import Greeting
from swapchain.cluster.founding.roll import Roll
from swapchain.cluster.host import roll_call
from swapchain.cluster.host.roll_call import RollCall
from swapchain.cluster.map import Map
from swapchain.cluster.net.rpc import serve
from swapchain.scenario.load import load_scenario


def test_a_host_whose_every_answer_is_late_is_reached(monkeypatch):
    monkeypatch.setattr(roll_call, "_TIMEOUT", 0.5)

    def answer(connection):
        connection.receive(Greeting)
        time.sleep(1)
        connection.send(Greeting(1, {}, 1, Map()))

    async def call(addresses):
        machines = tuple(Machine(*address) for address in addresses)
        config = HostConfig("", load_scenario("demo"), RunOptions(), b"key", machines)
        (roll := RollCall(config, AddressBook(addresses), Greeting(0, {}, 1, Map()))).start()
        while roll.missing():
            await asyncio.sleep(0.05)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        serve(listener, b"key", answer)
        asyncio.run(asyncio.wait_for(call([listener.getsockname()] * 2), HANG_TIMEOUT))


def test_an_answer_that_was_overtaken_does_not_replace_a_later_greeting():
    addresses = [("127.0.0.1", 1), ("127.0.0.1", 2)]
    machines = tuple(Machine(*address) for address in addresses)
    ours, theirs = (
        Roll(
            HostConfig("", load_scenario("demo"), RunOptions(), b"key", machines, rank),
            Greeting(rank, {}, 1 + rank, Map()),
        )
        for rank in (0, 1)
    )
    answer, theirs.own = theirs.own, replace(theirs.own, whole=[3])
    for greeting in (theirs.own, answer):
        assert ours.hear(1, greeting)
    assert ours.heard[1].whole == [3]
    ours.hear(1, replace(answer, life=9))
    assert ours.heard[1].whole is None
