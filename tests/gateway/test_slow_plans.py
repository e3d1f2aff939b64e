"""Requests that take long to plan do not keep a site from its other clients."""

from rigs.gateway.crowds import member

from swapchain.cluster.clock import hold_budgets
from swapchain.gateway import commands, server, shares


def planned_before_a_pong(lab, monkeypatch, connections):
    """Of 16 submits, each of which seems to take a second."""
    busy, other = [lab.connect("aspen") for _ in range(connections)], lab.connect("aspen", app="other")
    answered, submit = [], server.RequestHandler._submit

    def slow_submit(*arguments):
        other.read()
        answered.append(bool(other.all("pong")))
        submit(*arguments)

    monkeypatch.setattr(server.RequestHandler, "_submit", slow_submit)
    for module in commands, shares:
        monkeypatch.setattr(module, "thread_time", lambda: len(answered))
    lab.wait(100)
    for key in range(16):
        busy[key % connections].send("submit", peer="beech", key=str(key), kind="measure")
    other.send("ping")
    lab.until(lambda: len(answered) == 16 and other.all("pong"))
    return answered.count(False)


def test_another_client_waits_for_only_one_of_a_connections_slow_plans(lab, monkeypatch):
    assert planned_before_a_pong(lab, monkeypatch, 1) <= 1


def test_and_for_only_one_if_many_connections_have_such_plans(lab, monkeypatch):
    assert planned_before_a_pong(lab, monkeypatch, 16) <= 1


def slow_to_plan(monkeypatch, owner):
    """Each of its submits seems to take a second. Returns the applications whose submits have been planned."""
    planned, submit = [], server.RequestHandler._submit

    def slow_submit(handler, now, peer, key, *rest):
        submit(handler, now, peer, key, *rest)
        planned.append(key.partition("/")[0])

    monkeypatch.setattr(server.RequestHandler, "_submit", slow_submit)
    for module in commands, shares:
        monkeypatch.setattr(module, "thread_time", lambda: sum(app.startswith(owner) for app in planned))
    return planned


def test_anothers_submit_goes_before_those_of_one_whose_plans_are_slow(lab, monkeypatch):
    planned = slow_to_plan(monkeypatch, "busy")
    clients = [lab.connect("aspen", app=app) for app in ["busy"] * 8 + ["other"]]
    lab.wait(100)
    for key, client in enumerate(clients):
        client.send("submit", peer="beech", key=str(key), kind="measure")
    lab.until(lambda: len(planned) == 9)
    assert planned.index("other") <= 1


def test_a_team_that_has_used_up_its_time_for_plans_is_refused_new_requests_alone(lab, monkeypatch):
    slow_to_plan(monkeypatch, "red:")
    monkeypatch.setattr(hold_budgets, "monotonic", lambda: wall)
    wall, lab.gateways[0].slow_plans.budgets = 1.0, hold_budgets.HoldBudgets()

    def submit(app, key):
        return member(lab, app, connections=64).call("submit", peer="beech", key=key, kind="measure")

    assert [submit(f"red:{n}", "k").get("reason") or "" for n in range(7)] == [""] * 5 + [
        "too_many_requests"
    ] * 2
    assert submit("red:0", "k")["type"] == submit("blue:0", "k")["type"] == "status"
    wall += 60
    assert submit("red:6", "k")["type"] == "status"
