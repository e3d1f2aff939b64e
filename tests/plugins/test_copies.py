"""A sealed copy gives what its import left, in a process that has none of the user's files or variables."""

import json
import os
import shutil
import subprocess
import sys
from textwrap import dedent

import pytest

from swapchain.plugins import libraries

SEAL = """
import msgspec, pathlib
from swapchain.plugins.seals import seal
pathlib.Path('../seal').write_bytes(msgspec.json.encode(made := seal('mine:f')))
print(made.identity)
"""
CALL = """
import msgspec, pathlib
from swapchain.formats.seal import Seal
from swapchain.plugins.file_guard import guarded
from swapchain.plugins.seals import load
print(guarded(load(msgspec.json.decode(pathlib.Path('seal').read_bytes(), type=Seal))))
"""
HELPERS = {
    "tuning.py": "N = int(open('n').read())\ndef n(): return N\ndef level_1(): return N",
    "late.py": "TABLE = None\nSTART = int(open('n').read())\ndef fill():\n global TABLE\n TABLE = START",
    "rules.py": "class Rule:\n count = 0\n def __init_subclass__(cls): Rule.count += 1\n"
    "class A(Rule): pass\nclass B(Rule): pass\nN = int(open('n').read())",
    "lab/__init__.py": "from . import rules",
    "lab/rules.py": "import lab\ndef n():\n from .deep.values import N\n return N",
    "lab/deep/values.py": "N = int(open('n').read())",
    "messy.py": "import sqlite3, threading\nDB = sqlite3.connect(':memory:')\nROWS = (row for row in [1])\n"
    "with open('n') as f: N = int(f.read())\ndef again(): return DB.execute('SELECT 1')",
}
N = "int(open('n').read())"
# What stands at the module's top, and how a call comes by the number that the file `n` had.
WAYS = {
    "a value": (f"N = {N}", "N"),
    "a closed file": ("with open('n') as file: N = int(file.read())", "N * file.closed"),
    "the environment": ("import os\nN = int(os.environ['N'])", "N"),
    "the environment in a call": ("import os", "int(os.environ.get('UNSET') or os.environ['N'])"),
    "getenv in a call": ("from os import getenv\nNAME = 'N'", "int(getenv(NAME))"),
    "a helper": ("import tuning", "tuning.n()"),
    "a helper's computed name": ("import tuning", "getattr(tuning, f'level_{1}')()"),
    "a helper's own variable": ("import late", "late.fill() or late.TABLE"),
    "a helper with things that have no copy": ("import messy", "messy.N"),
    "a package": ("import lab", "lab.rules.n()"),
    "an import in a call": ("def n():\n import lab.deep.values\n return lab.deep.values.N", "n()"),
    "an optional import": (f"N = {N}\ndef n():\n try: import absent\n except ImportError: return N", "n()"),
    "import_module": ("import importlib, tuning", "tuning and importlib.import_module('tuning').N"),
    "globals": (f"def level_1(n={N}): return n", "globals()[f'level_{1}']()"),
    "its own module": (f"import sys\nN = {N}", "getattr(sys.modules[__name__], chr(78))"),
    "a long chain of calls": (
        "".join(f"def n{k}(): return n{k + 1}()\n" for k in range(300)) + f"def n300(n={N}): return n",
        "n0()",
    ),
    "a private slot": (
        f"class A:\n __slots__ = '__n',\n def __init__(self): self.__n = {N}\n def n(self): return self.__n\nIT = A()",
        "IT.n()",
    ),
    "a thread's own": (f"import threading\nOWN = threading.local(); OWN.n = {N}", "OWN.n"),
    "an action": (f"from swapchain.policies import LEFT, Clear\nCLEAR = Clear(LEFT, {N})", "CLEAR.relays"),
    "a closure": (
        "def make():\n n = 0\n def put(m):\n  nonlocal n\n  n = m\n return put, lambda: n\n"
        f"put, get = make(); N = {N}",
        "put(N) or get()",
    ),
    "classes": (
        "import abc, functools\nclass A(abc.ABC):\n @abc.abstractmethod\n def n(self): return self.value\n"
        f"class B(A):\n __slots__ = 'value',\n def __init__(self): self.value = {N}\n"
        " def n(self): return super().n()\n @functools.cached_property\n def m(self): return self.n()\nIT = B()",
        "isinstance(IT, A) and IT.m",
    ),
    "dataclasses": (
        "from dataclasses import *\n@dataclass(frozen=True, slots=True)\nclass Key: level: int\n"
        f"@dataclass\nclass Row:\n n: int\n more: list = field(default_factory=list)\nT = {{Key(1): Row({N})}}",
        "asdict(replace(T[Key(1)]))['n'] + len(Row(0).more) + (fields(Row)[0].default is not MISSING)",
    ),
    "typing": (
        "from typing import *\nT = TypeVar('T'); Us = NewType('Us', int)\nclass Row(NamedTuple): n: Us\n"
        f"class Box(Generic[T]):\n it: T\n def __init__(self, it: T): self.it = it\nBOX = Box[Row](Row({N}))",
        "Us(BOX.it._replace().n)",
    ),
    "an enum": (
        f"import enum\nclass Level(enum.Enum):\n ONE = 1, {N}\n def __init__(self, _, n): self.n = n\n"
        "class Side(enum.IntFlag): A = 1; B = 2; C = 2\nBOTH = Side.A | Side.C",
        "Level.ONE.n * (BOTH == 3)",
    ),
    "settings": (
        f"class Settings:\n def __init__(self): self.values = {{'n': {N}}}\n"
        " def __getattr__(self, name): return self.values[name]\nS = Settings()",
        "S.n",
    ),
    "a registry": (
        "RULES = []\nclass Rule:\n def __init_subclass__(cls): RULES.append((cls.n, cls))\n"
        f"class One(Rule): n = {N}",
        "sum(rule.n for _, rule in RULES)",
    ),
    "a registry that counts": ("import rules", "rules.Rule.count - 2 + rules.N"),
    "a metaclass": (
        "MADE = []\nclass Listed(type):\n"
        " def __new__(meta, *made): return MADE.append(made[2]['n']) or type.__new__(meta, *made)\n"
        f"class One(metaclass=Listed): n = {N}",
        "One.n * len(MADE)",
    ),
    "a metaclass of a generic class and of an enum": (
        "import enum, typing\nclass Meta(type): pass\n"
        f"class A(typing.Generic[typing.AnyStr], metaclass=Meta):\n @staticmethod\n def n(n={N}): return n\n"
        "class Kinds(enum.EnumType): n = 1\nclass Kind(enum.Enum, metaclass=Kinds): ONE = 1",
        "A[str].n() * Kind.n",
    ),
    "the order of a class": (
        f"class Limits: short = {N}; long = 5",
        "next(n for name, n in vars(Limits).items() if name.isalpha())",
    ),
    "the fields of a class": (
        f"class Limits: short: int = {N}",
        "sum(getattr(Limits, name) for name in Limits.__annotations__)",
    ),
    "the order of a module": (
        f"rule_z = {N}; rule_a = 5",
        "rule_a and next(n for name, n in globals().items() if name.startswith('rule'))",
    ),
    "the order of subclasses": (
        f"class Rule: pass\nclass Z(Rule): n = {N}\nclass A(Rule): n = 5",
        "A and Rule.__subclasses__()[0].n",
    ),
    "what a second base has too": (
        f"class Root: n = 5\nclass A(Root): pass\nclass B: n = {N}\nclass C(A, B): n = B.n",
        "C.n",
    ),
    "containers that change units": (
        "class Table(dict):\n def __setitem__(self, key, ms): super().__setitem__(key, 1000 * ms)\n"
        "class Waits(list):\n def extend(self, all_ms): super().extend(1000 * ms for ms in all_ms)\n"
        f"T, W = Table(), Waits(); T[0] = {N}; W.extend([1, 1])",
        "T[0] // W[0] * (W[0] // 1000)",
    ),
    "values that change units": (
        "class Ms(float):\n def __new__(cls, ms): return super().__new__(cls, 1000 * ms)\n"
        "class Slot:\n __slots__ = 'us',\n def __setattr__(self, name, ms): super().__setattr__(name, 1000 * ms)\n"
        f"MS, S = Ms({N}), Slot(); S.us = 1",
        "int(MS * S.us) // 1000**2",
    ),
    "what a subclass adds": (
        "import collections, numpy\nclass Array(numpy.ndarray): unit = 5\n"
        "class Table(collections.defaultdict):\n unit = 5\n def __init__(self): super().__init__(lambda: 1)\n"
        f"A, T = numpy.ones(1).view(Array), Table(); A.unit = T.unit = {N}",
        "A.unit * T.unit * T[0]",
    ),
    "a dictionary of attributes": (
        f"class Table(dict):\n def __init__(self): self.__dict__ = self\nT = Table(); T['n'] = {N}",
        "T.n",
    ),
    "aliases in an enum": (
        f"import enum\nclass Side(enum.Flag): NONE = 0; A = 1; B = 2; ALSO = 2; BOTH = 3\nN = {N}",
        "N * (Side['BOTH'] == Side['ALSO'] | Side.A | Side['NONE'])",
    ),
    "a long chain of objects": (
        "class Link:\n def __init__(self, next): self.next = next\n"
        f"CHAIN = {N}\nfor _ in range(5000): CHAIN = Link(CHAIN)\n"
        "def n(at=CHAIN):\n while isinstance(at, Link): at = at.next\n return at",
        "n()",
    ),
    "a cache that is cleared": (
        f"import functools\nK = [5]\nn = functools.cache(lambda: K[-1]); n(); K.append({N})",
        "n.cache_clear() or n()",
    ),
    "a variable in a query": (
        f"import sys\nN = {N}\ndef query(text): return sys._getframe(1).f_globals[text.partition('@')[2]]",
        "query('n < @N')",
    ),
    "subclasses": (f"class Rule: pass\nclass One(Rule): n = {N}", "sum(k.n for k in Rule.__subclasses__())"),
    "decorators": (
        "import contextlib, functools\n@functools.singledispatch\ndef n(_): return 0\n"
        f"@n.register\ndef _(_: int, n={N}): return n\n@contextlib.contextmanager\ndef given(): yield n(1)",
        "given().__enter__()",
    ),
    "a cache": (f"import functools\n@functools.cache\ndef n(): return {N}\nn()", "n()"),
    "a bounded cache": (
        f"import functools\n@functools.lru_cache\ndef n(a, b): return {N}\nn('a', b=2), n(1, 2)",
        "min(n('a', b=2), n(1, 2))",
    ),
    "a cache that recurses": (
        f"import functools\nN = {N}\n@functools.cache\ndef n(k): return n(k - 1) if k else N\nn(2)",
        "n(5)",
    ),
    "sets": (f"NAMES = {{'a', 'b', 'c', 'd', str({N})}}", "int(min(NAMES & {'1', '2', 'x', 'y'}))"),
    "locks": (
        f"import threading\nHELD = threading.Lock(), threading.RLock(), {N}",
        "HELD[0].acquire() and HELD[2]",
    ),
    "numpy": ("import numpy as np\nT = np.loadtxt('n', ndmin=1)", "int(np.linalg.norm(T))"),
    "scipy": (
        f"import scipy.interpolate\nCURVE = scipy.interpolate.PchipInterpolator([0, 1], [0, {N}])",
        "round(float(CURVE(1)) * scipy.special.comb(1, 1))",
    ),
    "polars": (
        "import polars as pl\nT = pl.read_csv('n', has_header=False)",
        "T.select(pl.all().sum()).item()",
    ),
    "a lazy frame": ("import polars as pl\nT = pl.scan_csv('n', has_header=False)", "T.collect().item()"),
    "sqlite": (
        f"import sqlite3\nDB = sqlite3.connect(':memory:')\nN = DB.execute('SELECT ?', [{N}]).fetchone()[0]",
        "N",
    ),
    "a generator's state": (
        f"import random\nDICE = random.Random({N})",
        "1 + (DICE.random() != random.Random(1).random())",
    ),
    "the shared generator": (
        f"import random\nfrom random import random as draw\nN = {N}",
        "random.seed(5) or N * (draw() == random.Random(5).random())",
    ),
    "logging, warning and printing": (
        f"import logging, traceback, warnings\nLOG = logging.getLogger(__name__); N = {N}",
        "LOG.error('a', stack_info=True) or warnings.warn('b') or traceback.print_stack() or N",
    ),
    "a text that is no Python": (
        f"import ast\nN = {N}\ndef n():\n try: ast.parse('1 +')\n except SyntaxError: return N",
        "n()",
    ),
    "a log": (
        f"import gzip\nN = {N}",
        "open('log', 'a').write('.') * gzip.open('log.gz', 'at').write('.') * N",
    ),
    "a look for a library's version": (
        f"import importlib.metadata\nN = {N}",
        "importlib.metadata.version('numpy') and N",
    ),
    "a precision": (
        f"from decimal import *\ncontext = getcontext(); context.prec = {N}",
        "Decimal(4) / 3",
    ),
    "a whole context": (
        f"import decimal as d\nd.setcontext(d.Context(Emax={N}))",
        "d.getcontext().Emax",
    ),
    "what numpy raises": (
        f"import numpy as np\nnp.seterr(all='raise'); N = {N}\n"
        "def n():\n try: np.float64(1) / 0\n except FloatingPointError: return N",
        "n()",
    ),
    "a setter in a helper": (
        f"from numpy import ones, set_printoptions as show\ndef start(): show(precision={N})\nstart()",
        "str(ones(1) / 3).count('3')",
    ),
    "a library's variable": (f"from swapchain.policies import nested\nnested.N = {N}", "nested.N"),
    "a library's patched function": (
        f"import statistics\nstatistics._sum = lambda _, n={N}: (float, n, 1)",
        "int(statistics.mean([7]))",
    ),
    "a setting after a star": (
        f"from decimal import *\nimport decimal\nBasicContext.prec = {N}",
        "decimal.BasicContext.prec",
    ),
    "a setting under another name": (
        f"import decimal\ndef tune(it): it.prec = {N}\ntune(decimal.BasicContext)",
        "decimal.BasicContext.prec",
    ),
    "a setting by setattr": (
        f"import decimal\nfor k, v in dict(prec={N}).items(): setattr(decimal.BasicContext, k, v)",
        "decimal.BasicContext.prec",
    ),
    "a library's table": (f"import csv\ncsv.__all__.append({N})", "csv.__all__[-1]"),
    "a setter whose result is kept": (
        f"import numpy\nOLD = numpy.setbufsize(16 * {N})",
        "numpy.getbufsize() // 16",
    ),
    "calls that set nothing": (
        f"import csv, heapq, random, time\nrandom.seed(1); time.sleep(0); HEAP = [9, {N}]; heapq.heapify(HEAP)\n"
        "if __name__ == '__main__': csv.field_size_limit(5)",
        "csv and heapq and random and time and HEAP[0]",
    ),
    "a setting that the call makes too": (
        f"import csv\ndef n(n={N}):\n csv.field_size_limit(n)\n return csv.field_size_limit()\nn()",
        "n()",
    ),
    "a setting that is never made": (f"import json\nN = {N}\nif not N: json.absent = 5", "json and N"),
    "addresses": (
        f"class Rule: pass\nRULES = Rule(), []; RULES[0].key = id(RULES[0]); BY_ID = {{id(r): {N} for r in RULES}}",
        "BY_ID[id(RULES[0])] * BY_ID[RULES[0].key] // BY_ID[id(RULES[1])]",
    ),
    "an array's views": (
        f"import numpy\nALL = numpy.zeros((3, 4), int, order='F'); PART = ALL[::-1, 2:].T; N = {N}",
        "ALL.__setitem__((2, 3), N) or PART[1, 0] * PART.sum() // N",
    ),
    "a library's late import": (
        f"N = {N}\ndef n():\n import networkx as nx\n from scipy import stats\n"
        " return round(N * stats.norm.cdf(9) * nx.to_numpy_array(nx.path_graph(2)).max())",
        "n()",
    ),
}


class Project:
    def __init__(self, path):
        self.path = path

    def python(self, code, folder, **environment):
        return subprocess.run(
            [sys.executable, "-c", code],
            cwd=folder,
            env=os.environ | environment,
            capture_output=True,
            text=True,
        )

    def seal(self, top, number, n=1, name="project", **environment):
        """Returns the identity or the refusal. The project's folder is deleted again."""
        files = HELPERS | {"mine.py": f"{top}\ndef f(): return {number}", "n": str(n)}
        for file, text in files.items():
            (path := self.path / name / file).parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
        done = self.python(SEAL, self.path / name, N=str(n), **environment)
        shutil.rmtree(self.path / name)
        return done.stderr if done.returncode else done.stdout.strip()

    def call(self):
        done = self.python(CALL, self.path, N="3", UNSET="4")
        return done.stderr if done.returncode else done.stdout.strip()


@pytest.fixture
def project(tmp_path):
    return Project(tmp_path)


@pytest.mark.parametrize("way", WAYS)
def test_a_copy_keeps_its_values_and_is_known_by_them(project, way):
    first = project.seal(*WAYS[way], PYTHONHASHSEED="1")
    assert len(first) == 16, first
    assert project.call() == "1"
    assert project.seal(*WAYS[way], name="moved", PYTHONHASHSEED="2") == first
    assert project.seal(*WAYS[way], n=2) != first


@pytest.mark.parametrize("logger", ["logging", "LOG"])
def test_a_logger_keeps_its_level(project, logger):
    top = "import logging\nlogging.basicConfig(level='INFO')\nLOG = logging.getLogger(__name__)"
    project.seal(top, f"{logger}.debug('unseen') or {logger}.info('seen')")
    assert project.python(CALL, project.path).stderr == "seen\n"


def test_what_the_function_cannot_reach_does_not_count(project):
    top = "import os, time\nBEGAN, PID = time.time(), os.getpid()"
    assert project.seal(top, "1") == project.seal(top, "1")


@pytest.mark.parametrize(
    ("top", "number", "named"),
    [
        ("LOG = open('log', 'a')", "LOG.write('.')", "mine.LOG"),
        ("import gzip\nLOG = gzip.open('log.gz', 'at')", "LOG.write('.')", "mine.LOG"),
        ("import sqlite3\ndef n(): return 1\nHELD = [n, sqlite3.connect(':memory:')]", "HELD", "mine.HELD"),
        ("import polars as pl\npl.Config.set_tbl_rows(1)", "pl.Series([1])", "polars.Config.set_tbl_rows"),
        ("import csv\nfor n in [1]: csv.__all__[n] = n", "csv.__all__", "csv.__all__[n]"),
        ("import csv\ncsv.field_size_limit(1)", "csv.field_size_limit()", "csv.field_size_limit"),
        ("import csv\ndef start(): csv.register_dialect('x')\nstart()", "csv", "csv.register_dialect"),
        ("import csv\ncsv.rows = (n for n in [1])", "csv.rows", "csv.rows"),
        ("import messy", "messy.again()", "messy.DB"),
        ("import messy", "next(messy.ROWS)", "messy.ROWS"),
        ("class Rule: rows = (n for n in [1])", "Rule", "Rule.rows"),
        ("class Odd:\n def __reduce__(self): return int, ('odd',)\nODD = Odd()", "ODD", "mine.ODD"),
        ("class One:\n def __reduce__(self): return 'ONE'\nONE = One()", "ONE", "mine.ONE"),
    ],
)
def test_what_cannot_be_copied_is_refused_by_name(project, top, number, named):
    said = project.seal(top, number).splitlines()[-1]
    assert "BadInput: cannot be copied" in said and named in said


@pytest.mark.parametrize(
    ("top", "number", "deed"),
    [
        ("", "open('n')", "opened n"),
        ("def n():\n try: open('absent')\n except Exception: return 1", "n()", "opened absent"),
        ("import numpy", "numpy.loadtxt('n')", "opened"),
        ("import pathlib", "pathlib.Path('n').read_text()", "opened n"),
        ("import polars", "polars.read_csv('n')", "used Polars' read_csv"),
        ("from polars import scan_csv", "scan_csv('n')", "used Polars' scan_csv"),
        ("import sqlite3", "sqlite3.connect('n.db')", "opened the database n.db"),
        ("import os", "os.popen('cat n')", "started"),
        ("import os", "os.getenv(chr(78))", "read the environment variable 'N'"),
        ("import os", "dict(os.environ)", "listed the environment"),
        ("", "__import__('ot' + 'her')", "other.py by a computed name"),
    ],
)
def test_a_call_that_reaches_outside_its_copy_is_told_to_do_so_at_the_import(project, top, number, deed):
    project.seal(top, number)
    for file in ("n", "other.py"):
        (project.path / file).write_text("1")
    said = project.call().splitlines()[-1]
    assert deed in said and said.endswith("at the module's top")


def test_a_copy_and_its_session_leave_each_other_alone(project):
    session = """
        import sys
        from swapchain.plugins.seals import load, seal, seal_object
        class Rule:
            n = 1
        def f(): return Rule.n, SEEN.append(1) or len(SEEN)
        SEEN = []
        made = seal(seal_object(f))
        Rule.n = 2
        print(load(made)(), load(made)(), f())
    """
    assert project.python(dedent(session), project.path).stdout == "(1, 1) (1, 1) (2, 1)\n"


def test_a_librarys_wrapper_that_is_pickled_by_name_is_copied(project):
    (record := project.path / "shelf/caches-1.dist-info").mkdir(parents=True)
    (record / "METADATA").write_text("Name: caches\nVersion: 1\n")
    (record / "RECORD").write_text("caches.py,,\n")
    (project.path / "shelf/caches.py").write_text(
        "import functools\nclass Cached:\n def __init__(self, f): functools.update_wrapper(self, f)\n"
        " def __call__(self): return self.__wrapped__()\n def __reduce__(self): return self.__qualname__"
    )
    shelf = {"PYTHONPATH": str(record.parent)}
    project.seal(f"from caches import Cached\n@Cached\ndef n(n={N}): return n", "n()", **shelf)
    assert project.python(CALL, project.path, **shelf).stdout == "1\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a set hashes an object that is still empty")
def test_a_cycle_of_hashed_objects_is_copied(project):
    top = "class Node:\n def __hash__(self): return self.n\n"
    project.seal(top + "A, B = Node(), Node(); A.n, B.n = 1, 2; A.near, B.near = {B}, {A}", "A.n")
    assert project.call() == "1"


def test_a_library_on_the_path_is_not_copied_and_counts_by_its_version(project):
    def seal_with(version):
        shutil.rmtree(shelf := project.path / "shelf", ignore_errors=True)
        (record := shelf / f"rates-{version}.dist-info").mkdir(parents=True)
        (record / "METADATA").write_text(f"Name: rates\nVersion: {version}\n")
        (record / "RECORD").write_text("rates.py,,\n")
        (shelf / "rates.py").write_text("ROWS = (n for n in [1])\ndef n(): return next(ROWS)")
        return project.seal("from rates import n", "n()", PYTHONPATH=str(shelf))

    first, second = seal_with("1"), seal_with("2")
    assert len(first) == len(second) == 16 and first != second
    assert "rates 2, and cannot be loaded here" in project.call()


@pytest.mark.parametrize("origin", ["vcs_info", "archive_info", "dir_info"])
def test_and_by_its_files_if_it_came_from_no_index(project, origin):
    """Such a package is changed and installed again under the same version."""

    def seal_with(digest, compiled):
        (record := project.path / "shelf/rates-1.dist-info").mkdir(parents=True, exist_ok=True)
        (record / "METADATA").write_text("Name: rates\nVersion: 1\n")
        (record / "RECORD").write_text(f"rates.py,sha256={digest},9\n__pycache__/rates.{compiled}.pyc,,\n")
        (record / "direct_url.json").write_text(json.dumps({"url": "file:///gone", origin: {}}))
        (record.parent / "rates.py").write_text("def n(): return 1")
        return project.seal("from rates import n", "n()", PYTHONPATH=str(record.parent))

    assert seal_with("a", 311) == seal_with("a", 312) != seal_with("b", 311)


def test_swapchain_is_a_library_though_it_was_installed_from_a_folder(monkeypatch):
    """As `pip install .` does. Any other package that came so is the user's."""
    monkeypatch.setattr(libraries, "_distributed", lambda _: {"swapchain": "", "pytest": ""})
    assert libraries.is_own("pytest") and not libraries.is_own("swapchain.plugins")
