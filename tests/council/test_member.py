"""What a `Member` promises the program that runs it."""

import asyncio
from dataclasses import replace

import pytest
from rigs.cluster.rig import HANG_TIMEOUT
from rigs.council.roll_call import Wish, roll_call

from swapchain.cluster.council.member import Member
from swapchain.cluster.council.records import Standing
from swapchain.cluster.council.store import read_state

RULES = roll_call(1)


def alone(folder, report, rules=RULES, bequest=None):
    return Member(rules, 0, 1, folder, b"key", address=None, report=report, bequest=bequest)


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


def test_a_successor_is_sure_only_with_the_last_save_of_its_predecessor(tmp_path):
    async def live(number):
        running = asyncio.create_task((member := alone(tmp_path, Wish(number))).run())
        while member.state.granted != {0: number} or not member.bequest():
            await member.changed()
        running.cancel()
        await asyncio.wait([running])
        return member

    async def main():
        await live(1)
        older = {file: file.read_bytes() for file in tmp_path.iterdir()}
        predecessor = await live(2)
        successor = alone(tmp_path, Wish(), bequest=predecessor.bequest())
        assert successor.council.replica.word() == (predecessor.life, Standing.SURE)
        assert successor.life != predecessor.life
        for file, content in older.items():
            file.write_bytes(content)
        successor = alone(tmp_path, Wish(), bequest=predecessor.bequest())
        assert successor.council.replica.word() == (successor.life, Standing.RESTARTED)

    asyncio.run(asyncio.wait_for(main(), HANG_TIMEOUT))


def test_an_error_in_the_rules_ends_the_member(tmp_path):
    async def main():
        await alone(tmp_path, Wish(), replace(RULES, decide=lambda state, view: 1 / 0)).run()

    with pytest.raises(ZeroDivisionError):
        asyncio.run(asyncio.wait_for(main(), HANG_TIMEOUT))
