import pytest

from swapchain.client_protocol import messages
from swapchain.formats.records import OUTSIDE
from swapchain.planning.need import Need
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.load import load_scenario


def test_both_sites_hear_one_history_and_the_auditor_agrees(lab):
    here, there = lab.connect("aspen"), lab.connect("fern")
    status = here.call("submit", peer="fern", key="k", kind="measure", pairs=20)
    ends = here.nth("ended"), there.nth("ended")

    assert [(end["outcome"], end["delivered"]) for end in ends] == [("delivered", 20)] * 2
    accepted = there.nth("accepted")
    assert (accepted["request"], accepted["key"], accepted["incoming"]) == (status["request"], "k", True)
    histories = [[(e["pair"], e["position"], e["cursor"]) for e in c.all("delivered")] for c in (here, there)]
    assert histories[0] == histories[1]
    tables = lab.finish()
    ours = tables.pairs[tables.pairs["request"] == int(status["request"])]
    assert {(str(p["chain"]), p["position"]) for p in ours} == {history[:2] for history in histories[0]}
    assert (tables.requests["client"] == OUTSIDE).sum() == 1


def test_a_key_sent_again_gives_its_first_request(lab):
    client = lab.connect("aspen")
    refs = [client.send("submit", peer="beech", key="k", pairs=2, deadline_ms=1234.5678) for _ in range(2)]
    client.nth("ended")
    late = client.call("submit", peer="beech", key="k", pairs=2, deadline_ms=1234.5678)

    assert {client.answer(ref)["request"] for ref in refs} == {late["request"]}
    assert (late["outcome"], late["delivered"]) == ("delivered", 2)
    assert len(client.all("accepted")) == len(client.all("ended")) == 1
    assert (lab.finish().requests["client"] == OUTSIDE).sum() == 1


@pytest.mark.parametrize(
    "change",
    [{"pairs": 2}, {"kind": "measure"}, {"deadline_ms": 999}, {"hold_ms": 3}, {"min_fidelity": 0.6}],
    ids=lambda change: next(iter(change)),
)
def test_a_key_with_other_terms_is_refused(lab, change):
    client = lab.connect("aspen")
    client.call("submit", peer="beech", key="k")
    answer = client.call("submit", peer="beech", key="k", **change)
    assert answer["reason"] == "key_conflict"
    assert next(iter(change)) in answer["message"]


def test_pairs_that_are_not_entangled_are_given_only_to_a_client_that_asks_for_any(make_lab):
    client = make_lab("hardware.link_fidelity=0.9", "protocol.purify=never", scenario="skew12").connect(
        "west"
    )
    terms = {"peer": "east", "key": "k", "kind": "measure"}
    refusal = client.call("submit", **terms)
    assert (refusal["reason"], refusal["ruled_out"]) == ("low_fidelity", True)
    first = client.call("submit", **terms, min_fidelity=0)
    assert client.nth("delivered")["fidelity"] < refusal["fidelity_bound"] < 0.5
    assert client.call("submit", **terms)["request"] == first["request"]


def test_the_default_hold_is_shortened_rather_than_purify(make_lab):
    settings = ("hardware.fade_ms=2000", "hardware.coherence_ms=20000", "hardware.link_fidelity=0.95")
    client = make_lab(*settings, scenario="skew12").connect("west")
    planner = Planner(Network(load_scenario("skew12", settings)))
    ends = [planner.network.names.index(site) for site in ("west", "east")]
    least = planner.offer(*ends, Need(False, 5000, True, 1)).nearest.fidelity + 1e-5
    assert planner.offer(*ends, Need(False, 5000, False, least)).purifies()
    assert client.call("submit", peer="east", key="k", min_fidelity=least)["hold_ms"] == 2


def test_the_scenario_sets_the_fidelity_of_a_request_that_names_none(make_lab):
    client = make_lab("load.min_fidelity=0.7").connect("aspen")
    assert client.call("submit", peer="beech", key="k")["min_fidelity"] == 0.7


def test_a_key_is_scoped_to_its_application_site_and_peer(lab):
    asked = [
        ("aspen", "a", "beech"),
        ("aspen", "b", "beech"),
        ("aspen", "a", "fern"),
        ("beech", "a", "aspen"),
    ]
    answers = [lab.connect(site, app=app).call("submit", peer=peer, key="#0") for site, app, peer in asked]
    assert len({answer["request"] for answer in answers}) == len(asked)
    lab.finish()


def test_applications_do_not_hear_each_other_or_the_built_in_load(make_lab):
    lab = make_lab("duration_ms=300")
    mine, other = lab.connect("aspen", app="mine"), lab.connect("beech", app="other")
    mine.call("submit", peer="beech", key="k")
    mine.nth("ended")
    lab.wait(100)
    assert [m["type"] for m in mine.heard if "ref" not in m] == ["accepted", "opened", "delivered", "ended"]
    assert [m["type"] for m in other.heard] == ["welcome"]
    assert other.call("ask", peer="aspen", key="k", incoming=True)["reason"] == "unknown_request"


@pytest.mark.parametrize("submitter, peer", [("aspen", "fern"), ("fern", "aspen")])
@pytest.mark.parametrize("from_afar", [False, True])
def test_either_site_can_cancel(lab, submitter, peer, from_afar):
    here, there = lab.connect(submitter), lab.connect(peer)
    here.call("submit", peer=peer, key="k", pairs=100_000)
    there.nth("delivered", 3)
    if from_afar:
        there.call("cancel", peer=submitter, key="k", incoming=True)
    else:
        here.call("cancel", peer=peer, key="k")
    ends = {(e["outcome"], e["reason"], e["delivered"]) for e in (here.nth("ended"), there.nth("ended"))}
    assert ends == {("failed", "cancelled", len(here.all("delivered")))}
    assert here.call("ask", peer=peer, key="k")["reason"] == "cancelled"
    lab.finish()


@pytest.mark.parametrize("canceller", ["aspen", "fern"])
@pytest.mark.parametrize("submitter", ["aspen", "fern"])
def test_cancelling_many_pairs_under_way_leaves_both_ends_with_the_same_pairs(lab, submitter, canceller):
    sites = {name: lab.connect(name) for name in ("aspen", "fern")}
    other = {"aspen": "fern", "fern": "aspen"}
    for number in range(1, 9):
        had = len(sites["aspen"].all("opened"))
        sites[submitter].call("submit", peer=other[submitter], key=f"k{number}", pairs=400)
        sites["aspen"].nth("opened", had + 1)
        lab.wait(7 * number)
        sites[canceller].call(
            "cancel", peer=other[canceller], key=f"k{number}", incoming=canceller != submitter
        )
        assert [site.nth("ended", number)["reason"] for site in sites.values()] == ["cancelled"] * 2
        # By the request's end, each pair that either site was offered has been delivered at both.
        seen = [
            {e["pair"] for e in site.all(kind)} for site in sites.values() for kind in ("opened", "delivered")
        ]
        assert all(pairs == seen[0] for pairs in seen)
    lab.wait(200)
    assert all(
        {e["pair"] for e in site.all("opened")} == seen[0] and not site.all("void") for site in sites.values()
    )
    assert lab.finish().summary.pairs_one_sided == 0


def test_a_request_expires_with_the_pairs_that_it_got(lab):
    client = lab.connect("aspen")
    client.call("submit", peer="beech", key="k", pairs=100_000, deadline_ms=200)
    end = client.nth("ended")
    assert end["outcome"] == "expired"
    assert end["delivered"] == len(client.all("delivered")) > 0
    lab.finish()


def test_insisting_on_what_cannot_be_had_is_refused_for_good(make_lab):
    lab = make_lab("hardware.link_fidelity=0.99", scenario="skew12")
    client = lab.connect("west")
    for terms, reason in (
        ({"confirmed": True}, "too_far"),
        ({"confirmed": False, "min_fidelity": 0.95}, "low_fidelity"),
    ):
        answer = client.call("submit", peer="east", key="k", **terms)
        assert (answer["type"], answer["reason"], answer["retry_ms"]) == ("refused", reason, None)
    assert (answer["ruled_out"], answer["fidelity_bound"] > 0.95) == (False, True)
    client.call(
        "submit", peer="east", key="k", confirmed=False, min_fidelity=0.7
    )  # a refused key is free again
    assert client.nth("opened")["grade"] == "leased"
    assert lab.finish().summary.reasons == {"too_far": 1, "low_fidelity": 1}


def test_a_passing_refusal_says_when_to_try_again(lab):
    client = lab.connect("aspen")
    client.call("submit", peer="fern", key="large", pairs=60_000)
    answer = client.call("submit", peer="fern", key="k", pairs=40, deadline_ms=150)
    assert answer["reason"] == "overloaded"
    assert answer["retry_ms"] > 0


def test_a_priority_is_a_term_at_both_sites(make_lab):
    lab = make_lab("load.priority=3")
    client, peer = lab.connect("aspen"), lab.connect("fern")
    assert client.call("submit", peer="fern", key="k", priority=0.5)["priority"] == 0.5
    assert peer.nth("accepted")["priority"] == 0.5
    assert client.call("submit", peer="fern", key="k", priority=2)["reason"] == "key_conflict"
    assert client.call("submit", peer="fern", key="other")["priority"] == 3
    assert client.call("submit", peer="fern", key="bad", priority=0)["type"] == "refused"


def test_a_deadline_that_no_pair_can_meet_is_refused_for_good(lab):
    answer = lab.connect("aspen").call("submit", peer="fern", key="k", deadline_ms=1)
    assert (answer["reason"], answer["retry_ms"]) == ("too_far", None)
    assert "a pair takes at least" in answer["message"]


def test_one_application_cannot_fill_the_site(lab, monkeypatch):
    monkeypatch.setattr("swapchain.gateway.requests.MOST_OPEN", 4)
    greedy, modest = lab.connect("aspen", app="greedy"), lab.connect("aspen")
    for number in range(5):
        greedy.send("submit", peer="beech", key=str(number))
    assert greedy.nth("refused")["reason"] == "too_many_requests"
    assert modest.call("submit", peer="beech", key="k")["type"] == "status"
    greedy.nth("ended", 4)
    assert greedy.call("submit", peer="beech", key="4")["type"] == "status"


def test_a_burst_beyond_the_identities_on_loan_is_answered_in_full(lab):
    client = lab.connect("aspen")
    for number in range(messages.MOST_OPEN):
        client.send("submit", peer="beech", key=str(number), kind="measure")
        if number % 100 == 0:
            lab.exchange()
    client.nth("status", messages.MOST_OPEN)
    assert len({status["request"] for status in client.all("status")}) == messages.MOST_OPEN
    client.nth("ended", messages.MOST_OPEN)
    lab.finish()
