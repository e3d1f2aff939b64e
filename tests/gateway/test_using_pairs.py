from itertools import product

import pytest

from swapchain.client import correct
from swapchain.qubits.steps import TakeHalf

DIRECTIONS = [("aspen", "fern"), ("fern", "aspen")]


def open_pair(here, there, peer):
    """The next pair, open at both sites."""
    number = len(here.all("opened")) + 1
    here.call("submit", peer=peer, key=str(number))
    pair = here.nth("opened", number)
    assert there.nth("opened", number)["pair"] == pair["pair"]
    return pair


@pytest.mark.parametrize("site, peer", DIRECTIONS)
def test_bits_agree_in_x_and_z_and_differ_in_y_whatever_the_correction(lab, site, peer):
    here, there = lab.connect(site), lab.connect(peer)
    seen = set()
    for basis in "XYZ" * 25:
        pair = open_pair(here, there, peer)
        ours, theirs = (c.call("measure", pair=pair["pair"], basis=basis)["bit"] for c in (here, there))
        assert ours ^ theirs == (basis == "Y")
        seen.add((pair["correction"], basis))
    assert len(seen) == 12
    lab.finish()


@pytest.mark.parametrize("site, peer", DIRECTIONS)
def test_every_eigenstate_is_teleported(lab, site, peer):
    here, there = lab.connect(site), lab.connect(peer)
    gates = set()
    for basis, bit in list(product("XYZ", (0, 1))) * 10:
        pair = open_pair(here, there, peer)["pair"]
        gate = here.call("teleport", pair=pair, basis=basis, bit=bit)["pauli"]
        assert correct(there.call("measure", pair=pair, basis=basis)["bit"], basis, gate) == bit
        gates.add(gate)
    assert gates == set("IXYZ")
    lab.finish()


def test_measured_pairs_come_corrected_in_the_bases_asked_for(lab):
    here, there = lab.connect("fern"), lab.connect("aspen")
    here.call("submit", peer="aspen", key="k", kind="measure", pairs=100, bases="YZ")
    here.nth("ended"), there.nth("ended")
    both = zip(here.all("delivered"), there.all("delivered"), strict=True)
    sifted = {(a["basis"], a["bit"] ^ b["bit"]) for a, b in both if a["basis"] == b["basis"]}
    assert sifted == {("Y", 1), ("Z", 0)}
    assert not here.all("opened")


def test_wrong_uses_are_refused_and_touch_no_memory(lab):
    here, there, other = lab.connect("aspen"), lab.connect("fern"), lab.connect("aspen", app="other")
    pair = open_pair(here, there, "fern")
    use = {"pair": pair["pair"], "basis": "Z"}

    assert other.call("measure", **use)["reason"] == "not_yours"
    assert here.call("measure", pair="12345", basis="Z")["reason"] == "unknown_pair"
    assert here.call("measure", **use)["type"] == "measured"
    assert here.call("measure", **use)["reason"] == "used"
    assert here.call("teleport", **use, bit=0)["reason"] == "used"
    lab.wait(pair["closes_ms"] + 0.1 - lab.now_ms)
    assert there.call("measure", **use)["reason"] == "lease_over"

    pairs = lab.finish().pairs
    assert sorted(pairs[pairs["chain"] == int(pair["pair"])]["bases"][0]) == [0, 2]


def test_a_pair_can_be_used_to_the_end_of_its_window(lab):
    here, there = lab.connect("aspen"), lab.connect("fern")
    pair = open_pair(here, there, "fern")
    assert pair["closes_ms"] - pair["at_ms"] >= here.nth("accepted")["hold_ms"]
    lab.wait(pair["closes_ms"] - 0.7 - lab.now_ms)
    assert len({c.call("measure", pair=pair["pair"], basis="X")["bit"] for c in (here, there)}) == 1
    lab.finish()


def test_an_open_pair_is_not_forgotten_however_many_open_after_it(make_lab, monkeypatch):
    monkeypatch.setattr("swapchain.gateway.pairs._REMEMBERED", 4)
    lab = make_lab("hardware.fade_ms=20000")
    here, there = lab.connect("aspen"), lab.connect("fern")
    here.call("submit", peer="fern", key="held", hold_ms=10_000)
    held = there.nth("opened")["pair"]
    here.call("submit", peer="beech", key="brief", pairs=60, hold_ms=1)
    here.nth("opened", 61)
    assert [end.call("measure", pair=held, basis="Z")["type"] for end in (here, there)] == ["measured"] * 2
    brief = next(pair["pair"] for pair in here.all("opened") if pair["pair"] != held)
    assert here.call("measure", pair=brief, basis="Z")["reason"] == "unknown_pair"


@pytest.mark.parametrize("kind", ["keep", "qubit"])
def test_a_teleportation_has_its_sites_gate_error_with_either_kind_of_pair(make_lab, tmp_path, kind):
    (tmp_path / "nodes.csv").write_text("name,role,swap_error\na,endpoint,1\nr,relay,0\nb,endpoint,0\n")
    (tmp_path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\na,r,1,1\nr,b,1,1\n")
    (tmp_path / "scenario.toml").write_text('network = { nodes = "nodes.csv", links = "links.csv" }\n')
    lab = make_lab(scenario=str(tmp_path / "scenario.toml"))
    here, there, wrong = lab.connect("a"), lab.connect("b"), 0
    for number in range(1, 41):
        here.call("submit", peer="b", key=str(number), kind=kind)
        pair, _ = here.nth("opened", number)["pair"], there.nth("opened", number)
        gate = here.call("teleport", pair=pair, basis="Z", bit=0)["pauli"]
        wrong += correct(there.call("measure", pair=pair, basis="Z")["bit"], "Z", gate)
    assert 10 <= wrong <= 30
    lab.finish()


@pytest.mark.parametrize("use", ["take", "measure", "teleport"])
def test_a_use_that_has_lost_its_qubit_is_told_so_each_time(lab, monkeypatch, use):
    def out_of_reach(site, steps):
        if any(isinstance(step, TakeHalf) for step in steps):
            raise ConnectionResetError
        return run(site, steps)

    run, client = lab.qubit_server.run, lab.connect("aspen")
    monkeypatch.setattr(lab.qubit_server, "run", out_of_reach)
    client.call("submit", peer="fern", key="k", kind="qubit")
    terms = {"take": {}, "measure": {"basis": "Z"}, "teleport": {"basis": "Z", "bit": 0}}[use]
    pair = client.nth("opened")["pair"]
    assert [client.call(use, pair=pair, **terms)["reason"] for _ in range(2)] == ["qubit_lost"] * 2
