from itertools import count

import numpy as np
import pytest
from rigs.gateway.histories import fault, history, resume
from rigs.gateway.lab import VERDICTS

from swapchain.audit.rows import RECORD
from swapchain.formats.folder import RunFolder
from swapchain.formats.records import DELIVER, OUTSIDE


@pytest.mark.parametrize("do, more", [("kill", ""), ("wipe", ""), ("rollback", ", to_ms=150")])
@pytest.mark.parametrize("victim", ["aspen", "fern"])
@pytest.mark.parametrize("kind", ["keep", "measure"])
def test_both_sites_end_with_the_same_verdicts_after_a_restart(make_lab, do, more, victim, kind):
    # The built-in load shares the ledger.
    lab = make_lab("duration_ms=700", f"fault=[{fault(do, victim, more=more)}]")
    peers = {"aspen": "fern", "fern": "aspen"}
    clients = {site: lab.connect(site) for site in peers}
    many = 150 if kind == "keep" else 600  # so many that the fault comes in the middle
    for site, peer in peers.items():
        clients[site].call("submit", peer=peer, key="short", kind=kind)
        clients[site].call("submit", peer=peer, key="long", kind=kind, pairs=many)
    clients[victim] = resume(lab, clients[victim], victim, peers[victim])
    before = len(clients[victim].all("delivered"))
    for client in clients.values():
        client.nth("ended", 4)

    assert 0 < before < 2 * many + 2
    assert history(clients["aspen"]) == history(clients["fern"])
    assert all(verdict[0] == n for verdict, n in zip(history(clients[victim]), count(1), strict=False))
    pairs = [event["pair"] for event in clients[victim].all("delivered")]
    assert len(pairs) == len(set(pairs)) == 2 * many + 2
    assert history(lab.connect(victim)) == history(clients[victim])
    lab.finish()


def test_a_key_waits_for_a_wiped_ledger_and_then_finds_its_request(make_lab):
    cut_off = "{at_ms=350, do='partition', nodes=['aspen'], for_ms=500}"
    lab = make_lab(f"fault=[{fault('wipe', 'aspen')}, {cut_off}]")
    client = lab.connect("aspen")
    first = client.call("submit", peer="fern", key="k", kind="measure", pairs=3)
    client.nth("ended")
    client = resume(lab, client, "aspen", "fern")
    del client.heard[:]

    again = client.call("submit", peer="fern", key="k", kind="measure", pairs=3)
    assert lab.now_ms > 850
    assert (again["request"], again["outcome"]) == (first["request"], "delivered")
    assert client.call("submit", peer="fern", key="k")["reason"] == "key_conflict"
    assert not client.all("accepted", *VERDICTS)
    assert (lab.finish().requests["client"] == OUTSIDE).sum() == 1


def test_a_late_client_reads_a_long_history_and_then_the_present(lab):
    here = lab.connect("aspen")
    here.call("submit", peer="beech", key="old", kind="measure", pairs=400)
    here.nth("ended")
    here.call("submit", peer="beech", key="new", kind="measure", pairs=400)
    here.nth("delivered", 500)
    there = lab.connect("beech")
    here.nth("ended", 2), there.nth("ended", 2)

    assert history(there) == history(here)
    assert [accepted["key"] for accepted in there.all("accepted")] == ["old", "new"]
    assert there.heard[1]["type"] == "accepted"


def test_what_is_told_from_history_is_in_the_trace(make_lab):
    """The follower dies with verdicts on its disk that it has not told, or that have yet to reach it."""
    lab = make_lab(f"fault=[{fault('kill', 'fern')}]")
    client = lab.connect("fern")
    client.call("submit", peer="aspen", key="k", kind="measure", pairs=400)
    client = resume(lab, client, "fern", "aspen")
    client.nth("ended")
    lab.finish()

    folder = RunFolder(lab.path)
    trace = np.fromfile(folder.trace([node.name for node in folder.scenario().nodes].index("fern")), RECORD)
    assert {int(e["pair"]) for e in client.all("delivered")} <= set(trace["id"][trace["kind"] == DELIVER])


def test_a_cursor_past_the_ledger_is_refused_rather_than_skipping_events(make_lab):
    lab = make_lab(f"fault=[{fault('wipe', 'aspen', 'fern')}]")
    client = lab.connect("aspen")
    client.call("submit", peer="fern", key="k", pairs=3)
    client = resume(lab, client, "aspen", "fern")
    assert client.nth("refused")["reason"] == "history_lost"
    lab.until(lambda: client.closed)
