"""The map forgets old shards, and a backup still has the results that they left."""

from rigs.cluster.backups import stop
from rigs.cluster.joining import LIGHT, light_demand, sound  # noqa: F401
from rigs.cluster.rig import until
from rigs.cluster.takeovers import UP, bring_up

import swapchain
from swapchain.cluster.control.client import ControlClient

SOON = """
from swapchain.cluster.services import trace_service
from swapchain.cluster.shard import audit_coordinator

audit_coordinator._MOST_EARLIER, trace_service._TIDY_EVERY = 1, 0.5
"""


def test_a_forgotten_shards_results_outlast_the_drain_of_the_machine_that_keeps_them(rig):
    def map_now():
        return ControlClient(fleet.folder(2)).map()

    def is_audited(shard):
        return any(shard.folder(fleet.folder(shard.rank)).glob("results/requests-*"))

    def restart():
        """Returns the shard that the machine is given back, once a round of the audit has passed it."""
        rig.deliver(3, fleet.folder(0))
        fleet.hosts[2].terminate()
        rig.finish(fleet.hosts[2], 3)
        fleet.start(2, *UP, *patient)
        sound(rig, fleet.folder(0), range(3))
        return until(lambda: [s for s in map_now().shards if s.rank == 2 and is_audited(s)], "a round")[0]

    rig.run_first(SOON)
    fleet, *_ = bring_up(rig, 3, *(patient := (*LIGHT, "--take-over-after", "1000")))
    old = restart().number
    restart()
    until(lambda: old not in map_now().taken_over(), "it is forgotten")
    (keeper,) = (rank for rank in (0, 1) if (fleet.folder(rank) / f"kept/{old}.json").exists())
    rig.do("drain", home := fleet.folder(2), keeper)
    rig.do("backup", home, "backup")
    stop(rig, home)
    rig.do("restore", "backup", "--out", restored := rig.path / "restored")
    assert any(restored.glob(f"results/requests-*-{old}.parquet"))
    run = swapchain.Run(restored)
    assert not run.missing and len(run.requests) == run.summary.submitted
