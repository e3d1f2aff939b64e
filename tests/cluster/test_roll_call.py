"""Hosts find each other though they are too busy to answer at once."""

import asyncio
import socket
import time
from itertools import permutations

import pytest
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
from swapchain.formats.lineage import Lineage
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


@pytest.mark.parametrize("order", sorted({*permutations(["left over", "left over", "restored"])}))
def test_an_empty_host_takes_no_members_from_a_history_that_a_restore_has_given_up(order):
    machines = tuple(Machine("127.0.0.1", port) for port in range(3))
    config = HostConfig("", load_scenario("demo"), RunOptions(stay_up=True), b"key", machines, 1)
    roll, lineage = Roll(config, Greeting(1, {}, 1, Map())), Lineage().extended(7, 5)
    joined = Map("run", machines=4, joined=(Machine("127.0.0.1", 3, joined_in="run"),), rewinds=False)
    greetings = {
        "left over": Greeting(3, {}, 1, replace(joined, lineage=lineage.extended(7))),
        "restored": Greeting(
            0, {}, 1, Map("run", lineage=lineage.after_a_restore(8), restored=True, rewinds=False)
        ),
    }
    for greeting in map(greetings.get, order):
        roll.end_call(greeting.rank, greeting, 0.0)
    assert (config.machines, roll.missing(), roll.dispute()) == (machines, [2], "")
    roll.end_call(3, replace(greetings["left over"], in_touch=True), 0.0)
    assert len(config.machines) == 4, "a cluster that is at work is not given up"
