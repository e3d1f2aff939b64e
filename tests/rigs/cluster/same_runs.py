"""Compares the traces of runs that must be the same."""

from swapchain.checkpoints.folder import Checkpoints
from swapchain.formats.folder import RunFolder
from swapchain.formats.records import SIZE

OFTEN = ("--checkpoint-s", "0.2")


def whole_traces(*folders):
    """With the seals, which say when the engine stopped."""
    return {trace.name: trace.read_bytes() for folder in folders for trace in folder.glob("traces/*.trace")}


def differing(ours, theirs):
    return sorted(name for name in ours.keys() | theirs.keys() if ours.get(name) != theirs.get(name))


def assert_same_as_sim(rig, *arguments):
    """All but the last record of each trace, which says when the engine stopped."""
    rig.do("sim", *arguments, "--out", rig.path / "sim")
    traces = sorted((rig.path / "sim").glob("traces/*.trace"))
    differing = [
        trace.name
        for trace in traces
        if trace.read_bytes()[:-SIZE] != (rig.out / "traces" / trace.name).read_bytes()[:-SIZE]
    ]
    assert traces and differing == []


def traces(path):
    """Without the seals, which say when the engine stopped."""
    return {trace.name: trace.read_bytes()[:-SIZE] for trace in path.glob("traces/*.trace")}


def kept(path):
    return Checkpoints(RunFolder(path)).kept()
