"""Maps and simulated hosts, for testing what the leader of a `run` decides."""

from collections import Counter

from msgspec.structs import replace

from swapchain.cluster.decisions.decide import rules
from swapchain.cluster.decisions.takeover import Terms
from swapchain.cluster.map import Map, RewindingReport, Saved


def place(reports, before, factors):
    return [sorted(reports)[node % len(reports)] for node in range(32)]


def until(asking_ends):
    return Terms(None, (), None, asking_ends=asking_ends)


def first_map(machines):
    return Map("run", "council", "hosts", machines)


def to_hold(saved, rank):
    at = saved.ranks.index(rank) if rank in saved.ranks else None
    return (
        () if at is None else tuple((saved, saved.ranks[(at - back) % len(saved.ranks)]) for back in range(3))
    )


class SimulatedHosts:
    """They delete parcels as soon as real ones may. Their shards make checkpoints, fail and finish."""

    def __init__(self, hosts, random):
        self.rules = rules(lambda: first_map(hosts), place, until(1 << 60))
        self._random = random
        self._disks = {rank: set() for rank in range(hosts)}
        self._reports = {}
        self._ends = random.random() < 0.3

    def started(self, host):
        self._reports[host.rank] = RewindingReport(1, holds=tuple(sorted(self._disks[host.rank])))
        return self._reports[host.rank]

    def applied(self, host, **news):
        council, rank = host.council, host.rank
        map, disk, report = council.state, self._disks[rank], self._reports[rank]
        if council.reporter.right_until == float("-inf") or map.lives.get(rank) != council.replica.life:
            return
        works = map.phase == "running" and rank in map.ranks
        if report.generation != map.generation:
            report = RewindingReport(1, generation=map.generation, rested=True, copied=map.time)
            disk -= {key for key in disk if works and key[0] != map.kept}
        if works:
            disk -= {key for key in disk if map.kept and key[0] < map.kept}
            if not map.kept or map.kept.generation < map.generation or len(map.ranks) < len(map.lives):
                disk |= set(to_hold(Saved(map.generation, map.time + 1, tuple(map.ranks)), rank))
                report = replace(report, copied=map.time + 1)
            elif self._ends and map.generation > 2:
                report = replace(report, summary=b'{"generation": %d}' % map.generation)
            report = replace(report, **news)
        self._reports[rank] = replace(report, holds=tuple(sorted(disk)))
        council.report(self._reports[rank])

    def stir(self, host):
        self.applied(host, failed=True)

    def committed(self, before, after):
        assert before.phase != "finished" or after == before, "a second result"
        assert after.time >= before.time and after.generation - before.generation in (0, 1)
        copies = Counter(
            origin for disk in self._disks.values() for saved, origin in disk if saved == after.kept
        )
        for origin in after.kept.ranks if after.kept else ():
            assert copies[origin] >= min(3, len(after.kept.ranks)), "the checkpoint that counts lacks a copy"

    def is_settled(self, map, up, down):
        at_work = map.phase == "running" and set(map.ranks) == up
        return map.phase == "finished" or (at_work and map.kept and map.kept.generation == map.generation)
