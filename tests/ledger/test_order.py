"""No verdict or cancel is told or summarised before its request, though the request's acknowledgement is late."""

import pytest
from rigs.faults.rig import SURE, A, B, line, network
from rigs.gateway.histories import history, resume
from rigs.gateway.lab import Lab
from rigs.ledger.ends import carried, store

from swapchain.formats.entries import CANCELLED, EXPIRED, ID_NODES, Cancel, Delivered, Ended, Request, Void
from swapchain.protocol.ledger.replica import READY
from swapchain.protocol.ledger.update import LedgerUpdate
from swapchain.protocol.packed_entry import pack

ANSWERS = {
    "ended": lambda request: Ended(request, EXPIRED, 0),
    "void": lambda request: Void(7, request),
    "delivered": lambda request: Delivered(7, request, 0, 0, 1.0, (0, 0), (0, 0)),
    "cancel": lambda request: Cancel(request, CANCELLED),
}


@pytest.mark.parametrize(("me", "answer"), [*((B, answer) for answer in ANSWERS), (A, "cancel")])
def test_a_summary_has_the_request_of_each_verdict_and_cancel(ends, me, answer):
    state = (ends.a, ends.b)[me].endpoint.peer_state(A + B - me)
    earlier, answered, later = (Request(n * ID_NODES + me, "", 0, False, 2, 10**7, 1000) for n in (1, 2, 3))
    for request in earlier, answered, later:
        state.submit_early(0, pack(request), 0)
    entries = carried([pack(ANSWERS[answer](answered.id))])
    state.on_update(1, LedgerUpdate(0, 0, 1, READY, 0, 0, entries, None, False, False, 0, durable=1))
    store(state, 2)
    summary = state.summarise()
    assert (summary.lengths[me], summary.lengths[1 - me]) == (2, 1)
    left = [(answered.id, int(answer == "delivered"), CANCELLED * (answer == "cancel"))] * (answer != "ended")
    assert [(each.request.id, each.pairs, each.cancel) for each in summary.requests] == [
        (earlier.id, 0, 0),
        *left,
    ]


def test_requests_that_expire_during_a_one_way_cut_stay_ended_after_a_restart(tmp_path):
    faults = (
        'at_ms = 100, do = "cut", links = [["b", "r1"]], one_way = true, for_ms = 300',
        'at_ms = 900, do = "kill", nodes = ["b"], for_ms = 100',
    )
    lab = Lab(network(line(1, delay=1), *SURE, faults=faults), tmp_path / "lab")
    try:
        client = lab.connect("b")
        lab.wait(90 - lab.now_ms)
        for key in range(12):
            client.send("submit", peer="a", key=str(key), deadline_ms=100)
            lab.wait(1)
        lab.wait(320 - lab.now_ms)
        client.send("send", peer="a", data="aGk=")  # which brings a summary
        client = resume(lab, client, "b", "a")
        accepted = {event["key"] for event in client.all("accepted")}
        answers = [client.call("ask", peer="a", key=key)["outcome"] for key in accepted]
        assert "expired" in answers and "open" not in answers
        fresh = lab.connect("a"), lab.connect("b")
        lab.wait(50)
        assert history(client) == history(fresh[0]) == history(fresh[1])
        lab.finish()
    finally:
        lab.dismantle()
