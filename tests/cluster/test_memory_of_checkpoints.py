"""Nodes share most of their pages, and never share one again once they have written to it."""

import re
from pathlib import Path
from statistics import median

from cluster.rig import until
from cluster.test_resuming_runs import OFTEN, kept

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
