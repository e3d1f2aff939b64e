"""Programs in lockstep that share a site get the same, whichever of them is quicker."""

from random import Random
from uuid import uuid4

import pytest

from swapchain.client_protocol.messages import DRAWN_KEY


def program(key, draws_its_key):
    """It yields commands, and is sent their answers."""
    yield {"type": "sleep", "ms": 50, "until": True}
    terms = {"key": uuid4().hex, "pairs": ord(key) - 119} if draws_its_key else {"key": key}
    seen = [(yield {"type": "submit", "peer": "beech", "kind": "measure", **terms})["request"]]
    yield {"type": "sleep", "ms": 150, "until": True}
    for _ in range(12):
        qubit = (yield {"type": "qubit"})["qubit"]
        seen.append((yield {"type": "measure", "qubit": qubit, "basis": "X"})["bit"])
    return seen


def serve_within_one_event(lab):
    """As a node does while programs have the turn. `exchange` would let the endpoint act after each command."""
    runtime, gateway = lab.runtime(0), lab.gateways[0]
    runtime.move_to(lab.now)
    for _ in range(20):
        if gateway.has_work():
            gateway.serve(runtime.clock())
    for client in lab.clients:
        client.read()
    if not gateway.holders(lab.now):
        runtime.node.flush(runtime.clock())
        lab._scheduler.wake(0, runtime.next_due())


def play(lab, apps, random, draws_keys=False):
    """Chance decides who attaches first, and who acts next."""
    running, results, waited = {}, {}, {}
    for key in random.sample(sorted(apps), len(apps)):
        client, steps = lab.connect("aspen", app=apps[key], lockstep=True), program(key, draws_keys)
        running[key] = client, steps, client.send(**next(steps))
    while running:
        client, steps, ref = running[key := random.choice(sorted(running))]
        if answer := client.answer(ref):
            try:
                client.send(**steps.send(answer), ref=ref + 1)
                running[key] = client, steps, ref + 1
            except StopIteration as end:
                results[key] = end.value
                running.pop(key)[0].close()
        elif waited.get(key) != len(client.heard):
            waited[key] = len(client.heard)
            client.send("wait", heard=len(client.heard), ref=0)
        serve_within_one_event(lab)
        while running and not lab.gateways[0].holders(lab.now):
            lab.wait(0.5)
    return results


@pytest.mark.parametrize("apps", ["abc", "aaa"])
def test_programs_that_act_at_one_time_repeat_from_the_seed(make_lab, apps):
    first, *others = (play(make_lab(), dict(zip("xyz", apps, strict=True)), Random(n)) for n in range(4))
    assert others == [first] * 3


def test_and_also_with_keys_that_are_drawn_as_the_python_client_draws_them(make_lab):
    first, *others = (play(make_lab(), dict.fromkeys("xyz", "a"), Random(n), True) for n in range(4))
    assert others == [first] * 3


def test_keys_of_any_form_order_programs_that_differ_in_nothing_else(make_lab):
    apps = dict.fromkeys((digit * 32 for digit in "123"), "a")
    first, *others = (play(make_lab(), apps, Random(n)) for n in range(4))
    assert others == [first] * 3


def test_but_not_keys_that_are_marked_as_drawn(make_lab):
    """Such programs go in the order in which they have attached, which is the same here."""

    def results(keys):
        return list(
            play(make_lab(), dict.fromkeys((DRAWN_KEY + key for key in keys), "a"), Random(0)).values()
        )

    assert results(["1a", "2b", "3c"]) == results(["1x", "2q", "3m"]) == results(["14", "27", "38"])


def test_one_that_waits_for_anothers_turn_pays_nothing_and_has_its_pings_answered(lab):
    first, second = (lab.connect("aspen", app=app, lockstep=True) for app in "ab")
    for client in second, first:
        client.call("sleep", ms=0)
    ref = second.send("qubit")
    assert second.call("ping") and not second.answer(ref)
    assert lab.gateways[0].debtors(lab.now) == {"a"}
    first.close()
    assert lab.until(lambda: second.answer(ref))


def test_forwarded_senders_wait_together_to_be_known_as_still_there(lab, monkeypatch):
    monkeypatch.setattr("swapchain.gateway.sockets.FROM_TUNNEL", "127.0.0.1")
    monkeypatch.setattr("swapchain.gateway.connection.monotonic", lambda: wall)
    wall, clients = 0.0, [lab.connect("aspen", lockstep=True) for _ in range(8)]
    for client in clients:
        client.call("sleep", ms=0)
    refs = {client: client.send("send", peer="beech", data=f"{n}A==") for n, client in enumerate(clients)}
    while refs:
        serve_within_one_event(lab)
        if answered := [client for client, ref in refs.items() if client.answer(ref)]:
            for client in answered:
                client.send("wait", heard=len(client.heard), ref=0)
                del refs[client]
        else:
            wall += 0.25
    assert wall <= 0.75
