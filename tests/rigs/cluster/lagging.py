"""Simulated hosts that measure their machines with the real `LagRecord`, and hand their nodes over when told to."""

from rigs.cluster.settled import Settled
from rigs.cluster.up_decisions import SimulatedHosts

from swapchain.cluster.health import Lag
from swapchain.cluster.lag_record import LagRecord
from swapchain.cluster.map import ListChange, ServingReport, ShardReport

QUICK, SLOW_DISK, STARVED = Lag(0.002, 0.0002), Lag(0.2, 0.0002), Lag(0.002, 0.04)


class MeasuringHosts(SimulatedHosts):
    def __init__(self, hosts, random, waits):
        super().__init__(hosts, random, waits)
        self.records, self._wait_s = {}, waits[0]

    def started(self, host):
        self.records[host.rank] = LagRecord(host.rank, self.now())
        return super().started(host)

    def report_of(self, host):
        map, rank, life = host.council.state, host.rank, host.council.replica.life
        own = (s for s in map.shards if (s.rank, s.life) == (rank, life))
        shards = tuple(_report_of(map, s) for s in own if s.state in ("starting", "serving"))
        idle = not map.needs(rank, for_traces=False)
        lag = self._wait_s and self.records[rank].report(map.health, idle, self._wait_s, self.now())
        voters = host.council.replica.log.applied.seats.voters
        return ServingReport(
            1, generation=map.generation, shards=shards, prepared=True, voters=voters, lag=lag
        )

    def committed(self, before, after):
        super().committed(before, after)
        if any(its.is_relieved for its in after.health.values()):
            assert len(after.fit()) >= 3, "slowness has cost a copy"


def _report_of(map, shard):
    """As an owner does, it lists its heirs, keeps its holders while they are fit, and fills up with the next lines."""
    ring = sorted(map.fit(), key=lambda rank: (rank not in shard.copies, rank < shard.rank, rank))
    copies = tuple(dict.fromkeys((shard.rank, *(rank for rank, _ in shard.heirs), *ring)))[:3]
    wants = None if {*copies} == {*shard.copies} else ListChange(shard.version, copies)
    return ShardReport(shard.number, shard.epoch, ready=not wants, wants=wants, whole=shard.version)


class Lagging(Settled):
    """A machine lags as `lags` says for its rank: with a `Lag`, or a function that gives one each second."""

    def __init__(self, hosts, seed=1, take_over_after=3.0):
        self.lags, self.own_shares = {}, {}
        super().__init__(hosts, seed, take_over_after, MeasuringHosts)
        self.run(10)

    def start(self, host):
        if not host.council:
            super().start(host)
            for watch in self._time_a_sync, self._time_the_cores:
                self.after(self.random.random(), watch, host, host.council)

    def slow_ones(self):
        return {rank for rank, its in self.map.health.items() if its.slow}

    def nodes(self):
        return [sum(len(s.nodes) for s in self.map.shards if s.rank == host.rank) for host in self.hosts]

    def _lag_of(self, host):
        lag = self.lags.get(host.rank, QUICK)
        return lag() if callable(lag) else lag

    def _time_a_sync(self, host, council):
        if host.council is council:
            (record := self.user.records[host.rank]).begin_sync(self.now)
            host.slower_s = sync_s = self._lag_of(host).sync_s
            self.after(sync_s, lambda: record.end_sync(self.now))
            self.after(sync_s + 1, self._time_a_sync, host, council)

    def _time_the_cores(self, host, council):
        if host.council is council:
            core_s = self._lag_of(host).core_s
            self.user.records[host.rank].add_core_wait(core_s, self.own_shares.get(host.rank, 0.0))
            if host.held is None:
                self.user.applied(host)
            if core_s > 0.01:
                self.starve(host, 2 * core_s, self.now + 0.7)
            self.after(1, self._time_the_cores, host, council)
