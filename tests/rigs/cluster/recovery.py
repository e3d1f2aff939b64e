"""A `run` on several machines that loses some, and the `sim` that it must equal."""

import shutil
import subprocess

import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.rig import SWAPCHAIN, assert_clean, until
from rigs.cluster.same_runs import traces

from swapchain.cluster.host.folders import read_map

FAULTS = (
    '{at_ms=300, do="rollback", nodes=["aspen"], to_ms=100, for_ms=50}',
    '{at_ms=500, do="kill", nodes=["n3"], for_ms=900}',
    '{at_ms=1100, do="wipe", nodes=["clover"], for_ms=100}',
    '{at_ms=1600, do="rollback", nodes=["aspen"], to_ms=250, for_ms=50}',
)
SCENARIO = ("demo", "--set", "duration_ms=3000", "--set", f"fault=[{', '.join(FAULTS)}]")
FIGURES = ("submitted", "delivered", "pairs_delivered", "by_hops", "wait_ms", "faults_fired", "real_faults")


@pytest.fixture(scope="module")
def sim(tmp_path_factory):
    path = tmp_path_factory.mktemp("sim") / "out"
    subprocess.run([*SWAPCHAIN, "sim", *SCENARIO, "--out", path], check=True, capture_output=True)
    return path


class Run(Fleet):
    """It cannot end before `finishes_as`, or `rig.release`."""

    def __init__(self, rig, count, *options):
        super().__init__(rig, count)
        rig.hold_at(2300)
        self.said = {}
        self.options = *SCENARIO, "--checkpoint-s", "0.3", "--wait", "240", "--speed", "0.4", *options

    def begin(self, *ranks, options=()):
        for rank in ranks or range(len(self.addresses)):
            self.start(rank, *self.options, *options)

    def map(self, rank):
        return read_map(self.folder(rank))

    def passes(self, rank, time_ms=0, ranks=None):
        """Wait until that machine knows of a later checkpoint, by these machines if they are given."""

        def has_passed():
            assert self.hosts[rank].poll() is None, self.hosts[rank].stdout.read()
            kept = self.map(rank).kept
            return kept and kept.time > 1000 * time_ms and ranks in (None, list(kept.ranks))

        until(has_passed, f"a checkpoint after {time_ms} ms")

    def destroy(self, rank):
        self.rig.kill_all(SLURM_PROCID=str(rank))
        shutil.rmtree(self.folder(rank))

    def finishes_as(self, sim, *ranks):
        """Returns the summary, which all these hosts give."""
        rig, merged = self.rig, {}
        rig.release()
        for rank in ranks:
            self.said[rank] = rig.finish(self.hosts[rank])
            its = traces(self.folder(rank))
            assert not merged.keys() & its.keys()
            assert not (self.folder(rank) / "copies").exists()
            merged |= its
        expected, unbroken = rig.summary(sim), traces(sim)
        for summary in (rig.summary(self.folder(rank)) for rank in ranks):
            assert_clean(summary)
            assert summary["rates_trusted"] and [summary[key] for key in FIGURES] == [
                expected[key] for key in FIGURES
            ]
        assert (
            merged.keys() == unbroken.keys()
            and [name for name in merged if merged[name] != unbroken[name]] == []
        )
        return summary
