"""After `store`, a `qubit` pair that its program is too late for waits in the processor."""

import pytest


def closed_pairs(lab, count=1, kind="qubit", stores=True):
    """Both sites' clients, and pairs that have been delivered and whose windows are over."""
    a, b = clients = lab.connect("aspen"), lab.connect("beech")
    for client in clients if stores else ():
        assert client.call("store")["type"] == "done"
    a.call("submit", peer="beech", key="k", kind=kind, pairs=count)
    b.nth("ended")
    lab.wait(100)
    return a, b, [line["pair"] for line in a.all("delivered")]


@pytest.mark.parametrize("basis", "XYZ")
def test_every_late_use_fits_every_other(lab, basis):
    a, b, pairs = closed_pairs(lab, 16)
    assert len(pairs) == 16
    for number, pair in enumerate(pairs):
        taker, other = (a, b) if number & 1 else (b, a)
        bit = taker.call("measure", qubit=taker.call("take", pair=pair)["qubit"], basis=basis)["bit"]
        if number & 2:
            assert other.call("measure", pair=pair, basis=basis)["bit"] == bit ^ (basis == "Y")
        else:
            pauli = other.call("teleport", pair=pair, basis=basis, bit=number >> 3)["pauli"]
            assert bit ^ (pauli not in ("I", basis)) == number >> 3
        assert taker.call("take", pair=pair)["reason"] == "used"
    lab.finish()


def test_a_stored_pair_decays_as_its_answer_says(make_lab):
    lab = make_lab("hardware.coherence_ms=2000")
    a, b, pairs = closed_pairs(lab, 300)
    answers = [[each.call("measure", pair=pair, basis="Z") for each in (a, b)] for pair in pairs]
    fidelity = sum(here["fidelity"] for here, _ in answers) / len(pairs)
    assert fidelity < min(line["fidelity"] for line in a.all("opened")) - 0.1
    errors = sum(here["bit"] != there["bit"] for here, there in answers) / len(pairs)
    assert errors == pytest.approx(2 * (1 - fidelity) / 3, abs=0.1)


@pytest.mark.parametrize(("kind", "stores"), [("keep", True), ("qubit", False)])
def test_other_pairs_still_close(lab, kind, stores):
    a, _, (pair,) = closed_pairs(lab, 1, kind, stores)
    assert a.call("measure", pair=pair, basis="Z")["reason"] == "lease_over"


def test_it_is_its_applications_for_as_long_as_the_connection_lasts(lab):
    a, _, (first, second) = closed_pairs(lab, 2)
    assert lab.connect("aspen", app="other").call("take", pair=first)["reason"] == "not_yours"
    colleague = lab.connect("aspen")
    half = colleague.call("take", pair=first)["qubit"]
    a.close()
    lab.wait(1)
    assert colleague.call("take", pair=second)["reason"] == "qubit_lost"
    assert colleague.call("measure", qubit=half, basis="Z")["type"] == "measured"


def test_only_the_latest_are_kept_and_they_take_none_of_the_programs_room(lab, monkeypatch):
    monkeypatch.setattr("swapchain.gateway.processor.MOST_QUBITS", 3)
    a, _, _ = closed_pairs(lab, 5)
    by_close = sorted(a.all("opened"), key=lambda line: line["closes_ms"])
    answers = [a.call("take", pair=line["pair"]) for line in by_close]
    assert [each.get("reason") for each in answers] == ["qubit_lost"] * 2 + [None] * 3
