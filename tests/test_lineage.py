"""Lineages tell histories apart, however many restores lie between them."""

from itertools import product
from random import Random

from swapchain.formats.lineage import Lineage


def test_they_agree_with_whole_lists_of_decisions():
    """Each start goes on from any state that there has been, as a restore does."""
    random, states = Random(1), {(): Lineage()}
    for name in range(1, 60):
        decisions, lineage = random.choice(list(states.items())[-8:])
        for _ in range(random.randint(1, 4)):
            decisions, lineage = (*decisions, name), lineage.extended(name)
            states[decisions] = lineage
    assert max(len(lineage.tips) for lineage in states.values()) > 20
    for (a, one), (b, other) in product(states.items(), repeat=2):
        assert one.includes(other) == (a[: len(b)] == b)
        assert one.has_parted_from(other) == (a[: len(b)] != b and b[: len(a)] != a)
