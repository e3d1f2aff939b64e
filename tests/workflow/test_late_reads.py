"""A policy reads its cut-off only once it is called, and somebody changes it between two commands."""

import signal
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from cluster.rig import Rig, until
from cluster.test_resuming_runs import kept
from workflow.test_stale_results import KEYS, LONG, POLICY, SHORT, logged, python, sweep

# Lines at the policy's top, and how it comes by the number.
WAYS = {
    "open": ("", "int(open('n.csv').read().split()[1])"),
    "polars": ("import polars as pl", "pl.read_csv('n.csv')['n'][0]"),
    "a lazy frame": ("import polars; table = polars.scan_csv('n.csv')", "table.collect()['n'][0]"),
    "imported late": (
        "def library():\n import polars\n return polars",
        "library().read_csv('n.csv')['n'][0]",
    ),
    "sqlite": ("from sqlite3 import connect", "connect('n.db').execute('PRAGMA user_version').fetchone()[0]"),
    "a connection": (
        "import sqlite3; db = sqlite3.connect('n.db', check_same_thread=False)",
        "db.execute('PRAGMA user_version').fetchone()[0]",
    ),
    "a computed name": ("import polars", "polars.read_csv(chr(110) + '.csv')['n'][0]"),
    "a map": ("import numpy", "int(bytes(numpy.memmap('n.csv')).split()[1])"),
    "the environment": ("import os", "int(os.environ['LONGEST'])"),
}


@pytest.fixture
def write(monkeypatch):
    def write(way, longest):
        top, read = WAYS[way]
        top += f"\nimport functools\nn = functools.cache(lambda: {read})"
        Path("mine.py").write_text(POLICY.format(top=top, inner="longest = n()"))
        Path("n.csv").write_text(f"n\n{longest}\n")
        monkeypatch.setenv("LONGEST", str(longest))
        with closing(sqlite3.connect("n.db")) as db:
            db.execute(f"PRAGMA user_version = {longest}")

    return write


@pytest.mark.parametrize("way", WAYS)
def test_a_sweep_gives_the_new_figures(write, way):
    write(way, LONG)
    before = python(sweep("same"))
    write(way, SHORT)
    assert python(sweep("same")) == python(sweep("fresh")) != before


def test_so_it_does_once_an_optional_file_is_there():
    top = f"def n():\n try: return int(open('n').read())\n except OSError: return {LONG}"
    Path("mine.py").write_text(POLICY.format(top=top, inner="longest = n()"))
    before = python(sweep("same"))
    Path("n").write_text(str(SHORT))
    assert python(sweep("same")) == python(sweep("fresh")) != before


def test_a_library_that_is_used_only_at_the_import_costs_no_run(write):
    write("open", LONG)
    top = "import math, polars\nN = polars.read_csv('n.csv')['n'][0]"
    Path("mine.py").write_text(POLICY.format(top=top, inner="longest = math.floor(N)"))
    python(sweep("same"))
    assert logged("same") == 1


UNHEARD = pytest.mark.xfail(reason="nothing tells which files a native library reads", strict=True)


@pytest.mark.parametrize("engine", ["sim", "run"])
@pytest.mark.parametrize(
    "way", ["open", "polars", "imported late", "sqlite", pytest.param("a computed name", marks=UNHEARD)]
)
def test_a_run_is_resumed_only_with_the_same_file(write, tmp_path, engine, way):
    rig, keys = Rig(tmp_path), [word for key in (*KEYS, "duration_ms=1e7") for word in ("--set", key)]
    try:
        write(way, LONG)
        for arguments in (["line8", *keys, "--out"], ["--resume"]):
            before = kept(rig.out)
            run = rig.start(engine, *arguments, rig.out, "--checkpoint-s", "0.3")
            until(lambda before=before: kept(rig.out) > before + 50_000, "a checkpoint counts")
            run.send_signal(signal.SIGINT)
            rig.finish(run, None)
        write(way, SHORT)
        before, run = kept(rig.out), rig.start(engine, "--resume", rig.out, "--checkpoint-s", "0.3")
        until(lambda: run.poll() is not None or kept(rig.out) > before, "it is refused or goes on")
        assert run.poll() == 2 and ("n.db" if way == "sqlite" else "n.csv") in run.stdout.read()
    finally:
        rig.dismantle()


LOGS = {
    "in every call": (
        "import os, polars",
        "polars; os.write(log := os.open('calls', os.O_WRONLY), b'.'); os.close(log)",
    ),
    "at its import": (
        "import polars; open('calls', 'a').write('.')",
        "polars, view.hops or open('calls', 'a')",
    ),
    "seldom": ("import pathlib; LOG = pathlib.Path('calls')", "view.hops or LOG.write_text('.')"),
}


@pytest.mark.parametrize("way", LOGS)
def test_a_policy_that_keeps_a_log_is_resumed(tmp_path, way):
    Path("calls").touch()
    top, inner = LOGS[way]
    Path("mine.py").write_text(POLICY.format(top=top, inner=f"longest = 9; {inner}"))
    rig, keys = Rig(tmp_path), [word for key in (*KEYS, "duration_ms=1e7") for word in ("--set", key)]
    try:
        for arguments in (["line8", *keys, "--out"], ["--resume"]):
            before = kept(rig.out)
            run = rig.start("sim", *arguments, rig.out, "--checkpoint-s", "0.3")
            until(
                lambda before=before, run=run: run.poll() or kept(rig.out) > before,
                "it goes on or is refused",
            )
            run.send_signal(signal.SIGINT)
            assert "To go on" in rig.finish(run, 1)
            Path("calls").write_text("more")
    finally:
        rig.dismantle()
