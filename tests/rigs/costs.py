"""What each test costs, and a pytest plug-in that marks, orders and admits tests by that.

`tests/costs.json` has the wall seconds and the most processes of each test function that is slow or starts any.
`./test --record-costs` renews the entries of the tests that it runs. The figures decide only when a test starts.
"""

import fcntl
import json
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import psutil
import pytest

from rigs import TESTS
from swapchain.cores import usable_cores

FILE = TESTS / "costs.json"
SLOW_S = 3
LONG_S = 10  # Shorter tests stay with their files, whose fixtures they share.
PROCESSES_A_CORE = 20  # Most of a cluster's processes sleep at any moment.


class Cost(NamedTuple):
    seconds: int = 0
    processes: int = 0


# A test that has no entry yet is taken for a small cluster's if it asks for one of these fixtures.
_STARTING_FIXTURES, _SMALL_CLUSTER = {"rig", "cluster", "command"}, Cost(30, 40)
_RECORDED = {name: Cost(*cost) for name, cost in json.loads(FILE.read_text()).items()}


def function_of(node_id):
    return node_id.partition("[")[0]


def cost_of(item):
    starts = item.path.parent.name == "cluster" and "lab" in item.fixturenames
    starts = starts or _STARTING_FIXTURES.intersection(item.fixturenames)
    return _RECORDED.get(function_of(item.nodeid), _SMALL_CLUSTER if starts else Cost())


def pytest_addoption(parser):
    parser.addoption("--record-costs", action="store_true", help=f"renew the entries in {FILE.name}")


def pytest_configure(config):
    config.addinivalue_line("markers", "processes: the test starts real processes")
    config.addinivalue_line("markers", f"slow: the test takes {SLOW_S} wall seconds or more")
    if config.getoption("record_costs") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(_Recorder())


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config, items):
    for item in items:
        cost = cost_of(item)
        if cost.processes:
            item.add_marker("processes")
        if cost.seconds >= SLOW_S:
            item.add_marker("slow")
    yield  # for `-m` and `-k` to choose
    if hasattr(config, "workerinput"):
        items[:] = longest_first(items, config.workerinput["workercount"], lambda item: cost_of(item).seconds)


def longest_first(tests, workers, seconds):
    """xdist gives each worker an equal stretch of the list, and an idle worker takes over the end of another's.

    So the long tests are dealt to the stretches' starts, each to the one that has least to do so far.
    """
    sizes = [(len(tests) + worker) // workers for worker in range(workers)]
    stretches, work = [[] for _ in sizes], [0] * workers
    for test in sorted((test for test in tests if seconds(test) >= LONG_S), key=seconds, reverse=True):
        worker = min((w for w in range(workers) if len(stretches[w]) < sizes[w]), key=work.__getitem__)
        stretches[worker].append(test)
        work[worker] += seconds(test)
    short = (test for test in tests if seconds(test) < LONG_S)
    for stretch, size in zip(stretches, sizes, strict=True):
        stretch += [next(short) for _ in range(size - len(stretch))]
    return [test for stretch in stretches for test in stretch]


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    if not hasattr(item.config, "workerinput") or (processes := cost_of(item).processes) <= 2:
        return (yield)
    shared = Path(item.config.option.basetemp).parent  # xdist gives each worker a folder in it
    with admitted(shared / "processes.lock", processes, PROCESSES_A_CORE * usable_cores()):
        return (yield)


@contextmanager
def admitted(path, processes, budget):
    """Waits for so many of the budget's places. A test that needs more than there are gets them all.

    A place is a locked byte of the file, so the places of a worker that dies are free again.
    The byte after them lets one worker collect at a time, so small tests cannot starve a large one.
    """
    with path.open("ab") as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 1, budget)
        held, needed = set(), min(processes, budget)
        while True:
            for place in range(budget):
                if len(held) < needed:
                    with suppress(BlockingIOError, PermissionError):
                        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, place)
                        held.add(place)
            if len(held) == needed:
                break
            time.sleep(0.1)
        fcntl.lockf(file, fcntl.LOCK_UN, 1, budget)
        yield


class _Recorder:
    """Counts each test's processes twice a second, by the name that pytest puts into their environment."""

    def __init__(self):
        self._seconds, self._most, self._done = Counter(), Counter(), threading.Event()
        self._counter = threading.Thread(target=self._count, daemon=True)
        self._counter.start()

    def _count(self):
        while not self._done.wait(0.5):
            names = Counter()
            for process in psutil.process_iter():
                with suppress(psutil.Error):
                    names[process.environ().get("PYTEST_CURRENT_TEST", "").rpartition(" ")[0]] += 1
            self._most |= names

    def pytest_runtest_logreport(self, report):
        self._seconds[report.nodeid] += report.duration

    def pytest_sessionfinish(self):
        self._done.set()
        self._counter.join()
        costs = {name: cost for name, cost in _RECORDED.items() if _exists(name)}
        costs |= dict.fromkeys(map(function_of, self._seconds), Cost())
        for node_id, seconds in self._seconds.items():
            name = function_of(node_id)
            costs[name] = Cost(*map(max, costs[name], (round(seconds), self._most[node_id])))
        kept = {name: cost for name, cost in costs.items() if cost.processes or cost.seconds >= SLOW_S}
        FILE.write_text(json.dumps(kept, sort_keys=True).replace('], "', '],\n "') + "\n")


def _exists(name):
    file, _, function = name.partition("::")
    return (path := TESTS.parent / file).exists() and f"def {function}(" in path.read_text()
