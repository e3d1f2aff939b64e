"""What a connection is told of the past, and which cursors it may resume from."""

import pytest
from rigs.gateway.histories import history
from rigs.gateway.lab import VERDICTS

from swapchain.client_protocol import messages


def test_a_cursor_that_the_other_site_has_just_given_out_is_good(lab):
    follower = lab.connect("fern")
    follower.call("submit", peer="aspen", key="k", kind="measure", pairs=40)
    follower.nth("delivered")
    cursor = follower.all(*VERDICTS)[-1]["cursor"]
    assert not lab.connect("aspen").all(*VERDICTS)  # the sequencer has yet to hear that the follower has it
    resumed = lab.connect("aspen", after={"fern": cursor})
    too_far = lab.connect("aspen", after={"fern": 1000})
    assert too_far.nth("refused")["reason"] == "history_lost"
    assert resumed.call("ask", peer="fern", key="k", incoming=True)["cursor"] >= cursor
    resumed.nth("ended")
    assert [each["cursor"] for each in resumed.all(*VERDICTS)] == [
        each["cursor"] for each in follower.all(*VERDICTS) if each["cursor"] > cursor
    ]


@pytest.mark.parametrize("named", [True, False])
def test_a_cursor_is_refused_once_another_history_has_grown_as_long(make_lab, named):
    lab = make_lab("fault=[{at_ms=300, do='wipe', nodes=['aspen', 'fern'], for_ms=100}]")
    before = lab.connect("aspen")
    before.call("submit", peer="fern", key="k", kind="measure", pairs=3)
    old = before.nth("delivered", 2)
    lab.wait(401)
    since = lab.connect("aspen")
    since.call("submit", peer="fern", key="k", kind="measure", pairs=5)
    new = since.nth("delivered", 2)
    since.nth("ended")
    stale, good = (
        lab.connect("aspen", after={"fern": each["cursor"]}, last={"fern": each["pair"]} if named else {})
        for each in (old, new)
    )
    assert not stale.all(*VERDICTS) and stale.nth("refused")["reason"] == "history_lost"
    assert good.nth("ended") == since.nth("ended")


@pytest.mark.parametrize("loss", ["do='wipe'", "do='rollback', to_ms=150"])
@pytest.mark.parametrize("forgetful", [None, "aspen", "fern"])
def test_no_number_is_given_again_after_both_disks_are_lost(make_lab, loss, forgetful):
    """Twice over, if either site remembers. The last restart loses nothing, and builds an index anew."""
    losses = [f"{{at_ms={at}, {loss}, nodes=['aspen', 'fern'], for_ms=100}}" for at in (400, 800)]
    lab = make_lab(
        f"fault=[{', '.join(losses)}, {{at_ms=1200, do='kill', nodes=['aspen', 'fern'], for_ms=100}}]"
    )
    told = []
    for key, pairs in enumerate([40, 5, 5, 1]):
        lab.wait(max(400 * key + 160 - lab.now_ms, 0))
        clients = lab.connect("aspen"), lab.connect("fern")
        request = clients[0].call("submit", peer="fern", key=str(key), kind="measure", pairs=pairs)["request"]
        lab.until(lambda: all(any(e["request"] == request for e in each.all("ended")) for each in clients))  # noqa: B023
        assert history(clients[0]) == history(clients[1])
        told += [each for each in clients[0].all("delivered") if each["request"] == request]
        lab.wait(400 * key + 450 - lab.now_ms)
        for site in lab.network.endpoints:
            if lab.network.names[site] == forgetful:
                lab.folder.trace(site).with_suffix(".numbers").unlink(missing_ok=True)
            lab.folder.trace(site).with_suffix(".history").unlink(missing_ok=True)
    for number in "position", "cursor":
        numbers = [each[number] for each in told]
        assert numbers == sorted(set(numbers))
    assert told[-1]["position"] == told[-2]["position"] + 1


def test_nor_if_both_then_go_back_to_a_longer_ledger_from_before_the_loss(make_lab):
    losses = "at_ms=400, do='wipe'", "at_ms=800, do='rollback', to_ms=200"
    faults = ", ".join(f"{{{loss}, nodes=['aspen', 'fern'], for_ms=100}}" for loss in losses)
    lab, positions = make_lab(f"fault=[{faults}]"), []
    for at, pairs in (0, 10), (210, 10), (550, 1), (950, 3):
        lab.wait(max(at - lab.now_ms, 0))
        client = lab.connect("aspen")
        request = client.call("submit", peer="fern", key=str(at), kind="measure", pairs=pairs)["request"]
        lab.until(lambda: any(each["request"] == request for each in client.all("ended")))  # noqa: B023
        positions += [each["position"] for each in client.all("delivered") if each["request"] == request]
    assert len(positions) == 24 and positions == sorted(set(positions))


def test_unfinished_requests_are_introduced_at_the_clients_pace(lab, monkeypatch):
    here = lab.connect("aspen")
    for number in range(1000):
        here.send("submit", peer="fern", key=str(number), kind="measure", deadline_ms=86_400_000)
        lab.exchange()
    here.nth("accepted", 1000)
    unfinished = 1000 - len(here.all("ended"))
    monkeypatch.setattr("swapchain.gateway.connection.MOST_UNREAD", 50_000)
    assert unfinished > 900
    there = lab.connect("fern")
    there.nth("accepted", 1000), there.call("ask", peer="aspen", key="999", incoming=True)
    assert not there.closed


def test_a_late_client_catches_up_with_every_peer_however_few_turns_it_gets(lab):
    busy = lab.connect("beech")
    busy.call("submit", peer="aspen", key="long", kind="measure", pairs=10**6, deadline_ms=86_400_000)
    busy.nth("delivered", 600)
    busy.close()
    lab.connect("fern").call("submit", peer="aspen", key="short", kind="measure")
    lab.wait(300)
    late, gateway = lab.connect("aspen", hello=False), lab.gateways[lab.network.names.index("aspen")]
    late.send("hello", token=late.address.token)
    for _ in range(3):  # to accept, to read and to greet. Then it has no turn at all
        gateway.serve(lab.now)
    for _ in range(1000):
        lab.run_until(lab.now + 5000)
        late.read()
        if late.all("ended") and len(late.heard) > 1100:
            break
    cursors = [each["cursor"] for each in late.all(*VERDICTS) if each["peer"] == "beech"]
    assert late.all("ended") and len(cursors) > 1000 and cursors == list(range(1, len(cursors) + 1))


def test_a_request_that_waits_for_its_ledger_keeps_its_deadline(make_lab):
    kill = "{at_ms=100, do='kill', nodes=['aspen'], for_ms=10}"
    lab = make_lab(f"fault=[{kill}, {{at_ms=50, do='partition', nodes=['fern'], for_ms=2000}}]")
    lab.wait(150)
    client = lab.connect("aspen")
    answer = client.call("submit", peer="fern", key="k", kind="measure", deadline_ms=300)
    assert lab.now_ms > 2000
    assert answer["type"] == "refused" or client.nth("ended")["outcome"] == "expired"
    assert not client.all("delivered")
    lab.finish()


def test_past_the_limit_of_commands_that_wait_each_is_still_answered_once(make_lab):
    kill = "{at_ms=100, do='kill', nodes=['aspen'], for_ms=10}"
    lab = make_lab(f"fault=[{kill}, {{at_ms=50, do='partition', nodes=['fern'], for_ms=200}}]")
    lab.wait(150)
    client, most = lab.connect("aspen"), messages.MOST_WAITING
    for _ in range(most + 10):
        client.send("ask", peer="fern", key="k")
        lab.exchange()
    client.nth("refused", most + 10)
    refusals = client.all("refused")
    assert [each["reason"] for each in refusals] == ["too_many_requests"] * 10 + ["unknown_request"] * most
    assert len({each["ref"] for each in refusals}) == most + 10


def test_an_accepted_key_is_not_refused_while_its_ledger_is_being_agreed(make_lab, monkeypatch):
    monkeypatch.setattr("swapchain.gateway.requests.MOST_WAITING", 2)
    monkeypatch.setattr("swapchain.gateway.requests.MOST_HELD", 4)
    kill = "{at_ms=100, do='kill', nodes=['aspen'], for_ms=10}"
    lab = make_lab(f"fault=[{kill}, {{at_ms=90, do='partition', nodes=['fern'], for_ms=200}}]")
    terms = {"peer": "fern", "key": "k", "kind": "measure"}
    request = lab.connect("aspen").call("submit", **terms)["request"]
    lab.wait(150 - lab.now_ms)
    client, flood = lab.connect("aspen"), lab.connect("aspen")
    for _ in range(2):
        client.send("ask", peer="fern", key="other")
    for _ in range(5):
        flood.send("submit", **terms)
    assert client.call("submit", **terms).get("request") == request
    assert flood.closed and not flood.all("refused")
