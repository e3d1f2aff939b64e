"""A researcher's own swap order."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from rigs.planning.lines import line, offer, run

from swapchain.errors import BadInput


@pytest.fixture
def own(tmp_path, monkeypatch):
    """Makes a scenario whose order is a function with this one line."""
    monkeypatch.syspath_prepend(tmp_path)

    def scenario(statement, name="own_order:order"):
        header = "import numpy as np\nfrom swapchain.planning.orders import Schedule\n"
        (tmp_path / "own_order.py").write_text(f"{header}def order(hops):\n    {statement}\n")
        return line([(2, 3)] * 3, protocol={"order": name})

    yield scenario
    sys.modules.pop("own_order", None)


def test_the_example_runs(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    scenario = line([(2, 3)] * 5, protocol={"order": "middle_out:order"})
    assert offer(scenario).plans[0].table.loads == (1000, 500, 0, 500, 1000)
    assert run(scenario, tmp_path).summary.delivered > 10


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_a_module_is_found_in_the_current_folder(tmp_path, engine):
    shutil.copy(Path(__file__).parents[2] / "examples" / "middle_out.py", tmp_path / "mine.py")
    settings = ["protocol.order=mine:order", "duration_ms=200", "warmup_ms=0", "fault=[]"]
    command = [Path(sys.executable).with_name("swapchain"), engine, *(f"--set={s}" for s in settings)]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stderr


def test_times_may_be_any_numbers_from_any_origin(own, tmp_path):
    scenario = own("return Schedule(np.arange(len(hops)) * 100.2 - 5000, (4000,) * (len(hops) - 1))")
    table = offer(scenario).plans[0].table
    assert (table.loads, table.ready[1:-1], table.wait_to_swap) == ((0, 100, 200), (9000, 9000), True)
    assert run(scenario, tmp_path / "run").summary.delivered > 10


def test_the_planner_takes_the_best_of_several_schedules(own):
    scenario = own("return [Schedule([gap * i for i in range(len(hops))]) for gap in (9000, 0, 5000)]")
    assert offer(scenario).plans[0].table.loads == (0, 0, 0)


@pytest.mark.parametrize(
    ("statement", "text"),
    [
        ("pass", "must return a Schedule or a list of them, not None"),
        ("return []", r"must return a Schedule or a list of them, not \[\]"),
        ("return [0] * len(hops)", r"must return a Schedule or a list of them, not \[0, 0\]"),
        ("return Schedule([0])", r"must give 2 loads, one for each link of the route, not \[0\]"),
        ("return Schedule(0)", "must give 2 loads"),
        ("return Schedule([0] * len(hops), [0] * len(hops))", "must give 1 swaps, one for each relay"),
        ("return Schedule([np.nan] * len(hops))", "gave nan among its loads"),
        ("return Schedule(['0'] * len(hops))", "gave '0' among its loads"),
        ("return Schedule([0, 0, 0][: len(hops)])", "must give 4 loads"),
        ("return 1 / 0", r"failed on 2 hops: ZeroDivisionError.*own_order.py, line 4"),
        ("return (", "cannot be loaded: SyntaxError"),
    ],
)
def test_a_mistake_is_named_before_anything_runs(own, statement, text):
    with pytest.raises(BadInput, match=f"protocol.order: own_order:order {text}"):
        offer(own(statement))


@pytest.mark.parametrize(("name", "text"), [("own_order:other", "no attribute"), ("absent:f", "PYTHONPATH")])
def test_a_missing_function_is_named(own, name, text):
    with pytest.raises(BadInput, match=text):
        offer(own("pass", name))
