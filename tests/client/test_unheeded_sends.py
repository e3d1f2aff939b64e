"""A message that is lost where its program cannot hear of that is made known to its reader."""

import asyncio

import pytest
from rigs.client.lab_programs import drive
from rigs.gateway.mail import read_and_leave, send, strike

from swapchain.client import aio, blocking
from swapchain.client_protocol.messages import Ping, Pong


def with_a_sender(lab, program, **options):
    async def main():
        connecting = aio.connect(lab.path, "aspen", reconnect_s=240, **options)
        site = await drive(lab, connecting.__aenter__())
        try:
            await program(site)
        finally:
            await drive(lab, connecting.__aexit__(None, None, None), 0.5)

    asyncio.run(main())


@pytest.mark.parametrize("fate", ["taken", "refused", "crash"])
def test_a_send_that_timed_out(make_lab, monkeypatch, fate):
    lab = make_lab(f"fault=[{strike('kill', 'aspen') if fate == 'crash' else ''}]")
    monkeypatch.setattr("swapchain.gateway.mail.MOST_MAIL", 200)

    async def program(site):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(site.send("fern", b"2" * (300 if fate == "refused" else 1)), 0.01)
        if fate == "crash":
            lab.run_until(700_000)
            await drive(lab, site.sleep(0), 0.5)
        await drive(lab, site.send("fern", b"3"), 0.5)

    with_a_sender(lab, program)
    assert read_and_leave(lab, 1) == ["2" if fate == "taken" else "message_lost"]
    assert read_and_leave(lab, 1) == ["3"]


def test_a_program_that_ends_waits_for_its_site_to_come_back_and_take_it(make_lab, monkeypatch):
    monkeypatch.setattr("swapchain.client.connection._SETTLE_S", 240)
    lab = make_lab(f"fault=[{strike('kill', 'aspen')}]")

    async def program(site):
        lab.run_until(601_000)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(site.send("fern", b"1"), 0.01)

    with_a_sender(lab, program)
    assert read_and_leave(lab, 1) in (["1"], ["message_lost"])


def end_while_the_site_is_away(lab, monkeypatch):
    monkeypatch.setattr("swapchain.client.connection._SETTLE_S", 0)

    async def program(site):
        lab._kill(0)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(site.send("fern", b"1"), 0.01)

    with_a_sender(lab, program)


def test_and_says_so_if_the_site_stays_away(make_lab, monkeypatch, caplog):
    end_while_the_site_is_away(make_lab(), monkeypatch)
    assert "a message to fern may be lost" in caplog.text


@pytest.mark.xfail(reason="no site has seen the message", raises=AssertionError, strict=True)
def test_and_its_reader_is_told_too(make_lab, monkeypatch):
    end_while_the_site_is_away(lab := make_lab(), monkeypatch)
    lab._boot_all([0], lab.now + 1)
    lab.wait(300)
    send(lab.connect("aspen"), "fern", 2)
    assert read_and_leave(lab, 1) == ["message_lost"]


def test_a_send_in_lockstep_whose_site_loses_its_machine_before_time_moves(make_lab):
    lab = make_lab(f"fault=[{strike('kill', 'aspen', 'fern', at_ms=100.1)}]")
    lab.wait(100)

    async def program(site):
        await drive(lab, site.send("fern", b"1"))
        (lab.path / "traces" / "0.mailing").unlink()
        lab.wait(300)
        await drive(lab, site.sleep(0), 0.5)
        await drive(lab, site.send("fern", b"2"))

    with_a_sender(lab, program, lockstep=True)
    assert read_and_leave(lab, 1) + read_and_leave(lab, 1) == ["message_lost", "2"]


def test_a_send_that_ctrl_c_stops_before_it_has_begun(make_lab):
    class Interrupted:
        """Runs a blocking call's two steps back to back, as a loop does that was busy when Ctrl-C came."""

        def run(self, *given):
            call = blocking._Call(*given)
            call.start()
            call.abandon()

    async def program(site):
        blocking.Site(Interrupted(), site, None).send("fern", b"1")
        await drive(lab, site.send("fern", b"2"), 0.5)

    with_a_sender(lab := make_lab(), program)
    assert read_and_leave(lab, 1) == ["1"]


def test_one_that_was_read_long_before_a_restart_brings_no_notice(make_lab):
    lab = make_lab(f"fault=[{strike('kill', 'aspen')}]")

    async def program(site):
        await drive(lab, site.send("fern", b"1"))
        assert read_and_leave(lab, 1) == ["1"]
        lab.wait(590 - lab.now_ms)
        await drive(lab, site._link.call(Ping(), Pong))
        lab.wait(300)
        await drive(lab, site.sleep(0), 0.5)
        await drive(lab, site.send("fern", b"2"))

    with_a_sender(lab, program, lockstep=True)
    assert read_and_leave(lab, 1) == ["2"]


def test_a_send_in_lockstep_whose_program_is_lost_with_the_machine(make_lab):
    lab = make_lab(f"fault=[{strike('kill', 'aspen', 'fern', at_ms=100.1)}]")
    lab.wait(100)
    send(lab.connect("aspen", lockstep=True), "fern", 1)
    (lab.path / "traces" / "0.mailing").unlink()
    lab.wait(300)
    send(lab.connect("aspen"), "fern", 2)
    assert read_and_leave(lab, 1) == ["message_lost"]


def test_a_send_in_lockstep_is_refused_if_its_note_cannot_be_made_durable(make_lab):
    (lab := make_lab()).wait(100)
    disk, sender = lab.runtime(0)._write.disk, lab.connect("aspen", lockstep=True)
    disk.full = True
    assert sender.call("send", peer="fern", data="MQ==")["reason"] == "disk_full"
    disk.full = False
    send(sender, "fern", 2)
    assert read_and_leave(lab, 1) == ["2"]
