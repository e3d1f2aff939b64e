"""What a researcher's policy, order or routing rule does wrong during a run is shown, and fails the run."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import repeat
from textwrap import indent
from threading import Event

import pytest
from msgspec.structs import replace
from rigs.planning.lines import KEEP, line

import swapchain
from swapchain.errors import BadInput, RunFailed
from swapchain.formats.scenario_model import Fault
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.plugins.watchdog import Overran, within

HEAD = """\
import os, random, signal, time
from swapchain.planning.orders import Schedule
from swapchain.policies import *
from swapchain.policies import swap_asap

BEGAN, SEEN = time.monotonic(), []

def policy(view):
    if view.hops > 2 and view.left and view.right:  # which its trial is not
"""


@pytest.fixture
def write(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    yield lambda text: (tmp_path / "slips.py").write_text(text)
    sys.modules.pop("slips", None)


@pytest.fixture
def with_policy(write):
    def scenario(statements):
        write(f"{HEAD}{indent(statements, ' ' * 8)}\n    return swap_asap.policy(view)\n")
        return line([(1, 1)] * 4, duration_ms=200, protocol={"scheduler": "greedy", "policy": "slips:policy"})

    return scenario


def failure(scenario, out):
    with pytest.raises(RunFailed) as failed:
        swapchain.simulate(scenario, out=out)
    summary = json.loads((out / "summary.json").read_text())
    assert not any(summary["violations"].values()) and not summary["unchecked"]
    assert summary["policy_errors"] and summary["first_policy_error"] in str(failed.value)
    assert swapchain.Run(out).held and swapchain.Run(out).summary.exit_status == 3
    return summary


@pytest.mark.parametrize(
    ("statements", "shown"),
    [
        ("view.left[0].fidelty", 'slips.py", line 10, in policy\n    view.left[0].fidelty'),
        ("raise KeyboardInterrupt", "KeyboardInterrupt"),
        ("raise SystemExit(0)", "SystemExit: 0"),
        ("raise GeneratorExit", "GeneratorExit"),
        ("return None", "it gave None"),
        ("return ['swap']", "it gave 'swap' among them"),
        ("return [Swap(view.right[0], view.left[0])]", "not of a left segment and then a right one"),
        ("return [Discard(Segment(-1, LEFT, 0, 1, 0, 0, 1.0))]", "no segment of its view"),
        ("return [Wait(-1.0)]", "a Wait of -1.0"),
        ("return [Wait(float('nan'))]", "a Wait of nan"),
        ("return [Pause(2)]", "neither LEFT nor RIGHT"),
        ("return [Clear(LEFT, -1)]", "a Clear of -1 relays"),
        ("SEEN.append(1)\nif len(SEEN) == 1: return iter(lambda: Wait(5.0), None)", "more than 10,000"),
    ],
)
def test_a_mistake_in_a_policy_fails_the_run(statements, shown, with_policy, tmp_path):
    assert shown in failure(with_policy(statements), tmp_path / "out")["first_policy_error"]


def test_the_other_actions_of_that_call_are_carried_out(with_policy, tmp_path):
    assert failure(with_policy("return [5, *swap_asap.policy(view)]"), tmp_path / "out")["delivered"] > 20


def test_acting_twice_on_one_segment_is_no_mistake(with_policy):
    scenario = with_policy("return [*swap_asap.policy(view), Discard(view.left[0]), Wait(0.0)]")
    summary = swapchain.simulate(scenario).summary
    assert summary.policy_errors == 0 and summary.delivered > 20


@pytest.mark.parametrize(
    "condition",
    [
        "random.random() < 0.2",
        "SEEN.append(1) or len(SEEN) % 3 == 0",
        "SEEN.append(view.place) or len(SEEN) > 200",
        "time.perf_counter_ns() // 1000 % 2",
    ],
)
def test_a_policy_whose_results_depend_on_the_engine_is_caught(condition, with_policy, tmp_path):
    summary = failure(with_policy(f"if {condition}: return [Discard(view.left[0])]"), tmp_path / "out")
    assert "gave two different answers" in summary["first_policy_error"]


def test_a_view_has_a_seeded_generator(with_policy, capsys):
    scenario = with_policy(
        "print(draw := view.random.random())\nif draw < 0.3: return [Discard(view.left[0])]"
    )
    draws = []
    for seed in (1, 1, 2):
        assert swapchain.simulate(scenario, {"seed": seed}).summary.delivered > 10
        draws.append([*map(float, capsys.readouterr().out.split())])
    assert draws[0] == draws[1] and not set(draws[0]) & set(draws[2])
    assert len(set(draws[0])) > len(draws[0]) / 2 and 0.4 < sum(draws[0]) / len(draws[0]) < 0.6


def test_ctrl_c_within_a_policy_stops_the_run(with_policy, tmp_path):
    with pytest.raises(KeyboardInterrupt):
        swapchain.simulate(with_policy("signal.raise_signal(signal.SIGINT)"), out=tmp_path / "out")
    assert swapchain.Run(tmp_path / "out").summary.policy_errors == 0


def test_a_policy_that_loops_is_stopped_once_and_not_asked_again(with_policy, tmp_path, capsys):
    summary = failure(with_policy("print(1)\nwhile True: pass"), tmp_path / "out")
    assert "while True: pass" in summary["first_policy_error"] and "only 5 s" in summary["first_policy_error"]
    assert len(capsys.readouterr().out.split()) == 1 < summary["policy_errors"]


def test_a_call_that_sleeps_or_is_in_another_thread_is_stopped():
    def spin():
        while True:
            pass

    with pytest.raises(Overran):
        within(0.1, lambda: time.sleep(1e6))
    with ThreadPoolExecutor() as pool:
        assert isinstance(pool.submit(within, 0.1, spin).exception(), Overran)


def test_a_call_that_waits_in_another_thread_is_left_behind():
    never = Event()
    with ThreadPoolExecutor(1) as pool:
        try:
            assert isinstance(pool.submit(within, 0.1, never.wait).exception(60), Overran)
            assert pool.submit(within, 5, lambda: 7).result(60) == 7
        finally:
            never.set()


def test_a_loop_that_swallows_every_exception_is_stopped():
    def retry():
        for _ in range(3):
            try:
                for _ in range(3):
                    with suppress(BaseException):
                        time.sleep(5)
                    reached.append("the next try")
            except:  # noqa: E722
                pass

    reached, tracer = [], sys.gettrace()
    with pytest.raises(Overran):
        within(0.1, retry)
    assert not reached and sys.gettrace() is tracer and within(5, lambda: 1) == 1


ENDS_AS_IT_IS_STOPPED = """
import sys, threading, time
from swapchain.plugins import watchdog

looked_at = threading.Event()

def raise_after_its_return(thread, error, raise_in=watchdog._raise_in):
    watchdog._raise_in = raise_in
    looked_at.set()
    while sys._current_frames()[thread.value].f_code is not watchdog._Watchdog.call.__code__:
        time.sleep(0.01)
    raise_in(thread, error)
    time.sleep(0.2)  # as if the signal had given its core to the other thread

watchdog._raise_in = raise_after_its_return
for limit, function, expendable in [(0.01, looked_at.wait, True), (0.2, threading.Event().wait, False)]:
    try:
        watchdog.within(limit, function, expendable)
    except watchdog.Overran:
        print("stopped")
"""


def test_a_call_that_ends_just_as_it_is_stopped_does_not_end_the_process_later():
    done = subprocess.run([sys.executable, "-c", ENDS_AS_IT_IS_STOPPED], capture_output=True, timeout=240)
    assert (done.returncode, done.stdout.split()) == (0, [b"stopped"] * 2)


MANY_END_AS_THEY_ARE_STOPPED = """
import itertools, sys
from swapchain.plugins import watchdog

sys.setswitchinterval(1e-6)
watchdog._TICK, stopped, lengths = 1e-5, 0, itertools.cycle(range(200))

def work(turns):
    for _ in range(turns):
        pass

while stopped < 2000:
    try:
        watchdog.within(0, lambda: work(next(lengths)))
    except watchdog.Overran:
        stopped += 1
    work(200)  # where none may land
"""


def test_the_next_call_is_made_wherever_the_last_one_was_stopped():
    subprocess.run([sys.executable, "-c", MANY_END_AS_THEY_ARE_STOPPED], check=True, timeout=240)


@pytest.mark.xfail(
    reason="only the kernel could stop it, by ending the user's own process", raises=AssertionError
)
def test_a_loop_within_c_code_is_stopped_in_the_users_own_process():
    zeros = repeat(0, 10**8)
    with suppress(Overran):
        within(0.01, lambda: sum(zeros))
    assert next(zeros, None) == 0


@pytest.mark.parametrize("kind", ["int64", "uint8"])
def test_a_policy_may_give_numpys_integers(with_policy, kind):
    actions = "return [Clear(n(LEFT), n(1)), Pause(n(RIGHT)), Wait(n(200))]"
    summary = swapchain.simulate(with_policy(f"from numpy import {kind} as n\n{actions}")).summary
    assert summary.policy_errors == 0


def test_a_clear_may_name_any_number_of_relays(with_policy):
    assert swapchain.simulate(with_policy("return [Clear(LEFT, 10**20)]")).held


def test_an_error_whose_text_is_not_unicode_is_reported(with_policy, tmp_path):
    summary = failure(with_policy("raise ValueError(os.fsdecode(b'caf\\xe9'))"), tmp_path / "out")
    assert "caf\\udce9" in summary["first_policy_error"]


def test_an_order_that_fails_on_a_long_route_fails_the_run(write, tmp_path):
    write(f"{HEAD}        pass\ndef order(hops):\n    return Schedule([0] * len(hops[:12]))\n")
    scenario = line([(0.1, 0.1)] * 13, duration_ms=100, protocol={"order": "slips:order"})
    assert "must give 13 loads" in failure(scenario, tmp_path / "out")["first_policy_error"]


def test_a_rule_that_fails_after_its_trial_fails_the_run(write, tmp_path):
    write(
        "def route(graph, src, dst):\n    return [sorted(graph, reverse=src > dst)] * (1 // (len(graph.edges) == 6))\n"
    )
    scenario = line([(1, 1)] * 3, duration_ms=400, protocol={"route": "slips:route"})
    scenario = replace(scenario, faults=(Fault(50, "cut", links=((1, 2),), for_ms=300),))
    assert "ZeroDivisionError" in failure(scenario, tmp_path / "out")["first_policy_error"]


def test_a_rule_has_a_seeded_generator(write, capsys):
    write("def route(graph, *ends):\n    print(graph.graph['random'].random())\n    return []\n")
    planner = Planner(Network(line([(1, 1)] * 3, protocol={"route": "slips:route"})))
    planner.offer(0, 3, KEEP), planner.offer(3, 0, KEEP)
    on_trial, again, back = capsys.readouterr().out.split()[:3]
    assert on_trial == again != back


def test_a_module_that_exits_is_named(write):
    write("raise SystemExit(0)")
    with pytest.raises(BadInput, match="cannot be loaded: SystemExit"):
        Planner(Network(line([(1, 1)] * 3, protocol={"route": "slips:route"})))


def test_a_sweep_fails_and_logs_no_figure_of_such_a_run(with_policy, tmp_path):
    scenario = with_policy("1 / 0")
    for _ in range(2):
        with pytest.raises(RunFailed, match=r"(?s)2 of 2 runs failed.*errors. The first.*ZeroDivisionError"):
            swapchain.run_sweep(scenario, seeds=2, jobs=1, out=tmp_path / "sweep")
