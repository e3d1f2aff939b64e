"""One seeded life of a simulated cluster, from its founding on.

A storm is over before the seats have changed much. Here machines join, stay off for long enough to lose their seats,
and come back in any order after a power cut that has spoilt some folders.
"""

from collections import Counter
from random import Random

from rigs.council.schedules import CALM_S, is_settled, settle
from rigs.council.spoilage import Spoilage
from rigs.council.world import World

from swapchain.cluster.council.rules import Timing

_TIMING = Timing(0.3, 0.3, 0.9, 1.2, 0.9)


def run_lifetime(seed):
    """Returns counts of what happened. Raises if a promise is broken."""
    random = Random(seed)
    world = World(seed, random.choice((2, 2, 3, 3, 4, 5, 5, 6, 7)), _TIMING, random.choice((0, 2, 64)))
    lifetime = Lifetime(world)
    world.start_all()
    settle(world)
    for _ in range(random.choice((6, 12))):
        lifetime.step()
    world.run_until(lambda: world.start_all() or is_settled(world), CALM_S, "the council had settled")
    return lifetime.counts + Counter(joined=len(world.hosts) - world.founders)


class Lifetime:
    def __init__(self, world):
        self.counts = Counter()
        self._world, self._random, self._spoilage = world, world.random, Spoilage(world)
        self._events = self.switch_off, self.switch_on, self.join, self.cut_the_power
        self._weights = [self._random.choice(each) for each in ((1, 3), (1, 2), (0, 1), (1, 2))]

    def step(self):
        world, random = self._world, self._random
        (event,) = random.choices(self._events, self._weights) if world.leader() else [self.switch_on]
        event()
        world.run(random.choice((0.5, 3, 3, 5)))
        world.stir(random.choice(world.hosts))
        world.run(random.choice((0.01, 0.5)))

    def switch_off(self):
        self._world.crash(self._random.choice(self._world.up()))

    def switch_on(self):
        for host in self._world.hosts:
            if self._random.random() < 0.6:
                self._world.start(host)

    def join(self):
        if len(self._world.hosts) < 7:
            self._world.join()
            self._world.run(0.5)
            self._world.start(self._world.hosts[-1])

    def cut_the_power(self):
        world, random = self._world, self._random
        for host in world.hosts:
            world.crash(host)
        # The voters of a small council of the past can do the most harm.
        past = min(random.choices(world.observer.truth, k=4), key=lambda its: len(its.seats.voters))
        kinds = random.choice(("old", "empty")), "empty"
        for rank, kind in zip(random.sample(past.seats.voters, 2), kinds, strict=True):
            if self._spoilage.allows(host := world.hosts[rank], kind):
                copies = [its for its in host.saves if not its or its.snapshot.index <= past.index]
                host.saves.append(copies[-1] if kind == "old" else None)
                self.counts[kind] += 1
                world.start(host)
        self.switch_on()
