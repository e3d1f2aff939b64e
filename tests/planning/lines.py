"""Small networks for the planner's tests."""

from swapchain.audit.check import audit_tables
from swapchain.formats.scenario_model import Ask, Demand, Hardware, Link, Node, Protocol, Scenario
from swapchain.planning.network import Network
from swapchain.planning.planner import Need, Planner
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
        protocol=Protocol(**protocol or {}),
        demand=(Demand(Ask(0, last, kind), clients),),
    )


def offer(scenario, need=KEEP, pairs=1):
    return Planner(Network(scenario)).offer(0, len(scenario.nodes) - 1, need, pairs)


def run(scenario, folder):
    tables = audit_tables(simulate(scenario, folder), workers=1)
    assert tables.summary.exit_status == 0, (tables.summary.findings, tables.summary.unchecked)
    return tables
