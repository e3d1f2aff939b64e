"""A cancel's answer is durable."""

import numpy as np
import pytest
from rigs.audit.forging import Run
from rigs.faults.exploring import assert_found
from rigs.gateway.histories import fault, resume
from rigs.planted import bug

from swapchain.audit.check import audit
from swapchain.formats.records import CANCEL
from swapchain.gateway.requests import RequestHandler
from swapchain.protocol.ledger.verdicts import Sequencer

PEER = {"aspen": "fern", "fern": "aspen"}
LONG = {"key": "k", "kind": "measure", "pairs": 100_000}
AT = 400  # ms


def cancel(lab, site, at_ms):
    """Of a long request from aspen. Returns both sites' clients, and the cancel's `ref`."""
    clients = {name: lab.connect(name) for name in PEER}
    clients["aspen"].call("submit", peer="fern", **LONG)
    lab.wait(at_ms - lab.now_ms)
    return clients, clients[site].send("cancel", peer=PEER[site], key="k", incoming=site == "fern")


@pytest.mark.parametrize(("do", "more"), [("kill", ""), ("wipe", ""), ("rollback", ", to_ms=150")])
@pytest.mark.parametrize("victim", PEER)
@pytest.mark.parametrize("site", PEER)
def test_an_answered_cancel_survives_a_crash_or_a_lost_disk(make_lab, site, victim, do, more):
    rehearsal = make_lab()
    clients, ref = cancel(rehearsal, site, AT)
    rehearsal.until(lambda: clients[site].answer(ref))

    lab = make_lab(f"fault=[{fault(do, victim, at_ms=rehearsal.now_ms + 0.1, more=more)}]")
    clients, ref = cancel(lab, site, AT)
    assert lab.until(lambda: clients[site].answer(ref))["type"] == "status"
    clients[victim] = resume(lab, clients[victim], victim, PEER[victim])
    lab.until(lambda: all(client.all("ended") for client in clients.values()), 2000)
    assert {client.nth("ended")["reason"] for client in clients.values()} == {"cancelled"}
    again = clients[victim].call("cancel", peer=PEER[victim], key="k", incoming=victim == "fern")
    assert again["reason"] == "cancelled"
    lab.finish()


@pytest.mark.parametrize("site", PEER)
def test_a_cancel_waits_under_a_partition(make_lab, site):
    lab = make_lab(f"fault=[{{at_ms={AT - 10}, do='partition', nodes=['aspen'], for_ms=1000}}]")
    clients, ref = cancel(lab, site, AT)
    assert clients[site].call("ask", peer=PEER[site], key="k", incoming=site == "fern")["outcome"] == "open"
    assert lab.until(lambda: clients[site].answer(ref))["type"] == "status"
    assert lab.now_ms > AT + 990
    assert {client.nth("ended")["reason"] for client in clients.values()} == {"cancelled"}
    lab.finish()


def test_the_audit_finds_an_answer_that_came_before_both_disks(lab):
    clients, _ = cancel(lab, "fern", AT)
    clients["fern"].nth("ended")
    lab.finish()
    run = Run(lab.path)
    records = run.read("fern")
    records["time"][records["kind"] == CANCEL] = 1000 * AT
    run.write("fern", records[np.argsort(records["time"], kind="stable")])
    assert "was cancelled, but it was on both disks only at" in audit(run).findings["outcome"][0]


BUGS = {
    "the sequencer overlooks the follower's cancel": bug(
        "cancel", "was begun after", Sequencer.on_cancel, "if job is not None:", "if False:"
    ),
    "a cancel is answered at once": bug(
        "outcome", "was cancelled, but", RequestHandler._answer, "                return\n", ""
    ),
}


@pytest.mark.parametrize("name", BUGS)
def test_the_explorer_finds_a_cancel_that_does_not_last(name, tmp_path):
    assert_found(BUGS[name], tmp_path, BUGS[name].text, [BUGS[name].heading])


def test_a_cancel_does_not_overtake_its_submit_that_has_waited_for_the_ledger(make_lab):
    """The site reads the cancel before the ledger is reconciled, and comes to it afterwards."""
    lab = make_lab("fault=[{at_ms=100, do='kill', nodes=['aspen'], for_ms=10}]")
    lab.wait(110.5)
    client = lab.connect("aspen")
    client.send("submit", peer="fern", **LONG)
    assert "fern" in client.call("ping")["waiting"]
    ref = client.send("cancel", peer="fern", key="k")
    for gateway in lab.gateways.values():
        gateway.receive_all("default")
    lab.run_until(1000 * AT)
    assert lab.until(lambda: client.answer(ref))["type"] == "status"
    assert client.nth("ended")["reason"] == "cancelled"
