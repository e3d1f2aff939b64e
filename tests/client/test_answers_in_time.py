"""When a real site may answer, and when it must."""

import time
from itertools import count

import pytest
from rigs.client.bare import Bare
from rigs.cluster.fleet import Fleet
from rigs.cluster.rig import until

from swapchain.cluster.control.client import ControlClient

HOLD_ONE_MACHINE = """
import os
from contextlib import suppress
from swapchain.cluster.clock.timekeeper import Timekeeper

def held_step(self, stop, speed, step=Timekeeper.step):
    with suppress(FileNotFoundError), open({path!r} + "/hold-" + os.environ["SLURM_PROCID"]) as file:
        stop = min(stop, int(1000 * float(file.read())))
    return step(self, stop, speed)

Timekeeper.step = held_step
"""
NO_RIGHT = """
import os
from swapchain.cluster.clock.right_to_serve import RightToServe

RightToServe.allows = lambda *_: not os.path.exists({file!r})
"""
BUSY_SITE = """
import os, time
from swapchain.gateway.events import EventPublisher
from swapchain.gateway.requests import RequestHandler

def opened(*arguments, opened=EventPublisher.opened):
    opened(*arguments)
    while not os.path.exists({file!r}):
        time.sleep(0.01)

def handle(*arguments, handle=RequestHandler.handle):
    time.sleep(0.02)
    handle(*arguments)

EventPublisher.opened, RequestHandler.handle = opened, handle
"""
SLOW_USES = """
import time
from swapchain.gateway.pairs import OpenPairs

def measure(*arguments, measure=OpenPairs.measure):
    time.sleep(0.2)
    return measure(*arguments)

OpenPairs.measure = measure
"""
SLOW_AFTER_OPENING = """
import time
from swapchain.gateway.listener import SiteListener

def opened(*arguments, opened=SiteListener.opened):
    opened(*arguments)
    time.sleep(0.4)

SiteListener.opened = opened
"""
NOTED_ASKS = """
from swapchain.gateway.requests import RequestHandler

def handle(self, now, *arguments, handle=RequestHandler.handle):
    with open({file!r}, "a") as file:
        print(now, file=file)
    handle(self, now, *arguments)

RequestHandler.handle = handle
"""


def far_apart(cluster):
    """Two machines with a site each. One may lead the other by 300 ms."""
    (cluster.path / "nodes.csv").write_text("name,role\nwest,endpoint\nr,relay\ns,relay\neast,endpoint\n")
    (cluster.path / "links.csv").write_text(
        "a,b,delay_ab_ms,delay_ba_ms\nwest,r,1,1\nr,s,300,300\ns,east,1,1\n"
    )
    (cluster.path / "scenario.toml").write_text(
        '[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n'
        "[hardware]\nfade_ms = 4000\nlink_fidelity = 1\ncoherence_ms = 1e9\n"
    )
    cluster.run_first(HOLD_ONE_MACHINE.format(path=str(cluster.path)))
    fleet = Fleet(cluster, 2)
    for rank in range(2):
        fleet.start(rank, "scenario.toml", "--up", "--wait", "240", "--speed", "1")
    status = cluster.wait_for(
        lambda s: set(s["machines"].values()) == {"running"}, "all run", fleet.folder(0)
    )
    ranks = [status["nodes"][site]["machine"] for site in ("west", "east")]
    assert ranks[0] != ranks[1]
    return fleet, ranks


def test_a_site_that_leads_calls_no_lease_over_that_the_other_end_can_still_use(cluster):
    fleet, (ahead, behind) = far_apart(cluster)
    hold = cluster.path / f"hold-{behind}"

    def time_ms(rank):
        control = ControlClient(fleet.folder(rank))
        return control.fetch_statuses()[rank].now / 1000

    def hold_at(time):
        (cluster.path / "next").write_text(str(time))
        (cluster.path / "next").replace(hold)

    def step():
        """Time moves only when the test looks, so it cannot pass the lease's end unseen."""
        hold_at(time_ms(behind) + 200)
        return west.drain().seen(type="opened") and east.drain().seen(type="opened")

    with Bare(fleet.folder(ahead), "west") as west, Bare(fleet.folder(behind), "east") as east:
        hold_at(time_ms(behind))
        west.send({"type": "submit", "peer": "east", "key": "k", "hold_ms": 1500})
        opened = until(step, "the pair is open at both ends")
        use = {"pair": opened["pair"], "basis": "Z"}
        # A command takes effect at its machine's present, which must stay within the nodes' reach.
        (cluster.path / "next").write_text(str(opened["closes_ms"] + 100))
        lead = (cluster.path / "next").replace(cluster.path / f"hold-{ahead}")
        hold_at(opened["closes_ms"] - 50)
        until(lambda: time_ms(ahead) > opened["closes_ms"] + 50, "one machine is past the lease")
        west.send({"type": "measure", "ref": 1} | use)
        west.call("ask", peer="east", key="k")
        assert not west.seen(ref=1)
        assert east.call("measure", **use)["type"] == "measured"
        hold.unlink()
        lead.unlink()
        assert west.find(ref=1)["reason"] == "lease_over"


def test_a_site_without_the_right_to_serve_says_nothing_until_it_has_it_again(cluster):
    cluster.run_first(NO_RIGHT.format(file=str(cut_off := cluster.path / "cut-off")))
    cluster.up("--set", "fault=[]", "--set", "hardware.link_success=0.01", "--speed", "0.2")

    def let_time_pass():
        since = cluster.status()["time_ms"]
        cluster.wait_for(lambda status: status["time_ms"] > since + 300, "time has passed")

    with Bare(cluster.out, "aspen") as client:
        client.call("submit", peer="beech", key="k", kind="measure", pairs=10**6, deadline_ms=86_400_000)
        client.find(type="delivered")
        cut_off.touch()
        let_time_pass()
        heard = len(client.drain().heard)
        let_time_pass()
        assert len(client.drain().heard) == heard
        cut_off.unlink()
        assert client.find(cursor=heard + 1)


def test_a_use_that_was_sent_in_time_counts_however_busy_the_site_is_with_the_commands_before_it(cluster):
    cluster.run_first(BUSY_SITE.format(file=str(sent := cluster.path / "sent")))
    cluster.up("--set", "fault=[]", "--speed", "auto")
    with Bare(cluster.out, "aspen") as client, Bare(cluster.out, "beech") as other:
        client.send({"type": "submit", "peer": "beech", "key": "k"})
        first = until(lambda: [c for c in (client, other) if c.drain().seen(type="opened")], "it opens")[0]
        asks = [{"type": "ask", "peer": "fern", "key": "k"}] * 100
        first.send(
            *asks, {"type": "measure", "ref": 1, "pair": first.seen(type="opened")["pair"], "basis": "Z"}
        )
        sent.touch()
        assert first.find(ref=1)["type"] == "measured"


def test_a_program_has_its_time_for_the_next_pair_however_long_its_last_answer_took(cluster):
    """The site holds each answer back until the other pairs' own share of wall time is long over."""
    cluster.run_first(SLOW_USES)
    cluster.up("--set", "fault=[]", "--speed", "auto")
    with Bare(cluster.out, "aspen") as client:

        def uses_three_that_opened_together():
            client.heard.clear()
            request = client.call("submit", peer="beech", key=str(next(keys)), pairs=3)["request"]
            while (
                len(opened := [m for m in client.heard if m["type"] == "opened" and m["request"] == request])
                < 3
            ):
                client._read()
            answers = []
            for ref, event in enumerate(opened):
                time.sleep(0.01)
                client.send({"type": "measure", "ref": ref, "pair": event["pair"], "basis": "Z"})
                answers.append(client.find(ref=ref)["type"])
            return answers == ["measured"] * 3

        keys = count()
        until(uses_three_that_opened_together, "a program that is prompt each time has used them all")


def test_and_however_long_a_refusal_took(cluster):
    cluster.run_first(SLOW_USES)
    cluster.up("--set", "fault=[]", "--speed", "auto")
    with Bare(cluster.out, "aspen") as client:

        def opened():
            request = client.call("submit", peer="beech", key=str(next(keys)))["request"]
            return client.find(type="opened", request=request)

        def uses_a_pair_after_two_refusals():
            answers = []
            for event in (over, over, opened()):
                time.sleep(0.01)
                client.send(
                    {"type": "measure", "ref": (ref := next(keys)), "pair": event["pair"], "basis": "Z"}
                )
                answers.append(client.find(ref=ref)["type"])
            return answers == ["refused", "refused", "measured"]

        keys = count(10**6)
        over = opened()
        cluster.wait_for(
            lambda status: status["time_ms"] > over["closes_ms"] + 1000, "its lease is long over"
        )
        until(uses_a_pair_after_two_refusals, "a program that is prompt each time has used the pair")


@pytest.mark.parametrize("command", ["ask", "submit"])
def test_and_however_long_it_has_waited_for_any_other_answer(cluster, command):
    """The site is too busy to answer until the pair's own share of wall time is over."""
    cluster.run_first(SLOW_AFTER_OPENING)
    cluster.up("--set", "fault=[]", "--speed", "auto")
    with Bare(cluster.out, "aspen") as client:

        def uses_a_pair_after_an_answer():
            request = client.call("submit", peer="beech", key=(key := str(next(keys))))["request"]
            pair = client.find(type="opened", request=request)["pair"]
            client.call(command, peer="beech", key=key)
            time.sleep(0.02)
            return client.call("measure", pair=pair, basis="Z")["type"] == "measured"

        keys = count()
        until(uses_a_pair_after_an_answer, "a program that is prompt each time has used the pair")


def test_pairs_that_are_open_together_share_the_time_that_answers_give(cluster):
    """Load can only lessen the number of polls that fit into the wait."""
    cluster.run_first(NOTED_ASKS.format(file=str(noted := cluster.path / "asks")))
    cluster.up("--set", "fault=[]", "--speed", "auto")
    with Bare(cluster.out, "aspen") as client:
        client.call("submit", peer="beech", key="k", pairs=8)
        while True:
            client.call("ask", peer="beech", key="k")
            opened = [each for each in client.heard if each["type"] == "opened"]
            times = [int(word) for word in noted.read_text().split()]
            if client.seen(type="ended") and all(1000 * each["closes_ms"] < times[-1] for each in opened):
                break
            time.sleep(0.02)
    first_close = min(each["closes_ms"] for each in opened)
    together = [round(1000 * each["closes_ms"]) for each in opened if each["at_ms"] < first_close - 0.01]
    assert sum(now + 1 in together for now in times) <= 60 + 5 * len(together)  # 25 each, if not shared


def test_a_program_may_pause_as_for_a_garbage_collection(cluster):
    cluster.up("--set", "fault=[]", "--speed", "auto")
    with Bare(cluster.out, "aspen") as client:

        def uses_a_pair_after(seconds):
            request = client.call("submit", peer="beech", key=str(next(keys)), hold_ms=1)["request"]
            pair = client.find(type="opened", request=request)["pair"]
            time.sleep(seconds)
            return client.call("measure", pair=pair, basis="Z")["type"] == "measured"

        keys = count()
        until(lambda: uses_a_pair_after(0.15), "it has used a pair after a pause")
