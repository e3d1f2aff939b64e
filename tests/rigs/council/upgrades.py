"""Schedules in which `swapchain restart` upgrades simulated hosts while machines crash, freeze and are cut off.

The hosts are those of `starts.py`, with a version and the real `Restarter`. Any host that starts has the new version.
"""

from collections import Counter
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

from msgspec.structs import replace
from rigs.cluster.up_decisions import sound_report
from rigs.council.starts import Operator, Starts

from swapchain.cluster.founding.greeting import VERSION
from swapchain.cluster.host import restarter
from swapchain.cluster.restart.messages import RestartAll
from swapchain.errors import BadInput

_NOBODY = SimpleNamespace(send=lambda _: None)


class Upgrades(Starts):
    def __init__(self, seed, hosts):
        super().__init__(seed, hosts)
        self.installed = "old"

    def start(self, host, is_successor=False):
        if not host.process:
            super().start(host)
            process, roll = host.process, host.process.roll
            process.version, process.is_successor = self.installed, is_successor
            process.restarter = restarter.Restarter(roll, None)
            roll.own = replace(roll.own, identity=roll.own.identity | {VERSION: self.installed})

    def give_restart(self):
        """As the command does, without the machines that it cannot reach. It may die after any host."""
        reached = [h for h in self.hosts if h.process and h.held is None and h.rank not in self.deaf]
        latest = max((host.process.map for host in reached), key=lambda its: its.lineage.length, default=None)
        half_done = len({host.process.version for host in reached}) > 1
        for host in self.random.sample(reached, len(reached))[: self.random.choice((1, 9, 9))]:
            host.process.restarter._is_outdated = host.process.version != self.installed
            host.process.restarter.answer(_NOBODY, RestartAll(latest.lives, half_done))

    def all_have_the_new_version(self):
        return all(host.process and host.process.version == "new" for host in self.hosts)

    def _turn_away(self, host):
        self.counts["turned away"] += 1
        self.crash(host)

    def _join(self, host, founder):
        super()._join(host, founder)
        self._councils[host.council.replica.life] = founder.first.council, host.process.version

    def _host_turn(self, host, process):
        if process.is_successor:  # it never gives way
            process.roll.gives_way_to = lambda rank: False
        try:
            super()._host_turn(host, process)
        except BadInput:
            assert process.version == "new", "a host of another version has stopped one that was up"
            raise
        life, restart = host.council.replica.life if host.council else 0, process.map.restart
        if restart.stage == "stopped":
            ended = (shard for shard in process.map.shards if restart.ends(shard))
            assert all(shard.state in ("ending", "away") for shard in ended), "an old host is given a shard"
        if process.restarter.is_due(process.map, life):
            self.counts["followed" if not process.map.is_restarting else "restarted"] += 1
            self.make_way(host)
            return self.after(self.random.choice((0.3, 1, 1, 4)), self.start, host, True)
        if host.council:
            self._report(host, process, life)

    def _report(self, host, process, life):
        map_, seats = process.map, host.council.replica.log.applied.seats
        stands_at = 7 if map_.restart.stage != "answering" and map_.is_restarting else None
        report = replace(
            sound_report(map_, host.rank, life, stands_at=stands_at),
            folder=process.founder.folder, access=process.asked, restart=process.restarter.asked(),
            voters=seats.voters,
        )  # fmt: skip
        host.council.report(report)
        working = (
            h for h in self.serving() if any(s.rank == h.rank and s.is_live for s in h.process.map.shards)
        )
        assert len({each.process.version for each in working}) <= 1, "two versions serve at once"


def run_upgrade(seed):
    """Returns counts of what happened. Raises if anything is lost, or if giving the command again does not help."""
    world = Upgrades(seed, Random(seed).choice((1, 2, 3, 3, 4, 5, 5, 6)))
    operator = Operator(world)
    with patch.object(restarter, "monotonic", lambda: world.now):
        try:
            operator.settle()
            operator.change_tokens(revoked=False)
            access, world.installed = world.latest.access, "new"
            _upgrade(world)
            operator.settle()
            assert not world.counts["losses"] and world.latest.access == access, (
                "a decision or a token is lost"
            )
        except AssertionError as error:
            error.add_note(f"in the schedule of seed {seed}")
            raise
    return world.counts


def _upgrade(world):
    random, faults = world.random, Counter()
    world.give_restart()
    for _ in range(random.choice((0, 1, 1, 2, 3))):
        world.run(random.uniform(0, 1.2))
        fault = random.choice((world.crash, world.pause, world.isolate))
        faults[fault.__name__] += 1
        fault(random.choice(world.hosts))
    world.run(random.choice((1, 8, 8, 15)))
    world.heal()
    for host in world.hosts:
        world.resume(host)
    world.run(10)
    assert faults or world.all_have_the_new_version(), "a restart without faults has not finished"
    up = [host.process for host in world.hosts if host.process]
    if any(process.is_successor for process in up):
        assert all(process.version == "new" for process in up), "a host has not followed the successors"
    for _ in range(8):
        world.start_all()
        world.run(8)
        if world.all_have_the_new_version():
            return
        world.counts["given again"] += 1
        world.give_restart()
        world.run(12)
    raise AssertionError("some host keeps the old version")
