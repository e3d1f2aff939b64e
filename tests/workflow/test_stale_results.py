"""A result belongs to the code and the values that made it."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Barrier

import networkx as nx
import numpy as np
import polars as pl
import pytest
from rigs.workflow.own_policy import KEYS, LONG, POLICY, SHORT, logged, python, sweep, write_policy

import swapchain
from swapchain.errors import BadInput, RunFailed
from swapchain.plugins.names import FunctionName
from swapchain.scenario.objects import file_of
from swapchain.sweep.grid import make_grid

# How the policy comes by its cut-off: lines at its top, a line in the function, and the file that holds the number.
WAYS = {
    "imported": ("from tuning import LONGEST", "longest = LONGEST", "tuning.py"),
    "imported late": ("", "from tuning import LONGEST as longest", "tuning.py"),
    "from a package": ("from own import tuning", "longest = tuning.LONGEST", "own/tuning.py"),
    "by name": ("tuning = __import__('tuning')", "longest = tuning.LONGEST", "tuning.py"),
    "read at import": ("N = int(open('n.txt').read().split()[-1])", "longest = N", "n.txt"),
    "cached at import": (
        "import functools; n = functools.cache(lambda: int(open('n.txt').read().split()[-1])); n()",
        "longest = n()",
        "n.txt",
    ),
    "in a bounded cache": (
        "import functools; n = functools.lru_cache(lambda: int(open('n.txt').read().split()[-1])); n()",
        "longest = n()",
        "n.txt",
    ),
    "a class in a bounded cache": (
        f"import functools\nclass Long: n = {LONG}\nclass Short: n = {SHORT}\n"
        f"kind = functools.lru_cache(lambda: Long if '{LONG}' in open('n.txt').read() else Short); kind()",
        "longest = kind().n",
        "n.txt",
    ),
    "bound at import": (
        "import functools as f; n = f.wraps(lambda: 0)(f.partial(int, open('n.txt').read().split()[-1]))",
        "longest = n()",
        "n.txt",
    ),
    "from the environment in a call": (
        "import os; os.environ['N'] = open('n.txt').read().split()[-1]",
        "longest = int(os.environ['N'])",
        "n.txt",
    ),
    "set in a library": (
        "import networkx, tuning; networkx.LONGEST = tuning.LONGEST",
        "longest = networkx.LONGEST",
        "tuning.py",
    ),
    "by polars": (
        "import polars; N = polars.read_csv('n.txt', separator=' ', has_header=False)",
        "longest = N[0, 2]",
        "n.txt",
    ),
}


def write(way, longest):
    top, inner, file = WAYS[way]
    write_policy(top, inner)
    Path(file).parent.mkdir(exist_ok=True)
    Path(file).write_text(f"LONGEST = {longest}\n")


@pytest.mark.parametrize("way", WAYS)
def test_a_sweep_notices_an_edit_to_anything_that_its_policy_loads(way):
    write(way, LONG)
    before = python(sweep("same"))
    assert python(sweep("same")) == before and logged("same") == 1
    write(way, SHORT)
    assert python(sweep("same")) == python(sweep("fresh")) != before


def test_and_to_a_table_that_compiled_code_reads_in_a_call():
    top = "import ctypes, functools\n@functools.cache\ndef n():\n"
    top += " c, text = ctypes.CDLL(None), ctypes.create_string_buffer(20)\n"
    top += " return c.read(c.open(b'n', 0), text, 20) and int(text.value)"
    write_policy(top, "longest = n()")
    Path("n").write_text(str(LONG))
    before = python(sweep("same"))
    Path("n").write_text(str(SHORT))
    assert python(sweep("same")) != before


def test_a_large_sweep_stops_if_its_files_are_edited():
    swapchain.write_scenario(swapchain.load("line8"), "net")
    points = make_grid("net", {"hardware.fade_ms": range(100, 400)}, 1, []).points()
    assert len({next(points).digest for _ in range(10)}) == 10
    links = Path("net/links.csv")
    links.write_text("".join(links.read_text().splitlines(keepends=True)[:-1]))
    with pytest.raises(RunFailed, match="edited during the sweep"):
        list(points)


def test_also_a_file_that_only_a_later_value_names():
    for name in "ab":
        Path(f"{name}.csv").write_text("src,dst,clients\nwest,east,1\n")
    varied = {"hardware.fade_ms": range(100, 250), "load.demand": ["a.csv", "b.csv"]}
    points = make_grid("line8", varied, 1, []).points()
    assert len({next(points).digest for _ in range(10)}) == 5
    Path("b.csv").write_text("src,dst,clients\nwest,east,2\n")
    with pytest.raises(RunFailed, match="edited during the sweep"):
        list(points)


@pytest.mark.parametrize(
    ("varied", "overrides"), [({}, ["load.demand=a.csv"]), ({"load.demand": ["a.csv"]}, [])]
)
def test_also_a_small_sweep_of_generated_networks(varied, overrides):
    Path("a.csv").write_text("src,dst,clients\nwest,east,1\n")
    points = make_grid(None, varied, 3, overrides, "chain").points()
    next(points)
    Path("a.csv").write_text("src,dst,clients\nwest,east,2\n")
    with pytest.raises(RunFailed, match="edited during the sweep"):
        list(points)


def test_a_table_of_demand_is_used_by_a_swept_chain_or_refused():
    Path("a.csv").write_text("src,dst,clients\nwest,east,3\n")
    (point,) = make_grid(None, {"load.demand": ["a.csv"]}, 1, [], "chain").points()
    assert [row.clients for row in point.resolve().demand] == [3]
    for scenario, shape, more in (("line8", None, ["src=west", "dst=east"]), (None, "chain", ["clients=9"])):
        with pytest.raises(BadInput, match="has no effect"):
            make_grid(scenario, {"load.demand": ["a.csv"]}, 1, more, shape)


def test_code_that_was_loaded_before_an_edit_is_not_logged_as_the_new():
    write("imported", LONG)
    edit = f"open('mine.py', 'w').write({POLICY.format(top='', inner=f'longest = {SHORT}')!r})\n"
    old = python("import mine\n" + edit + sweep("same"))
    assert python(sweep("same")) == python(sweep("fresh")) != old


def test_a_value_that_a_notebook_sets_counts():
    write("from a package", LONG)
    change = f"import own.tuning; own.tuning.LONGEST = {SHORT}\n"
    first, second = python(sweep("same") + change + sweep("same")).split()
    assert first != second and python(sweep("same")).split() == [first] and logged("same") == 2


@pytest.mark.parametrize(
    ("way", "change"),
    [
        ("imported", f"mine.LONGEST = {SHORT}"),
        ("read at import", f"open('n.txt', 'w').write('{SHORT}'); importlib.reload(mine)"),
    ],
)
def test_an_executors_workers_do_not_run_what_they_loaded_earlier(way, change):
    write(way, LONG)
    start = "import concurrent.futures, importlib, mine\npool = concurrent.futures.ProcessPoolExecutor(1)\n"
    spread = sweep(None).replace("jobs=1", "executor=pool")
    before, after, here = python(f"{start}{spread}{change}\n{spread}{sweep(None)}").split()
    assert before != after == here


def test_a_notebooks_function_counts_with_the_modules_that_it_uses():
    function = POLICY.format(top="import tuning", inner="longest = tuning.LONGEST")
    code = function + sweep("same", "policy")
    rates = []
    for longest in (LONG, SHORT):
        Path("tuning.py").write_text(f"LONGEST = {longest}\n")
        rates.append(python(code))
    assert rates[0] != rates[1]


def parameter(overrides):
    return FunctionName.parse(swapchain.load("demo", overrides).protocol.policy).parameters["x"]


@pytest.mark.parametrize(
    "value", [None, False, "False", "1", "a b", "", " a", (1, 2), [None], {1: True}, 1.0, -3]
)
def test_a_parameter_keeps_its_type(value):
    assert repr(parameter({"protocol.policy": "mine:policy", "protocol.policy.x": value})) == repr(value)


def test_numpys_scalars_are_pythons_and_other_objects_are_refused():
    assert parameter({"protocol.policy": "mine:policy", "protocol.policy.x": np.False_}) is False
    with pytest.raises(swapchain.BadInput, match="is no Python literal"):
        parameter({"protocol.policy": "mine:policy", "protocol.policy.x": range(3)})


@pytest.mark.parametrize(
    ("word", "value"),
    [("None", None), ("False", False), ("false", False), ("(1, 2)", (1, 2)), ("fast", "fast")],
)
def test_a_typed_parameter_is_a_python_literal(word, value):
    assert repr(parameter(["protocol.policy=mine:policy", f"protocol.policy.x={word}"])) == repr(value)


def test_varied_parameters_are_literals_too(command):
    Path("mine.py").write_text(
        "from swapchain.policies import nested\ndef policy(view, idle=None): return [] if idle else nested.policy(view)"
    )
    keys = ["protocol.scheduler=greedy", "load.deadline_ms=200", *KEYS[:3]]
    sets = [word for key in keys for word in ("--set", key)]
    command(
        "sweep",
        "line8",
        *sets,
        "--vary",
        "protocol.policy.idle=True,False,None,(1,2)",
        "--seeds",
        1,
        "--out",
        "out",
    )
    assert (pl.read_csv("out/results.csv")["pairs_per_sim_s"] > 0).to_list() == [False, True, True, False]


def test_a_value_that_is_spelt_twice_runs_once():
    table = swapchain.run_sweep(
        "demo", {"hardware.swap_success": ["0.9", "0.90", 1, 1.0]}, KEYS[1:3], seeds=2, jobs=1
    )
    assert swapchain.intervals(table, "pairs_per_sim_s")["n"].to_list() == [2, 2]


def test_a_trace_that_a_sweep_replaces_leaves_no_mark():
    Path("traced").mkdir()
    Path("traced/nodes.csv").write_text("name,role\na,endpoint\nb,endpoint\n")
    Path("traced/links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\na,b,1,1\n")
    Path("traced/trace.csv").write_text("at_ms,src,dst\n12500,a,b\n")
    Path("traced/scenario.toml").write_text(
        '[network]\nnodes="nodes.csv"\nlinks="links.csv"\n[load]\ntrace="trace.csv"'
    )
    ends = ["src=a", "dst=b"]
    implied, written = (
        next(make_grid("traced", {}, 1, keys).points()) for keys in (ends, [*ends, "duration_ms=13000"])
    )
    assert implied.resolve() == written.resolve()


def test_numpys_numbers_and_arrays_choose_seeds_and_sites():
    assert len(make_grid("line8", {}, np.int64(2), [])) == 2
    line = nx.path_graph("abc")
    for sites in (2, ["a", "c"]):
        assert swapchain.from_networkx(line, sites=np.array(sites)[()]) == swapchain.from_networkx(
            line, sites=sites
        )


def test_a_sites_name_is_never_a_number():
    names = ["1.1", "1.10", "1_2", "007"]
    star = swapchain.from_networkx(nx.star_graph(["hub", *names]), sites="all", km=1)
    table = swapchain.run_sweep(star, {"dst": names}, ["src=hub", "clients=2", *KEYS[1:3]], seeds=1, jobs=1)
    assert table["dst"].to_list() == names


def test_threads_that_pass_the_same_frame_never_read_half_a_copy():
    threads = 8
    together = Barrier(threads)

    def arrivals(rows):
        frame = pl.DataFrame({"at_ms": range(rows), "src": "a", "dst": "b"})
        together.wait()
        return len(Path(file_of(frame)).read_text().splitlines()) - 1

    with ThreadPoolExecutor(threads) as pool:
        for rows in range(1, 200):
            assert list(pool.map(arrivals, [rows] * threads)) == [rows] * threads


def test_a_notebook_runs_its_helpers_as_they_are_now():
    keys = dict(key.split("=") for key in KEYS)
    cell = f"print(swapchain.simulate('line8', {keys} | {{'protocol.policy': policy}}).pairs.height)\n"
    cached = "import functools\n@functools.cache\ndef limit(n=1): return limit(0) if n else {}\n"
    reloaded = (
        "open('tuning.py', 'w').write('def limit(): return {}')\n"
        "import importlib, tuning; importlib.reload(tuning); from tuning import limit\n"
    )
    for helper in (cached, reloaded):
        cells = [helper.format(longest) + cell for longest in (LONG, SHORT)]
        function = POLICY.format(top="", inner="longest = limit()")
        first, second = python(function + "".join(cells)).split()
        assert first != second == python(function + cells[1]).strip()
