"""A restarted site goes on from a summary, and nobody can tell that from a replay of the whole ledger."""

import subprocess
import sys

import pytest
from rigs.gateway.histories import fault, history, resume
from rigs.planted import Bug, Edit, plant

from swapchain.gateway.request_index import RequestIndex
from swapchain.protocol.ledger.peer_state import PeerState
from swapchain.storage.index import Index

PEER = {"aspen": "fern", "fern": "aspen"}
ALWAYS = (
    Edit(PeerState.summary_due, "new < _SUMMARY_EVERY or", "new < 1 or"),
    Edit(PeerState.summary_due, "new >= _SUMMARY_EVERY + _FOR_EACH_OPEN * size", "True"),
    Edit(PeerState.owe_summary, "not self._damaged", "False"),
)
_EXPLORE = """
import hashlib, pathlib, sys
from swapchain.explore.random_cases import draw_case
from swapchain.explore.trial import RECORD_FILE, judge
for seed in range(25):
    result = judge(draw_case(seed), out=(out := pathlib.Path(sys.argv[1], str(seed))))
    assert not result.failures, (seed, result.failures)
    print(seed, hashlib.sha256((out / RECORD_FILE).read_bytes()).hexdigest())
"""


def test_clients_hear_the_same_from_a_summary_at_every_write_as_from_none(tmp_path):
    ignored = Edit(PeerState._replay, "if stored is not None and", "if False and")
    rebuilt = Edit(RequestIndex.resume, "if fits(", "if False and fits(")
    runs = [
        subprocess.Popen(
            [sys.executable, "-c", _EXPLORE, tmp_path / name],
            env=plant(Bug("", "", edits), tmp_path / name), stdout=subprocess.PIPE, text=True,
        )
        for name, edits in {"with": ALWAYS, "without": (*ALWAYS, ignored, rebuilt)}.items()
    ]  # fmt: skip
    heard = [run.communicate()[0].splitlines() for run in runs]
    assert [run.returncode for run in runs] == [0, 0]
    assert heard[0] == heard[1]


@pytest.mark.parametrize("victim", PEER)
def test_a_restart_reads_only_the_end_of_a_long_ledger(make_lab, monkeypatch, victim):
    lab = make_lab(f"fault=[{fault('kill', victim, at_ms=1500)}]")
    clients = {site: lab.connect(site) for site in PEER}
    first = clients[victim].call("submit", peer=PEER[victim], key="first", kind="measure")
    clients[victim].call("submit", peer=PEER[victim], key="long", kind="measure", pairs=100_000)
    lab.wait(1490 - lab.now_ms)
    assert len(clients[victim].all("delivered")) > 1500

    read, whole = [], Index.read
    monkeypatch.setattr(Index, "read", lambda *given: read.append(given[-1] - given[-2]) or whole(*given))
    client = resume(lab, clients[victim], victim, PEER[victim])
    again = client.call("submit", peer=PEER[victim], key="first", kind="measure")
    assert (again["request"], again["outcome"]) == (first["request"], "delivered")
    assert 0 < sum(read) < 1500

    client.call("cancel", peer=PEER[victim], key="long")
    assert client.nth("ended", 2)["delivered"] == len(client.all("delivered")) - 1
    clients[PEER[victim]].nth("ended", 2)
    assert history(client) == history(clients[PEER[victim]]) == history(lab.connect(victim))
    lab.finish()
