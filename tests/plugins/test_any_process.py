"""Own code gives one result, whichever process asks for it and whatever that has done before."""

import subprocess
import sys

import numpy as np
import pytest
from rigs.cluster.rig import HANG_TIMEOUT

from swapchain.plugins.plugin import WrongAnswer
from swapchain.plugins.saved_state import load_state, save_state

BY_A_SET = """
def admit(view):
    print("order", "".join({letter for letter in "abcdefghijkl"}), file=open("orders", "a"))
    return True
"""
MODEL_AND_ROUTE = """
import networkx

def model(link):
    return note() * 0.9, 0, 1, 1, 1

def route(graph, src, dst):
    return [networkx.shortest_path(graph, src, dst)] * note()
"""
WITH_POLARS = """
import polars as pl

TABLE = pl.DataFrame({"group": [1, 2] * 5000, "value": 0.5}).group_by("group").mean()

def least():
    return TABLE.lazy().group_by("group").min().sort("group").collect()["value"][0]

def model(link):
    return least(), 0, 1, 1, 1

def admit(view):
    return least() > 0
"""
KEYS = ["protocol.admit=mine:admit", "duration_ms=100", "warmup_ms=0"]
SETTINGS = [f"--set={key}" for key in KEYS]


def python(rig, code, **environment):
    command = [sys.executable, "-c", f"import swapchain\n{code}"]
    subprocess.run(command, cwd=rig.path, env=rig.environment | environment, check=True, timeout=HANG_TIMEOUT)


@pytest.mark.parametrize(
    "call",
    [
        "swapchain.load('line8', ['hardware.link_model=mine:model'])",
        "swapchain.plan('line8', ['protocol.route=mine:route']).between('west', 'east')",
        "repr(plan := swapchain.plan('line8', ['protocol.route=mine:route'])), plan.demand, plan.nodes",
    ],
)
def test_a_set_of_names_has_one_order_in_a_link_model_and_a_plan(rig, call):
    noting = BY_A_SET.replace("admit(view)", "note()")
    (rig.path / "mine.py").write_text(noting + MODEL_AND_ROUTE)
    for seed in "12":
        python(rig, call, PYTHONHASHSEED=seed)
    assert len(set((rig.path / "orders").read_text().splitlines())) == 1


def test_a_set_of_names_has_one_order_under_every_engine(rig):
    (rig.path / "mine.py").write_text(BY_A_SET)
    for seed, command in enumerate(["sim", "run"], 1):
        rig.finish(rig.start(command, "line8", *SETTINGS, "--out", command, PYTHONHASHSEED=str(seed)))
    calls = f"swapchain.simulate('line8', {KEYS})\nswapchain.run_sweep('line8', None, {KEYS}, seeds=1)"
    python(rig, calls, PYTHONHASHSEED="3")
    assert len(set((rig.path / "orders").read_text().splitlines())) == 1


def test_a_link_model_and_a_rule_may_both_use_polars(rig):
    (rig.path / "mine.py").write_text(WITH_POLARS)
    rig.do("generate", "chain", "--hops", 2, "--km", 20, "--out", "net")
    rig.do("sim", "net", *SETTINGS, "--set=hardware.link_model=mine:model", "--out", rig.out)
    assert rig.summary()["delivered"]


def test_a_sweeps_workers_can_audit_as_they_go_after_the_caller_has_used_polars(rig):
    rig.run_first(
        "from swapchain.audit.schedule import RoundSchedule\n"
        "RoundSchedule.due = lambda self, until: 50_000 < until() < 150_000"
    )
    python(
        rig,
        "swapchain.simulate('line8').requests.group_by('src').len()\n"
        "assert swapchain.run_sweep('line8', seeds=1)['held'].all()",
    )


@pytest.mark.filterwarnings("ignore::PendingDeprecationWarning")
def test_a_state_keeps_the_type_and_shape_of_what_numpy_gives():
    for value in (
        np.matrix([[1, 2], [3, 4]]),
        np.array(3.0),
        np.float32(2),
        np.eye(2),
        np.zeros((0, 2)),
        np.str_(""),
    ):
        again = load_state(save_state({0: value}))[0]
        assert type(again) is type(value) and np.array_equal(again, value)


def test_an_array_that_would_come_back_as_another_type_is_a_mistake(tmp_path):
    with pytest.raises(WrongAnswer, match=r"view\.state"):
        save_state({0: np.memmap(tmp_path / "numbers", mode="w+", shape=3)})


@pytest.mark.parametrize("flags", [[], ["-E"]])
@pytest.mark.parametrize("command", ["sim", "host", "netqasm"])
def test_each_command_that_calls_own_code_hashes_in_one_way(rig, command, flags):
    code = (
        "import sys; from swapchain.cli import main\n"
        "main.app = lambda **_: sys.exit('It ran in the first process.')\n"
        "if not sys.flags.hash_randomization: sys.exit()\n"
        "main.main()"
    )
    environment = rig.environment | {"PYTHONHASHSEED": "1"}
    arguments = [sys.executable, *flags, "-c", code, command, "--help"]
    done = subprocess.run(arguments, env=environment, capture_output=True, text=True, timeout=HANG_TIMEOUT)
    assert (done.returncode, done.stderr) == (0, "")
