"""Schedules in which a whole zone is lost with its disks, again and again.

The simulated hosts run the real council, the real decisions of a cluster that is up, and the real owners of shards.
A zone goes as soon as `status` would say that it may. The checks do not rely on that word, but on who is left.
"""

from collections import Counter
from random import Random

from msgspec.structs import replace
from rigs.cluster.up_decisions import SimulatedHosts, sound_report
from rigs.council.schedules import Storm
from rigs.council.world import World

from swapchain.cluster.copies.holdings import Holdings
from swapchain.cluster.copies.messages import Ack, Batch, Stamp
from swapchain.cluster.copies.owner import Owner
from swapchain.cluster.map import ServingReport, ShardReport
from swapchain.cluster.tolerance import stake_of, tolerance
from swapchain.storage.store import NumberedWrite

# Each letter is a line of a hosts file. Small letters stand for racks that the file does not name.
LAYOUTS = (
    "AAABBBCCC", "ABCABCABC", "AAABBC", "AAAAABBCC", "AABBC", "AABC", "AAABC", "ABC", "AABBCCDD", "AAAABCD",
    "aaabbbccc", "aaaabbbbcccc", "aabbbcccd", "abbbcccdd",
)  # fmt: skip
_TURN_S, _FILLS_IN_S = 0.1, 0.5
_GOES_ON_WITHIN_S = 5  # from the loss, for every shard to serve again with a wait of 3 s for a takeover
_SPREADS_WITHIN_S = 60  # since a holder that was silent in a storm is avoided for a while


class ZonedHosts(SimulatedHosts):
    def __init__(self, layout, random):
        super().__init__(len(layout), random, [3.0])
        self.zones = [zone if zone.isupper() else "" for zone in layout]
        self.world = None
        self._owners = {}  # by life, number and epoch
        self._linked_at = {}
        self.holdings = {}  # by rank

    def started(self, host):
        self.holdings[host.rank] = Holdings(host.rank, {})
        return ServingReport(1, zone=self.zones[host.rank])

    def applied(self, host):
        council, life = host.council, host.council.replica.life
        if council.reporter.right_until > float("-inf"):
            report = sound_report(council.state, host.rank, life)
            shards = tuple(self._own(host, council.state.shard(its.number)) for its in report.shards)
            misses = tuple(rank for rank in council.state.lives if not self.world.are_wired(host.rank, rank))
            overdue = any(s.rank == host.rank and s.unwanted for s in council.state.shards)
            report = replace(report, misses=misses, mended=not misses, overdue=overdue)
            council.report(replace(report, zone=self.zones[host.rank], shards=shards))

    def has_run(self, rank, node):
        """In its present life."""
        life = self.world.hosts[rank].council.replica.life
        return any(key[0] == life and node in owner.shard.nodes for key, owner in self._owners.items())

    def _own(self, host, shard):
        """A holder that is up answers at once, and is whole a little later."""
        key, now = (host.council.replica.life, shard.number, shard.epoch), self.now()
        if (owner := self._owners.get(key)) is None:
            owner = self._owners[key] = Owner(shard, 0)
            self.holdings[host.rank].own(shard)
        owner.tick(host.council.state, now)
        batch = owner.next_batch()
        for link in owner.receivers():
            if (holder := self.world.hosts[link.rank].council) and self.world.are_wired(host.rank, link.rank):
                holdings, first = self.holdings[link.rank], shard.nodes[0]
                if (line := (link, holder.replica.life)) not in self._linked_at:
                    self._linked_at[line], writes = now, [*map(NumberedWrite.none, shard.nodes)]
                    holdings.take(Batch(batch, writes, Stamp(epoch=shard.epoch), shard.nodes))
                    holdings.gaps[first] = 1, 1
                if now > self._linked_at[line] + _FILLS_IN_S:
                    holdings.filled(first, (1, 1))
                owner.acknowledge(link, Ack(batch, holdings.is_whole(shard)), now)
        ready = bool(owner.confirmed)
        return ShardReport(shard.number, shard.epoch, ready=ready, wants=owner.wants, whole=owner.whole())


class Zones(World):
    def __init__(self, seed, layout):
        super().__init__(seed, len(layout), user=lambda _, random: ZonedHosts(layout, random))
        self.layout, self.user.world = layout, self
        self._let_owners_work()

    def _let_owners_work(self):
        for host in self.up():
            if host.held is None:
                self.user.applied(host)
        self.after(_TURN_S, self._let_owners_work)

    @property
    def decided(self):
        return self.observer.truth[-1]

    def all_serve(self):
        if not (self.observer.truth and self.decided.state.shards):
            return False
        lives = {host.rank: host.council.replica.life for host in self.up()}
        rights = (host.true_time(host.council.reporter.right_until) for host in self.up())
        return min(rights) > self.now and all(
            s.state == "serving" and s.life == lives.get(s.rank) and lives.keys() >= {*s.copies}
            for s in self.decided.state.shards
        )

    def are_wired(self, one, other):
        return self.cuts.isdisjoint([(one, other), (other, one)])

    def can_lose(self):
        """As `status` would say just now."""
        stakes = {}
        for host in (host for host in self.up() if host.held is None):
            council, holdings = host.council, self.user.holdings[host.rank]
            stake = stakes[host.rank] = stake_of(
                council, council.reporter.body, self.now * host.rate + host.offset
            )
            stake.ledgers = holdings.enough_for_an_heir(council.state)
        return tolerance(stakes)

    def says_that_any_zone_may_go(self):
        can_lose = self.can_lose()
        if self.layout.islower():
            return can_lose.lines >= len(self.layout) // 3
        return {*can_lose.zones} == {*self.layout} and not can_lose.shortfalls

    def has_one_copy_in_each_zone(self):
        return all(len({self.layout[rank] for rank in s.copies}) == 3 for s in self.decided.state.shards)

    def lose(self, zone):
        """Its machines go within a moment of each other."""
        lost = [host for host in self.hosts if self.layout[host.rank] == zone]
        for shard in self.decided.state.shards:
            assert {*shard.copies} - {host.rank for host in lost}, "a zone has every copy of some ledgers"
        for host in self.random.sample(lost, len(lost)):
            self.crash(host)
            host.saves.append(None)
            self.run(self.random.choice((0, 0, 0.02)))
        return lost


def run_zones(seed):
    """Returns counts of what happened. Raises if the loss of a zone stops the cluster, or loses anything."""
    world = Zones(seed, Random(seed).choice(LAYOUTS))
    random, counts = world.random, Counter()
    try:
        world.start_all()
        if random.random() < 0.3:
            Storm(world).rage(3)
        for _ in range(3):
            _await_spread(world, counts)
            leader = world.leader()
            lost = world.lose(random.choice([world.layout[leader.rank if leader else 0], *world.layout]))
            counts.update(zones=1, leaders=leader in lost, halves=2 * len(lost) >= len(world.hosts))
            slack_s = 60 * (world.decided.seats.stretch > 1)
            world.run_until(
                world.all_serve, _GOES_ON_WITHIN_S + slack_s, "the others served without the zone"
            )
            world.run(random.choice((0, 1, 8)))
            for host in lost:
                world.start(host)
                world.run(random.choice((0, 0, 2)))
    except AssertionError as error:
        error.add_note(f"in the schedule of seed {seed}, with the zones {world.layout}")
        raise
    return counts


def _await_spread(world, counts):
    def is_spread():
        is_known = world.all_serve() and world.decided.state.fit() == {*range(len(world.hosts))}
        return is_known and world.says_that_any_zone_may_go()

    world.run_until(is_spread, _SPREADS_WITHIN_S, "the cluster could lose any zone")
    if world.layout.isupper() and world.random.random() < 0.3:
        world.run_until(
            lambda: is_spread() and world.has_one_copy_in_each_zone(),
            _SPREADS_WITHIN_S,
            "the copies were spread",
        )
        seats, versions = world.decided.seats, [shard.version for shard in world.decided.state.shards]
        world.run(3)
        assert versions == [shard.version for shard in world.decided.state.shards], "copies go back and forth"
        counts["calm"] += seats.voters == world.decided.seats.voters
