"""A checkpoint that is damaged, or holds what it should not, is refused before anything is cut."""

import pickle
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from rigs.cluster.folders import changed, contents
from rigs.cluster.rig import HANG_TIMEOUT, SWAPCHAIN, until

from swapchain.checkpoints import objects
from swapchain.checkpoints.folder import Checkpoints
from swapchain.errors import BadInput
from swapchain.formats.folder import RunFolder
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.runtime.trace_files import BufferedTrace
from swapchain.sim.checkpoints import SimCheckpoints
from swapchain.sim.simulation import resume

ENDLESS = [*SWAPCHAIN, "sim", "demo", "--set", "duration_ms=1e7", "--checkpoint-s", "0.1", "--out"]


def stop_after_a_checkpoint(out, **options):
    with subprocess.Popen(
        [*ENDLESS, out], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, **options
    ) as run:
        until(lambda: (out / "checkpoints" / "kept").exists() or run.poll() is not None, "one is saved")
        run.terminate()
        said = run.communicate(timeout=HANG_TIMEOUT)[0].decode()
    assert run.returncode == 1 and "To go on" in said, said


@pytest.fixture(scope="module")
def stopped(tmp_path_factory):
    stop_after_a_checkpoint(out := tmp_path_factory.mktemp("stopped") / "out")
    return out


@pytest.fixture
def folder(stopped, tmp_path):
    return RunFolder(shutil.copytree(stopped, tmp_path / "out"))


def assert_refused(folder):
    def went_on(*_):
        raise AssertionError("the checkpoint was believed")

    with pytest.raises(BadInput, match=f"^{folder.path}/checkpoints: the checkpoint"):
        resume(folder, went_on)


def test_no_flipped_bit_in_a_manifest_or_in_its_name_is_believed(folder):
    before, checkpoints = contents(folder.path), Checkpoints(folder)
    for file in (checkpoints.saved(checkpoints.kept(), "host-0.json"), checkpoints.path / "kept"):
        text = file.read_bytes()
        for at in range(0, len(text), 1 + len(text) // 40):
            for bit in (1, 64):
                file.write_bytes(text[:at] + bytes([text[at] ^ bit]) + text[at + 1 :])
                assert_refused(folder)
        file.write_bytes(text)
    assert changed(before, contents(folder.path)) == []


def test_a_foreign_checkpoint_with_a_good_checksum_is_refused_as_bad_input(folder):
    checkpoints = Checkpoints(folder)
    (manifest,) = checkpoints.manifests(time := checkpoints.kept(), folder.scenario())
    manifest.checksums["simulation"] = checkpoints.write(time, "simulation", pickle.dumps(Path("marker")))
    checkpoints.write_manifest(time, 0, manifest)
    before = contents(folder.path)
    assert_refused(folder)
    assert changed(before, contents(folder.path)) == []


class Call:
    def __init__(self, function, *arguments):
        self.call = function, arguments

    def __reduce__(self):
        return self.call


@pytest.mark.parametrize(
    "saved",
    [
        *(
            b"Pswapchain.formats.folder:%s\n." % name
            for name in (b"Path", b"os", b"write_durably", b"__builtins__")
        ),
        pickle.dumps(Call(objects._vec, (0, "builtins", "len", False), [])),
        b"cswapchain.checkpoints.objects\n_path\n(Pfolder\nV../elsewhere\ntR.",
        b"cswapchain.checkpoints.objects\n_method\n(cswapchain.formats.folder\nRunFolder\n(Pfolder\ntRVdisks\ntR.",
    ],
)
def test_nothing_foreign_is_reached_by_a_detour(saved):
    with pytest.raises(pickle.UnpicklingError):
        objects.load(saved + pickle.dumps(None), {"folder": Path("folder")})


def blank(module, name):
    return b"cswapchain.checkpoints.objects\n_blank\n(Vswapchain.%s\nV%s\ntR" % (module, name)


def call(owner, method):
    return b"cswapchain.checkpoints.objects\n_method\n(%sV%s\ntR(tR" % (owner, method)


def setting(owner, field, value):
    """The owner, and a batch that sets its field."""
    return owner + b"p1\n.](]g1\na]}V%s\n%ssata" % (field, value)


TRACE = blank(b"runtime.trace_files", b"BufferedTrace")
CRAFTED = {
    "a constructor": call(b"cswapchain.runtime.trace_files\nBufferedTrace\n(VOUTSIDE\ntR", b"rotate"),
    "a class to call later": b"cswapchain.policies.custom\nCustomPolicy\n",
    "a method of a new object": call(b"cswapchain.runtime.event_queue\nEventQueue\n(tR", b"count"),
    "a method of an object that was there": call(b"Ptrace\n", b"rotate"),
    "an old instruction": b"(VOUTSIDE\niswapchain.runtime.trace_files\nBufferedTrace\n",
    "a store": b"cswapchain.storage.store\nStore\n(VOUTSIDE\ntR",
    "a blank store": blank(b"storage.store", b"Store"),
    "a blank folder": blank(b"formats.folder", b"RunFolder"),
    "a constant of another module": b"Pswapchain.formats.records:RECORD\n",
    "the state of an object that was there": b"Ptrace\n(N}V_path\nVOUTSIDE\nstb",
    "a field of an object that was there": setting(b"Ptrace\n", b"now", b"I5\n"),
    "the path of a trace": setting(TRACE, b"_path", b"VOUTSIDE\n"),
    "the folder as a path": setting(TRACE, b"_path", b"Pfolder\n"),
    "the folder of a simulation": setting(blank(b"sim.simulation", b"Simulation"), b"_folder", b"VOUTSIDE\n"),
    "all fields at once": setting(blank(b"sim.simulation", b"Simulation"), b"__dict__", b"}"),
}


def load_crafted(saved, tmp_path):
    (folder := tmp_path / "folder").mkdir()
    names = {"folder": folder, "run_folder": RunFolder(folder), "trace": BufferedTrace(folder / "trace")}
    saved = saved.replace(b"OUTSIDE", bytes(tmp_path / "elsewhere"))
    return objects.load(saved + b"." + pickle.dumps(None), names)


@pytest.mark.parametrize("way", CRAFTED)
def test_a_checkpoint_writes_no_file_outside_its_folder(tmp_path, way):
    with pytest.raises(pickle.UnpicklingError):
        load_crafted(CRAFTED[way], tmp_path)
    assert [path.name for path in tmp_path.rglob("*")] == ["folder"]


def test_but_it_may_name_a_file_within_the_folder(tmp_path):
    inside = b"cswapchain.checkpoints.objects\n_path\n(Pfolder\nVinside\ntR"
    assert load_crafted(setting(TRACE, b"_path", inside), tmp_path)._path == tmp_path / "folder" / "inside"


def test_a_resumed_simulation_writes_no_trace_outside_its_folder(folder, tmp_path):
    planner = Planner(Network(folder.scenario()))
    ours, files = SimCheckpoints(planner, folder, None), Checkpoints(folder)
    (manifest,) = files.manifests(time := files.kept(), folder.scenario())
    state = objects.load(files.saved(time, "simulation").read_bytes(), ours._names)
    state[0]._traces[0] = BufferedTrace(str(tmp_path / "elsewhere"))
    manifest.checksums["simulation"] = files.write(time, "simulation", objects.save(state, ours._names))
    files.write_manifest(time, 0, manifest)
    assert_refused(folder)
    assert not (tmp_path / "elsewhere").exists()


def test_no_other_module_that_a_checkpoint_may_name_can_open_a_file():
    """So none needs a check of its fields. The user's own functions are called through `plugins`."""
    ways_out = re.compile(
        r"^\s*(from|import) (os|io|pathlib|shutil|socket|sqlite3|subprocess|ctypes|mmap)\b"
        r"|^from swapchain.files(?!.*NO_ROOM$)"
        r"|(?<![\w.])(?<!def )open\(",
        re.MULTILINE,
    )
    root = Path(objects.__file__).parents[2]
    sources = {
        file: ".".join(file.relative_to(root).with_suffix("").parts)
        for file in root.glob("swapchain/**/*.py")
    }
    named = [file for file, module in sources.items() if objects._holds_ours(module)]
    assert len(named) > 100 and [file for file in named if ways_out.search(file.read_text())] == []


def test_a_parent_may_ignore_sigchld(tmp_path):
    stop_after_a_checkpoint(
        tmp_path / "out", preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    )
