"""A shard that goes back to a checkpoint has several processes cut its nodes' files."""

import os

import pytest

from swapchain.cluster.shard.resume import _share_out
from swapchain.cluster.writes import crew
from swapchain.errors import BadInput

NODES, SITES = list(range(128)), range(0, 128, 4)


@pytest.fixture(autouse=True)
def four_cores(monkeypatch):
    monkeypatch.setattr(crew, "usable_cores", lambda: 4)


def cutters(folder, sites, before=lambda node: None):
    """By node, the process that has cut it last."""

    def cut(nodes):
        for node in nodes:
            before(node)
            (folder / str(node)).write_text(str(os.getpid()))

    _share_out(sites, NODES, cut)
    return [int((folder / str(node)).read_text()) for node in NODES]


def test_each_process_gets_as_many_sites(tmp_path):
    pids = cutters(tmp_path, SITES)
    assert os.getpid() not in pids
    assert [[pids[site] for site in SITES].count(pid) for pid in set(pids)] == [8] * 4


def test_a_few_sites_need_no_children(tmp_path):
    assert set(cutters(tmp_path, SITES[:8])) == {os.getpid()}


def test_the_shard_does_the_share_of_a_child_that_dies(tmp_path):
    shard = os.getpid()
    pids = cutters(tmp_path, SITES, lambda node: node == 4 and os.getpid() != shard and os._exit(9))
    assert pids[4] == shard and pids.count(shard) == len(NODES) / 4


def test_a_childs_error_is_raised_in_the_shard(tmp_path):
    def refuse(node):
        if node == 4:
            raise BadInput("damaged")

    with pytest.raises(BadInput, match="damaged"):
        cutters(tmp_path, SITES, refuse)
