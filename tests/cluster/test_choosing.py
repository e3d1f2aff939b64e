"""The one rule by which machines are chosen for their duties."""

from collections import Counter

from swapchain.cluster.choosing import choose
from swapchain.cluster.decisions.decide import FOLLOWING
from swapchain.cluster.health import Health
from swapchain.cluster.map import Map


def test_a_group_is_filled_with_the_lines_after_its_first_member():
    assert choose(Map(), 3, range(5), [3]) == [4, 0]
    assert choose(Map(), 3, range(5), [3, 4]) == [0]
    assert choose(Map(), 3, range(5), [0, 1, 2, 3]) == []
    assert choose(Map(), 3, [2, 7], [7]) == [2]


def test_the_groups_of_all_machines_share_the_duty_evenly():
    ranks = [0, 2, 3, 5, 8, 9]
    duties = Counter(holder for rank in ranks for holder in choose(Map(), 3, ranks, [rank]))
    assert duties == dict.fromkeys(ranks, 2)


def test_a_fit_machine_comes_first_and_then_a_cheap_one():
    map = Map(health={0: Health(bad_disk=True), 1: Health(flapping=True), 2: Health(flaps=1)})
    assert choose(map, 5, range(5), (), lambda rank: (rank == 3,)) == [2, 4, 3, 0, 1]
    assert FOLLOWING.next_voters(map, (), range(5), 2, lambda rank: (rank == 3,)) == [2, 4, 3, 0, 1]
