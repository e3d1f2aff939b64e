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


def lose_files(lab, clients, victims):
    """As with their machines, after which only the copies of their disks are left."""
    lab.until(lambda: all(clients[site].closed for site in victims))
    for notes in lab.path.glob("traces/*.shown"):
        notes.unlink()


@pytest.mark.parametrize(("scheduler", "victims"), [("greedy", ["aspen"]), ("calendar", [*PEER])])
@pytest.mark.parametrize("site", PEER)
def test_and_if_the_crashed_ends_lose_their_machines(make_lab, site, scheduler, victims):
    opened = start(make_lab, scheduler, "leased")[1][site].nth("opened")["at_ms"]
    faults = fault("partition", PEER[site], at_ms=opened - 3), fault("kill", *victims, at_ms=opened + 0.3)
    lose_files(*(run := start(make_lab, scheduler, "leased", *faults)), victims)
    assert_one_verdict_each(*run, victims)


@pytest.mark.parametrize("loss", [0, 0.1])
def test_however_many_pairs_only_the_follower_has_noted(make_lab, loss):
    lab = make_lab(f"channel.loss={loss}", "protocol.link_repair=false")
    client = lab.connect("fern")
    request = int(client.call("submit", peer="aspen", key="k", pairs=100_000)["request"])
    noted = range(1, 1201)
    lab.runtime(lab.network.names.index("fern")).node.peer_states[0].shown += [(n, request, 0) for n in noted]
    lab._kill(0)
    lab._boot_all([0], lab.now + 1)
    client.nth("void", len(noted))
    lab.wait(200)
    assert Counter(int(each["pair"]) for each in client.all("void")) >= Counter(noted)


def test_a_restarted_site_keeps_no_note_of_a_pair_that_has_its_verdict(make_lab):
    """Or a long request would gather more of them with each restart."""
    lab = make_lab(f"fault=[{fault('kill', 'aspen', at_ms=2000)}]")
    client = lab.connect("aspen")
    client.send("submit", peer="fern", key="k", pairs=100_000)
    lab.until(lambda: client.closed)
    client = resume(lab, client, "aspen", "fern")
    judged = {int(line["pair"]) for line in client.all("delivered")}
    client.nth("opened", len(client.all("opened")) + 1)
    noted = {chain for _, chain, _, _ in lab.gateways[0].notes.stored.shown}
    assert noted and judged and not noted & judged


@pytest.mark.xfail(reason="its notes were only on the lost machines", strict=True, raises=AssertionError)
def test_a_pair_that_opens_on_full_disks_gets_its_verdict_though_their_machines_are_lost(make_lab):
    lab, clients = start(make_lab, "greedy", "leased", fault("kill", *PEER, at_ms=150))
    clients["aspen"].nth("accepted")
    disks = [lab.runtime(node)._write.disk for node in lab.gateways]
    for disk in disks:
        disk.full = True
    lose_files(lab, clients, PEER)
    for disk in disks:
        disk.full = False
    assert_one_verdict_each(lab, clients, PEER)
