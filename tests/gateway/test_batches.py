"""Many commands or events in a line, only the events that are asked for, and a list of gates as one command."""

import json

import pytest

SUBMIT = {"type": "submit", "peer": "beech", "kind": "measure"}


def test_an_array_stands_for_its_commands_and_each_has_its_own_answer(lab):
    client = lab.connect("aspen")
    commands = [
        SUBMIT | {"key": "x", "ref": 11},
        {"type": "dance", "ref": 12},
        [],
        SUBMIT | {"key": "y", "ref": 13},
    ]
    client.sock.sendall(b" " + json.dumps(commands).encode() + b"\n[]\n")
    first, second = (lab.until(lambda ref=ref: client.answer(ref)) for ref in (11, 13))
    assert (first["key"], second["key"]) == ("x", "y") and int(first["request"]) < int(second["request"])
    assert [(each["reason"], each["ref"]) for each in client.all("refused")] == [
        ("bad_command", 12),
        ("bad_command", None),
    ]


def test_a_final_refusal_does_not_depend_on_the_place_in_an_array(lab):
    client, too_short, enough = lab.connect("aspen"), 0.001, 1000
    while enough - too_short > 0.01:
        middle = (too_short + enough) / 2
        answer = client.call(**SUBMIT, key=str(middle), deadline_ms=middle)
        too_short, enough = (middle, enough) if answer.get("reason") == "too_far" else (too_short, middle)
    commands = [SUBMIT | {"key": str(n), "deadline_ms": too_short, "ref": -n} for n in range(1, 100)]
    client.sock.sendall(json.dumps(commands).encode() + b"\n")
    assert {lab.until(lambda n=n: client.answer(-n))["reason"] for n in range(1, 100)} == {"too_far"}


def test_a_client_that_asks_for_batches_hears_the_same_in_fewer_lines(lab):
    plain = lab.connect("aspen")
    plain.send(**SUBMIT, key="k", pairs=300)
    plain.nth("ended")
    batched = lab.connect("aspen", batches=True)
    lab.wait(1)
    welcome, *lines = batched.heard
    assert welcome["type"] == "welcome" and len(lines) < 10
    assert [each for line in lines for each in line] == plain.all("accepted", "delivered", "ended")


@pytest.mark.parametrize("wanted", [[], ["ended"], ["opened", "delivered"], ["accepted", "void"]])
def test_a_connection_hears_only_the_events_that_it_has_asked_for(lab, wanted):
    whole, live = lab.connect("beech"), lab.connect("beech", events=wanted)
    asking = lab.connect("aspen", events=wanted)
    assert asking.call("submit", peer="beech", key="k", pairs=3)["type"] == "status"
    whole.nth("ended")
    late = lab.connect("beech", events=wanted)
    lab.wait(1)
    assert live.heard[1:] == whole.all(*wanted)
    assert late.heard[1:] == whole.all(*{*wanted} - {"opened"})


def test_an_unknown_event_is_refused_by_name(lab):
    assert "closed" in lab.connect("aspen", events=["closed"]).heard[0]["message"]


def gates_on(a, b):
    return [
        {"gate": "h", "qubits": [a]},
        {"gate": "cnot", "qubits": [a, b]},
        {"gate": "rz", "qubits": [b], "angle": 0.3},
    ] * 5


def test_a_list_of_gates_does_what_its_gates_do_one_by_one_with_their_noise(make_lab):
    def state(at_once):
        client = make_lab("hardware.swap_error=0.5").connect("aspen")
        a, b = (client.call("qubit")["qubit"] for _ in "ab")
        if at_once:
            assert client.call("gates", gates=gates_on(a, b))["type"] == "done"
        else:
            for gate in gates_on(a, b):
                client.call("apply", **gate)
        return client.call("peek", qubit=a, whole=True)["amplitudes"]

    assert state(True) == state(False)


@pytest.mark.parametrize("wrong", [{"gate": "rx"}, {"gate": "cz"}, {"gate": "x", "qubits": ["9.9.9"]}])
def test_a_list_with_a_wrong_gate_applies_none(lab, wrong):
    client = lab.connect("aspen")
    qubit = client.call("qubit")["qubit"]
    gates = [{"gate": "x", "qubits": [qubit]}, {"qubits": [qubit]} | wrong]
    assert client.call("gates", gates=gates)["type"] == "refused"
    assert client.call("peek", qubit=qubit)["bloch"] == [0, 0, 1]


@pytest.mark.parametrize("large", [{"type": "gates", "gates": []}, {"type": "history", "peer": "beech"}])
def test_a_flood_of_large_commands_gets_one_in_each_turn(lab, large):
    flooding, gateway = lab.connect("aspen"), lab.gateways[0]
    flooding.sock.sendall(json.dumps([{"type": "qubit"}] + [large] * 100).encode() + b"\n")
    gateway.receive()
    gateway.carry_out(lab.now)
    flooding.read()
    assert len(flooding.all("done", "page")) == 1
    lab.exchange()
    assert len(flooding.all("done", "page")) == 100
