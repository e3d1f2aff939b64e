"""`run_cluster` runs the user's functions as the session has them, as `simulate` does."""

import subprocess
import sys
from pathlib import Path

import pytest

POLICY = """
from functools import cache
from swapchain.policies import Discard, Wait, nested
import helper
LONGEST = 30000

@cache
def cached():
    return helper.longest()

def imported():
    from helper import longest
    return longest()

def policy(view, share=1):
    yield from nested.policy(view)
    for segment in view.left + view.right:
        left = int(share * {longest}) - segment.waited
        yield Wait(left) if left > 0 else Discard(segment)
"""
HELPER = "LONGEST = 30000\ndef longest():\n    return LONGEST\n"
SESSION = """
import swapchain, helper, mine
from pathlib import Path
{change}
terms = {{"protocol.policy": {policy}, "duration_ms": 300, "warmup_ms": 100, "load.deadline_ms": 300}}
real, simulated = swapchain.run_cluster("line8", terms), swapchain.simulate("line8", terms)
print(real.summary.delivered, simulated.summary.delivered, real.folder.scenario().protocol.policy)
"""


def session(longest, change, policy="mine.policy"):
    Path("mine.py").write_text(POLICY.format(longest=longest))
    Path("helper.py").write_text(HELPER)
    program = SESSION.format(change=change, policy=policy)
    real, simulated, name = subprocess.check_output([sys.executable, "-B", "-c", program], text=True).split()
    return int(real), int(simulated), name


@pytest.mark.parametrize(
    ("longest", "change", "policy"),
    [
        ("LONGEST", "mine.LONGEST = 300", "mine.policy"),
        ("LONGEST", "mine.LONGEST = 600", "'mine:policy(share=0.5)'"),
        ("cached()", "helper.LONGEST = 300", "mine.policy"),
        ("imported()", "helper.LONGEST = 300", "mine.policy"),
        ("helper.longest()", "helper.LONGEST = 300", "lambda view: mine.policy(view)"),
    ],
)
def test_a_value_that_the_session_has_set_reaches_the_nodes(longest, change, policy):
    assert session(longest, change, policy)[:2] == (0, 0)


def test_an_edit_that_the_session_has_not_loaded_does_not_reach_them():
    edit = "Path('helper.py').write_text(Path('helper.py').read_text().replace('30000', '300'))"
    real, simulated, _ = session("helper.longest()", edit)
    assert real == simulated > 0


def test_a_function_that_is_as_its_file_has_it_keeps_its_name():
    real, simulated, name = session("imported()", "")
    assert real == simulated > 0 and name == "mine:policy"
