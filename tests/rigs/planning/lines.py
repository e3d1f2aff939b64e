"""Small networks for the planner's tests."""

from msgspec.structs import replace

from swapchain.audit.check import audit_tables
from swapchain.formats.scenario_model import Ask, Demand, Hardware, Link, Node, Protocol, Scenario
from swapchain.planning.need import Need, need_of
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.sim.simulation import simulate

KEEP, MEASURE = Need(False, 1000), Need(True, 1000)
ORDERS = ("auto", "parallel", "nested", "sequential")


def line(
    delays, success=0.9, memories=16, clients=8, kind="keep", duration_ms=600, protocol=None, **hardware
):
    """Node 0 and the last node are sites. `success` is one chance, or one for each link."""
    last = len(delays)
    chances = success if isinstance(success, list) else [success] * last
    return Scenario(
        tuple(
            Node(f"n{i:02}", i in (0, last), memories * (2 if i in (0, last) else 1)) for i in range(last + 1)
        ),
        tuple(Link(i, i + 1, *delays[i], chances[i], 0.99) for i in range(last)),
        duration_ms=duration_ms,
        hardware=Hardware(**hardware),
        protocol=Protocol(**{"commit": "auto"} | (protocol or {})),
        demand=(Demand(Ask(0, last, kind), clients),),
    )


def purifying(hops, link, least, kind="measure", pairs=1, duration_ms=1, **options):
    """A line with links of this fidelity and memories that last, whose four clients ask for more than `least`."""
    options = {"fade_ms": 2000, "coherence_ms": 20_000} | options
    scenario = line([(1, 1.2)] * hops, duration_ms=duration_ms, **options)
    return replace(
        scenario,
        links=tuple(replace(each, fidelity=link) for each in scenario.links),
        demand=(Demand(Ask(0, hops, kind, pairs, 100_000, min_fidelity=least), 4),),
    )


def stages_of(scenario):
    """What is purified for its first clients."""
    ask = scenario.demand[0].ask
    return Planner(Network(scenario)).offer(ask.src, ask.dst, need_of(ask)).circuits[0].timing.stages


def offer(scenario, need=KEEP, pairs=1):
    return Planner(Network(scenario)).offer(0, len(scenario.nodes) - 1, need, pairs)


def run(scenario, folder):
    tables = audit_tables(simulate(scenario, folder), workers=1)
    assert tables.summary.exit_status == 0, (tables.summary.findings, tables.summary.unchecked)
    return tables
