"""A host reports another as missed only after several calls in a row have failed."""

import asyncio
from types import SimpleNamespace

import pytest
from rigs.cluster.joining import LIGHT, light_demand  # noqa: F401
from rigs.cluster.rig import until
from rigs.cluster.takeovers import bring_up

from swapchain.cluster.host import wire_watch
from swapchain.cluster.host.folders import read_map


@pytest.mark.parametrize(("without_right", "missed_at"), [((), [6, 10]), ((5,), [10])])
def test_a_host_is_missed_from_the_third_failed_call_until_it_answers_or_restarts(without_right, missed_at):
    answers, seen = [False, False, True, False, False, False, True, False, False, False], []

    async def watch():
        async def reaches(rank):
            seen.append(wires.missed())
            return answers.pop(0) if answers else await asyncio.Future()

        at_once = SimpleNamespace(known=SimpleNamespace(patience=0))
        wires = wire_watch.WireWatch(
            SimpleNamespace(reaches=reaches, own=at_once), lambda: len(seen) not in without_right
        )
        wires.follow({(1, 7)})
        for _ in range(100):
            await asyncio.sleep(0)
        wires.follow({(1, 8)})
        return wires.missed()

    assert asyncio.run(watch()) == ()
    assert [calls for calls, missed in enumerate(seen) if missed == (1,)] == missed_at


# The leader's answers come late at every tenth turn. Only the hosts' own calls use the broken wire.
BUSY = """
import itertools, os
from swapchain.cluster.host.roll_call import RollCall
from swapchain.cluster.host.serving_host import ServingHost

def match(self, map, usual=ServingHost._match, turns=itertools.count()):
    if self._has_run and next(turns) % 10 == 0:
        self._seat.member.leader = None
    return usual(self, map)

async def reaches(self, rank, usual=RollCall.reaches):
    return not (os.path.exists("broken") and {rank, self.own.rank} == {1, 2}) and await usual(self, rank)

ServingHost._match, RollCall.reaches = match, reaches
"""


def test_busy_hosts_notice_a_broken_wire(rig):
    rig.run_first(BUSY)
    fleet, *_ = bring_up(rig, 3, *LIGHT)
    (rig.path / "broken").touch()
    until(lambda: read_map(fleet.folder(0)).cut_off in ((1,), (2,)), "one end is marked")
