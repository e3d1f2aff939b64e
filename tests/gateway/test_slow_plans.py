"""Requests that take long to plan do not keep a site from its other clients."""

import pytest

from swapchain.gateway import server


def planned_before_a_pong(lab, monkeypatch, connections):
    """Of 16 submits, each of which seems to take a second."""
    busy, other = [lab.connect("aspen") for _ in range(connections)], lab.connect("aspen", app="other")
    answered, submit = [], server.RequestHandler._submit

    def slow_submit(*arguments):
        other.read()
        answered.append(bool(other.all("pong")))
        submit(*arguments)

    monkeypatch.setattr(server.RequestHandler, "_submit", slow_submit)
    monkeypatch.setattr(server, "thread_time", lambda: len(answered), raising=False)
    lab.wait(100)
    for key in range(16):
        busy[key % connections].send("submit", peer="beech", key=str(key), kind="measure")
    other.send("ping")
    lab.until(lambda: len(answered) == 16 and other.all("pong"))
    return answered.count(False)


def test_another_client_waits_for_only_one_of_a_connections_slow_plans(lab, monkeypatch):
    assert planned_before_a_pong(lab, monkeypatch, 1) <= 1


@pytest.mark.xfail(reason="every connection has its turn first", strict=True, raises=AssertionError)
def test_and_for_only_one_if_many_connections_have_such_plans(lab, monkeypatch):
    assert planned_before_a_pong(lab, monkeypatch, 16) <= 1
