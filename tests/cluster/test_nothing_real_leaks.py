"""The machines' speeds, buffers and connections change no result."""

import os
import signal

import pytest
from rigs.cluster.bridges import bridge_of
from rigs.cluster.fleet import Fleet
from rigs.cluster.recovery import (
    Run,
)
from rigs.cluster.rig import until
from rigs.cluster.same_runs import differing, whole_traces

from swapchain.formats.folder import RunFolder
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.messages import Ping
from swapchain.protocol.transport.link_repair import TAG_BITS
from swapchain.runtime.event_queue import LATE, OWN, EventQueue
from witness.processes import reset_connections

SMALL_INBOXES = """
import socket

def setsockopt(self, level, option, value, usual=socket.socket.setsockopt):
    usual(self, level, option, 1 << 13 if (level, option) == (socket.SOL_SOCKET, socket.SO_SNDBUF) else value)

socket.socket.setsockopt = setsockopt
"""


def test_three_hosts_end_when_sim_does_and_fire_no_later_fault(rig):
    rig.do("sim", "--set", "duration_ms=600", "--set", "fault=[]", "--out", "sim")
    end = RunFolder(rig.path / "sim").facts().end
    wipe = f'fault=[{{at_ms={end / 1000}, do="wipe", nodes=["aspen", "beech"]}}]'
    fleet = Fleet(rig)
    for host in [fleet.start(rank, "--set", "duration_ms=600", "--set", wipe) for rank in range(3)]:
        rig.finish(host)
    folders = [fleet.folder(rank) for rank in range(3)]
    assert [RunFolder(folder).facts().end for folder in folders] == [end] * 3
    assert rig.summary(folders[0])["faults_fired"] == 0
    assert differing(whole_traces(*folders), whole_traces(rig.path / "sim")) == []


def held(do, node, at_ms):
    return f'{{at_ms={at_ms}, for_ms=200, do="{do}", nodes=["{node}"]{", write_survives=true" * (do == "kill")}}}'


@pytest.mark.parametrize(
    "faults",
    [
        *([held(do, node, 0)] for do in ("pause", "kill", "wipe") for node in ("clover", "n3")),
        *(
            [held(first, "aspen", 100), held(second, "aspen", 300)]
            for first in ("kill", "pause")
            for second in ("kill", "wipe", "pause")
        ),
    ],
    ids=str,
)
def test_a_fault_at_the_very_start_or_at_the_end_of_another_is_as_under_sim(rig, faults):
    scenario = "--set", "duration_ms=800", "--set", f"fault=[{', '.join(faults)}]"
    rig.do("sim", *scenario, "--out", "sim")
    rig.do("run", *scenario, "--out", rig.out)
    assert RunFolder(rig.out).faults() == RunFolder(rig.path / "sim").faults()
    assert differing(whole_traces(rig.out), whole_traces(rig.path / "sim")) == []


def test_a_killed_bridge_takes_the_run_back_to_its_checkpoint(rig, sim):
    run = Run(rig, 3)
    run.begin()
    run.passes(1, 300)
    os.kill(until(lambda: bridge_of(rig, run, 1), "a bridge runs"), signal.SIGKILL)
    assert run.finishes_as(sim, 0, 1, 2)["recoveries"] >= 1


def test_and_so_does_a_reset_of_its_connections(rig, sim):
    run = Run(rig, 3)
    run.begin()
    run.passes(1, 300)
    until(
        lambda: (pid := bridge_of(rig, run, 1)) and reset_connections([pid], range(1 << 16)), "one is reset"
    )
    assert run.finishes_as(sim, 0, 1, 2)["recoveries"] >= 1


def test_a_paused_node_gets_more_messages_than_its_inbox_holds(rig):
    """Also if the run is resumed in the middle of the pause."""
    pause = 'fault=[{at_ms=200, do="pause", nodes=["beech"], for_ms=5000}]'
    (rig.path / "demand.csv").write_text("src,dst,clients,stop_ms\naspen,beech,3,400\nclover,beech,2,400\n")
    scenario = "--set", "duration_ms=5500", "--set", pause, "--set", f"load.demand={rig.path}/demand.csv"
    rig.do("sim", *scenario, "--out", "sim")
    rig.run_first(SMALL_INBOXES)
    rig.hold_at(3000)
    run = rig.start("run", *scenario, "--out", rig.out)
    rig.wait_for(lambda status: status["time_ms"] >= 3000, "the pause is half over")
    run.send_signal(signal.SIGINT)
    rig.finish(run, None)
    rig.release()
    rig.do("run", "--resume", rig.out)
    assert differing(whole_traces(rig.out), whole_traces(rig.path / "sim")) == []
    assert rig.summary()["messages_per_request"] == rig.summary(rig.path / "sim")["messages_per_request"]


def test_timers_keep_their_order_when_their_serial_numbers_run_out():
    events, taken = EventQueue(), []
    for _ in range((1 << TAG_BITS) - 5):
        events.add(0, OWN, None)
        events.take()
    for number in range(10):
        events.add(7 + number % 2, OWN, Ping(number, False))
        events.cancel(events.add(7, OWN, Ping(-1, False)))
    while events.next_due != NEVER:
        taken.append(events.take())
    assert [event.sent for event in taken if event] == [0, 2, 4, 6, 8, 1, 3, 5, 7, 9]


def test_late_timers_follow_the_messages_of_their_instant_when_the_serial_numbers_run_out():
    events, taken = EventQueue(), []
    for _ in range((1 << TAG_BITS) - 4):
        events.add(0, OWN, None)
        events.take()
    events.add_tagged(7, LATE - 1, Ping(1, False), 0)
    for number, sender in ((4, LATE + 1), (2, LATE), (5, LATE + 1), (3, LATE), (6, LATE + 1), (0, OWN)):
        events.add(7, sender, Ping(number, False))
    while events.next_due != NEVER:
        taken.append(events.take())
    assert [event.sent for event in taken] == list(range(7))
