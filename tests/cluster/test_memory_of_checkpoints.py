"""Nodes share most of their pages, never share one again once they have written to it, and give back their own."""

import re
from pathlib import Path
from statistics import median

import pytest
from rigs.cluster.own_code import OWN
from rigs.cluster.rig import FOREVER, until
from rigs.cluster.same_runs import OFTEN, kept

CHECKPOINTS = 30


def private_kb(pid):
    return int(re.search(r"Private_Dirty:\s*(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[1])


def test_checkpoints_leave_the_nodes_next_to_no_more_private_pages(rig):
    rig.hold_at(300)
    rig.start("run", "--set", "fault=[]", *OFTEN, "--out", rig.out)
    status = rig.wait_for(lambda status: status["time_ms"] >= 300, "time all but stands still")
    pids = [node["pid"] for node in status["nodes"].values()]

    def sizes_after(checkpoints):
        for _ in range(checkpoints):
            until(lambda last=kept(rig.out): kept(rig.out) > last, "another checkpoint is saved")  # noqa: B008
        return [private_kb(pid) for pid in pids]

    before, after = sizes_after(10), sizes_after(CHECKPOINTS)
    assert median(late - early for early, late in zip(before, after, strict=True)) < 4 * CHECKPOINTS


def test_many_nodes_share_their_pages_again_after_the_run_has_gone_on(rig):
    rig.run_first("from swapchain.cluster.node import saved_node\nsaved_node._FEW_NODES = 0")
    rig.run_first(ONE_WHEN_ASKED)
    rig.hold_at(300)
    rig.start("run", "--set", "fault=[]", *OFTEN, "--out", rig.out)
    status = rig.wait_for(lambda status: status["time_ms"] >= 300, "time all but stands still")
    pids = [node["pid"] for node in status["nodes"].values()]
    (rig.path / "save").touch()
    until(lambda: kept(rig.out), "a checkpoint counts")
    before = median(map(private_kb, pids))
    (rig.path / "share").touch()
    until(lambda: median(map(private_kb, pids)) < before - 200, "the nodes have given pages back")


ONE_WHEN_ASKED = """
import os, time
from swapchain.cluster.shard.checkpointer import Checkpointer

def take(self, *arguments, usual=Checkpointer._take):
    return usual(self, *arguments) if os.path.exists("save") and not self._newest else None

def share_pages(self, usual=Checkpointer._share_pages):
    while not os.path.exists("share"):
        time.sleep(0.05)
    usual(self)

Checkpointer._take, Checkpointer._share_pages = take, share_pages
"""

BURST = """
import os
from swapchain.policies import swap_asap
HOST, done = os.getpid(), []
def policy(view):
    if os.getpid() != HOST and not done:
        burst = [bytes([1]) * {size} for _ in range(60_000_000 // {size})]
        done.append(bytes([2]) * 20_000)  # so that the heap cannot simply shrink
        open("burst", "a").close()
    return swap_asap.policy(view)
"""


@pytest.mark.parametrize("size", [100, 20_000], ids=["small objects", "large ones"])
def test_a_node_gives_back_the_memory_of_a_burst(rig, size):
    (rig.path / "own.py").write_text(BURST.format(size=size))
    rig.hold_at(5000)
    rig.start("run", *OWN, *FOREVER, "--checkpoint-s", "0", "--out", rig.out)
    status = rig.wait_for(lambda status: status["time_ms"] >= 5000, "time all but stands still")
    assert (rig.path / "burst").exists()
    assert max(private_kb(node["pid"]) for node in status["nodes"].values()) < 40_000
