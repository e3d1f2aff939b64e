"""Programs and simulated time."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from rigs.client.served_cluster import ServedCluster
from rigs.client.star import on_machines, write_star
from rigs.cluster.rig import HANG_TIMEOUT, until

from swapchain.client import Opened, Refusal, aio, connect

NOISY = ("--set", "hardware.link_fidelity=0.95", "--set", "hardware.coherence_ms=300")
START_MS, END_MS = 400, 550
LAPSE = """
import os
from swapchain.cluster.clock.right_to_serve import RightToServe

RightToServe.is_held = lambda _: not os.path.exists({file!r})
"""
LAPSE_IN_EACH_CALL = """
import itertools, sys
from swapchain.cluster.clock.right_to_serve import RightToServe

answers = itertools.cycle([False, True])
RightToServe.is_held = lambda _: sys._getframe(1).f_code.co_name == "allows" or next(answers)
"""
SLOW_HISTORY = """
import time
from swapchain.gateway import subscription

usual, subscription._PER_TURN = subscription.Subscription._resend, 1
subscription.Subscription._resend = lambda *given: (time.sleep(0.05), usual(*given))
"""


def play(rig, folder, slow):
    """All that two programs see. The `slow` one dawdles before each measurement, so the other is first in wall time."""

    def party(site, me, peer):
        site.sleep_until(START_MS)
        request = site.submit(peer, "k", kind="qubit", pairs=24) if me == "a" else site.accept()
        seen = []
        for event in site.follow(request):
            if isinstance(event, Opened):
                half = site.take(event)
                site.apply("ry", half, angle=1.0 if me == "a" else 0.0)
                time.sleep(0.02 * (me == slow))
                seen.append((event.pair, event.at_ms, half.at_ms, site.measure(half)))
        site.send(peer, bytes(bit for *_, bit in seen))
        result = seen, site.receive(peer), site.sleep(0)
        site.sleep_until(END_MS)  # a program that is done and still attached would stop the other's time
        return result

    with (
        connect(folder, "a", lockstep=True, timeout_s=HANG_TIMEOUT) as a,
        connect(folder, "b", lockstep=True, timeout_s=HANG_TIMEOUT) as b,
        ThreadPoolExecutor() as threads,
    ):
        results = threads.map(party, (a, b), "ab", "ba")
        rig.release()
        return list(results)


def test_a_program_sees_the_same_at_any_speed_and_on_any_machines(tmp_path):
    """The clocks are exact and the routes alike, so the two sites also measure at the very same times."""
    results = []
    for name, speed, slow in (("slow", "0.1", "a"), ("quick", "auto", "b"), ("apart", "auto", "a")):
        (tmp_path / name).mkdir()
        rig, options = (
            ServedCluster(tmp_path / name),
            (*NOISY, "--set", "hardware.clock_error_ms=0", "--speed", speed),
        )
        try:
            rig.hold_at(50)
            if name == "apart":
                folder = on_machines(rig, *options)[0].folder(0)
            else:
                rig.up(write_star(rig), *options)
                folder = rig.out
            results.append(play(rig, folder, slow))
        finally:
            rig.dismantle()
    (seen, theirs, _), _ = results[0]
    assert len(seen) >= 24 and set(theirs) == {0, 1}
    assert all(opened == taken for _, opened, taken, _ in seen)
    assert results[0] == results[1] == results[2]


def test_a_program_takes_no_time_unless_it_sleeps_however_its_tasks_are_nested(cluster):
    cluster.up(write_star(cluster), "--speed", "auto")

    async def main():
        async with aio.connect(cluster.out, "a", lockstep=True) as site:
            listening = asyncio.create_task(site.receive("b"))
            times = [await site.sleep(1)]
            for _ in range(20):
                times += await asyncio.gather(asyncio.wait_for(site.sleep(2.5), HANG_TIMEOUT))
                time.sleep(0.005)
            listening.cancel()
            return times

    times = asyncio.run(main())
    assert times == pytest.approx([times[0] + 2.5 * n for n in range(21)], abs=1e-6)


def test_nor_does_it_while_its_machine_is_without_the_right_to_serve(cluster):
    cluster.run_first(LAPSE.format(file=str(lapse := cluster.path / "lapse")))
    cluster.up(write_star(cluster), "--speed", "auto")
    with connect(cluster.out, "a", lockstep=True, timeout_s=HANG_TIMEOUT) as site:
        before = site.sleep(1)
        lapse.touch()
        time.sleep(0.5)
        lapse.unlink()
        assert site.sleep(0) == before


def test_and_such_a_lapse_costs_no_qubit(cluster):
    cluster.run_first(LAPSE_IN_EACH_CALL)
    cluster.up(write_star(cluster), "--speed", "auto")
    with connect(cluster.out, "a", timeout_s=HANG_TIMEOUT) as site:
        site.apply("x", own := site.qubit())
        assert site.measure(own) == 1


def test_a_receive_that_is_given_up_loses_no_message(cluster):
    cluster.up(write_star(cluster), "--speed", "auto")
    with connect(cluster.out, "a") as a, connect(cluster.out, "b") as b:
        b.timeout_s = 0.05
        with pytest.raises(TimeoutError):
            b.receive("a")
        b.timeout_s = HANG_TIMEOUT
        for data in (b"\0\xff", b""):
            a.send("b", data)
        assert [b.receive("a"), b.receive("a")] == [b"\0\xff", b""]
        cluster.fault("kill", "b", 20)
        with pytest.raises(Refusal, match="message_lost"):
            b.receive("a")
    cluster.down()


def is_named(cluster, app):
    return any(f"application {app} has used up" in each for each in cluster.status()["warnings"])


def test_the_clock_goes_on_without_a_program_that_never_waits(cluster):
    cluster.up(write_star(cluster), "--speed", "auto")
    with connect(cluster.out, "a", "stuck", lockstep=True) as stuck:
        with connect(cluster.out, "b", timeout_s=HANG_TIMEOUT) as other:
            other.sleep(1000)
        assert is_named(cluster, "stuck") and not is_named(cluster, "default")
        with pytest.raises(Refusal, match="out_of_time"):
            stuck.qubit()


def test_and_without_one_that_ignores_its_pairs_until_it_uses_them_again(cluster):
    cluster.up(write_star(cluster), "--speed", "auto")
    with connect(cluster.out, "a", timeout_s=HANG_TIMEOUT) as site:

        def ignores_enough():
            for _ in range(25):
                list(site.follow(site.submit("b")))
            return is_named(cluster, "default")

        def uses_a_pair():
            opened = next(each for each in site.follow(site.submit("b")) if isinstance(each, Opened))
            time.sleep(0.02)
            try:
                return site.measure(opened) in (0, 1)
            except Refusal as refusal:
                assert refusal.reason == "lease_over"

        until(ignores_enough, "it has used up its budget")
        until(uses_a_pair, "time waits for it again")


def test_a_program_does_not_pay_for_the_sending_of_its_history(cluster):
    """Each verdict takes as long here as thousands do, and all of them longer than the budget."""
    cluster.run_first(SLOW_HISTORY)
    cluster.up(write_star(cluster), "--speed", "auto")
    with connect(cluster.out, "a", timeout_s=HANG_TIMEOUT) as site:
        list(site.follow(site.submit("b", kind="measure", pairs=130)))
    with connect(cluster.out, "a", lockstep=True, timeout_s=HANG_TIMEOUT) as site:
        site.sleep(1)
    assert not is_named(cluster, "default")
