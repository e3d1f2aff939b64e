"""A client hears why its site has ended the connection, and one bad call does not end it."""

import asyncio

import pytest
from rigs.client.lab_programs import drive

from swapchain.client import Refusal, aio


def play(lab, program, **options):
    async def attached():
        async with aio.connect(lab.path, "aspen", reconnect_s=240, **options) as site:
            await program(site)

    asyncio.run(drive(lab, attached(), 0.5))


def test_a_program_that_was_away_is_told_though_it_writes_before_it_reads(make_lab):
    async def program(site):
        await site.sleep(0)
        for connection in list(lab.gateways[0].subscriptions):
            connection.dismiss(Refusal("out_of_time", "it has held the clock"))
        with pytest.raises(Refusal, match="out_of_time"):
            await asyncio.gather(*(site.sleep(0) for _ in range(3)))

    play(lab := make_lab(), program, lockstep=True)


def test_a_key_that_fits_no_line_is_refused_alone(make_lab):
    async def program(site):
        with pytest.raises(Refusal, match="bad_command"):
            await site.ask("beech", "k" * 100_000)
        assert await site.qubit()

    play(make_lab(), program)
