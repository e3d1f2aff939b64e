"""A confirm that has waited for a full disk opens no pair with less than its hold left."""

from swapchain.audit.check import audit
from swapchain.explore.case import Case, FullDisk, Script
from swapchain.explore.simulation import ScriptedSimulation
from swapchain.scenario.load import load_scenario


def test_disks_that_are_full_for_about_as_long_as_a_lease(tmp_path):
    scenario = load_scenario("demo", ["duration_ms=12000", "fault=[]"])
    sites = [node.name for node in scenario.nodes if node.endpoint]
    full = [FullDisk(site=sites[n % len(sites)], at_ms=100 * n, for_ms=35 + n / 4) for n in range(1, 120)]
    simulation = ScriptedSimulation(Case(scenario, Script((), tuple(full))), tmp_path)
    simulation.run(None)
    simulation.close_sockets()
    summary = audit(simulation.folder, 1)
    assert summary.pairs_confirmed > 1000 and summary.findings == {}
