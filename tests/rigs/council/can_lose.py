"""Schedules that hold `Can lose` to its word, at every step of crashes, pauses and broken wires.

At each step, every loss that it names must leave a quorum and a copy of each shard, by the functions that decide.
Now and then such a loss really comes, and the rest must serve again.
"""

from collections import Counter
from itertools import combinations, product
from random import Random

from rigs.council.zones import LAYOUTS, Zones

from swapchain.cluster.copies.choice import is_enough

_STEP_S = 0.1
_GOES_ON_WITHIN_S = 60


def run_losses(seed):
    """Returns counts of what happened."""
    world, counts = Zones(seed, Random(seed).choice([its for its in LAYOUTS if len(its) < 9])), Counter()
    random = world.random
    try:
        world.start_all()
        for _ in range(200):
            if random.random() < 0.06:
                random.choice((_crash, _restart, _restart, _pause, _cut, _mend))(world)
            world.run(_STEP_S)
            named = _named_losses(world)
            for lost in named:
                _check_what_would_be_left(world, lost)
            is_hurt = bool(world.cuts) or len(_awake(world)) < len(world.hosts)
            counts.update(named=len(named), while_hurt=len(named) * is_hurt)
            if named and random.random() < 0.02 * is_hurt:
                _lose(world, random.choice(named))
                counts["losses"] += 1
    except AssertionError as error:
        error.add_note(f"in the schedule of seed {seed}, with the zones {world.layout}")
        raise
    return counts


def _crash(world):
    world.crash(world.random.choice(world.hosts))


def _restart(world):
    """It is sure again only once it has saved, which may take a while."""
    world.crash(host := world.random.choice(world.hosts))
    host.disk_free_at = world.now + world.random.choice((0, 2))
    world.start(host)


def _pause(world):
    world.pause(host := world.random.choice(world.hosts))
    world.after(world.random.uniform(0, 5), world.resume, host)


def _cut(world):
    """Between two zones. The hosts notice that at their next turn."""
    near, far = (_ranks_in(world, zone) for zone in world.random.sample(sorted({*world.layout}), 2))
    world.cuts = {*product(near, far), *product(far, near)}


def _mend(world):
    world.heal()
    world.start_all()


def _ranks_in(world, zone):
    return {rank for rank, its in enumerate(world.layout) if its == zone}


def _awake(world):
    return [host for host in world.up() if host.held is None]


def _named_losses(world):
    can_lose = world.can_lose()
    machines = combinations(range(len(world.hosts)), can_lose.machines) if can_lose.machines else ()
    return [*map(set, machines), *(_ranks_in(world, zone) for zone in can_lose.zones)]


def _check_what_would_be_left(world, lost):
    left = {host.rank: host.council.replica for host in _awake(world) if host.rank not in lost}
    assert any(
        replica.is_quorum(
            {rank: its.word() for rank, its in left.items() if world.are_wired(replica.rank, rank)}
        )
        for replica in left.values()
    ), f"without {lost}, no leader could be elected"
    for shard in world.decided.state.shards:
        node, answers = shard.nodes[0], {}
        for rank in left.keys() & {*shard.copies}:
            if (holdings := world.user.holdings[rank]).is_whole(shard) and (
                copy := holdings.copies.get(node)
            ):
                answers[rank] = {node: holdings.tip(copy.stamp, copy.writes[-1])}
        owns = any(world.user.has_run(rank, node) for rank in left.keys() & {*shard.copies})
        assert owns or is_enough(answers, shard.copies, node), f"without {lost}, some ledgers would be gone"


def _lose(world, lost):
    def all_serve():
        lives = {host.rank: host.council.replica.life for host in _awake(world)}
        shards = world.decided.state.shards
        return all(
            s.state == "serving" and s.life == lives.get(s.rank) and lost.isdisjoint(s.copies) for s in shards
        )

    for host in (world.hosts[rank] for rank in lost):
        world.crash(host)
        host.saves.append(None)
    world.run_until(all_serve, _GOES_ON_WITHIN_S, f"the others served without {lost}")
    _mend(world)
    world.run_until(world.all_serve, _GOES_ON_WITHIN_S, "all were back")
    world.run(1)
