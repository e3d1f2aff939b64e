"""A host reports another as missed only after several calls in a row have failed."""

import asyncio
from types import SimpleNamespace

from swapchain.cluster.host import wire_watch


def test_a_host_is_missed_from_the_third_failed_call_until_it_answers_or_restarts():
    answers, seen = [False, False, True, False, False, False, True, False, False, False], []

    async def watch():
        async def reaches(rank):
            seen.append(wires.missed())
            return answers.pop(0) if answers else await asyncio.Future()

        at_once = SimpleNamespace(known=SimpleNamespace(patience=0))
        wires = wire_watch.WireWatch(SimpleNamespace(reaches=reaches, own=at_once))
        wires.follow({(1, 7)})
        for _ in range(100):
            await asyncio.sleep(0)
        wires.follow({(1, 8)})
        return wires.missed()

    assert asyncio.run(watch()) == ()
    assert [calls for calls, missed in enumerate(seen) if missed == (1,)] == [6, 10]
