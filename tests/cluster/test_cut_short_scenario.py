"""A folder in which nothing has run takes another scenario whole, or not at all."""

from rigs.cluster.fleet import Fleet
from rigs.cluster.folders import SHORT

# It stands for a crash or a full disk in the midst of a write.
CUT_SHORT = """
import os, resource

if os.path.exists("cut-short"):
    resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))
"""


def test_a_write_that_is_cut_short_leaves_the_folder_usable(rig):
    rig.run_first(CUT_SHORT)
    rig.environment["PYTHONDONTWRITEBYTECODE"] = "1"
    fleet, words = Fleet(rig, 2), ("line8", *SHORT, "--up")
    rig.finish(fleet.start(0, "--up", "--wait", 1), 3)
    (rig.path / "cut-short").touch()
    assert "too large" in rig.finish(fleet.start(0, *words, "--wait", 1), None)
    (rig.path / "cut-short").unlink()
    hosts = [fleet.start(rank, *words, "--wait", 240) for rank in range(2)]
    assert any("is running" in line for line in hosts[0].stdout)
    assert "in use" in rig.finish(fleet.start(0, *words), 2)
    rig.do("down", fleet.folder(0))
