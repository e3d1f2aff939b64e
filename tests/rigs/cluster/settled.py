"""The council's simulator with the decisions of a cluster that is up."""

from rigs.cluster.up_decisions import SimulatedHosts
from rigs.council.schedules import settle
from rigs.council.world import World


class Settled(World):
    """A simulated cluster that is up and has settled. It takes a machine over after 3 s, as by default."""

    def __init__(self, hosts, seed=1, take_over_after=3.0, user=SimulatedHosts):
        super().__init__(seed, hosts, user=lambda *given: user(*given, [take_over_after]))
        self.start_all()
        settle(self)
        self.run(2)
        self.cast = sorted(range(hosts), key=lambda rank: rank != self.leader().rank)

    @property
    def map(self):
        return self.observer.truth[-1].state

    def duties(self):
        return [(shard.rank, shard.epoch, shard.state, shard.copies) for shard in self.map.shards]

    def does_without(self, ranks):
        return all(s.state == "serving" and set(ranks).isdisjoint(s.copies) for s in self.map.shards)

    def assert_nothing_changes(self, seconds):
        before = self.duties(), self.observer.truth[-1].seats.voters
        for _ in range(int(seconds * 4)):
            self.run(0.25)
            assert (self.duties(), self.observer.truth[-1].seats.voters) == before
