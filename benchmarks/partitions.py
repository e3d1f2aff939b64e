"""What the borders between machines are like: `python benchmarks/partitions.py SCENARIO MACHINES...`.

Each line has METIS with weights alone, and then with the limit on a cycle's width that hosts use.
"""

import sys
from time import process_time

from swapchain.cluster.placement.borders import Borders, delays_of
from swapchain.cluster.placement.cycles import least_width
from swapchain.cluster.placement.partition import divide, weigh
from swapchain.cluster.placement.shifting import loads_of, shift
from swapchain.planning.network import Network
from swapchain.scenario.load import load_scenario

network = Network(load_scenario(sys.argv[1]))
weights, delays = weigh(network), delays_of(network)


def plain(shares, before):
    return shift(weights, before, shares) if before else divide(weights, list(shares.values()))


def show(draw, shares, before):
    began, placement = process_time(), draw(shares, before)
    cpu_s, unit = process_time() - began, sum(weights.loads) / sum(shares.values())
    fullest = max(load / unit / shares[rank] for rank, load in loads_of(weights, placement).items())
    cut = sum(placement[a] < placement[b] for a, its in enumerate(delays) for b in its)
    moved = sum(old != new for old, new in zip(before, placement, strict=False)) / len(placement)
    width_ms = least_width(delays, placement) / 1000
    print(f" | {width_ms:.2f} ms, load {fullest:.3f}, {cut:4} cut, {moved:3.0%} moved, {cpu_s:.2f} s", end="")
    return placement


for count in map(int, sys.argv[2:]):
    began, even = process_time(), dict.fromkeys(range(count), 1.0)
    firsts = {plain: [], Borders(weights, delays, [1.0] * count).draw: []}
    print(f"{count} machines: {process_time() - began:.2f} s ahead of time")
    cases = {
        "first": even,
        "halved": even | {1: 0.5},
        "a fifth": even | {2: 0.8},
        "lost": dict([*even.items()][1:]),
    }
    for name, shares in cases.items():
        print(f"{name:8}", end="")
        placements = {draw: show(draw, shares, before) for draw, before in firsts.items()}
        firsts = placements if name == "first" else firsts
        print()
