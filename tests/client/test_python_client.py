import asyncio
import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from rigs.cluster.rig import until

from swapchain.client import Accepted, Delivered, Ended, Opened, Refusal, aio, connect
from swapchain.errors import BadInput

PATIENCE = {"timeout_s": 120}


def of(kind, events):
    return [event for event in events if isinstance(event, kind)]


def test_a_blocking_program_submits_asks_cancels_and_resumes(pair_of_sites):
    folder = pair_of_sites.out
    with connect(folder, "a", **PATIENCE) as site:
        assert site.peers == ["b"]
        short = site.submit("b", "short", kind="measure", pairs=np.int64(5))
        endless = site.submit("b", kind="measure", pairs=1_000_000)
        events = list(site.follow(short))
        assert [type(event) for event in events] == [Accepted, *[Delivered] * 5, Ended]
        assert list(site.follow(short)) == []
        assert site.ask("b", "short").outcome == "delivered"
        with pytest.raises(Refusal, match="key_conflict"):
            site.submit("b", "short")
        with pytest.raises(Refusal, match=r"bad_command.*pairs"):
            site.submit("b", pairs=0)
        site.cancel(endless)
        assert list(site.follow(endless))[-1].reason == "cancelled"

        site.timeout_s = 0.05
        with pytest.raises(TimeoutError):
            next(site.events())

    with connect(folder, "a", after={"b": events[3].cursor}, **PATIENCE) as site:
        again = site.submit("b", "short", kind="measure", pairs=5)
        assert list(site.follow(again))[1:] == events[4:]
    with connect(folder, "a", after={"b": events[-1].cursor}, **PATIENCE) as site:
        assert list(site.follow(site.ask("b", "short"))) == []


def test_tasks_share_a_site_and_both_ends_get_the_same_bits(pair_of_sites):
    async def bits(site, request):
        found = {}
        async for event in site.follow(await request):
            if isinstance(event, Opened):
                found[event.pair] = await site.measure(event, "X")
                with pytest.raises(Refusal, match="used"):
                    await site.teleport(event, "Z", 0)
        return found

    async def main():
        async def serve(name, ask):
            async with aio.connect(pair_of_sites.out, name, lockstep=True) as site:  # so that no use is late
                await (site.receive("b") if name == "a" else site.send("a", b"attached"))
                return await asyncio.gather(*(bits(site, ask(site, key)) for key in "xyz"))

        a = serve("a", lambda site, key: site.submit("b", key, pairs=5, hold_ms=1000))
        return await asyncio.wait_for(
            asyncio.gather(a, serve("b", lambda site, key: site.accept(key=key))), 120
        )

    found = asyncio.run(main())
    for here, there in zip(*found, strict=True):
        both = here.keys() & there.keys()
        assert len(both) >= 5
        assert all(here[pair] == there[pair] for pair in both)


def test_the_blocking_client_works_inside_a_running_event_loop(pair_of_sites):
    async def notebook_cell():
        with connect(pair_of_sites.out, "a", **PATIENCE) as site:
            return list(site.follow(site.submit("b")))[-1].outcome

    assert asyncio.run(notebook_cell()) == "delivered"


@pytest.mark.needs("node")
@pytest.mark.parametrize("action, victim", [("kill", "a"), ("kill", "b"), ("wipe", "a"), ("wipe", "b")])
def test_python_and_node_end_with_the_same_pairs_when_a_site_restarts(
    pair_of_sites, examples, action, victim
):
    cluster, bits, events = pair_of_sites, {}, []
    receiver = cluster.attach("node", examples / "receiver.mjs", cluster.out, "b")
    assert "connected" in receiver.stderr.readline()
    with connect(cluster.out, "a", **PATIENCE) as site, ThreadPoolExecutor(1) as pool:
        request = site.submit("b", "k", pairs=1_000_000, deadline_ms=3.6e6, hold_ms=500)

        def interfere():
            until(lambda: site.ask("b", "k").delivered > 20, "pairs flow")
            cluster.fault(action, victim, 300)
            before = site.ask("b", "k").delivered
            until(lambda: site.ask("b", "k").delivered > before + 100, "pairs flow again")
            site.cancel(request)

        interference = pool.submit(interfere)
        for event in site.follow(request):
            events.append(event)
            if isinstance(event, Opened):
                try:
                    bits[event.pair] = site.measure(event, "Z")
                except Refusal as refusal:
                    assert refusal.reason in ("disconnected", "unknown_pair", "lease_over")
        interference.result()

    theirs = json.loads(receiver.communicate(timeout=120)[0])
    ours = of(Delivered, events)
    assert [(row["pair"], row["position"]) for row in theirs] == [(e.pair, e.position) for e in ours]
    assert [event.position for event in ours] == list(range(events[-1].delivered))
    assert len(of(Accepted, events)) == 1
    compared = [row["bit"] == bits[row["pair"]] for row in theirs if "bit" in row and row["pair"] in bits]
    assert compared and all(compared)
    summary = cluster.down()
    assert (summary["pairs_delivered"], summary["faults_fired"]) == (len(ours), 1)


def test_a_request_made_while_its_site_is_dead_is_entered_once(pair_of_sites):
    with connect(pair_of_sites.out, "a", **PATIENCE) as site:
        pair_of_sites.fault("kill", "a", 1500)
        assert list(site.follow(site.submit("b", kind="measure")))[-1].outcome == "delivered"
    assert pair_of_sites.down()["accepted"] == 1


def test_a_client_outlasts_down_and_up_but_not_for_ever(pair_of_sites):
    cluster = pair_of_sites
    with (
        connect(cluster.out, "a", **PATIENCE) as patient,
        connect(cluster.out, "b") as hasty,
    ):
        hasty._site._link._reconnect_s = 1  # the first connection may take longer
        first = patient.submit("b", "k", kind="measure")
        cluster.down()
        with pytest.raises(ConnectionError, match="b has not answered for 1 s"):
            list(hasty.events())
        cluster.up("--speed", 1)
        assert patient.submit("b", "k", kind="measure").request == first.request
        assert [type(event) for event in patient.follow(first)] == [Accepted, Delivered, Ended]


def test_a_wrong_folder_site_or_application_is_named_at_once(pair_of_sites, tmp_path):
    with pytest.raises(BadInput, match="not a run folder"), connect(tmp_path, "a"):
        pass
    with (
        pytest.raises(BadInput, match="has no site 'r'; its sites include a, b"),
        connect(pair_of_sites.out, "r"),
    ):
        pass
    with pytest.raises(Refusal, match="app"), connect(pair_of_sites.out, "a", app="no spaces"):
        pass
