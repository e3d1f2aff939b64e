"""What one client makes a site do grows with its own commands alone, and waits while its owner owes too much."""

import json
from itertools import pairwise

import pytest
from rigs.gateway.crowds import member

from swapchain.cluster.clock.hold_budgets import FOR_LOCKSTEP, HoldBudgets
from swapchain.gateway import lines, lockstep, server


@pytest.fixture
def calls(monkeypatch):
    """Has an entry for each line that is parsed, each connection that is ranked, and each that is given a turn."""
    made = []

    def count(owner, name):
        usual = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *given: made.append(name) or usual(*given))

    count(lines, "_decode")
    count(lockstep.Lockstep, "_place")
    count(server.Gateway, "_turn")
    return made


@pytest.mark.parametrize("one_application", [False, True])
def test_a_command_in_lockstep_costs_the_same_in_any_crowd(make_lab, calls, one_application):
    def work_of_each(count):
        gateway = (lab := make_lab()).gateways[0]
        apps = ["all" if one_application else str(number) for number in range(count)]
        clients = [lab.connect("aspen", app=app, lockstep=True) for app in apps]
        for client in clients:
            client.call("sleep", ms=0)
        calls.clear()
        for client in reversed(clients):
            client.send("qubit")
            client.send("wait", heard=3)
        while gateway.holders(lab.now):
            gateway.serve(lab.now)
        lab.exchange()
        assert all(client.all("qubit") for client in clients)
        return len(calls) / count

    assert work_of_each(60) < 1.5 * work_of_each(6)


def test_commands_that_wait_are_looked_through_for_uses_only_once(lab, calls):
    client, gateway = lab.connect("aspen"), lab.gateways[0]
    client.send("submit", peer="beech", key="k")
    pair = client.nth("opened")["pair"]
    client.sock.sendall(json.dumps([{"type": "take", "pair": "none"}] * 500).encode() + b"\n")
    ref = client.send("measure", pair=pair, basis="Z")
    calls.clear()
    for _ in range(10):
        gateway.receive_all("default")
        gateway.serve_uses(lab.runtime(0).clock(), "default")
    client.read()
    assert len(calls) < 600 and client.answer(ref)["type"] == "measured" and not client.all("refused")


@pytest.fixture
def slow_gates(lab, monkeypatch):
    """Only the qubit server takes time: a second for each call with a gate."""
    for clock in ("shares.monotonic", "shares.thread_time", "commands.thread_time"):
        monkeypatch.setattr(f"swapchain.gateway.{clock}", lambda: 0.0)
    usual, shares = lab.qubit_server.run, lab.gateways[0].shares

    def run(site, steps):
        result = usual(site, steps)
        result.cost_s = float(any(type(step).__name__ == "Gate" for step in steps))
        return result

    lab.qubit_server.run = run
    shares.pauses, shares.hold_budgets, shares._wall = True, HoldBudgets(), 0.0
    return lambda client: {"gates": [{"gate": "x", "qubits": [client.call("qubit")["qubit"]]}]}


def test_a_team_that_keeps_the_site_busy_waits_while_time_goes_on(slow_gates, lab):
    busy, other = [member(lab, f"busy:{n}", connections=3) for n in range(3)], lab.connect("aspen")
    circuits = {client: slow_gates(client) for client in busy}
    began = lab.now_ms
    for client in busy * 2:
        client.send("gates", **circuits[client])
    lab.exchange()
    assert other.call("qubit") and all(client.call("ping") for client in busy) and lab.now_ms == began
    assert sum(len(client.all("done")) for client in busy) == 1
    lab.until(lambda: sum(len(client.all("done")) for client in busy) == 3)
    assert [len(client.all("done")) for client in busy] == [1, 1, 1]
    assert lab.now_ms - began == pytest.approx(375, abs=5)


def test_it_can_use_its_pairs_meanwhile(slow_gates, lab):
    client = member(lab, "busy:a")
    circuit = slow_gates(client)
    client.call("submit", peer="beech", key="k")
    _, waits = client.send("gates", **circuit), client.send("gates", **circuit)
    assert client.call("measure", pair=client.nth("opened")["pair"], basis="Z")["type"] == "measured"
    assert not client.answer(waits)


@pytest.mark.parametrize(("app", "pays"), [("busy:a", True), ("own", False)])
def test_in_lockstep_a_teams_circuits_count_as_holding_the_clock(slow_gates, lab, app, pays):
    client = lab.connect("aspen", app=app, lockstep=True)
    circuit, began = slow_gates(client), lab.now_ms
    for _ in range(8):
        client.call("gates", **circuit)
    assert lab.now_ms == began
    assert (lab.gateways[0].shares.hold_budgets.account(app).debt > FOR_LOCKSTEP) == pays
    client.close()
    assert lab.connect("aspen", app=app).call("qubit") and lab.now_ms == began


def test_the_bookings_of_many_cancelled_requests_are_dropped_a_few_at_a_time(lab):
    client, terms = (
        lab.connect("aspen"),
        {"peer": "fern", "kind": "measure", "pairs": 1000, "deadline_ms": 8e7},
    )
    keys, queue, sizes = [str(number) for number in range(200)], lab.runtime(0).node.scheduler.queue, []
    for key in keys:
        client.send("submit", key=key, **terms)
    client.nth("accepted", len(keys))
    for key in keys:
        client.send("cancel", peer="fern", key=key)
    lab.until(lambda: sizes.append(queue.size) or not queue.size)
    assert sizes[0] > 10_000 and max(before - after for before, after in pairwise(sizes)) < 5000
    assert client.call("submit", peer="fern", key="next", kind="measure", deadline_ms=500)["type"] == "status"
    assert client.nth("ended", len(keys) + 1)["outcome"] == "delivered"
