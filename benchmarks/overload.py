"""Admission under overload, in `sim`, with every run audited. Arguments pick the cases whose names contain them."""

import argparse
import random
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product

import numpy as np
from msgspec.structs import replace
from scheduling import audited

from swapchain.formats.scenario_model import Arrival, Demand
from swapchain.scenario.load import load_scenario

CAPACITY = 1800  # pairs a second, about what crowd300's network delivers
DEADLINES_MS = {1: (300, 1000, 10_000), 10: (500, 2000, 10_000), 100: (1500, 3000, 10_000)}  # by pairs
TIGHT_MS = {1: 120, 10: 200, 100: 1000}
TIMES = (1, 3, 10)


def crowd(seed, deadline_ms):
    warmup = max(deadline_ms, 3000)
    return load_scenario(
        "crowd300", [f"seed={seed}", f"warmup_ms={warmup}", f"duration_ms={warmup + 20_000}"]
    )


def closed_loop(seed, pairs, deadline_ms, times):
    """300 chains fill the network, and one request has several under way."""
    scenario, scale = crowd(seed, deadline_ms), times / min(pairs, 5)
    rows = [
        Demand(replace(row.ask, pairs=pairs, deadline_ms=deadline_ms), max(round(row.clients * scale), 1))
        for row in scenario.demand
    ]
    return replace(scenario, demand=tuple(rows))


def arrivals(scenario, count, requests, time, reverse=0.0):
    draw = random.Random(scenario.seed)
    rows = draw.choices(scenario.demand, [row.clients for row in scenario.demand], k=count)
    made = []
    for row in rows:
        (pairs, deadline_ms), ask = draw.choice(requests), row.ask
        if draw.random() < reverse:
            ask = replace(ask, src=ask.dst, dst=ask.src)
        made.append(Arrival(replace(ask, pairs=pairs, deadline_ms=deadline_ms), time(draw)))
    return replace(scenario, demand=(), arrivals=tuple(sorted(made, key=lambda arrival: arrival.at_ms)))


def open_loop(seed, requests, times, reverse=0.0):
    scenario = crowd(seed, max(deadline for _, deadline in requests))
    count = times * CAPACITY * scenario.duration_ms / 1000 / np.mean([pairs for pairs, _ in requests])
    return arrivals(
        scenario, int(count), requests, lambda draw: draw.uniform(0, scenario.duration_ms), reverse
    )


def burst(seed, pairs, share):
    """All at once on an idle network, with `share` of what it can deliver within the deadline."""
    scenario = replace(crowd(seed, 0), warmup_ms=0, duration_ms=5000)
    return arrivals(scenario, int(5 * CAPACITY * share / pairs), [(pairs, 5000)], lambda draw: 0.0)


def hot_site(seed, side, peers=None, memories=32):
    """One site of `continental` is at one end of a quarter of all clients' requests."""
    scenario = load_scenario("continental", [f"seed={seed}", "load.deadline_ms=8000"])
    draw, rows = random.Random(seed), list(scenario.demand)
    site = draw.choice(rows).ask.src
    asks = [row.ask for row in rows if site in (row.ask.src, row.ask.dst)][:peers]
    clients = [row.ask for row in rows for _ in range(row.clients)]
    for index in draw.sample(range(len(clients)), len(clients) // 4):
        ask = draw.choice(asks)
        other, outward = ask.src + ask.dst - site, draw.random() < {"from": 1, "both": 0.5, "to": 0}[side]
        clients[index] = replace(ask, src=site if outward else other, dst=other if outward else site)
    nodes = [replace(node, memories=memories) if n == site else node for n, node in enumerate(scenario.nodes)]
    return replace(scenario, nodes=tuple(nodes), demand=tuple(Demand(ask, 1) for ask in clients))


def cases():
    for pairs, deadlines in DEADLINES_MS.items():
        for deadline, times in product(deadlines, TIMES):
            label = f"pairs={pairs} deadline={deadline} x{times}"
            yield f"closed {label}", partial(closed_loop, pairs=pairs, deadline_ms=deadline, times=times)
            yield f"open {label}", partial(open_loop, requests=[(pairs, deadline)], times=times)
    for pairs, deadline in TIGHT_MS.items():
        label = f"pairs={pairs} deadline={deadline} x10"
        yield f"tight closed {label}", partial(closed_loop, pairs=pairs, deadline_ms=deadline, times=10)
        yield f"tight open {label}", partial(open_loop, requests=[(pairs, deadline)], times=10)
    for pairs, share in product(DEADLINES_MS, (0.3, 10)):
        yield f"burst pairs={pairs} x{share}", partial(burst, pairs=pairs, share=share)
    sizes = [(1, 3000)] * 100 + [(10, 3000)] * 10 + [(100, 3000)]
    deadlines = [(pairs, deadline) for pairs in (1, 10) for deadline in DEADLINES_MS[pairs]]
    for times in TIMES:
        yield f"mixed sizes x{times}", partial(open_loop, requests=sizes, times=times)
        yield f"mixed deadlines x{times}", partial(open_loop, requests=deadlines, times=times)
        yield f"both ends x{times}", partial(open_loop, requests=[(100, 5000)], times=times, reverse=0.5)
    for side in ("from", "to", "both"):
        yield f"hot site {side}", partial(hot_site, side=side)
    yield "hot site from, 6 peers", partial(hot_site, side="from", peers=6)
    yield "hot site both, 16 memories", partial(hot_site, side="both", memories=16)


def measure(job):
    name, make, seed = job
    scenario = make(seed)
    tables = audited(scenario)
    s, requests = tables.summary, tables.requests
    start, stop = (time * 1000 for time in s.window_ms)
    whole = (
        (requests["pairs"] == requests["asked"]) & (start <= requests["ended"]) & (requests["ended"] < stop)
    )
    return (
        f"{name + f' seed {seed}':48}{requests['pairs'][whole].sum() * 1e6 / (stop - start):7,.0f} pairs a second "
        f"in whole requests, {s.expired / s.accepted:5.1%} of accepted expired, "
        f"{s.refused / s.submitted:5.1%} refused, longest wait {s.wait_ms.max:,.0f} ms, {s.starved_clients} starved"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=[""])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    chosen = [case for case in cases() if any(word in f"{case[0]} " for word in options.names)]
    with ProcessPoolExecutor(options.jobs) as pool:
        for line in pool.map(measure, [(*case, seed) for case in chosen for seed in options.seeds]):
            print(line, flush=True)
