"""A node gives no memory back, so what a checkpoint took of it would be taken for good."""

import re
from pathlib import Path
from statistics import median

from cluster.rig import until
from cluster.test_resuming_runs import OFTEN, assert_same, kept

SHORT = ("--set", "fault=[]", "--set", "duration_ms=1000", "--set", "warmup_ms=0")
FIRST_SAVER_DIES = """
import os, signal
from swapchain.checkpoints import objects

def save(*arguments, save=objects.save):
    try:
        os.mkdir({mark!r})
    except FileExistsError:
        return save(*arguments)
    os.kill(os.getpid(), signal.SIGKILL)

objects.save = save
"""


def private_kb(pid):
    return int(re.search(r"Private_Dirty:\s*(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[1])


def test_checkpoints_leave_the_nodes_no_more_pages(rig):
    rig.hold_at(300)
    rig.start("run", *SHORT, *OFTEN, "--out", rig.out)
    status = rig.wait_for(lambda status: status["time_ms"] >= 300, "time all but stands still")
    most = {node["pid"]: 0 for node in status["nodes"].values()}

    def most_during(checkpoints):
        """No page is private while a node has a forked copy, so one look is not enough."""
        seen = set()

        def look():
            most.update({pid: max(kb, private_kb(pid)) for pid, kb in most.items()})
            seen.add(kept(rig.out))
            return len(seen) > checkpoints

        until(look, "checkpoints are saved")
        return dict(most)

    before, after = most_during(4), most_during(16)
    assert median(after[pid] - before[pid] for pid in most) < 16 * 4


def test_the_death_of_a_nodes_copy_costs_only_the_checkpoint(rig):
    rig.do("sim", *SHORT, "--out", "sim")
    rig.run_first(FIRST_SAVER_DIES.format(mark=str(rig.path / "died")))
    rig.hold_at(300)
    run = rig.start("run", *SHORT, *OFTEN, "--out", rig.out)
    until(lambda: kept(rig.out), "a later checkpoint is saved")
    rig.release()
    rig.finish(run)
    assert "No checkpoint was saved" in (rig.out / "host.log").read_text()
    assert_same(rig, rig.out, rig.path / "sim")
