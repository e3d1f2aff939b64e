"""Lets a fresh interpreter run the user's functions as this session has them, which may not be as their files do."""

import os
import subprocess
import sys
from importlib import import_module

from msgspec import json
from msgspec.structs import replace

from swapchain.formats.scenario_model import Scenario
from swapchain.plugins.names import FunctionName
from swapchain.plugins.plugin import present_code
from swapchain.scenario.objects import name_of_copy


def with_session_code(scenario: Scenario) -> Scenario:
    """The scenario itself if an import gives the same objects, and otherwise one that names copies of them."""
    code = present_code(scenario)
    if code is None:
        return scenario
    modules = [name for name in code.modules if name in sys.modules]
    fresh = subprocess.run(
        [sys.executable, "-m", __name__, *modules],
        input=json.encode(scenario),
        capture_output=True,
        env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
    )
    if code.state.hex().encode() in fresh.stdout:
        return scenario
    copies = {}
    for key in ("order", "policy", "route"):
        if ":" in (text := getattr(scenario.protocol, key)):
            name = FunctionName.parse(text)
            copy = name_of_copy(getattr(import_module(name.module), name.function), modules)
            copies[key] = str(FunctionName.parse(copy)._replace(parameters=name.parameters))
    return replace(scenario, protocol=replace(scenario.protocol, **copies))


def _print_state() -> None:
    for module in sys.argv[1:]:
        import_module(module)
    code = present_code(json.decode(sys.stdin.buffer.read(), type=Scenario))
    assert code is not None
    print(code.state.hex())


if __name__ == "__main__":
    _print_state()
