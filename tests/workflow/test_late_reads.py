"""A policy reads its cut-off only once it is called, and somebody changes it between two commands."""

import re
import shutil
import signal
import sqlite3
from contextlib import closing
from functools import partial
from itertools import product
from pathlib import Path

import pytest
from cluster.rig import Rig, until
from cluster.test_recovery import Run
from cluster.test_resuming_runs import kept
from polars import DataFrame
from workflow.own_policy import KEYS, LONG, SHORT, logged, python, sweep, write_policy

from swapchain.plugins import evidence, values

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
    "a computed pattern": ("import polars", "polars.read_csv(chr(110) + '*.csv')['n'][0]"),
    "a computed database": (
        "import sqlite3",
        "sqlite3.connect(chr(110) + '.db').execute('PRAGMA user_version').fetchone()[0]",
    ),
    "computed for C": (
        "import ctypes; c = ctypes.CDLL(None); text = ctypes.create_string_buffer(20)",
        "c.read(c.open(bytes([110]) + b'.csv', 0), text, 20) and int(text.value.split()[1])",
    ),
    "a map": ("import numpy", "int(bytes(numpy.memmap('n.csv')).split()[1])"),
    "the environment": ("import os", "int(os.environ['LONGEST'])"),
}


@pytest.fixture
def write(monkeypatch):
    def write(way, longest):
        top, read = WAYS[way]
        top += f"\nimport functools\nn = functools.cache(lambda: {read})"
        write_policy(top, "longest = n()")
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
    write_policy(top, "longest = n()")
    before = python(sweep("same"))
    Path("n").write_text(str(SHORT))
    assert python(sweep("same")) == python(sweep("fresh")) != before


def test_a_library_that_is_used_only_at_the_import_costs_no_run(write):
    write("open", LONG)
    top = "import math, polars\nN = polars.read_csv('n.csv')['n'][0]"
    write_policy(top, "longest = math.floor(N)")
    python(sweep("same"))
    assert logged("same") == 1


@pytest.fixture
def rig(tmp_path):
    yield (rig := Rig(tmp_path))
    rig.dismantle()


def go_on(rig, engine="sim", meanwhile=None, **environment):
    """Starts or resumes the run, and stops it after a further checkpoint. Returns its refusal, if there is one."""
    keys = [word for key in (*KEYS, "duration_ms=1e7") for word in ("--set", key)]
    arguments = ["--resume"] if rig.out.exists() else ["line8", *keys, "--out"]
    before, run = (
        kept(rig.out),
        rig.start(engine, *arguments, rig.out, "--checkpoint-s", "0.3", **environment),
    )
    for step in filter(None, (meanwhile, partial(run.send_signal, signal.SIGINT))):
        until(lambda at=before: run.poll() or kept(rig.out) > at + 50_000, "it goes on or is refused")
        if run.poll():
            return rig.finish(run, 2)
        step()
        before = kept(rig.out)
    rig.finish(run, 1 if engine == "sim" else None)
    return ""


UNHEARD = pytest.mark.xfail(
    reason="nothing shows the arguments of a compiled function", strict=True, raises=AssertionError
)
DATABASES = ("sqlite", "a computed database", "a connection")
FILES = ("open", "polars", "imported late", "sqlite", "a computed name")


@pytest.mark.parametrize(
    ("engine", "way"),
    [
        *product(["sim", "run"], FILES),
        *product(["sim"], ["a lazy frame", "a computed pattern", "a computed database", "a connection"]),
        pytest.param("sim", "computed for C", marks=UNHEARD),
    ],
)
def test_a_run_is_resumed_only_with_the_same_file(write, rig, engine, way):
    write(way, LONG)
    assert go_on(rig, engine) == go_on(rig, engine) == ""
    write(way, SHORT)
    assert re.search(r"n\*?\." + ("db" if way in DATABASES else "csv") + ", which", go_on(rig, engine))


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_a_table_that_is_edited_during_the_run_is_no_log(write, rig, engine):
    write("polars", LONG)
    assert go_on(rig, engine, meanwhile=lambda: write("polars", SHORT)) == ""
    assert "n.csv, which" in go_on(rig, engine)
    write("polars", LONG)
    assert go_on(rig, engine) == ""


def test_a_table_still_counts_after_a_stretch_that_did_not_read_it(write, rig):
    write("open", LONG)
    top = "import os"
    inner = f"longest = {LONG}; os.path.exists('reads') and open('n.csv').close()"
    write_policy(top, inner)
    Path("reads").touch()
    assert go_on(rig) == ""
    Path("reads").unlink()
    assert go_on(rig) == ""
    Path("n.csv").write_text("")
    assert "n.csv, which" in go_on(rig)


@pytest.mark.parametrize(
    ("engine", "read"),
    [
        *product(["sim", "run"], ["view.hops > 2 and environ.get('CUT')"]),
        ("sim", "os.getenv(chr(67) + 'UT')"),
        ("sim", "os.environb.get(b'CUT')"),
        ("sim", "os.environ.setdefault('CUT', '')"),
        pytest.param("sim", "getenv(b'CUT')", marks=UNHEARD),
    ],
)
def test_a_run_is_resumed_only_with_the_variables_that_its_calls_read(rig, engine, read):
    top = "import ctypes, os; from os import environ; getenv = ctypes.CDLL(None).getenv\n"
    top += "getenv.restype = ctypes.c_char_p"
    write_policy(top, f"longest = int({read} or {LONG})")
    assert go_on(rig, engine, JOB="1") == go_on(rig, engine, JOB="2") == ""
    assert "value of $CUT, which" in go_on(rig, engine, CUT=str(SHORT))


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_a_new_variable_counts_if_a_call_lists_them_all(rig, engine):
    write_policy("import os", f"longest = int({{'CUT': {LONG}, **os.environ}}['CUT'])")
    assert go_on(rig, engine) == go_on(rig, engine) == ""
    assert "another set of environment variables" in go_on(rig, engine, CUT=str(SHORT))


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_a_variable_that_the_import_sets_counts_unless_it_is_always_new(rig, engine):
    top = "import os, time\nos.environ.setdefault('BEGAN', str(time.time()))\nos.environ['N'] = os.environ['CUT']"
    write_policy(top, "longest = os.environ['BEGAN'] and int(os.environ['N'])")
    assert go_on(rig, engine, CUT=str(LONG)) == go_on(rig, engine, CUT=str(LONG)) == ""
    assert "value of $N, which" in go_on(rig, engine, CUT=str(SHORT))


@pytest.mark.xfail(reason="it may be a setting", strict=True, raises=AssertionError)
def test_a_jobs_own_variable_does_not_count(rig):
    write_policy("import os", f"longest = {LONG}; open(os.environ['JOB'] + '.log', 'a').close()")
    assert go_on(rig, JOB="1") == go_on(rig, JOB="2") == ""


@pytest.mark.parametrize(
    ("top", "use"),
    [
        ("", "os.environ['SLURM_PROCID']"),
        ("FILE = os.path.abspath(os.environ['SLURM_PROCID'])", "open(FILE).close()"),
        ("DUMP = os.popen('cat day').read() + '.csv'", "DUMP"),
        ("os.environ['DAY'] = os.popen('cat day').read()", "os.environ['DAY']"),
    ],
    ids=["a variable", "a path", "a dated name", "a dated variable"],
)
def test_a_run_outlasts_a_machine_if_a_relay_uses_what_is_another_machines_or_days(rig, top, use):
    write_policy(f"import os\n{top}", f"longest = {LONG}; view.place == 4 and {use}")
    (day := Path("day")).write_text("1")  # stands for the clock
    run = Run(rig, 3)
    keys = [word for key in (*KEYS, "duration_ms=2400") for word in ("--set", key)]
    for rank in range(3):
        Path(str(rank)).touch()
        run.start(rank, "line8", *keys, "--checkpoint-s", "0.3", "--wait", "240", "--speed", "0.4")
    run.passes(1, 200)
    day.write_text("2")
    run.destroy(2)
    rig.release()
    for rank in (1, 0):
        rig.finish(run.hosts[rank])
    assert rig.summary(run.folder(0))["recoveries"] >= 1


def test_a_variable_in_which_the_machines_once_differed_does_not_count(monkeypatch):
    monkeypatch.setattr(evidence, "_earlier", {})
    assert evidence.go_on_from([{"variable $RANK": "0", "set $RANK": "0"}, {"set $RANK": "1"}]) is None
    assert evidence.gather()["variable $RANK"] == values.variable("RANK")
    assert evidence.first_change([evidence._earlier]) is None
    alike = evidence._earlier | {"variable $RANK": "0", "set $RANK": "0"}
    assert evidence.first_change([alike | {"set $HOST": host} for host in "ab"]) is None
    assert "$RANK" in evidence.first_change([{"variable $RANK": "0", "set $RANK": "0"}] * 2)


@pytest.mark.parametrize(
    ("top", "use", "named"),
    [
        ("SETTINGS = {'data': os.environ['DATA']}", "SETTINGS", "mine.SETTINGS"),
        ("FILE = os.path.abspath(os.environ['DATA'])", "open(FILE).close()", "mine.FILE"),
        ("", "os.environ['DATA']", "$DATA"),
    ],
    ids=["a setting", "a path", "a variable"],
)
def test_what_differs_between_machines_still_counts_for_each_at_a_second_resume(
    rig, top, use, named, saves=2
):
    write_policy(f"import os\n{top}", f"longest = {LONG}; {use}")
    run = Run(rig, 3)
    keys = [word for key in (*KEYS, "duration_ms=1e7") for word in ("--set", key)]

    def start(version, wait, every=0.3):
        for rank in range(3):
            Path(f"{version}{rank}").touch()
            rig.environment["DATA"] = f"{version}{rank}"
            run.start(rank, "line8", *keys, "--checkpoint-s", every, "--wait", wait, "--speed", "0.1")

    for _ in range(saves):
        start("old", 240)
        for _, rank in product(range(2), range(3)):
            before = kept(folder := run.folder(rank))
            until(lambda folder=folder, before=before: kept(folder) > before, "a further checkpoint")
        for rank in range(3):
            rig.kill_all(SLURM_PROCID=str(rank))
    if saves == 1:
        start("old", 240, every=1000)
        until(
            lambda: all(
                len(list(run.folder(rank).glob("checkpoints/*/host-*.json"))) >= 3 for rank in range(3)
            ),
            "it is resumed",
        )
        rig.kill_all()
    before = max(kept(run.folder(rank)) for rank in range(3))
    start("new", 10)
    until(lambda: run.hosts[0].poll() is not None or kept(run.folder(0)) > before, "it ends or goes on")
    assert run.hosts[0].poll() == 2
    for host in run.hosts.values():
        assert f"another value of {named}" in rig.finish(host, 2)


def test_a_machine_is_not_held_to_the_values_of_one_that_it_replaces(rig):
    write_policy("import os\nSETTINGS = {'task': os.environ['SLURM_PROCID']}", f"longest = {LONG}; SETTINGS")
    run = Run(rig, 3)
    keys = [word for key in (*KEYS, "duration_ms=1e7") for word in ("--set", key)]
    for count, what in ((3, ["line8", *keys]), (2, ["--resume"])):
        rig.write_hosts(count)
        before = max(kept(run.folder(rank)) for rank in range(3))
        for rank in range(count):
            run.start(rank, *what, "--checkpoint-s", "0.3", "--wait", "240", "--speed", "0.1")
        for rank in range(count):
            run.passes(rank, before / 1000, list(range(count)))
        rig.kill_all()


@pytest.mark.xfail(reason="each host then has every machine's manifest", raises=AssertionError)
def test_and_if_the_first_resume_was_killed_before_it_saved(rig):
    top = "SETTINGS = {'data': os.environ['DATA']}"
    test_what_differs_between_machines_still_counts_for_each_at_a_second_resume(
        rig, top, "SETTINGS", "mine.SETTINGS", 1
    )


AT_THE_IMPORT = {
    "polars": ("N = polars.read_csv('n.csv')['n'][0]", "N", "n.csv, which"),
    "a frame": ("N = polars.read_csv(chr(110) + '.csv')", "N['n'][0]", "n.csv, which"),
    "the environment": ("N = int(os.environ['LONGEST'])", "N", "mine.N"),
    "a frame of its own": (
        "N = polars.DataFrame({'n': [int(os.environ['LONGEST'])]})",
        "N['n'][0]",
        "mine.N",
    ),
    "a class": ("class C: N = int(os.environ['LONGEST'])", "C.N", "mine.C"),
    "a default": ("def n(N=int(os.environ['LONGEST'])): return N", "n()", "mine.n"),
    "a function": (
        f"n = {{'{LONG}': lambda: {LONG}, '{SHORT}': lambda: {SHORT}}}[os.environ['LONGEST']]",
        "n()",
        "mine.n",
    ),
    "a program": ("N = int(os.popen('tail -1 n.csv').read())", "N", "mine.N"),
    "a choice of files": ("FILE = os.environ['LONGEST'] + '.txt'", "int(open(FILE).read())", "mine.FILE"),
    "a text with a dot": ("MODEL = 'model.v' + os.environ['LONGEST']", "int(MODEL[7:])", "mine.MODEL"),
    "a choice of namesakes": (
        "FILE = os.environ['LONGEST'] + '/n.txt'",
        "int(open(FILE).read())",
        "mine.FILE",
    ),
    "a choice of folders": (
        "import pathlib; DATA = pathlib.Path(os.environ['LONGEST']).absolute()",
        "int((DATA / 'n.txt').read_text())",
        "mine.DATA",
    ),
}


@pytest.mark.parametrize("way", AT_THE_IMPORT)
def test_a_run_is_resumed_only_with_the_values_that_the_import_gave(write, rig, way):
    top, read, refusal = AT_THE_IMPORT[way]
    for longest, expected in [(LONG, ""), (LONG, ""), (SHORT, refusal)]:
        write("open", longest)
        Path(str(longest)).mkdir(exist_ok=True)
        for file in (f"{longest}.txt", f"{longest}/n.txt"):
            Path(file).write_text(str(longest))
        write_policy(f"import os, polars\n{top}", f"longest = {read}")
        said = go_on(rig, LONGEST=str(longest))
        assert expected in said if expected else not said


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_values_that_differ_at_every_import_or_are_not_used_do_not_count(rig, engine):
    top = (
        "import os, random, time\nBEGAN, DICE, PID = int(time.time()), random.Random(), os.getpid()\n"
        "JOB = os.environ['JOB']\nLOG = f'{JOB}.log'"
    )
    write_policy(top, f"longest = {LONG}; BEGAN, DICE, PID, LOG")
    assert go_on(rig, engine, JOB="1") == go_on(rig, engine, JOB="2") == ""


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_nor_does_the_name_of_a_file_that_it_writes_or_that_is_always_new(rig, engine):
    top = (
        "import os, pathlib\nFOLDER = pathlib.Path(os.environ['JOB']); FOLDER.mkdir(exist_ok=True)\n"
        "OUT, SPARE = f'{FOLDER}/calls.csv', f'{os.getpid()}.csv'"
    )
    write_policy(top, f"longest = {LONG}; FOLDER, SPARE, view.hops > 2 and open(OUT, 'a').close()")
    assert go_on(rig, engine, JOB="1") == go_on(rig, engine, JOB="2") == ""


@pytest.mark.parametrize("engine", ["sim", "run"])
@pytest.mark.parametrize("reads", [False, True])
def test_a_logs_name_within_a_folder_counts_only_if_a_table_has_it_too(rig, engine, reads):
    for folder, job in product(["in", "logs"], "12"):
        Path(folder).mkdir(exist_ok=True)
        Path(folder, f"{job}.csv").touch()
    uses = f"open('logs/' + NAME, 'a').close(), {reads} and view.place == 4 and open('in/' + NAME).close()"
    write_policy("import os\nNAME = os.environ['JOB'] + '.csv'", f"longest = {LONG}; {uses}")
    assert go_on(rig, engine, JOB="1") == ""
    said = go_on(rig, engine, JOB="2")
    assert "mine.NAME" in said if reads else not said


@pytest.mark.parametrize(
    "value",
    [
        "{(k, 1): k for k in sorted(range(3), reverse=os.environ['TZ'] > 'B')}",
        pytest.param(
            "time.strftime('%d')",
            marks=pytest.mark.xfail(reason="it is the same a second later", strict=True),
        ),
    ],
    ids=["a table's order", "the date"],
)
def test_nor_does_one_that_is_only_now_and_then_another(rig, value):
    write_policy(f"import os, time\nV = {value}", f"longest = {LONG}; V")
    assert go_on(rig, TZ="AAA+12") == go_on(rig, TZ="CCC-14") == ""


def test_a_project_may_move_with_its_table(rig):
    Path("here").mkdir()
    Path("here/n").write_text(str(LONG))
    top = "import pathlib\nFILE = pathlib.Path(__file__).with_name('n')\nN = int(FILE.read_text())"
    write_policy(top, "longest = FILE and N", "here/mine.py")
    assert go_on(rig, PYTHONPATH="here") == ""
    Path("here").rename("there")
    assert go_on(rig, PYTHONPATH="there") == ""


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_a_copy_of_a_project_is_resumed_only_with_the_same_table(rig, engine):
    Path("here/code").mkdir(parents=True)
    Path("here/n").write_text(str(LONG))
    top = "import pathlib\nHERE = pathlib.Path(__file__).absolute().parent.parent"
    write_policy(top, "longest = int((HERE / 'n').read_text())", "here/code/mine.py")
    assert go_on(rig, engine, PYTHONPATH="here/code") == ""
    shutil.copytree("here", "there")
    Path("there/n").write_text(str(SHORT))
    assert "here/n, which" in go_on(rig, engine, PYTHONPATH="there/code")
    Path("there/n").write_text(str(LONG))
    assert go_on(rig, engine, PYTHONPATH="there/code") == ""


@pytest.mark.parametrize("folder", ["absolute().parent", "resolve().parent", "absolute().parent / 'more/..'"])
def test_and_with_the_same_choice_of_tables(rig, folder):
    Path("real/here/more").mkdir(parents=True)
    Path("link").symlink_to("real")
    for longest in (LONG, SHORT):
        Path(f"real/here/{longest}").write_text(str(longest))
    top = f"import os, pathlib\nFILE = pathlib.Path(__file__).{folder} / os.environ['CUT']"
    write_policy(top, "longest = int(FILE.read_text())", "real/here/mine.py")
    assert go_on(rig, PYTHONPATH="link/here", CUT=str(LONG)) == ""
    shutil.copytree("real/here", "real/there")
    assert "mine.FILE" in go_on(rig, PYTHONPATH="link/there", CUT=str(SHORT))
    assert go_on(rig, PYTHONPATH="link/there", CUT=str(LONG)) == ""


@pytest.mark.parametrize("name", ["tables", "t*/*.parquet"])
def test_and_with_the_same_folder_or_pattern(rig, name):
    Path("here/tables").mkdir(parents=True)
    DataFrame({"n": [LONG]}).write_parquet("here/tables/n.parquet")
    top = "import functools, os, polars\n"
    top += f"n = functools.cache(lambda: polars.read_parquet(os.path.dirname(__file__) + '/{name}')['n'][0])"
    write_policy(top, "longest = n()", "here/mine.py")
    assert go_on(rig, PYTHONPATH="here") == ""
    shutil.copytree("here", "there")
    DataFrame({"n": [SHORT]}).write_parquet("there/tables/n.parquet")
    assert f"{name}, which" in go_on(rig, PYTHONPATH="there")
    shutil.copy("here/tables/n.parquet", "there/tables")
    assert go_on(rig, PYTHONPATH="there") == ""


@pytest.mark.xfail(reason="the code may as well name the original's", strict=True, raises=AssertionError)
def test_or_with_the_same_optional_table(rig):
    Path("here").mkdir()
    top = "import pathlib\nFILE = pathlib.Path(__file__).absolute().with_name('n')"
    write_policy(top, f"longest = int(FILE.read_text()) if FILE.exists() else {SHORT}", "here/mine.py")
    shutil.copytree("here", "there")
    Path("here/n").write_text(str(LONG))
    assert go_on(rig, PYTHONPATH="here") == "" != go_on(rig, PYTHONPATH="there")


@pytest.mark.xfail(reason="it may be a log that is yet to be written", strict=True, raises=AssertionError)
def test_a_label_that_looks_like_a_logs_name_counts(rig):
    write_policy("import os\nLABEL = os.environ['CUT'] + '.log'", "longest = int(LABEL[:-4])")
    assert go_on(rig, CUT=str(LONG)) == "" != go_on(rig, CUT=str(SHORT))


LOGS = {
    "in every call": (
        "import os, polars",
        "polars; os.write(log := os.open('calls', os.O_WRONLY), b'.'); os.close(log)",
    ),
    "at its import": (
        "import polars; open('calls', 'a').write('.')",
        "polars, view.hops or open('calls', 'a')",
    ),
    "with Polars, seldom": (
        "import functools, polars\nnote = functools.cache(lambda: polars.DataFrame({'a': [1]}).write_csv('calls'))",
        "view.hops > 2 and note()",
    ),
    "with SQLite": (
        "import sqlite3; db = sqlite3.connect('calls.db', isolation_level=None)",
        "view.hops > 2 or db.execute(f'PRAGMA user_version = {id(view) % 99999}')",
    ),
    "also for reading": ("open('calls', 'a+').write('.')", "pass"),
    "rewritten": (
        "import pathlib; LOG = pathlib.Path('calls'); LOG.write_text(LOG.read_text() + '.')",
        "pass",
    ),
    "a table that it saves": (
        "import numpy, os\nN = numpy.load('n.npy') if os.path.exists('n.npy') else numpy.ones(3)\n"
        "os.path.exists('n.npy') or numpy.save('n.npy', N)",
        "N",
    ),
    "by the relays alone": ("import polars", "polars, view.hops > 2 and open('calls', 'a').close()"),
    "seldom": ("import pathlib; LOG = pathlib.Path('calls')", "view.hops or LOG.write_text('.')"),
}


@pytest.mark.parametrize(("engine", "way"), [*(("sim", way) for way in LOGS), ("run", "by the relays alone")])
def test_a_policy_that_keeps_a_log_is_resumed(rig, engine, way):
    Path("calls").touch()
    Path("calls.db").touch()
    top, inner = LOGS[way]
    write_policy(top, f"longest = {LONG}; {inner}")
    for _ in range(2):
        assert go_on(rig, engine) == ""
        Path("calls").write_text("more")


def test_names_are_followed_after_a_call_was_stopped(write):
    write("a computed name", LONG)
    code = (
        "import faulthandler, time\nfrom swapchain.plugins import reads, watchdog\n"
        "faulthandler.dump_traceback_later(240, exit=True)\n"
        "try: watchdog.within(0.1, lambda: time.sleep(1e6))\nexcept watchdog.Overran: pass\n"
        f"swapchain.simulate('line8', {KEYS!r})\nprint(*reads.named)"
    )
    assert "n.csv" in python(code).split()
