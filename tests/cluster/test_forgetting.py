"""The map forgets old shards, and a backup still has the results, faults and audit that they left."""

from rigs.cluster.backups import stop
from rigs.cluster.joining import LIGHT, light_demand, sound  # noqa: F401
from rigs.cluster.rig import until
from rigs.cluster.takeovers import UP, bring_up

import swapchain
from swapchain.cluster.control.client import ControlClient
from swapchain.formats.folder import RunFolder

SOON = """
from swapchain.cluster.services import trace_service
from swapchain.cluster.shard import audit_coordinator

audit_coordinator._MOST_EARLIER, trace_service._TIDY_EVERY = 1, 0.5
"""
ONE_ROUND = """
from swapchain.cluster.shard.audit_coordinator import AuditCoordinator

AuditCoordinator._map_needs_a_round = lambda self: self._complete_until > 500_000 and not self._rounds()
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


def test_a_forgotten_shards_results_and_faults_outlast_the_drain_of_its_machine(rig):
    def forgotten():
        listed = ControlClient(home).map().taken_over().keys()
        return [folder for folder in folders if int(folder.name) in ever - listed and has_results(folder)]

    def has_results(folder):
        return any(folder.glob("results/requests-*"))

    rig.run_first(SOON)
    fleet, *_ = bring_up(rig, 3, *(patient := (*LIGHT, "--take-over-after", "1000")))
    home, ever = fleet.folder(0), set()
    for _ in range(3):
        rig.deliver(3, home)
        fleet.hosts[2].terminate()
        rig.finish(fleet.hosts[2], 3)
        ever |= ControlClient(home).map().taken_over().keys()
        fleet.start(2, *UP, *patient)
        sound(rig, home, range(3))
        ever |= ControlClient(home).map().taken_over().keys()
        until(lambda: all(map(has_results, live_folders(fleet))), "a round has passed the heirs")
    folders = list(fleet.folder(2).glob("shards/*"))
    faults = {
        event.time for folder in until(forgotten, "one is forgotten") for event in RunFolder(folder).faults()
    }

    for rank in 2, 1, 0:  # so no shard is left that has learnt those faults in a round
        fleet.hosts[rank].terminate()
        rig.finish(fleet.hosts[rank], 3)
        fleet.start(rank, *UP, *patient)
        sound(rig, fleet.folder((rank + 1) % 3), range(3))
    rig.do("drain", home, 2)
    rig.do("backup", home, "backup")
    stop(rig, home)
    rig.do("restore", "backup", "--out", restored := rig.path / "restored")
    run = swapchain.Run(restored)
    assert not run.missing and len(run.requests) == run.summary.submitted
    assert faults and faults <= {event.time for event in RunFolder(restored).faults()}


def live_folders(fleet):
    return [shard.folder(fleet.folder(shard.rank)) for shard in ControlClient(fleet.folder(0)).map().shards]


def test_a_backup_has_the_live_audit_though_every_shard_is_an_heir_that_has_had_no_round(rig):
    rig.run_first(ONE_ROUND)
    fleet, *_ = bring_up(rig, 3, *(patient := (*LIGHT, "--take-over-after", "1000")))
    until(lambda: all((fleet.folder(rank) / "audit/checkpoint").exists() for rank in range(3)), "a round")
    for rank in range(3):
        fleet.hosts[rank].terminate()
        rig.finish(fleet.hosts[rank], 3)
        fleet.start(rank, *UP, *patient)
        sound(rig, fleet.folder((rank + 1) % 3), range(3))
    assert not any((folder / "audit/0").exists() for folder in live_folders(fleet))
    rig.do("backup", home := fleet.folder(0), "backup")
    stop(rig, home)
    rig.do("restore", "backup", "--out", restored := rig.path / "restored")
    assert not swapchain.Run(restored).missing
