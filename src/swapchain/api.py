"""The functions that `import swapchain` offers. docs/python.md shows them at work."""

import os
import subprocess
import sys
import weakref
from collections.abc import Iterable, Mapping
from numbers import Integral
from pathlib import Path
from tempfile import TemporaryDirectory
from time import monotonic
from typing import Any, Literal

import polars as pl

from swapchain.audit import live
from swapchain.audit.summary import write_summary
from swapchain.errors import BadInput, RunFailed
from swapchain.files.presence import exists
from swapchain.formats.folder import RunFolder
from swapchain.report.run import Run
from swapchain.scenario.settings import Overrides, Where, as_texts, load
from swapchain.sealing import sealed
from swapchain.sim import simulation
from swapchain.sweep.collect import Executor, collect
from swapchain.sweep.grid import make_grid
from swapchain.sweep.result_log import ResultLog, default_commit
from swapchain.sweep.sources import Scenarios


def simulate(
    scenario: Where = None,
    overrides: Overrides = (),
    *,
    out: str | Path | None = None,
    drop_traces: bool | None = None,
    jobs: int | None = None,
) -> Run:
    """Runs a scenario in exact time, as `swapchain sim` does.

    Args:
        scenario: A `Scenario`, or whatever the command takes. By default, the demo.
        overrides: Keys to change, such as `{"hardware.fade_ms": 30}`.
        out: A new or empty folder. Without one, the run's files last as long as the `Run`.
        drop_traces: Whether to audit and drop the traces as the run goes. By default, once they are large.
        jobs: How many processes share the nodes. By default, as many as help. The results are the same.
    """
    if jobs is not None and (not isinstance(jobs, Integral) or jobs < 1):
        raise BadInput(f"jobs must be a whole number of at least 1, and not {jobs!r}")
    started, loaded, place = monotonic(), load(scenario, overrides), _Place(out)
    simulation.simulate(loaded, place.path, drop_traces=drop_traces, jobs=jobs)
    run = place.run()
    live.finish(run.folder)
    if run.summary.interrupted:
        raise KeyboardInterrupt
    write_summary(run.folder, run.summary, started)
    run.summary.raise_policy_errors()
    return run


def run_cluster(
    scenario: Where = None,
    overrides: Overrides = (),
    *,
    out: str | Path | None = None,
    speed: float | Literal["auto"] = "auto",
    drop_traces: bool | None = None,
) -> Run:
    """Runs a scenario with one process for each node, as `swapchain run` does. See `simulate`.

    Args:
        speed: Simulated seconds per wall second. "auto" finds the fastest pace that the machine holds.
    """
    loaded, place = sealed(load(scenario, overrides)), _Place(out)
    # A fresh interpreter, because each node is a fork, and would inherit a notebook's memory and threads.
    with TemporaryDirectory(prefix="swapchain-") as files:
        RunFolder.create(Path(files), loaded, "run")  # which is repeated, with its sealed code
        arguments = [files, "--out", str(place.path), "--speed", str(speed)]
        arguments += {True: ["--drop-traces"], False: ["--keep-traces"], None: []}[drop_traces]
        done = _run_to_its_end(
            [sys.executable, "-c", "from swapchain.cli.main import main; main()", "run", *arguments],
            os.environ
            | {"PYTHONPATH": os.pathsep.join(sys.path)},  # for the libraries of the user's own code
        )
    if done.returncode == 3 and exists(place.path / "summary.json"):
        place.run().summary.raise_policy_errors()
    if done.returncode not in (0, 1):
        raise (BadInput if done.returncode == 2 else RunFailed)(
            done.stderr.strip().removeprefix("swapchain: ")
        )
    return place.run()


def _run_to_its_end(command: list[str], environment: dict[str, str]) -> subprocess.CompletedProcess[str]:
    """A host outlives a launcher that is killed. So if this process is interrupted, the run is asked to stop."""
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True, env=environment) as child:
        try:
            output = child.communicate()
        except BaseException:
            child.terminate()
            child.communicate()
            raise
    return subprocess.CompletedProcess(command, child.returncode, *output)


def run_sweep(
    scenario: Scenarios = None,
    vary: Mapping[str, Iterable[Any]] | None = None,
    overrides: Overrides = (),
    *,
    generate: str | None = None,
    seeds: int | Iterable[int] | None = None,
    out: str | Path | None = None,
    executor: Executor | None = None,
    jobs: int | None = None,
) -> pl.DataFrame:
    """Simulates and audits every combination of values, as `swapchain sweep` does. Returns a row for each run.

    Args:
        scenario: One scenario, a list of them, or a mapping from a label, such as a distance, to each.
        vary: Scenario keys and their values, such as `{"hardware.fade_ms": [30, 40, 50]}`.
        generate: "chain", "grid" or "continental", in place of a scenario. Its options, such as `hops`, are keys.
        seeds: The seeds, or how many to take from the scenario's own up. By default, five.
        out: A folder that logs each finished run, so that another call does only what is missing.
        executor: Anything with a `submit` like that of `concurrent.futures`, such as a Dask client.
        jobs: Without an executor, how many processes to use. By default, one for each core.
    """
    from swapchain.sweep.table import tabulate

    folder = None if out is None else Path(out)
    points = make_grid(scenario, vary or {}, seeds, as_texts(overrides), generate, default_commit(folder))
    result_log = ResultLog(folder)
    for _ in collect(points, result_log, executor, jobs):
        pass
    return tabulate(points, result_log)


class _Place:
    """The user's folder, or a temporary one that goes when its `Run` does."""

    def __init__(self, out: str | Path | None) -> None:
        self._temporary = TemporaryDirectory(prefix="swapchain-") if out is None else None
        self.path = Path(self._temporary.name) / "run" if self._temporary else Path(str(out))

    def run(self) -> Run:
        run = Run(self.path)
        if self._temporary:
            run.temporary = True
            weakref.finalize(run, self._temporary.cleanup)
        return run
