"""Maps and reports, for testing what the leader of a cluster that is up decides."""

from msgspec.structs import replace

from swapchain.cluster.council.rules import Heard, Timing, View
from swapchain.cluster.decisions.decide import decide, rules
from swapchain.cluster.decisions.takeover import Terms
from swapchain.cluster.map import ListChange, Map, ServingReport, ShardReport

NODES_EACH = 20


def place(reports, before, factors):
    return [rank for rank in sorted(reports) for _ in range(NODES_EACH)]


def terms(machines, take_over_after=4.0):
    return Terms(take_over_after if machines > 2 else None, [1.0] * machines, lambda n, _: [n[::2], n[1::2]])


def first_map(machines):
    return Map(history="run", council="council", machines=machines, rewinds=False)


def sound_report(map, rank, life, **of_shards):
    """Each of its shards is ready at once, and lists itself and the next two machines."""
    ring = sorted(map.fit() | {rank}, key=lambda other: (other < rank, other))
    reports = []
    for shard in map.shards:
        if (shard.rank, shard.life) == (rank, life) and shard.state in ("starting", "serving"):
            wants = None if shard.copies == tuple(ring[:3]) else ListChange(shard.version, tuple(ring[:3]))
            report = ShardReport(shard.number, shard.epoch, ready=not wants, wants=wants, whole=shard.version)
            reports.append(replace(report, **of_shards))
    return ServingReport(1, generation=map.generation, shards=tuple(reports))


class DecidingCluster:
    """Its hosts are sound, but for what the attributes say by rank."""

    def __init__(self, machines, take_over_after=4.0):
        self.map, self.terms = first_map(machines), terms(machines, take_over_after)
        self.silent_s, self.restarted_s, self.of_hosts, self.of_shards = {}, {}, {}, {}
        self.led_s = 100

    def step(self):
        reports = {}
        for rank in range(self.map.machines):
            life = 2 if rank in self.restarted_s else 1
            body = sound_report(self.map, rank, life, **self.of_shards.get(rank, {}))
            if (silent_s := self.silent_s.get(rank, 0)) < self.led_s:
                body = replace(body, **self.of_hosts.get(rank, {}))
                reports[rank] = Heard(life, body, -silent_s, -self.restarted_s.get(rank, self.led_s))
        before, self.map = (
            self.map,
            decide(self.map, View(0, 1, 0, -self.led_s, reports, Timing()), place, self.terms),
        )
        return self.map != before

    def settle(self, **attributes):
        """Returns the rank and the state of each shard."""
        vars(self).update(attributes)
        assert not all(self.step() for _ in range(20)), "it never stops deciding"
        return [(shard.rank, shard.state) for shard in self.map.shards]


def running(machines, **options):
    cluster = DecidingCluster(machines, **options)
    assert cluster.settle() == serving(*range(machines))
    return cluster


def serving(*ranks):
    return [(rank, "serving") for rank in ranks]


class SimulatedHosts:
    """Their shards serve while they have a right, even after their hosts are replaced, and die now and then."""

    def __init__(self, hosts, random, waits=(2.0, 4.0)):
        self.rules = rules(lambda: first_map(hosts), place, terms(hosts, random.choice(waits)))
        self._serving = {}  # by life: until when it may serve, and which numbers in which epochs
        self._dead = set()

    def started(self, host):
        return ServingReport(1)

    def report_of(self, host):
        return sound_report(host.council.state, host.rank, host.council.replica.life)

    def applied(self, host):
        council, life = host.council, host.council.replica.life
        if council.reporter.right_until > float("-inf"):
            report = self.report_of(host)
            alive = tuple(its for its in report.shards if (its.number, its.epoch) not in self._dead)
            served = {(its.number, its.epoch) for its in alive if council.state.shard(its.number).is_live}
            self._serving[life] = host.true_time(council.reporter.right_until), served
            council.report(replace(report, shards=alive))

    def stir(self, host):
        self._dead |= set(sorted(self._serving.get(host.council.replica.life, (0, ()))[1])[:1])
        self.applied(host)

    def committed(self, before, after):
        nodes = sorted(node for shard in after.shards for node in shard.nodes)
        assert nodes == list(range(NODES_EACH * after.machines)), "a node is in no shard, or in two"
        live = {(shard.number, shard.epoch) for shard in after.shards if shard.is_live}
        for until, served in self._serving.values():
            assert until < self.now() or served <= live, "the others go on without a shard that serves"
        for shard in after.shards if before.shards else ():
            was = before.shard_of(shard.nodes[0])
            same = (shard.number, shard.epoch, shard.life) == (was.number, was.epoch, was.life)
            assert shard.epoch > before.generation or (same and (was.state != "away" or shard == was))

    def is_settled(self, map, up, down):
        return map.lives.keys() == up and all(
            s.state == "serving" and s.whole and up >= {*s.copies} and len(s.copies) == min(3, len(up))
            for s in map.shards
        )
