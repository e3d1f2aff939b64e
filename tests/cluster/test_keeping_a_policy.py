"""After a takeover the survivors have the policy that they began with, however it came by its table."""

import re
import subprocess
import sys

import pytest
from cluster.test_machines import Fleet
from cluster.test_surviving_a_takeover import goes_on_without_the_last, start

POLICY = """
import functools, os, pathlib, sqlite3, threading, time
import polars as pl
from swapchain.policies import swap_asap

{top}

def policy(view):
    with open("seen", "a") as seen:
        print({number}, file=seen)
    return swap_asap.policy(view)
"""
READ = "pl.read_csv('table.csv')['n'][0]"
FILLED = f"""
DB = sqlite3.connect(':memory:')
DB.row_factory = lambda _, row: {{'n': row[0]}}
DB.execute('CREATE TABLE t (n)').execute('INSERT INTO t VALUES (?)', [{READ}])
(CLOSED := sqlite3.connect(':memory:')).close()
"""
LAZY = """
DB = None
def db():
    global DB
    if DB is None:
        (DB := sqlite3.connect(':memory:')).execute('CREATE TABLE t AS SELECT ? AS n', [{}])
    return DB
"""
ASK = "execute('SELECT n FROM t').fetchone()[0]"
TEMPORARY = "(DB := sqlite3.connect(':memory:')).execute('CREATE TEMP TABLE t AS SELECT ? AS n', [{}])"
# Lines at the policy's top, and how it comes by the number.
WAYS = {
    "polars": (f"N = {READ}", "N"),
    "a frame": ("TABLE = pl.read_csv('table.csv')", "TABLE['n'][0]"),
    "a pattern": ("N = sum(int(f.read_text().split()[1]) for f in pathlib.Path().glob('t*.csv'))", "N"),
    "cached": (f"@functools.cache\ndef n(): return {READ}", "n()"),
    "a bounded cache": (f"@functools.lru_cache\ndef n(a, b): return {READ}", "n('a', b=2) * n(1, 2)"),
    "beside a log": (
        f"N = {READ}\nLOG, BEGAN = open('log', 'a'), time.time()",
        "N + 0 * LOG.write(str(BEGAN))",
    ),
    "with locks": (
        f"HELD = [threading.Lock(), threading.Condition(), time.time(), {READ}]",
        "all(lock.acquire() and not lock.release() for lock in HELD[:2]) and HELD[3]",
    ),
    "beside a connection": (
        f"DB = sqlite3.connect(':memory:', check_same_thread=False)\nN = {READ}",
        "N * DB.execute('SELECT 1').fetchone()[0]",
    ),
    "in a connection": (FILLED, "DB.execute('SELECT n FROM t').fetchone()['n']"),
    "behind a cursor": (
        f"{FILLED}\nROWS = DB.cursor()",
        "ROWS.execute('SELECT n FROM t').fetchall()[0]['n']",
    ),
    "behind an unfinished query": (
        f"{FILLED}\nDB.executescript('INSERT INTO t SELECT n FROM t;' * 2)\n"
        "(ROWS := DB.cursor()).execute('SELECT n FROM t').fetchone()",
        "ROWS.execute('SELECT n FROM t').fetchone()['n']",
    ),
    "in a connection that a WAL file filled": (
        "(file := sqlite3.connect(f'{os.getpid()}.db')).executescript('PRAGMA journal_mode=wal; CREATE TABLE t (n)')\n"
        f"file.backup(DB := sqlite3.connect(':memory:')); DB.execute('INSERT INTO t VALUES (?)', [{READ}])",
        f"DB.{ASK}",
    ),
    "beside a call's connection": (f"{LAZY.format(1)}N = {READ}", f"N * db().{ASK}"),
    "beside a temporary table": (f"{TEMPORARY.format(1)}\nN = {READ}", f"N * DB.{ASK}"),
    "beside cached handles": (
        f"N = {READ}\ndb = functools.cache(lambda: sqlite3.connect('own.db'))\n"
        "log = functools.cache(lambda: open('log', 'a'))",
        "db() and log() and N",
    ),
    "cached with a log": (
        f"class Log:\n def __init__(self): self.file, self.n = open('log', 'a'), {READ}\n"
        "log = functools.cache(lambda: Log())",
        "log().file.write('.') and log().n",
    ),
    "beside a cached writer": (
        f"import csv\nN = {READ}\n"
        "log = functools.cache(lambda: csv.DictWriter(open('log', 'a'), ['n'], lineterminator='!'))",
        "log().writerow({'n': 0}) == len('0!') and N",
    ),
    "cached with a lock": (f"@functools.cache\ndef n(): return threading.Lock(), {READ}", "n()[1]"),
    "beside a lock": (f"LOCK, N = threading.Lock(), {READ}", "LOCK and N"),
    "beside a thread's own": (f"class Own(threading.local): pass\nOWN, N = Own(), {READ}", "OWN and N"),
    "in a thread's own": (f"OWN = threading.local(); OWN.n = {READ}", "OWN.n"),
}
SETTINGS = """
class Settings:
    def __init__(self):
        self.values = {"n": 1}

    def __getattr__(self, name):
        if name not in self.values:
            raise AttributeError(name)
        return self.values[name]

S = Settings()
"""
NO_COPY = "HELD = [sqlite3.connect(':memory:'), time.time()]\n"


IMPORTS = """
import pickle, swapchain
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.plugins.kept_code import keep_modules, use_modules
"""
FIRST = f"""{IMPORTS}
Planner(Network(scenario := swapchain.load('line8', ['protocol.policy=own:policy'])))
open('kept', 'wb').write(pickle.dumps((keep_modules(scenario), scenario)))
"""
SUCCESSOR = f"""{IMPORTS}
modules, scenario = pickle.load(open('kept', 'rb'))
use_modules(modules, scenario)
Planner(Network(scenario))
"""
OWN = "--set", "protocol.scheduler=greedy", "--set", "protocol.policy=own:policy"


def write(folder, top, number):
    (folder / "own.py").write_text(POLICY.format(top=top, number=number))
    (table := folder / "table.csv").write_text("n\n1\n")
    return table


def numbers_seen(folder):
    return set((folder / "seen").read_text().replace("\n", ""))


def seen_by(code, folder):
    (folder / "seen").write_text("")
    done = subprocess.run([sys.executable, "-c", code], cwd=folder, capture_output=True, text=True)
    return done.stderr if done.returncode else numbers_seen(folder)


@pytest.mark.parametrize("way", WAYS)
def test_a_successor_has_the_table_that_was_read_first(tmp_path, monkeypatch, way):
    monkeypatch.setenv("MALLOC_PERTURB_", "85")  # so that a use of freed memory shows
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_count=0")
    table = write(tmp_path, *WAYS[way])
    assert seen_by(FIRST, tmp_path) == {"1"}
    table.write_text("n\n2\n")
    assert seen_by(SUCCESSOR, tmp_path) == {"1"}
    if not re.search("sqlite3|local", WAYS[way][0]):  # which only a whole import gives
        table.unlink()
        assert seen_by(SUCCESSOR, tmp_path) == {"1"}


def test_a_policy_that_has_no_copy_is_imported_again_if_its_table_is_the_same(tmp_path):
    table = write(tmp_path, f"{NO_COPY}N = {READ}", "HELD and N")
    assert seen_by(FIRST, tmp_path) == seen_by(SUCCESSOR, tmp_path) == {"1"}
    table.write_text("n\n2\n")
    assert "it began with another table.csv" in seen_by(SUCCESSOR, tmp_path)


@pytest.mark.parametrize(
    ("top", "number"),
    [
        (TEMPORARY.format(READ), f"DB.{ASK}"),
        (LAZY.format(READ), f"db().{ASK}"),
        (f"@functools.cache\ndef db(): {TEMPORARY.format(READ)}; return DB", f"db().{ASK}"),
    ],
    ids=["temporary", "made in a call", "cached"],
)
def test_a_database_that_cannot_be_refilled_is_not_filled_from_another_table(tmp_path, top, number):
    table = write(tmp_path, top, number)
    assert seen_by(FIRST, tmp_path) == seen_by(SUCCESSOR, tmp_path) == {"1"}
    table.write_text("n\n2\n")
    assert re.search(r"it began with another \S*table\.csv", seen_by(SUCCESSOR, tmp_path))


@pytest.mark.parametrize(
    "form",
    [
        "odd-views-%d.csv",
        pytest.param(
            "%d", marks=pytest.mark.xfail(reason="it may be a setting", strict=True, raises=AssertionError)
        ),
    ],
)
def test_a_policy_that_has_no_copy_is_taken_over_on_another_day(tmp_path, monkeypatch, form):
    write(tmp_path, f"{NO_COPY}DAY = time.strftime({form!r})", "HELD and DAY and 1")
    monkeypatch.setenv("TZ", "AAA+12")
    seen_by(FIRST, tmp_path)
    monkeypatch.setenv("TZ", "CCC-14")
    assert seen_by(SUCCESSOR, tmp_path) == {"1"}


def test_or_if_python_read_it(tmp_path):
    table = write(tmp_path, f"{NO_COPY}N = int(open('table.csv').read().split()[1])", "HELD and N")
    assert seen_by(FIRST, tmp_path) == {"1"}
    table.unlink()
    assert seen_by(SUCCESSOR, tmp_path) == {"1"}


def test_a_librarys_object_that_has_no_copy_is_not_filled_from_another_table(tmp_path):
    table = write(tmp_path, f"import ctypes\nHELD = ctypes.pointer(ctypes.c_int({READ}))", "HELD[0]")
    assert seen_by(FIRST, tmp_path) == seen_by(SUCCESSOR, tmp_path) == {"1"}
    table.write_text("n\n2\n")
    assert "it began with another table.csv" in seen_by(SUCCESSOR, tmp_path)


def test_a_successor_outlasts_the_mistakes_of_a_policy_whose_table_is_gone(tmp_path):
    table = write(tmp_path, "", READ)
    assert seen_by(FIRST, tmp_path) == {"1"}
    table.unlink()
    assert seen_by(SUCCESSOR, tmp_path) == set()


def test_the_survivors_go_on_without_the_file(rig):
    table = write(rig.path, *WAYS["polars"])
    start(fleet := Fleet(rig), *OWN)
    table.unlink()
    rig.kill_all(SLURM_PROCID="2")
    goes_on_without_the_last(fleet)
    assert numbers_seen(rig.path) == {"1"}


@pytest.mark.parametrize(
    ("top", "number"),
    [
        ("class Level(enum.Enum):\n ONE = 1\n def __init__(self, n): self.n = n", "Level.ONE.n"),
        (SETTINGS, "S.n"),
    ],
    ids=["an enum", "settings"],
)
def test_a_value_that_differs_at_every_import_is_no_reason_to_use_the_copy(tmp_path, top, number):
    """These do not outlast being copied."""
    write(tmp_path, f"import enum\nBEGAN = time.time()\n{top}", f"BEGAN and {number}")
    assert seen_by(FIRST, tmp_path) == seen_by(SUCCESSOR, tmp_path) == {"1"}


def test_a_policy_may_make_a_librarys_own_container(tmp_path):
    write(tmp_path, "from scipy import sparse\nTABLE = sparse.dok_array((4, 4))", "len(TABLE) + 1")
    assert seen_by(FIRST, tmp_path) == {"1"}


@pytest.mark.xfail(
    reason="an object that holds a connection cannot be copied", strict=True, raises=AssertionError
)
def test_a_policy_that_has_no_copy_outlasts_an_edit_to_its_table(tmp_path):
    table = write(tmp_path, f"{NO_COPY}N = {READ}", "HELD and N")
    seen_by(FIRST, tmp_path)
    table.write_text("n\n2\n")
    assert seen_by(SUCCESSOR, tmp_path) == {"1"}
