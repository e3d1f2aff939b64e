"""Real programs with qubits, on real clusters."""

import asyncio
import random
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, ExitStack, suppress
from functools import partial
from itertools import islice
from math import pi, sqrt
from threading import Barrier

import psutil
import pytest
from rigs.client.bare import Bare
from rigs.client.star import QUIET, on_machines, write_star
from rigs.cluster.rig import HANG_TIMEOUT, until

from swapchain.client import Opened, Refusal, aio, connect

WERNER = ((4 * 0.94 - 1) / 3) ** 2  # of a pair over two links
NOISY = ("--set", "hardware.link_fidelity=0.94")
# For pairs with the density matrix w |Bell><Bell| + (1 - w) I / 4.
MEANS = {
    "chsh": WERNER / sqrt(2),
    "teleport": WERNER,
    "remote_cnot": WERNER,
    "distil": 2 * WERNER / (1 + WERNER**2),
    "ghz": WERNER**2,
}


def assert_mean(mean, expected, count):
    assert mean == pytest.approx(expected, abs=5 * sqrt((1 - expected**2) / count))


def kill_the_server(cluster):
    for pid in cluster.processes():
        with suppress(psutil.Error):
            if "swapchain.qubits.server" in (server := psutil.Process(pid)).cmdline():
                server.kill()
                return server
    raise AssertionError("there is no qubit server")


def has_ended(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


def test_the_five_examples_give_what_their_pairs_noise_allows(cluster, examples):
    """The pairs differ from run to run. Rare errors have a long tail, so the limits are those of half the rounds."""
    cluster.up(write_star(cluster), *NOISY, "--speed", "auto")
    program = cluster.attach(
        sys.executable, examples / "quantum_programs.py", cluster.out, *"abc", "--rounds", 240
    )
    output, errors = program.communicate(timeout=2 * HANG_TIMEOUT)
    means = {name: float(mean) for name, mean in map(str.split, output.splitlines())}
    assert means.keys() == MEANS.keys(), errors
    for name, mean in means.items():
        assert_mean(mean, MEANS[name], 60 if name == "distil" else 120)
    cluster.down()


@pytest.mark.xfail(raises=Refusal, strict=True, reason="one request's pairs close while another is followed")
@pytest.mark.parametrize("lockstep", [False, True])
def test_a_program_that_follows_two_requests_in_turn_gets_all_their_qubits(cluster, lockstep):
    def bits(name, next_request):
        with connect(cluster.out, name, lockstep=lockstep, timeout_s=HANG_TIMEOUT) as site:
            attached.wait(HANG_TIMEOUT)
            events = (
                event for each in reversed([next_request(site) for _ in "12"]) for event in site.follow(each)
            )
            return {e.pair: site.measure(site.take(e), "X") for e in events if isinstance(e, Opened)}

    cluster.up(write_star(cluster), "--speed", "auto")
    attached = Barrier(2)
    with ThreadPoolExecutor() as pool:
        sites = {"a": lambda site: site.submit("b", kind="qubit", pairs=30), "b": lambda site: site.accept()}
        here, there = pool.map(bits, sites, sites.values())
    assert len(here) == 60 and here == there
    cluster.down()


def test_a_program_that_reads_all_events_gets_the_qubits_of_two_requests(cluster):
    def bits(name, requests):
        with connect(cluster.out, name, lockstep=True, timeout_s=HANG_TIMEOUT) as site:
            attached.wait(HANG_TIMEOUT)
            for _ in range(requests):
                site.submit("b", kind="qubit", pairs=30)
            pairs = islice((event for event in site.events() if isinstance(event, Opened)), 60)
            return {each.pair: site.measure(site.take(each), "X") for each in pairs}

    cluster.up(write_star(cluster), "--speed", "auto")
    attached = Barrier(2)
    with ThreadPoolExecutor() as pool:
        here, there = pool.map(bits, "ab", (2, 0))
    assert len(here) == 60 and here == there
    cluster.down()


@pytest.mark.parametrize("far_end", ["is refused", "has left", "is absent"])
def test_a_qubit_pair_cannot_be_used_once_its_other_half_is_discarded(cluster, far_end):
    cluster.up(write_star(cluster), "--speed", "auto")
    with ExitStack() as far_program, connect(cluster.out, "a", timeout_s=HANG_TIMEOUT) as site:
        if far_end == "is refused":
            bare = far_program.enter_context(Bare(cluster.out, "b"))
        elif far_end == "has left":
            far_program.enter_context(connect(cluster.out, "b", timeout_s=HANG_TIMEOUT))
        events = list(site.follow(site.submit("b", kind="qubit", pairs=4)))
        pairs = [event for event in events if isinstance(event, Opened)]
        site.sleep(max(each.closes_ms - each.at_ms for each in pairs))
        if far_end == "is refused":
            assert {bare.call("take", pair=each.pair)["reason"] for each in pairs} == {"lease_over"}
        far_program.close()
        for each in pairs:
            with pytest.raises(Refusal, match="lease_over"):
                site.take(each)
    cluster.down()


def open_pair(a, b):
    while True:
        request = a.submit("b", kind="qubit", hold_ms=60_000, deadline_ms=600_000)
        ends = [next((e for e in site.follow(r) if isinstance(e, Opened)), None) for site, r in (
            (a, request), (b, b.accept(key=request.key))
        )]  # fmt: skip
        if all(ends) and ends[0].pair == ends[1].pair:
            return ends


def test_the_servers_death_loses_qubits_and_pairs_and_the_next_ones_work(cluster):
    cluster.up(write_star(cluster), *QUIET)
    with connect(cluster.out, "a") as a, connect(cluster.out, "b") as b:
        here, there = open_pair(a, b)
        half, own = a.take(here), b.qubit()
        assert here.fidelity_at_use == pytest.approx(1, abs=1e-4)
        server = kill_the_server(cluster)
        until(lambda: has_ended(server), "it is dead")
        for use in (lambda: a.measure(half), lambda: b.take(there), lambda: b.apply("x", own)):
            with pytest.raises(Refusal, match="qubit_lost"):
                use()
        for _ in range(8):
            here, there = open_pair(a, b)
            assert a.measure(a.take(here), "X") == b.measure(b.take(there), "X")


def test_a_stall_of_the_only_machine_restarts_no_site_and_so_loses_no_qubit(cluster):
    cluster.up(write_star(cluster), *QUIET)
    with connect(cluster.out, "a", timeout_s=HANG_TIMEOUT) as site:
        site.apply("x", own := site.qubit())
        cluster.signal_all(signal.SIGSTOP)
        time.sleep(2.5)  # longer than a right to serve
        cluster.signal_all(signal.SIGCONT)
        site.sleep(1000)
        assert site.measure(own) == 1


async def teleport_some(a, b, outcomes):
    """With no noise, each state either arrives whole or is refused."""

    async def halves(site, request):
        taken = {}
        async for event in site.follow(request):
            if isinstance(event, Opened):
                with suppress(Refusal):
                    taken[event.pair] = await site.take(event)
        return taken

    request = await a.submit("c", kind="qubit", pairs=20)
    here, there = await asyncio.gather(halves(a, request), halves(b, await b.accept(key=request.key)))
    for pair in here.keys() & there.keys():
        try:
            sent, angle = await a.qubit(), random.uniform(0, 2 * pi)
            await a.apply("rx", sent, angle=angle)
            await a.apply("cnot", sent, here[pair])
            for gate, bit in (("x", await a.measure(here[pair])), ("z", await a.measure(sent, "X"))):
                if bit:
                    await b.apply(gate, there[pair])
            await b.apply("rx", there[pair], angle=-angle)
            outcomes[await b.measure(there[pair])] += 1
        except Refusal as refusal:
            outcomes[refusal.reason] += 1


def teleport_through(crashes, folder):
    """From `b` to `c`. Some states arrive before and after each crash."""
    outcomes = Counter()

    def crash_in_turn():
        for crash in [*crashes, lambda: None]:
            goal = outcomes[0] + 25
            until(lambda goal=goal: outcomes[0] > goal, "more have arrived")
            crash()

    async def main():
        async with AsyncExitStack() as stack:
            sites = [
                await stack.enter_async_context(aio.connect(folder, each, reconnect_s=HANG_TIMEOUT))
                for each in "bc"
            ]
            oldest = await sites[1].qubit()
            crashing = asyncio.create_task(asyncio.to_thread(crash_in_turn))
            while not crashing.done():
                with suppress(Refusal):
                    await teleport_some(*sites, outcomes)
            await crashing
            with pytest.raises(Refusal, match="qubit_lost"):
                await sites[1].measure(oldest)

    asyncio.run(main())
    assert outcomes.keys() <= {0, "qubit_lost"}


def test_no_crash_spoils_a_teleported_state(cluster):
    cluster.up(write_star(cluster), "--speed", "auto")
    server = partial(kill_the_server, cluster)
    kills = [partial(cluster.fault, "kill", node, 20) for node in ("b", "hub", "c")]
    teleport_through([crash for kill in kills for crash in (server, kill)], cluster.out)
    cluster.down()


def test_nor_does_the_loss_of_the_servers_machine(cluster):
    fleet, machines = on_machines(cluster, "--speed", "auto", "--take-over-after", "2")
    teleport_through(
        [partial(cluster.kill_all, SLURM_PROCID=str(machines["a"]))], fleet.folder(machines["b"])
    )
