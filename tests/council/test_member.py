"""What a `Member` promises the program that runs it."""

import asyncio
from dataclasses import replace

import pytest
from rigs.cluster.rig import HANG_TIMEOUT
from rigs.council.roll_call import Wish, roll_call

from swapchain.cluster.council.member import Member
from swapchain.cluster.council.store import read_state

RULES = roll_call(1)


def alone(folder, report, rules=RULES):
    return Member(rules, 0, 1, folder, b"key", address=None, report=report)


def test_what_is_saved_is_there_for_the_next_member_of_the_same_process(tmp_path):
    async def live(number):
        member = alone(tmp_path, Wish(number))
        assert not member.current and member.state.changes == number - 1
        running = asyncio.create_task(member.run())
        while member.state.granted != {0: number}:
            await member.changed()
        await member.saved()
        assert read_state(RULES, tmp_path).granted == {0: number}
        running.cancel()
        await asyncio.wait([running])
        return member

    async def main():
        return [await live(number) for number in (1, 2, 3)]

    members = asyncio.run(asyncio.wait_for(main(), HANG_TIMEOUT))
    assert len({member.life for member in members}) == 3
    assert {member.history for member in members} == {members[0].life}


def test_an_error_in_the_rules_ends_the_member(tmp_path):
    async def main():
        await alone(tmp_path, Wish(), replace(RULES, decide=lambda state, view: 1 / 0)).run()

    with pytest.raises(ZeroDivisionError):
        asyncio.run(asyncio.wait_for(main(), HANG_TIMEOUT))
