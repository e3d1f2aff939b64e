"""One seeded schedule of faults for a simulated council: a storm, a calm in which it must settle, and then an encore.

The seed also picks how often each kind of fault comes, so that rare mixtures get whole schedules to themselves.
"""

from collections import Counter
from dataclasses import replace
from random import Random

from rigs.council.roll_call import RollCall
from rigs.council.spoilage import Spoilage
from rigs.council.world import Weather, World

from swapchain.cluster.council.records import Standing
from swapchain.cluster.council.rules import MOST_VOTERS, Timing

SIZES = (1, 2, 3, 3, 3, 3, 4, 4, 5, 5, 5, 5, 6, 7)
CALM_S = 30  # in which it must settle


def run_schedule(seed, hosts=None, user=RollCall, starved=False, successors=False):
    """Returns counts of what happened. Raises if a promise is broken."""
    random = Random(seed)
    timing = Timing()
    if random.random() < 0.95:  # fewer idle heartbeats between the faults
        timing = Timing(0.3, 0.3, 0.9, random.choice((1.2, 2.5)), random.choice((0.9, 0.9, 3)))
    world = World(seed, hosts or random.choice(SIZES), timing, random.choice((0, 2, 64)), user)
    if random.random() < 0.5:  # a leader then outstays its successor's election
        for host in world.hosts:
            host.timing = replace(timing, election_s=timing.election_s * random.choice((1, 1, 4)))
    storm = (StormWithSuccessors if successors else Storm)(world)
    if starved:  # the storm begins while the rights are long, or as they shrink
        world.start_all()
        before_s = random.uniform(3, 18)
        for host in random.choices(world.hosts, k=3):
            world.starve(host, random.choice((0.5, 1, 2)), min(random.uniform(2, 8), before_s + 1))
        world.run(before_s)
    storm.rage(random.choice((3, 3, 6, 12)))
    settle(world)
    encore = random.random()
    if encore < 0.1 and len(world.hosts) >= 3:
        lose_machines(world)
    elif encore < 0.2 and len(world.hosts) >= 3:
        harass_one_host(world)
    truth = world.observer.truth
    return storm.counts + Counter(
        turns=world.turns, stretched=int(any(snapshot.seats.stretch > 1 for snapshot in truth)),
        decisions=len(truth), leaders=len({snapshot.term for snapshot in truth}),
        changes_of_voters=len({(s.seats.voters, s.seats.former) for s in truth if s.seats.former}),
    )  # fmt: skip


def is_settled(world):
    """Every host that is up may serve and has the one state, and every seat has a sure voter in the leader's term."""
    up, leader = world.up(), world.leader()
    if leader is None or leader.council.replica.log.pending:
        return False
    applied, ranks = leader.council.replica.log.applied, {host.rank for host in up}
    seats = applied.seats
    if seats.former or len(seats.voters) != min(MOST_VOTERS, len(up)) or not ranks.issuperset(seats.voters):
        return False
    for host in up:
        replica = host.council.replica
        if replica.log.applied != applied or host.true_time(host.council.reporter.right_until) < world.now:
            return False
        seated = seats.lives.get(host.rank), Standing.SURE, leader.council.replica.term
        if host.rank in seats.voters and (replica.name, replica.standing, replica.term) != seated:
            return False
    return world.user.is_settled(applied.state, ranks, set(range(len(world.hosts))) - ranks)


def settle(world):
    world.run_until(lambda: is_settled(world), CALM_S, "the council had settled")


def lose_machines(world):
    """For good: two voters at once or soon after each other, where there are five, and then one at a time."""
    random = world.random

    def lose():
        voters = [world.hosts[rank] for rank in world.observer.truth[-1].seats.voters]
        leader = [world.leader()] if world.leader() else []
        world.crash(random.choice([host for host in voters + 2 * leader if host.council]))

    if len(world.hosts) >= MOST_VOTERS:
        lose()
        world.run(random.choice((0, 1, 1)) * random.uniform(0, 2 * world.timing.replace_s))
    lose()
    world.stir(random.choice(world.up()))
    settle(world)
    if len(world.up()) >= 3:
        lose()
        settle(world)


def harass_one_host(world):
    """Whatever happens to one host that does not lead, the leader stays."""
    random, leader = world.random, world.leader()
    term = leader.council.replica.term
    host = random.choice([host for host in world.hosts[:8] if host is not leader])
    for _ in range(3):
        wires = [(host.rank, other.rank) for other in world.hosts[:8]]
        wires += [wire[::-1] for wire in wires]
        world.cuts = set(
            random.choice((wires, random.sample(wires, len(wires) // 2), [(leader.rank, host.rank)]))
        )
        if random.random() < 0.3:
            world.crash(host)
            world.start(host)
        world.run(random.uniform(0, 3))
    world.heal()
    settle(world)
    assert world.leader() is leader and leader.council.replica.term == term, (
        "one host has unseated the leader"
    )


class Storm:
    """Faults come at random times, and right after an election or a commit. Few enough folders are spoilt."""

    def __init__(self, world):
        self.counts = Counter()
        self._world, self._random = world, world.random
        self._raging = False
        self._spoilage = Spoilage(world)
        random = self._random
        self._faults = (
            self.crashes, self.power_cuts, self.old_folders, self.empty_folders, self.pauses, self.partitions,
            self.cut_wires, self.isolations, self.heals, self.stalled_disks, self.wishes,
        )  # fmt: skip
        self._weights = [
            random.choice((0, 1, 1, 4)) * usual for usual in (1, 0.2, 3, 1, 1, 3, 1, 1, 2, 0.5, 3)
        ]
        self._weights[-1] += 1
        self._gap = random.choice((0.1, 0.2, 0.5))
        self._outage = random.choice((0.01, 0.3, 2))
        self._pounce = random.choice((0, 0.05, 0.2))

    def rage(self, seconds):
        world, random = self._world, self._random
        world.start_all()
        world.run(random.choice((0, 0.7, 0.7, 0.7)))
        world.weather = Weather(
            random.choice((0.001, 0.01, 0.05)), random.choice((0, 0, 0.05, 0.2)), random.choice((0, 0.02, 0.2)),
            random.choice((0, 0.02, 0.2)), random.choice((0.5, 2, 6)), random.choice((0.001, 0.02, 0.2)),
        )  # fmt: skip
        self._raging, world.on_news = True, self._on_news
        self._strike_now_and_then()
        world.run(seconds)
        self._raging, world.on_news, world.weather = False, None, Weather()
        world.heal()
        for host in world.hosts:
            host.disk_free_at = 0
            world.resume(host)
            world.start(host)
        world.stir(random.choice(world.hosts))

    def crashes(self, host):
        self._world.crash(host)
        self._world.after(self._outage * self._random.expovariate(1), self._restart, host)

    def power_cuts(self, host):
        for each in self._world.hosts:
            self.crashes(each)

    def old_folders(self, host):
        if not self._spoilage.allows(host, "old"):
            return False
        self.crashes(host)
        back = self._random.choice((2, 3, 6, len(host.saves)))
        host.saves.append(self._random.choice(host.saves[-back:]))

    def empty_folders(self, host):
        if not self._spoilage.allows(host, "empty"):
            return False
        self.crashes(host)
        host.saves.append(None)

    def pauses(self, host):
        self._world.pause(host)
        self._world.after(self._random.uniform(0, 4), self._world.resume, host)

    def partitions(self, host):
        world, random = self._world, self._random
        near = self._near()
        side = {host.rank, *random.sample(near, random.randrange((len(near) + 1) // 2))}
        wires = {(a, b) for a in side for b in range(len(world.hosts)) if b not in side}
        back = {(b, a) for a, b in wires}
        world.cuts = random.choice((wires | back, wires | back, wires | back, wires, back))

    def cut_wires(self, host):
        near = self._near()
        self._world.cuts = {(a, b) for a in near for b in near if self._random.random() < 0.3}

    def isolations(self, host):
        world = self._world
        for side in self._random.choice(([world.deaf], [world.mute], [world.deaf, world.mute])):
            side.add(host.rank)
            world.after(self._random.uniform(0, 4), side.discard, host.rank)

    def heals(self, host):
        self._world.heal()

    def stalled_disks(self, host):
        host.disk_free_at = self._world.now + self._random.uniform(0, 4)

    def wishes(self, host):
        self._world.stir(host)

    def _near(self):
        """The ranks that matter most in a large cluster."""
        truth = self._world.observer.truth
        return sorted({*range(min(8, len(self._world.hosts))), *(truth[-1].seats.voters if truth else ())})

    def _restart(self, host):
        if self._raging:
            self._world.start(host)

    def _on_news(self, host):
        if (
            self._random.random() < self._pounce * (3 if host.council.leads else 1)
            and host.rank in self._near()
        ):
            self._world.after(self._random.random() * 4 * self._world.weather.delay, self._strike, host)

    def _strike_now_and_then(self):
        if self._raging:
            world, random = self._world, self._random
            near = world.hosts[random.choice(self._near())]
            self._strike(random.choice((world.leader() or near, near, near, random.choice(world.hosts))))
            world.after(self._gap * random.expovariate(1), self._strike_now_and_then)

    def _strike(self, host):
        (fault,) = self._random.choices(self._faults, self._weights)
        if self._raging and fault(host) is not False:
            self.counts[fault.__name__] += 1


class StormWithSuccessors(Storm):
    """Most hosts that end make way for a successor, whose folder may then be spoilt like any other."""

    def crashes(self, host):
        (self._world.make_way if self._random.random() < 0.8 else self._world.crash)(host)
        self.counts["successors"] += bool(host.bequest)
        self._world.after(self._outage * self._random.expovariate(1), self._restart, host)
