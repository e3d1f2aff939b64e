"""A host neither imports nor tries the user's code itself.

Either may start a library's threads, such as those of Polars. Its forked nodes would lack them, and wait for ever.
"""

from functools import partial

from swapchain.formats.scenario_model import Scenario
from swapchain.fresh_process import in_a_fresh_process
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.plugins.plugin import Plugin
from swapchain.plugins.seals import is_of_this_python
from swapchain.sealing import sealed, tried


def sealed_for_a_host(scenario: Scenario) -> Scenario:
    return in_a_fresh_process(partial(sealed, scenario))


def of_this_build(scenario: Scenario) -> Scenario:
    """Another machine's seals may have been made by another Python.

    Those of an earlier release stay as they are. If they cannot be loaded, `swapchain restart` refuses.
    """
    foreign = not all(map(is_of_this_python, scenario.seals or ()))
    return sealed_for_a_host(scenario) if foreign else scenario


def planner_for_a_host(scenario: Scenario) -> Planner:
    """Raises `BadInput` if a function's answers are other on this machine."""
    if scenario.seals:
        in_a_fresh_process(partial(tried, scenario))
        Plugin.were_tried_elsewhere = True
    planner = Planner(Network(scenario))
    planner.router.weigh_all()
    return planner
