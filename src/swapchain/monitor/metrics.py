"""A reading as Prometheus takes it. Counters are by site, since a site's begin again when it moves."""

from collections.abc import Iterable, Iterator
from itertools import accumulate
from typing import get_args

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from swapchain.monitor.overview import NodeState, Overview
from swapchain.monitor.readings import WAIT_BOUNDS_S, Reader, Reading, SiteCounts

Samples = Iterable[tuple[list[str], float]]


class ClusterMetrics(Collector):
    def __init__(self, reader: Reader) -> None:
        self._reader = reader

    def collect(self) -> Iterator[Metric]:
        reading = self._reader.read()
        machines = reading.machines.items()
        yield _gauge(
            "machine_up", "Whether it answers.", "machine", (([m], s != "silent") for m, s in machines)
        )
        yield _gauge("machine_phase", "1 for its phase.", "machine phase", (([m, s], 1) for m, s in machines))
        if reading.view:
            yield from _of_machines(reading, reading.view)
            yield from _of_the_cluster(reading.view)
            yield from _of_nodes(reading.view)
            yield from _of_sites(reading.sites)


def _of_machines(reading: Reading, view: Overview) -> Iterator[Metric]:
    answering = [machine for machine, phase in reading.machines.items() if phase != "silent"]
    for name, text, those in (
        ("machine_copies_filling", "Whether a copy of a ledger on it is not whole yet.", reading.filling),
        ("machine_disk_full", "Whether its disk is full.", view.disk_full),
        ("machine_slow", "Whether the council has found it far slower than the others.", view.slow),
    ):
        yield _gauge(name, text, "machine", (([machine], machine in those) for machine in answering))


def _of_the_cluster(view: Overview) -> Iterator[Metric]:
    faulted = sum(node.faulted and node.state != "up" for node in view.nodes.values())
    for name, text, value in (
        ("simulated_time_seconds", "The cluster's clock.", view.time_ms / 1000),
        ("speed_ratio", "Simulated seconds per wall second.", view.speed),
        (
            "delivered_requests",
            "In the whole run. It is left out while some site is not heard.",
            view.delivered,
        ),
        ("nodes", "In the scenario, whether or not their machines answer.", view.nodes_in_all),
        ("nodes_faulted", "Kept from running by an injected fault.", faulted),
        (
            "machines_can_lose",
            "How many machines it could lose now with their disks.",
            view.can_lose.machines,
        ),
        (
            "zone_shortfalls",
            "Reasons why it could not lose a zone, though it should.",
            len(view.can_lose.shortfalls),
        ),
        ("faults", "Injected faults that are in force or wait for their moment.", len(view.faults)),
        (
            "warnings",
            "Of losses that are not acknowledged, of ledgers with too few copies, and of disks that fail.",
            len(view.warnings + view.disk_errors) - len(view.client_warnings),
        ),
    ):
        is_known = name != "delivered_requests" or not view.sites_unheard
        yield _gauge(name, text, "", [([], value)] * is_known)


def _of_nodes(view: Overview) -> Iterator[Metric]:
    nodes = view.nodes.items()
    states = (([name, state], node.state == state) for name, node in nodes for state in get_args(NodeState))
    yield _gauge(
        "node_state", "1 for its state. A silent machine's nodes are left out.", "node state", states
    )
    use = (([name], node.memories_in_use / node.memories) for name, node in nodes)
    yield _gauge("node_memory_use_ratio", "The share of its memories that were in use lately.", "node", use)


def _of_sites(counts: dict[str, SiteCounts]) -> Iterator[Metric]:
    sites = counts.items()
    ended = (([name, outcome], n) for name, site in sites for outcome, n in site.outcomes.items())
    refused = (([name, reason], n) for name, site in sites for reason, n in site.refusals.items())
    yield _counter("requests", "Its accepted requests that have ended.", "site outcome", ended)
    yield _counter("refusals", "Requests that it has refused.", "site reason", refused)
    yield _counter(
        "pairs", "Delivered for its requests.", "site", (([name], site.pairs) for name, site in sites)
    )
    voids = (([name], site.voids) for name, site in sites)
    yield _counter("void_pairs", "Void pairs, each counted at one of its two sites.", "site", voids)
    open_for = (([name], site.open_for_s) for name, site in sites)
    yield _gauge(
        "longest_open_wait_seconds", "How long its oldest open request has waited.", "site", open_for
    )
    waits = HistogramMetricFamily(
        "swapchain_wait_seconds", "Simulated time to a request's outcome.", labels=["site"]
    )
    bounds = [*map(str, WAIT_BOUNDS_S), "+Inf"]
    for name, site in sites:
        waits.add_metric([name], list(zip(bounds, accumulate(site.waits), strict=True)), site.waited_s)
    yield waits


def _gauge(name: str, text: str, labels: str, samples: Samples) -> Metric:
    return _filled(GaugeMetricFamily(f"swapchain_{name}", text, labels=labels.split()), samples)


def _counter(name: str, text: str, labels: str, samples: Samples) -> Metric:
    return _filled(CounterMetricFamily(f"swapchain_{name}", text, labels=labels.split()), samples)


def _filled(family: GaugeMetricFamily | CounterMetricFamily, samples: Samples) -> Metric:
    for labels, value in samples:
        family.add_metric(labels, value)
    return family
