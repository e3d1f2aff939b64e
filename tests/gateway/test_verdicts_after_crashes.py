"""Each pair that a client has seen open gets one verdict from the ledger, whichever ends crash and whenever."""

from collections import Counter

import pytest
from rigs.gateway.histories import fault, history, resume
from rigs.gateway.lab import VERDICTS

PEER = {"aspen": "fern", "fern": "aspen"}


def start(make_lab, scheduler, commit, *faults):
    lab = make_lab(
        f"protocol.scheduler={scheduler}", f"protocol.commit={commit}", f"fault=[{', '.join(faults)}]"
    )
    clients = {site: lab.connect(site) for site in PEER}
    clients["aspen"].send("submit", peer="fern", key="k", pairs=20)
    return lab, clients


def assert_one_verdict_each(lab, clients, victims):
    for site in victims:
        clients[site] = resume(lab, clients[site], site, PEER[site])
    for client in clients.values():
        client.nth("ended")
    lab.finish()
    assert history(clients["aspen"]) == history(clients["fern"])
    *verdicts, last = clients["aspen"].all(*VERDICTS)
    named = Counter(line["pair"] for line in verdicts)
    assert last["outcome"] == "delivered" and set(named.values()) == {1}
    assert {line["pair"] for client in clients.values() for line in client.all("opened")} <= named.keys()


@pytest.mark.parametrize("after_ms", [0.6, 3, 8, 15, 25])
@pytest.mark.parametrize("site", PEER)
@pytest.mark.parametrize("scheduler", ["greedy", "calendar"])
@pytest.mark.parametrize(("do", "commit"), [("kill", "confirmed"), ("kill", "leased"), ("wipe", "leased")])
def test_both_ends_crash_after_an_opening(make_lab, do, commit, scheduler, site, after_ms):
    at_ms = start(make_lab, scheduler, commit)[1][site].nth("opened")["at_ms"] + after_ms
    faults = fault(do, site, at_ms=at_ms), fault("kill", PEER[site], at_ms=at_ms)
    assert_one_verdict_each(*start(make_lab, scheduler, commit, *faults), PEER)


@pytest.mark.parametrize(
    ("scheduler", "victims"), [("greedy", ["aspen"]), ("greedy", [*PEER]), ("calendar", [*PEER])]
)
@pytest.mark.parametrize("site", PEER)
def test_and_while_the_other_end_is_cut_off(make_lab, site, scheduler, victims):
    opened = start(make_lab, scheduler, "leased")[1][site].nth("opened")["at_ms"]
    faults = fault("partition", PEER[site], at_ms=opened - 3), fault("kill", *victims, at_ms=opened + 0.6)
    assert_one_verdict_each(*start(make_lab, scheduler, "leased", *faults), victims)
