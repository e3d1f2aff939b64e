"""What a site does for the teams that a host's proxy names to it."""

import pytest
from rigs.gateway.crowds import member

from swapchain.cluster.clock.hold_budgets import HoldBudgets


def answer(client):
    return client.heard[0].get("reason", client.heard[0]["type"])


def test_a_team_uses_up_only_its_own_connections(lab, few_clients):
    red = [member(lab, f"red:{n}", connections=few_clients) for n in range(few_clients + 1)]
    own = [lab.connect("aspen") for _ in range(few_clients + 1)]
    blue = [member(lab, "blue:0") for _ in range(3)]
    for clients in (red, own, blue):
        assert [*map(answer, clients)] == ["welcome"] * (len(clients) - 1) + ["too_many_clients"]
    blue[0].close()
    lab.until(lambda: answer(member(lab, "blue:1")) == "welcome")


def test_at_the_limit_a_client_replaces_its_own_connection_and_no_other(lab):
    others = member(lab, "blue:x", client="same"), member(lab, "red:x", client="other")
    old = member(lab, "red:x", client="same")
    assert answer(member(lab, "red:x", client="third")) == "too_many_clients"
    new = member(lab, "red:x", client="same")
    lab.until(lambda: old.closed)
    assert [each.call("ping")["type"] for each in (*others, new)] == ["pong"] * 3


def test_the_hellos_of_tries_that_were_given_up_leave_the_live_connection_alone(lab):
    live = member(lab, "red:x", client="same", connections=1)
    live.call("ping")
    tries = [member(lab, "red:y", client="same", connections=1) for _ in range(3)]
    lab.exchange()
    assert [each.closed for each in (live, *tries)] == [False, True, True, False]
    tries[-1].call("ping")
    assert live.closed


def test_a_second_connection_that_stays_silent_takes_the_place_of_the_first(lab, monkeypatch):
    monkeypatch.setattr("swapchain.gateway.teams.monotonic", lambda: wall)
    wall, first = 0.0, member(lab, "red:x", client="same", connections=1)
    first.call("ping")
    second = member(lab, "red:x", client="same", connections=1)
    lab.wait(50)
    assert not first.closed
    wall = 60.0
    lab.until(lambda: first.closed, 100)
    assert second.call("ping")["type"] == "pong"


def test_a_crowd_that_calls_again_at_once_is_not_told_that_the_site_is_full(lab, few_clients):
    for client in [lab.connect("aspen") for _ in range(few_clients)]:
        client.send("qubit")
        client.close()
    again = [lab.connect("aspen", hello=False) for _ in range(few_clients)]
    for client in again:
        client.send("hello", token=client.address.token)
    for _ in range(few_clients):
        lab.gateways[0].receive()
    lab.until(lambda: all(client.heard for client in again))
    assert {*map(answer, again)} == {"welcome"}


def test_a_teams_applications_share_one_limit_on_open_requests(lab, monkeypatch):
    monkeypatch.setattr("swapchain.gateway.requests.MOST_OPEN", 2)
    answers = [
        member(lab, app, connections=8).call("submit", peer="beech", key="k", kind="measure", pairs=1000)
        for app in ("red:a", "red:b", "red:c", "blue:a")
    ]
    assert [each["reason"] for each in answers] == ["", "", "too_many_requests", ""]


@pytest.mark.parametrize("limit, value", [("mail.MOST_TEAM_MAIL", 128), ("mail_notes.MOST_MAILING", 4)])
def test_and_one_on_unread_messages(lab, monkeypatch, limit, value):
    """Each message counts for 64 bytes, at the sender until it has arrived, and then at the reader's site."""
    monkeypatch.setattr(f"swapchain.gateway.{limit}", value)

    def send(app):
        lab.wait(20)
        return member(lab, app, connections=8).call("send", peer="beech", data="")["type"]

    assert [send(f"red:{number}") for number in range(5)] == ["done"] * 4 + ["refused"]
    assert send("blue:0") == "done"
    assert member(lab, "blue:0", "beech").call("receive", peer="aspen")["type"] == "received"


def test_a_priority_is_refused_above_the_limit_and_the_default_is_lowered_to_it(lab):
    low, high = member(lab, "low:x", priority=0.5), member(lab, "high:x", priority=4)
    assert low.call("submit", peer="beech", key="k", priority=0.6)["reason"] == "priority_too_high"
    assert low.call("submit", peer="beech", key="k")["priority"] == 0.5
    assert high.call("submit", peer="beech", key="k")["priority"] == 1
    assert high.call("submit", peer="beech", key="most", priority=4)["priority"] == 4


def test_teams_with_one_application_name_share_nothing(lab):
    app, key = "a" * 15, "k" * 48
    red, far_red, blue, far_blue = (
        member(lab, f"{team * 15}:{app}", site) for team in "rb" for site in ("aspen", "beech")
    )
    red.send("submit", peer="beech", key=key, kind="qubit")
    pair = red.nth("opened")["pair"]
    assert blue.call("take", pair=pair)["reason"] == "not_yours"
    qubit = red.call("take", pair=pair)["qubit"]
    assert blue.call("peek", qubit=qubit)["reason"] == "not_yours"
    assert blue.call("cancel", peer="beech", key=key)["reason"] == "unknown_request"
    far_blue.send("receive", peer="aspen")
    red.call("send", peer="beech", data="aGk=")
    assert far_red.call("receive", peer="aspen")["data"] == "aGk="
    assert far_red.nth("ended")["outcome"] == "delivered"
    assert {each["type"] for each in blue.heard + far_blue.heard} == {"welcome", "refused"}
    lab.finish()


def test_a_team_has_one_budget_for_all_its_applications():
    budgets, team = HoldBudgets(), "t" * 15
    budgets.account(f"{team}:one").use_up()
    named = [budgets.account(app).is_named() for app in (f"{team}:two", team, "other:one")]
    assert named == [True, False, False]
    assert budgets.warnings() == [f"The team {team} has used up its budget for holding the clock."]
