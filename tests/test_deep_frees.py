"""Compiled objects that the garbage collector does not know can be freed at any depth."""

import os
import subprocess
import sys

import pytest

LONG_ROUTE = """
from swapchain.planning.routes.shortest_paths import _Label
label = None
for node in range(2000):
    label = _Label(node, label, 0.0, 0.0)
assert len(label.path()) == 2000
del label
"""
NESTED_MESSAGES = """
from swapchain.protocol.messages import Ping
nest = []
for depth in range(2000):
    nest = [nest, Ping(depth, False)]
del nest
"""


@pytest.mark.parametrize("program", [LONG_ROUTE, NESTED_MESSAGES], ids=["long route", "nested messages"])
def test_a_deep_free_overwrites_no_memory(program):
    checked = os.environ | {"PYTHONMALLOC": "debug"}
    done = subprocess.run([sys.executable, "-c", program], env=checked, capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")
