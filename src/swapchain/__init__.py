"""A simulated quantum repeater network whose two ends always agree on when a pair is usable.

Every node process imports this package, so each name below is loaded only when it is first used. They are not
imported for type checkers either, since compiling the package would then need all its dependencies.
"""

from importlib import import_module
from typing import Any

__version__ = "0.7.0"

_MODULES = {
    "BadInput": "errors",
    "RunFailed": "errors",
    "Scenario": "formats.scenario_model",
    "load": "scenario.settings",
    "write_scenario": "scenario.write",
    "from_networkx": "networks.graphs",
    "plan": "network_plan",
    "buy": "purchase.result",
    "simulate": "api",
    "run_cluster": "api",
    "run_sweep": "api",
    "Run": "report.run",
    "PartialRun": "report.results",
    "compare": "report.comparison",
    "intervals": "sweep.table",
    "plot_sweep": "sweep.plot",
    "report_sweep": "sweep.page",
}
__all__ = list(_MODULES)


def __getattr__(name: str) -> Any:
    if name not in _MODULES:
        raise AttributeError(f"module 'swapchain' has no attribute {name!r}")
    return getattr(import_module(f"swapchain.{_MODULES[name]}"), name)


def __dir__() -> list[str]:
    return [*_MODULES, "__version__"]
