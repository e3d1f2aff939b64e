"""The example job for Slurm, with shell scripts in the place of `srun` and `scontrol`."""

import signal
import subprocess
import sys
from pathlib import Path

from rigs.cluster.rig import HANG_TIMEOUT, assert_clean, until

JOB = Path(__file__).parents[2] / "examples" / "slurm.sh"
STAND_INS = {
    "scontrol": 'if [ "$1" = show ]; then cat hosts; else echo "$@" >> requeued; fi',
    "srun": """
        echo "$1" > cores
        while [ "$1" != swapchain ]; do shift; done
        for rank in 0 1 2; do SLURM_PROCID=$rank "$@" --set duration_ms=800 --set 'fault=[]' --wait 240 & done
        wait
    """,
    "openssl": "printf %064x $$",
}


def test_a_job_that_runs_out_of_time_is_requeued_once_and_the_next_finishes_its_run(rig):
    rig.write_hosts(3)
    (tools := rig.path / "bin").mkdir()
    for name, script in STAND_INS.items():
        (tools / name).write_text(f"#!/bin/sh\n{script}\n")
        (tools / name).chmod(0o755)

    def submit():
        path = f"{tools}:{Path(sys.executable).parent}:{rig.environment['PATH']}"
        slurm = {"PATH": path, "SLURM_CPUS_PER_TASK": "32", "SLURM_JOB_ID": "7"}
        return subprocess.Popen(["bash", JOB, "demo", "out"], env=rig.environment | slurm, cwd=rig.path)

    rig.hold_at(400)
    job, folder = submit(), rig.out / "host-0"
    until(lambda: (status := rig.status(folder)) and status["time_ms"] >= 400, "it is half done")
    for rank in range(3):
        rig.signal_all(signal.SIGTERM, SLURM_PROCID=str(rank))
    job.wait(HANG_TIMEOUT)
    assert (rig.path / "requeued").read_text() == "requeue 7\n"
    assert (rig.path / "cores").read_text() == "--cpus-per-task=32\n"
    rig.release()
    assert submit().wait(HANG_TIMEOUT) == 0
    assert (rig.path / "requeued").read_text() == "requeue 7\n"
    assert_clean(rig.summary(folder))
    assert not rig.summary(folder)["interrupted"]
