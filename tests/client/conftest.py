from pathlib import Path

import pytest
from rigs.client.quiet_runs import quiet  # noqa: F401
from rigs.client.served_cluster import ServedCluster


@pytest.fixture
def cluster(tmp_path):
    cluster = ServedCluster(tmp_path)
    yield cluster
    cluster.dismantle()


@pytest.fixture
def pair_of_sites(cluster, tmp_path):
    """Sites `a` and `b`, with one relay between them, no noise and no load. Leases last seconds of wall time."""
    (tmp_path / "nodes.csv").write_text("name,role\na,endpoint\nr,relay\nb,endpoint\n")
    (tmp_path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\na,r,4,2\nr,b,3,5\n")
    (tmp_path / "scenario.toml").write_text(
        '[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n'
        "[hardware]\nfade_ms = 2000\nlink_fidelity = 1\ncoherence_ms = 1e9\n"
    )
    cluster.up("scenario.toml", "--speed", 1)
    return cluster


@pytest.fixture
def examples():
    return Path(__file__).parents[2] / "examples"
