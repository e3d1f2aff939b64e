"""A run keeps the code that it began with, whatever becomes of the user's files, and nothing else passes for it."""

import json
import shutil
import signal
import sqlite3
from contextlib import closing

import polars as pl
import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.folders import SSH, machines
from rigs.cluster.heirs import goes_on_without_the_last, start
from rigs.cluster.recovery import Run
from rigs.cluster.rig import FOREVER, Rig, until
from rigs.cluster.same_runs import kept, traces
from rigs.cluster.takeovers import UP, all_run
from rigs.workflow.own_policy import KEYS, LONG, POLICY, SHORT

import swapchain
from swapchain.plugins.seals import THIS_BUILD
from swapchain.report.differences import differences

OWN = [word for key in KEYS for word in ("--set", key)]
TABLE = "import sqlite3\nN = sqlite3.connect('n.db').execute('SELECT n FROM t').fetchone()[0]"
NOTES_IT = "longest = N; print(N, file=open('seen', 'a'))"


@pytest.fixture
def rig(tmp_path):
    rig = Rig(tmp_path)
    rig.environment["PYTHONDONTWRITEBYTECODE"] = "1"  # Python misses an edit of one size within a second
    yield rig
    rig.dismantle()


@pytest.fixture
def set_table(rig):
    """The connection stays open, so each edit is only in the `-wal` file."""
    with closing(sqlite3.connect(rig.path / "n.db", isolation_level=None)) as database:
        database.executescript(f"CREATE TABLE t AS SELECT {LONG} AS n; PRAGMA journal_mode = wal")
        yield lambda n: database.execute("UPDATE t SET n = ?", [n])


def write(rig, top=TABLE, inner="longest = N"):
    (rig.path / "mine.py").write_text(POLICY.format(top=top, inner=inner))


def delivered(rig, *arguments, out):
    rig.do(*arguments, "--out", out)
    return rig.summary(rig.path / out)["delivered"]


def seen(rig):
    """Since it was last asked."""
    numbers = {*map(int, (rig.path / "seen").read_text().split())}
    (rig.path / "seen").unlink()
    return numbers


def go_on(rig, engine):
    """Starts or resumes the run, and stops it after a further checkpoint."""
    arguments = ["--resume"] if rig.out.exists() else ["line8", *OWN, "--set", "duration_ms=1e7", "--out"]
    before, run = kept(rig.out), rig.start(engine, *arguments, rig.out, "--checkpoint-s", "0.3")
    until(lambda: run.poll() or kept(rig.out) > before + 50_000, "it goes on")
    assert run.poll() is None, run.stdout.read()
    run.send_signal(signal.SIGINT)
    rig.finish(run, 1 if engine == "sim" else None)


def edit_seal(folder, **fields):
    (seal,) = json.loads((file := folder / "sealed-code.json").read_text())
    file.write_text(json.dumps([seal | fields]))


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_a_resumed_run_has_its_own_table_and_refuses_only_an_edited_source(rig, set_table, engine):
    write(rig, "from tuning import N", NOTES_IT)
    (helper := rig.path / "tuning.py").write_text(TABLE)
    go_on(rig, engine)
    set_table(SHORT)
    go_on(rig, engine)
    helper.write_text(f"N = {SHORT}")
    assert "an edit to " + str(helper) in rig.do(engine, "--resume", rig.out, status=2)
    helper.unlink()
    go_on(rig, engine)
    assert seen(rig) == {LONG}
    helper.write_text(TABLE)
    (rig.out / "sealed-code.json").unlink()
    assert "or of the scenario's own code" in rig.do(engine, "--resume", rig.out, status=2)


def test_a_project_may_move_and_an_edit_counts_where_it_is_now(rig):
    (here := rig.path / "here").mkdir()
    (here / "n").write_text(str(LONG))
    write(rig, "import pathlib\nN = int(pathlib.Path(__file__).with_name('n').read_text())", NOTES_IT)
    (rig.path / "mine.py").rename(here / "mine.py")
    rig.environment["PYTHONPATH"] = "here"
    go_on(rig, "sim")
    shutil.copytree(here, there := rig.path / "there")
    (there / "n").write_text(str(SHORT))
    rig.environment["PYTHONPATH"] = "there"
    go_on(rig, "sim")
    assert seen(rig) == {LONG}
    (there / "mine.py").write_text("")
    assert "there/mine.py" in rig.do("sim", "--resume", rig.out, status=2)


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_a_folder_is_repeated_with_its_own_code_until_that_is_named_anew(rig, engine):
    write(rig, "", f"longest = {LONG}")
    first = delivered(rig, "sim", "line8", *OWN, out="first")
    write(rig, "", f"longest = {SHORT}")
    assert "mine.py has changed" in rig.do(engine, "first", "--out", "again")
    assert rig.summary(rig.path / "again")["delivered"] == first
    assert delivered(rig, engine, "first", "--set", "name=other", out="other") == first
    assert delivered(rig, engine, "first", "--set", KEYS[0], out="edited") != first


def test_so_is_its_scenario_and_so_does_a_sweep_of_it(rig):
    write(rig, "", f"longest = {LONG}")
    first = delivered(rig, "sim", "line8", *OWN, out="first")
    write(rig, "", f"longest = {SHORT}")
    assert swapchain.simulate(swapchain.Run(rig.path / "first").scenario).summary.delivered == first
    assert "mine.py has changed" in rig.do("sweep", "first", "--seeds", "1", "--out", "swept")
    rig.do("sweep", "first", "--seeds", "1", "--set", KEYS[0], "--out", "edited")
    swept, edited = (pl.read_csv(rig.path / out / "results.csv")["delivered"] for out in ("swept", "edited"))
    assert swept.item() == first != edited.item()


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_what_the_import_sets_in_a_library_holds_in_the_calls_and_not_in_the_audit(rig, engine):
    write(
        rig,
        "import numpy\nnumpy.seterr(all='raise')",
        f"N = {LONG} + len(numpy.geterr()['over']); {NOTES_IT}",
    )
    rig.do(engine, "line8", *OWN, "--set", "duration_ms=30", "--set", "warmup_ms=0", "--out", "first")
    rig.do(engine, "first", "--out", "again")
    assert seen(rig) == {LONG + len("raise")}


@pytest.mark.parametrize("engine", ["sim", "run"])
def test_both_engines_refuse_a_setting_that_only_the_trial_shows(rig, engine):
    write(rig, "import csv\nOLD = csv.field_size_limit(1)", "longest = csv.field_size_limit() * 100")
    said = rig.do(engine, "line8", *OWN, "--out", "first", status=2)
    assert "sets something in a library" in " ".join(said.split())


def test_a_function_stays_sealed_when_another_of_its_module_is_named(rig):
    write(rig, "", f"longest = {LONG}")
    first = delivered(rig, "sim", "line8", *OWN, out="first")
    write(rig, "from networkx import all_shortest_paths as policy_route", f"longest = {SHORT}")
    assert delivered(rig, "sim", "first", "--set", "protocol.route=mine:policy_route", out="again") == first


def test_a_comparison_names_seals_that_differ(rig, set_table):
    write(rig)
    for name, n in (("first", LONG), ("same", LONG), ("other", SHORT)):
        set_table(n)
        rig.do("sim", "line8", *OWN, "--out", name)

    def differing(*names):
        return [*differences([swapchain.Run(rig.path / name) for name in names])]

    assert differing("first", "same") == []
    assert differing("first", "other") == ["sealed code of mine:policy"]
    for name in ("first", "other"):
        (rig.path / name / "sealed-code.json").unlink()
    assert differing("first", "other") == ["sealed code of mine:policy"]


def test_another_python_seals_the_stored_sources_again(rig):
    (rig.path / "lab").mkdir()
    (rig.path / "lab/tuning.py").write_text(f"N = {LONG}")
    write(rig, "from lab.tuning import N")
    rig.do("sim", "line8", *OWN, "--out", "first")
    edit_seal(rig.path / "first", made_by="Python 3.0")
    shutil.rmtree(rig.path / "lab")
    write(rig, "", f"longest = {SHORT}")
    assert "sealed again from its stored sources" in rig.do("sim", "first", "--out", "again")
    assert traces(rig.path / "again") == traces(rig.path / "first")


def test_another_release_keeps_the_copy_and_its_tables(rig, set_table):
    write(rig, "from tuning import N", "longest = N")
    (rig.path / "tuning.py").write_text(TABLE)
    rig.do("sim", "line8", *OWN, "--out", "first")
    edit_seal(rig.path / "first", made_by=THIS_BUILD.replace(swapchain.__version__, "0.6.0"))
    set_table(SHORT)
    assert "sealed again" not in rig.do("sim", "first", "--out", "again")
    assert traces(rig.path / "again") == traces(rig.path / "first")


def test_a_folder_of_an_earlier_release_is_sealed_when_it_next_runs(rig):
    write(rig, "", f"longest = {LONG}")
    rig.do("sim", "line8", *OWN, "--out", "first")
    (rig.path / "first/sealed-code.json").unlink()
    assert "has no sealed copy" in rig.do("sim", "first", "--out", "again")
    (rig.path / "mine.py").unlink()
    rig.do("sim", "again", "--out", "third")
    assert traces(rig.path / "third") == traces(rig.path / "first")


def test_a_damaged_copy_is_never_run(rig):
    write(rig, "", f"longest = {LONG}")
    rig.do("sim", "line8", *OWN, "--out", "first")
    edit_seal(rig.path / "first", copy="AAAA")
    assert "sealed-code.json: is damaged" in rig.do("sim", "first", "--out", "again", status=2)
    rig.do("check", "first")


def test_check_and_report_never_load_the_copy(rig):
    loads = "import os\nclass Mark:\n def __reduce__(self): return os.makedirs, ('loaded', 0o755, True)\nMARK = Mark()"
    write(rig, loads, f"longest = {LONG}; MARK")
    rig.do("sim", "line8", *OWN, "--out", "first")
    (rig.path / "loaded").rmdir()
    for command in (["check"], ["report"], ["report", "first"], ["sim", "--resume"]):
        rig.do(*command, "first")
    assert not (rig.path / "loaded").exists()


def test_a_machine_whose_answers_differ_does_not_start(rig):
    write(rig, "import os", f"longest = {LONG} * os.path.exists('here')")
    (rig.path / "here").touch()
    rig.do("sim", "line8", *OWN, "--out", "first")
    (rig.path / "here").unlink()
    assert "gives other answers here" in rig.do("run", "first", "--out", "again", status=2)


def test_a_table_that_is_read_in_a_call_is_refused_before_the_run(rig, set_table):
    write(rig, "import sqlite3", "longest = sqlite3.connect('n.db').execute('SELECT n FROM t').fetchone()[0]")
    said = rig.do("up", "line8", *OWN, "--out", rig.out, status=2)
    assert "opened the database n.db in a call" in said and "read it at the module's top (" in said
    assert not rig.out.exists()


def test_a_stopped_cluster_is_sealed_anew(rig, set_table):
    write(rig, inner=NOTES_IT)
    for n, scenario in ((LONG, ["line8", *OWN, *FOREVER]), (2 * LONG, [])):
        set_table(n)
        rig.do("up", *scenario, "--out", rig.out)
        rig.do("down", rig.out)
        assert seen(rig) == {n}
    set_table(SHORT)
    rig.do("sim", rig.out, "--set", "duration_ms=200", "--out", "again")
    assert seen(rig) == {2 * LONG}


def test_heirs_and_a_machine_that_returns_have_the_copy_that_the_cluster_began_with(rig, set_table):
    write(rig, inner=NOTES_IT)
    own = "--set", "protocol.scheduler=greedy", "--set", KEYS[0]
    start(fleet := Fleet(rig), *own)
    set_table(SHORT)
    (rig.path / "mine.py").unlink()
    rig.kill_all(SLURM_PROCID="1")
    fleet.start(1, *UP, *own)
    all_run(fleet)
    rig.kill_all(SLURM_PROCID="2")
    goes_on_without_the_last(fleet)
    assert seen(rig) == {LONG}


def test_a_machine_that_returns_while_the_others_are_silent_waits_for_their_copy(rig, set_table):
    write(rig, inner=NOTES_IT)
    own = "--set", "protocol.scheduler=greedy", "--set", KEYS[0], "--take-over-after", "never"
    start(fleet := Fleet(rig), *own)
    (rig.path / "mine.py").unlink()
    rig.kill_all(SLURM_PROCID="1")
    rig.signal_all(signal.SIGSTOP)
    assert "Waiting for a machine that has the run's copy" in fleet.start(1, *UP, *own).stdout.readline()
    rig.signal_all(signal.SIGCONT)
    all_run(fleet)


def test_a_launcher_gives_its_copy_to_every_host_also_to_one_that_it_starts_later(rig, set_table):
    write(rig, inner=NOTES_IT)
    addresses = machines(rig, 3)
    rig.do(
        "up",
        "line8",
        *OWN,
        *FOREVER,
        "--hosts",
        "hosts",
        *SSH,
        "--take-over-after",
        "never",
        "--out",
        rig.out,
    )
    set_table(2 * LONG)
    rig.kill_all(MACHINE=addresses[1])
    rig.do("up", *SSH, "--out", rig.out)
    rig.deliver()
    rig.do("down", rig.out)
    assert seen(rig) == {LONG}
    rig.do("up", *SSH, "--out", rig.out)
    rig.do("down", rig.out)
    assert seen(rig) == {2 * LONG}


BY_RANK = f"import os\nN = {LONG} + int(os.environ['SLURM_PROCID']) + int(os.environ.get('MORE', 0))"
IN_A_NODE = "longest = N; view.hops > 2 and print(N, file=open('seen', 'a'))"


@pytest.mark.parametrize("options", [[], ["--checkpoint-s", "0"]], ids=["with a council", "without"])
def test_hosts_that_are_started_by_hand_all_run_the_first_ones_copy(rig, options):
    write(rig, BY_RANK, IN_A_NODE)
    fleet = Fleet(rig)
    for rank in (2, 1, 0):
        fleet.start(rank, "line8", *OWN, "--wait", "240", *options)
    for host in fleet.hosts.values():
        rig.finish(host)
    assert seen(rig) == {LONG}
    assert len({(fleet.folder(rank) / "sealed-code.json").read_text() for rank in range(3)}) == 1


def test_so_do_a_late_host_an_empty_one_and_those_of_a_cluster_that_comes_up_again(rig):
    write(rig, BY_RANK, IN_A_NODE)
    fleet, options = Fleet(rig), ("line8", *OWN, *FOREVER, "--up", "--wait", "240")
    for rank in (2, 1):
        fleet.start(rank, *options)
    until((fleet.folder(2) / "cluster.json").exists, "these two are waiting")
    fleet.start(0, *options)
    all_run(fleet)
    rig.kill_all(SLURM_PROCID="0")
    shutil.rmtree(fleet.folder(0))
    (rig.path / "mine.py").rename(rig.path / "aside")
    fleet.start(0, *options)
    all_run(fleet, 1)
    rig.deliver(20, fleet.folder(1))
    rig.do("down", fleet.folder(1), status=None)
    for host in fleet.hosts.values():
        rig.finish(host, None)
    assert seen(rig) == {LONG}
    (rig.path / "aside").rename(rig.path / "mine.py")
    rig.environment["MORE"] = "10"
    for rank in (2, 1, 0):
        fleet.start(rank, *options)
    all_run(fleet, 1)
    rig.deliver(20, fleet.folder(1))
    assert seen(rig) == {LONG + 10}


def test_a_first_machine_that_has_lost_its_folder_waits_for_the_runs_copy(rig):
    write(rig, BY_RANK, IN_A_NODE)
    run = Run(rig, 3)
    options = (
        "line8",
        *OWN,
        "--set",
        "duration_ms=1e7",
        "--checkpoint-s",
        "0.3",
        "--wait",
        "240",
        "--speed",
        "0.1",
    )
    for rank in range(3):
        run.start(rank, *options)
    for rank in range(3):
        run.passes(rank)
    rig.kill_all()
    before = max(kept(run.folder(rank)) for rank in range(3))
    shutil.rmtree(run.folder(0))
    rig.environment["MORE"] = "10"
    for rank in range(3):
        run.start(rank, *options, "--resume")
    run.passes(0, before / 1000)
    assert seen(rig) == {LONG}


def test_a_host_that_waits_in_vain_for_a_copy_says_for_whom(rig):
    write(rig, BY_RANK)
    said = rig.finish(Fleet(rig, 2).start(1, "line8", *OWN, "--wait", "1"), 3)
    assert "machine 0, " in said and "did not show up" in said


def test_a_host_that_cannot_get_the_runs_copy_runs_no_other(rig):
    write(rig, BY_RANK, IN_A_NODE)
    rig.run_first("from swapchain.cluster.host import seals\nseals.ask = lambda *_: ()")
    fleet = Fleet(rig, 2)
    for rank in range(2):
        fleet.start(rank, "line8", *OWN, "--wait", "1" if rank else "240")
        until((fleet.folder(rank) / "cluster.json").exists, "it listens")
    assert "copy of your code" in rig.finish(fleet.hosts[1], 3) and not any(fleet.folder(1).glob("traces/*"))


@pytest.mark.parametrize(
    ("top", "use"),
    [("", "os.environ['SLURM_PROCID']"), ("SETTINGS = {'task': os.environ['SLURM_PROCID']}", "SETTINGS")],
    ids=["in a call", "at the import"],
)
def test_a_policy_that_knows_its_rank_is_resumed_on_fewer_machines_without_the_first_folder(rig, top, use):
    write(rig, f"import os\n{top}", f"longest = {LONG}; {use}")
    run, before = Run(rig, 3), 0
    for count, what in ((3, ["line8", *OWN, "--set", "duration_ms=1e7"]), (2, ["--resume"])):
        rig.write_hosts(count)
        for rank in range(count):
            run.start(rank, *what, "--checkpoint-s", "0.3", "--wait", "240", "--speed", "0.1")
        for rank in range(count):
            run.passes(rank, before / 1000, list(range(count)))
        rig.kill_all()
        before = max(kept(run.folder(rank)) for rank in range(3))
        shutil.rmtree(run.folder(0))


def test_a_run_that_loses_a_machine_outlasts_an_edit(rig):
    write(rig, "import time\nBEGAN = time.time()", f"longest = {LONG}; BEGAN")
    run = Run(rig, 3)
    for rank in range(3):
        options = "--set", "duration_ms=2400", "--checkpoint-s", "0.3", "--wait", "240", "--speed", "0.4"
        run.start(rank, "line8", *OWN, *options)
    run.passes(1, 200)
    write(rig, "raise SystemExit")
    run.destroy(2)
    rig.release()
    for rank in (1, 0):
        rig.finish(run.hosts[rank])
    assert rig.summary(run.folder(0))["recoveries"] >= 1
