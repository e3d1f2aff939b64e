"""A run whose time waits for a wipe says so."""

from rigs.cluster.fault_options import fault, options

_SLOW_ROLLBACK = """
import os
from swapchain.cluster.shard.children.write_log_service import WriteLogService

def roll_back(self, *arguments, usual=WriteLogService.roll_back):
    return os.path.exists({go!r}) and usual(self, *arguments)

WriteLogService.roll_back = roll_back
"""


def test_a_wipe_that_holds_time_is_named_as_the_reason(rig):
    go = rig.path / "go"
    rig.run_first(_SLOW_ROLLBACK.format(go=str(go)))
    run = rig.start("run", *options([fault(200, 20, "wipe", ["aspen"])]), "--out", rig.out)
    rig.wait_for(lambda status: status["time_ms"] >= 200 and status["waiting_for"], "time stands still")
    reason = rig.status()["waiting_for"]
    go.touch()
    rig.finish(run)
    assert reason == "a wipe or rollback to be written"
