"""A checkpoint that is damaged, or holds what it should not, is refused before anything is cut."""

import pickle
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from cluster.folders import changed, contents
from cluster.rig import HANG_TIMEOUT, SWAPCHAIN, until

from swapchain.checkpoints import objects
from swapchain.checkpoints.folder import Checkpoints
from swapchain.errors import BadInput
from swapchain.formats.folder import RunFolder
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


@pytest.mark.xfail(reason="a checkpoint may call swapchain's own classes with any arguments", strict=True)
def test_a_checkpoint_writes_no_file_outside_its_folder(tmp_path):
    with suppress(pickle.UnpicklingError):
        trace = b"cswapchain.runtime.trace_files\nBufferedTrace\n(V%s\ntR" % bytes(tmp_path / "elsewhere")
        saved = b"cswapchain.checkpoints.objects\n_method\n(%sVrotate\ntR(tR." % trace
        objects.load(saved + pickle.dumps(None), {"folder": tmp_path / "folder"})
    assert not (tmp_path / "elsewhere").exists()


def test_a_parent_may_ignore_sigchld(tmp_path):
    stop_after_a_checkpoint(
        tmp_path / "out", preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    )
