"""A site is silent while it looks for the routes behind a refusal, so that search must stay short."""

from random import Random
from time import process_time

from msgspec.structs import replace

from swapchain.planning.circuits.timing import FOREVER
from swapchain.planning.network import Network
from swapchain.planning.routes.router import Router
from swapchain.scenario.load import load_scenario


def test_mixed_noise_costs_only_a_few_times_what_one_kind_does():
    scenario = load_scenario("continental", ["hardware.coherence_ms=1e6"])

    def cpu_s(*kinds):
        draw = Random(1)
        links = tuple(
            replace(link, noise=draw.choice(kinds), fidelity=round(draw.uniform(0.98, 0.995), 4))
            for link in scenario.links
        )
        router, began = Router(Network(replace(scenario, links=links))), process_time()
        assert router.possible(46, 66, (FOREVER, FOREVER), frozenset())
        return process_time() - began

    assert cpu_s("dephasing", "depolarising") < 7 * cpu_s("depolarising", "depolarising")
