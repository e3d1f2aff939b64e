"""Lets machines join a cluster that serves."""

from collections import Counter

import pytest

LIGHT = "--set", "load.demand=light.csv"


@pytest.fixture(autouse=True)
def light_demand(rig):
    (rig.path / "light.csv").write_text("src,dst,clients\naspen,dogwood,1\n")


def join(rig, number, key="key", out=None):
    """From the address with that number in the rig's subnet."""
    first = (rig.path / "hosts").read_text().split()[0]
    own = f"{first.rpartition('.')[0]}.{number + 1}"
    words = "--join", f"{first}:7400", "--address", own, "--key", key, "--out", out or rig.out, "--wait", 240
    return rig.start("host", *words, SLURM_PROCID=str(number))


def sound(rig, folder, ranks):
    """Once just these machines are there and all is well, returns how many nodes each has."""

    def is_sound(status):
        is_up = [node["state"] for node in status["nodes"].values()] == ["up"] * status["nodes_in_all"]
        return (
            is_up
            and [*status["ranks"].values()] == [*ranks]
            and {*status["machines"].values()} == {"running"}
        )

    return Counter(
        node["machine"] for node in rig.wait_for(is_sound, "all is well", folder)["nodes"].values()
    )
