"""A backup that an earlier release made, or has already restored, comes up with all that its client was told."""

import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.rig import HANG_TIMEOUT
from rigs.stored_folders import (
    RELEASED,
    expected,
    history,
    unpack,
)

from swapchain.client import connect


@pytest.mark.parametrize(
    "stored",
    [RELEASED / "format7", RELEASED / "format7-0.5.0", RELEASED / "format8"],
    ids=["0.4.0", "0.5.0", "0.6.0"],
)
@pytest.mark.parametrize(("source", "machines"), [("file", 0), ("file", 1), ("folder", 2)])
def test_it_comes_up_whole(rig, stored, source, machines):
    """With no machines, it has no hosts file."""
    if source == "file":
        rig.do("restore", stored / "three.backup", "--out", rig.out)
    else:
        unpack(rig, stored, "restored").rename(rig.out)
    if not machines:
        said = rig.do("up", "--out", home := rig.out, "--speed", 1)
    else:
        home = (fleet := Fleet(rig, machines)).folder(0)
        for rank in range(machines):
            fleet.start(rank, "--up", "--wait", HANG_TIMEOUT, "--speed", 1)
        rig.wait_for(lambda status: set(status["machines"].values()) == {"running"}, "all run", home)
    with connect(home, "west", app="old", timeout_s=HANG_TIMEOUT, reconnect_s=HANG_TIMEOUT) as site:
        for key, told in expected(stored, "restored")["told"].items():
            request = site.ask("east", key)
            assert (request.request, history(site, request)) == (told["request"], told["pairs"])
    rig.do("down", home)
    if machines:
        said = "".join(map(rig.finish, fleet.hosts.values()))
    assert "is a copy or a restored backup" in said
