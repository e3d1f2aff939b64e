"""What the leader decides when machines join or leave."""

from collections import Counter

import pytest
from msgspec.structs import replace
from rigs.cluster.up_decisions import NODES_EACH, first_map, place

from swapchain.cluster.config import Machine
from swapchain.cluster.council.rules import Heard, Timing, View
from swapchain.cluster.decisions.decide import decide
from swapchain.cluster.decisions.takeover import Terms
from swapchain.cluster.map import ListChange, ServingReport, ShardReport


def split(nodes, fraction):
    first = min(max(round(fraction * len(nodes)), 1), len(nodes) - 1)
    return [nodes[:first], nodes[first:]]


class ObedientHosts:
    """Its hosts do at once what the map says. Those that leave go when it no longer needs them."""

    def __init__(self, machines, scale=1):
        self.map, self.terms = first_map(machines), Terms(4.0, [1.0] * machines, split)
        self.says, self.gone, self.stuck, self._scale = {}, set(), False, scale
        self.settle()

    def _of_shard(self, shard):
        usable = sorted(self.map.lives.keys() - {*self.map.leaving})
        ranks = (
            shard.rank,
            *(rank for rank, _ in shard.heirs),
            *sorted({*shard.copies} & {*usable}),
            *usable,
        )
        copies = tuple(dict.fromkeys(ranks))[:3]
        wants = None if {*copies} == {*shard.copies} else ListChange(shard.version, copies)
        whole = -1 if self.stuck else shard.version
        return ShardReport(shard.number, shard.epoch, ready=not wants, wants=wants, whole=whole)

    def _step(self):
        map, reports = self.map, {}
        self.gone |= {rank for rank in map.leaving if not map.needs(rank)}
        for rank in (there := sorted({*map.members} - self.gone)):
            own = (s for s in map.shards if s.rank == rank and s.state in ("starting", "serving"))
            shards, kept = tuple(self._of_shard(shard) for shard in own), tuple(map.next_keepers())
            report = ServingReport(
                1, generation=map.generation, shards=shards, kept=kept, voters=tuple(there[:5])
            )
            reports[rank] = Heard(1, replace(report, prepared=True, **self.says.get(rank, {})), 0, -100)
        view = View(there[0], 1, 0, -100, reports, Timing())
        self.map = decide(map, view, lambda *words: place(*words) * self._scale, self.terms)
        lost = {(s.earlier[-1] if s.state == "starting" else s).number for s in map.shards if _moves(s)}
        assert len(lost) <= 1, "several shards are silent at once"
        return self.map != map

    def settle(self, **says):
        """With what machine 0 says meanwhile. Returns how many nodes each machine has."""
        self.says[0] = self.says.get(0, {}) | says
        assert not all(self._step() for _ in range(500)), "it never stops deciding"
        self.says = {}
        assert sorted(n for s in self.map.shards for n in s.nodes) == [*range(len(self.map.placement()))]
        return Counter(shard.rank for shard in self.map.shards for _ in shard.nodes)

    def join(self):
        return self.settle(joining=(Machine(f"new-{self.map.machines}", 7400, joined_in="out"),))

    def stop(self, rank):
        self.says[rank] = {"stopping": True, "leaving": True}
        return self.settle()


def _moves(shard):
    return shard.state != "serving" and (shard.served or shard.earlier)


def test_three_machines_grow_to_five_and_shrink_to_three_with_about_even_shares():
    cluster = ObedientHosts(3, scale=15)
    cluster.join()
    assert all(150 <= count <= 210 for count in cluster.join().values())
    nodes = cluster.settle(draining=(1, 2))
    assert nodes.keys() == {0, 3, 4} and max(nodes.values()) <= 360
    assert cluster.map.drained == (1, 2) and not (cluster.map.needs(1) or cluster.map.needs(2))


def test_a_machine_that_joins_many_restarts_few_of_their_shards():
    cluster = ObedientHosts(40, scale=10)
    assert cluster.join()[40] > 170
    assert sum(not shard.earlier for shard in cluster.map.shards) >= 36


@pytest.mark.parametrize("scale", [1, 10])
def test_the_shards_stay_few_and_the_shares_even_through_many_rolling_restarts(scale):
    cluster = ObedientHosts(5, scale)
    for rank in [*range(5)] * 10:
        assert rank not in cluster.stop(rank) and cluster.gone == {rank}
        cluster.gone = set()
        assert max(cluster.settle().values()) <= 1.5 * NODES_EACH * scale
    assert len(cluster.map.shards) <= 12 and len(cluster.map.ranks) == 5


def test_a_shard_serves_until_its_heirs_have_whole_copies():
    cluster = ObedientHosts(5)
    cluster.stuck = True
    cluster.settle()
    assert cluster.stop(4)[4] == NODES_EACH
    assert cluster.map.shard(4).heirs and cluster.map.shard(4).state == "serving"


def test_two_machines_are_always_left():
    cluster = ObedientHosts(4)
    assert cluster.settle(draining=(3, 2, 1)).keys() == {0, 1}
    assert cluster.stop(1).keys() == {0, 1} and not cluster.map.leaving


def test_nothing_moves_once_down_has_been_given():
    cluster = ObedientHosts(3)
    cluster.says[1] = {"closing": True}
    assert cluster.stop(2)[2] == NODES_EACH


def test_the_map_forgets_the_shards_that_their_machines_are_done_with():
    cluster, sizes = ObedientHosts(5), []
    for rank in [*range(5)] * 8:
        cluster.stop(rank)
        cluster.gone = set()
        cluster.settle()
        before = cluster.map.taken_over()
        cluster.says = {rank: {"forgettable": tuple(before)} for rank in range(4)}
        cluster.settle()
        after = cluster.map.taken_over()
        assert {each.keeper for each in after.values()} == {each.keeper for each in before.values()}
        assert {n for n, each in before.items() if 4 in (each.rank, each.keeper)} <= after.keys()
        cluster.says = {rank: {"forgettable": tuple(before)} for rank in range(5)}
        cluster.settle()
        sizes.append(len(cluster.map.taken_over()))
    assert max(sizes) <= 5 + 2 * len(cluster.map.shards) < cluster.map.shards[-1].number / 3
