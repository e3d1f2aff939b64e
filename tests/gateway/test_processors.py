"""Qubits, through the bare protocol."""

from math import exp, pi, sqrt

import pytest

from swapchain.qubits.server import QubitServer
from swapchain.qubits.steps import Abandon, Collapse, Gate, Prepare, TakeHalf


def calls(lab, client, commands):
    refs = [client.send(**command) for command in commands]
    lab.until(lambda: client.answer(refs[-1]))
    answers = {each.get("ref"): each for each in client.heard}
    return [answers[ref] for ref in refs]


def qubits(lab, client, count):
    return [each["qubit"] for each in calls(lab, client, [{"type": "qubit"}] * count)]


def opened_pair(lab, a, b, key, kind="qubit"):
    request = a.call("submit", peer="beech", key=key, kind=kind, hold_ms=15)["request"]

    def pairs(client):
        return {each["pair"] for each in client.all("opened") if each["request"] == request}

    return lab.until(lambda: pairs(a) & pairs(b)).pop()


@pytest.mark.parametrize(
    "gates, basis, bit",
    [
        ("", "Z", 0), ("x", "Z", 1), ("y", "Z", 1), ("h", "X", 0), ("h z", "X", 1), ("h y", "X", 1), ("h s", "Y", 0),
        ("h t t", "Y", 0), ("ry", "X", 0), ("rx", "Y", 1), ("h rz", "Y", 0),
    ],
)  # fmt: skip
def test_each_gate_turns_the_usual_way(lab, gates, basis, bit):
    client = lab.connect("aspen")
    for qubit in qubits(lab, client, 12):
        for gate in gates.split():
            client.call("apply", gate=gate, qubits=[qubit], angle=pi / 2 if gate[0] == "r" else None)
        bloch = [(-1) ** bit * (axis == basis) for axis in "XYZ"]
        assert client.call("peek", qubit=qubit)["bloch"] == pytest.approx(bloch)
        assert client.call("measure", qubit=qubit, basis=basis)["bit"] == bit


def test_a_cz_flips_the_phase(lab):
    client = lab.connect("aspen")
    for _ in range(12):
        a, b = qubits(lab, client, 2)
        for gate, *on in (("x", a), ("h", b), ("cz", a, b)):
            client.call("apply", gate=gate, qubits=on)
        assert client.call("measure", qubit=b, basis="X")["bit"] == 1


@pytest.mark.parametrize("basis", "XYZ")
def test_every_use_of_a_qubit_pair_fits_every_other(make_lab, basis):
    lab = make_lab("hardware.fade_ms=200")
    a, b = lab.connect("aspen"), lab.connect("beech")
    for key in range(16):
        pair = opened_pair(lab, a, b, str(key))
        taker, other = (a, b) if key & 1 else (b, a)
        bit = taker.call("measure", qubit=taker.call("take", pair=pair)["qubit"], basis=basis)["bit"]
        if key & 2:
            assert other.call("measure", pair=pair, basis=basis)["bit"] == bit ^ (basis == "Y")
        else:
            pauli = other.call("teleport", pair=pair, basis=basis, bit=key >> 3)["pauli"]
            assert bit ^ (pauli not in ("I", basis)) == key >> 3
    assert b.nth("accepted")["kind"] == "qubit"
    lab.finish()


@pytest.mark.parametrize(
    "settings, gates, basis, eigenvalue",
    [
        (["t1_ms=100", "t2_ms=40"], [], "Z", exp(-0.3)),
        (["t1_ms=100", "t2_ms=40"], ["h"], "X", exp(-0.75)),
        (["readout_error=0.1"], [], "Z", 0.8),
        (["swap_error=0.3"], ["cz"], "Z", 0.7),
    ],
)
def test_noise_is_that_of_the_sites_hardware(make_lab, settings, gates, basis, eigenvalue):
    lab, count = make_lab(*(f"hardware.{each}" for each in settings)), 600
    client = lab.connect("aspen")
    watched, others = qubits(lab, client, count), qubits(lab, client, count)
    for gate in gates:
        sets = zip(watched, others, strict=True) if gate == "cz" else zip(watched)
        calls(lab, client, [{"type": "apply", "gate": gate, "qubits": each} for each in sets])
    client.call("sleep", ms=30)
    bits = calls(lab, client, [{"type": "measure", "qubit": each, "basis": basis} for each in watched])
    mean = 1 - 2 * sum(each["bit"] for each in bits) / count
    assert mean == pytest.approx(eigenvalue, abs=4 * sqrt((1 - eigenvalue**2) / count))


def mean_xx(lab, client, names):
    """Of each of these qubits and the one that it is joined to."""
    total = 0
    for peeked in calls(lab, client, [{"type": "peek", "qubit": each, "whole": True} for each in names]):
        amplitudes = [complex(*each) for each in peeked["amplitudes"]]
        total += sum(a.conjugate() * b for a, b in zip(amplitudes, reversed(amplitudes), strict=True)).real
    return total / len(names)


def test_a_joint_state_shows_the_decay_of_all_its_qubits(make_lab):
    lab, count = make_lab("hardware.t2_ms=60"), 600
    client = lab.connect("aspen")
    firsts, seconds = qubits(lab, client, count), qubits(lab, client, count)
    for first, second in zip(firsts, seconds, strict=True):
        client.send(
            "gates", gates=[{"gate": "h", "qubits": [first]}, {"gate": "cnot", "qubits": [first, second]}]
        )
    client.call("sleep", ms=30)
    assert mean_xx(lab, client, firsts) == pytest.approx(exp(-1), abs=4 / sqrt(count))


def test_and_also_of_those_at_another_site(make_lab):
    lab, count = make_lab("hardware.t2_ms=200", "hardware.fade_ms=200"), 150
    a, b = lab.connect("aspen"), lab.connect("beech")
    a.send("submit", peer="beech", key="k", kind="qubit", pairs=count, hold_ms=15)

    def take_all():
        for client, pairs in taken.items():
            for each in client.all("opened")[len(pairs) :]:
                pairs.append(client.send("take", pair=each["pair"]))
        return all(len(client.all("qubit")) >= count for client in taken)

    taken = {a: [], b: []}
    lab.until(take_all)
    lab.wait(1000)
    halves = [each["qubit"] for each in a.all("qubit")]
    calls(lab, a, [{"type": "peek", "qubit": each} for each in halves])
    signs = [[mean_xx(lab, a, [each]) for each in halves] for _ in range(2)]
    assert sum(first * second for first, second in zip(*signs, strict=True)) / len(halves) < 0.5


def test_gates_that_are_refused_have_done_nothing(make_lab):
    lab = make_lab("hardware.coherence_ms=10")
    client = lab.connect("aspen")
    stored = qubits(lab, client, 100)
    client.call("sleep", ms=200)
    fresh, first, *others = qubits(lab, client, 18)
    gates = [{"gate": "x", "qubits": [fresh]}, *({"gate": "cz", "qubits": [first, each]} for each in others)]
    gates += [{"gate": "z", "qubits": [each]} for each in stored]
    assert client.call("gates", gates=gates)["reason"] == "too_many_qubits"
    answers = calls(lab, client, [{"type": "measure", "qubit": q, "basis": "Z"} for q in (fresh, *stored)])
    assert answers[0]["bit"] == 0 and 25 < sum(each["bit"] for each in answers) < 75


def test_a_pair_can_teleport_though_its_far_half_is_in_a_full_state(make_lab):
    lab = make_lab("hardware.fade_ms=200")
    a, b = lab.connect("aspen"), lab.connect("beech")
    pair = opened_pair(lab, a, b, "k")
    half = b.call("take", pair=pair)["qubit"]
    joined = b.call("gates", gates=[{"gate": "cnot", "qubits": [half, each]} for each in qubits(lab, b, 14)])
    assert joined["type"] == "done"
    pauli = a.call("teleport", pair=pair, basis="Z", bit=1)["pauli"]
    assert b.call("measure", qubit=half, basis="Z")["bit"] ^ (pauli in "XY") == 1


def test_a_use_says_how_far_the_pair_has_decayed(make_lab):
    lab = make_lab("hardware.coherence_ms=500", "hardware.fade_ms=200")
    a, b = lab.connect("aspen"), lab.connect("beech")
    pair = opened_pair(lab, a, b, "k", "keep")
    lab.wait(5)
    opened, used = a.all("opened")[-1], a.call("measure", pair=pair, basis="Z")
    left = exp(-2 * (used["at_ms"] - opened["at_ms"]) / 500)
    assert left < 0.99 and used["fidelity"] - 0.25 == pytest.approx((opened["fidelity"] - 0.25) * left)


def test_mistakes_are_refused_and_cost_no_qubit(make_lab):
    lab = make_lab("hardware.fade_ms=200")
    a, b, stranger = lab.connect("aspen"), lab.connect("beech"), lab.connect("aspen", app="other")
    own, spent = qubits(lab, a, 2)
    a.call("measure", qubit=spent, basis="Z")
    kept = opened_pair(lab, a, b, "k", "keep")
    for client, reason, command, fields in [
        (a, "wrong_kind", "take", {"pair": kept}),
        (a, "key_conflict", "submit", {"peer": "beech", "key": "k", "kind": "qubit"}),
        (a, "used", "apply", {"gate": "cnot", "qubits": [own, spent]}),
        (a, "bad_command", "apply", {"gate": "cnot", "qubits": [own, own]}),
        (a, "bad_command", "apply", {"gate": "x", "qubits": []}),
        (a, "bad_command", "apply", {"gate": "x", "qubits": [own], "angle": 1}),
        (a, "bad_command", "apply", {"gate": "rx", "qubits": [own]}),
        (a, "bad_command", "apply", {"gate": "swap", "qubits": [own]}),
        (a, "bad_command", "measure", {"basis": "Z"}),
        (a, "bad_command", "wait", {"heard": 1}),
        (a, "too_late", "sleep", {"ms": 1, "until": True}),
        (b, "not_yours", "measure", {"basis": "Z", "qubit": own}),
        (stranger, "not_yours", "apply", {"gate": "x", "qubits": [own]}),
    ]:
        assert client.call(command, **fields)["reason"] == reason, (command, fields)
    assert a.call("measure", qubit=own, basis="Z")["bit"] == 0
    assert a.call("measure", pair=kept, basis="Z")["type"] == "measured"


def test_a_gate_that_would_join_too_many_is_refused_and_changes_nothing(lab):
    client = lab.connect("aspen")
    first, *rest, last = qubits(lab, client, 17)
    client.call("apply", gate="x", qubits=[first])
    answers = [client.call("apply", gate="cnot", qubits=[first, each]) for each in (*rest, last)]
    assert [each.get("reason") for each in answers] == [None] * 15 + ["too_many_qubits"]
    assert [client.call("measure", qubit=each, basis="Z")["bit"] for each in (*rest, last)] == [1] * 15 + [0]


def test_qubits_go_with_their_connection(lab):
    client = lab.connect("aspen")
    [qubit] = qubits(lab, client, 1)
    client.close()
    client = lab.connect("aspen")
    assert qubits(lab, client, 1) != [qubit]
    assert client.call("measure", qubit=qubit, basis="Z")["reason"] == "qubit_lost"
    assert sum(map(len, lab.qubit_server._qubits.values())) == 1


def test_abandoned_qubits_make_room():
    server = QubitServer(0)
    server.run(0, [Prepare(0), Gate("x", [0])])
    for number in range(1, 40):
        assert not server.run(0, [Prepare(number), Gate("cnot", [0, number]), Abandon([number])]).failure
    assert server.run(0, [Collapse(0, 0.999)]).bit == 1


def test_the_server_gives_no_fresh_half_of_a_pair_that_it_may_have_forgotten():
    server = QubitServer(100)
    assert server.run(0, [TakeHalf(0, 99, 1, closes=50, over=0)]).failure == "lost"
    assert not server.run(0, [TakeHalf(0, 100, 1, closes=50, over=0)]).failure
    assert not server.run(0, [TakeHalf(1, 101, 1, closes=90, over=60)]).failure
    assert server.run(1, [TakeHalf(0, 100, 0, closes=50, over=0)]).failure == "lost"
    assert not server.run(1, [TakeHalf(0, 101, 0, closes=90, over=0)]).failure
