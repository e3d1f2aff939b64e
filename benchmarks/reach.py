"""How many clients a network must refuse as `too_far`, and how many the planner does.

python benchmarks/reach.py SCENARIO [SEED,...] [KEY=VALUE ...]

An end can use a `keep` pair only after it has learned of the other end's load, and before that half fades. So
whatever the protocol, the quickest message in each direction must take less than a memory lasts. The delays here come
from SciPy and not from the planner. Only the last count uses its search.
"""

import sys
from collections import Counter

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from swapchain.formats.entries import CONFIRMED, TOO_FAR
from swapchain.formats.scenario_model import micros
from swapchain.planning.need import need_of
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.load import load_scenario


def delays_from(network, site):
    """Of the quickest message to each node. No other site passes one on."""
    spans = [
        span
        for node, spans in enumerate(network.spans)
        if node == site or not network.is_endpoint[node]
        for span in spans.values()
    ]
    weights, nears, fars = np.array([(span.out, span.near, span.far) for span in spans]).T
    return dijkstra(csr_array((weights, (nears, fars)), shape=(len(network.spans),) * 2), indices=site)


def count(scenario):
    network, clients = Network(scenario), Counter()
    planner = Planner(network)
    delays = {site: delays_from(network, site) for site in network.endpoints}
    for row in scenario.demand:
        ask = row.ask
        offer = planner.offer(ask.src, ask.dst, need_of(ask))
        clients["clients"] += row.clients
        clients["refused by the planner"] += row.clients * (offer.reason == TOO_FAR)
        if ask.kind == "keep":
            crossing = max(delays[ask.src][ask.dst], delays[ask.dst][ask.src])
            route = planner.router.tightest(ask.src, ask.dst, (0, 0), frozenset())
            both_ways = max(network.crossing(route), network.crossing(route[::-1]))
            extra = micros(ask.hold_ms) + 4 * network.clock_error
            needs = {
                "one crossing": crossing,
                "that, the hold and the clock error": crossing + extra,
                "those, on one route for both directions": both_ways + extra,
            }
            clients["keep"] += row.clients
            clients["confirmed"] += row.clients * any(p.table.grade == CONFIRMED for p in offer.plans)
            for name, needed in needs.items():
                clients[f"out of reach for {name}"] += row.clients * int(needed >= network.lifetimes[ask.src])
    return clients


def main(name, seeds="1", *overrides):
    for seed in seeds.split(","):
        clients = count(load_scenario(name, [f"seed={seed}", *overrides]))
        print(f"seed {seed}:", *(f"  {number:6,} {what}" for what, number in clients.items()), sep="\n")


if __name__ == "__main__":
    main(*sys.argv[1:])
