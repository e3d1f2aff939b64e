"""The simulated hardware, and the auditor's ground truth, against closed forms and against Stim."""

from itertools import pairwise
from math import comb, exp, sqrt

import numpy as np
import pytest
import stim
from rigs.audit.physics import X, Y, Z, delivered_pairs, devices, line, near_chance

from swapchain.audit.traces import chain_records
from swapchain.formats import records as r


def tries_needed(left, right, link, chain):
    """Try a link until it works. It ends up in the left node's memory 1 and the right node's memory 0."""
    for attempt in range(100):
        left.load(1, chain, left.quantum_links[link + 1], attempt)
        right.load(0, chain, right.quantum_links[link], attempt)
        assert left.succeeded(1) == right.succeeded(0)
        if left.succeeded(1):
            return attempt + 1


@pytest.mark.parametrize(
    ("hops", "tries", "p", "q"), [(2, 1, 0.9, 0.98), (4, 2, 0.5, 0.9), (12, 3, 0.6, 0.98)]
)
def test_the_share_of_chains_that_succeed(tmp_path, hops, tries, p, q):
    nodes, worked = devices(line(hops, p, swap_success=q), tmp_path), []
    for chain in range(3000):
        linked = all(tries_needed(*pair, link, chain) <= tries for link, pair in enumerate(pairwise(nodes)))
        worked.append(linked and all(relay.swap(0, 1, chain) >= 0 for relay in nodes[1:-1]))
    assert near_chance(worked, (1 - (1 - p) ** tries) ** hops * q ** (hops - 1))


@pytest.mark.parametrize("hops", [2, 4, 8, 12])
def test_the_mean_tries_until_every_link_is_up(tmp_path, hops):
    nodes = devices(line(hops, 0.5), tmp_path)
    needed = [
        max(tries_needed(*pair, link, chain) for link, pair in enumerate(pairwise(nodes)))
        for chain in range(2000)
    ]
    mean = sum((-1) ** (k + 1) * comb(hops, k) / (1 - 0.5**k) for k in range(1, hops + 1))
    assert np.mean(needed) == pytest.approx(mean, abs=4 * np.std(needed) / sqrt(len(needed)))


@pytest.mark.parametrize(("link", "end_to_end"), [(0.99, 0.888), (0.95, 0.578)])
def test_the_fidelity_of_twelve_links_without_decay(tmp_path, link, end_to_end):
    _, pairs = delivered_pairs(line(12, fidelity=link, duration_ms=1, coherence_ms=1e12), tmp_path)
    assert len(pairs) == 40
    assert pairs["fidelity"] == pytest.approx(end_to_end, abs=0.0005)
    assert pairs["claimed"] == pytest.approx(end_to_end, abs=0.0005)


def test_every_stored_half_decays(tmp_path):
    run, pairs = delivered_pairs(line(3, 1, 0.97, "keep", duration_ms=1, coherence_ms=80), tmp_path)
    for pair in pairs[:10]:
        loaded, stored = {}, 0
        for act in chain_records(run, pair["chain"]):
            if act["kind"] == r.LOAD:
                loaded[act["node"], act["a"]] = act["time"]
            for field in {r.SWAP: "ab", r.MEASURE: "a"}.get(act["kind"], ""):
                stored += act["time"] - loaded[act["node"], act[field]]
        assert pair["fidelity"] == pytest.approx((3 * 0.96**3 * exp(-stored / 80_000) + 1) / 4)


@pytest.mark.parametrize("kind", ["keep", "measure"])
def test_the_error_rate_in_each_basis(tmp_path, kind):
    _, pairs = delivered_pairs(line(3, 0.9, 0.95, kind, duration_ms=20_000, coherence_ms=100), tmp_path)
    werner = (4 * pairs["fidelity"] - 1) / 3
    differ = pairs["bits"][:, 0] != pairs["bits"][:, 1]
    for basis in (X, Y, Z):
        both = (pairs["bases"] == basis).all(axis=1)
        assert both.sum() > 200
        assert near_chance(differ[both] != (basis == Y), (1 - werner[both].mean()) / 2)
        assert near_chance(pairs["bits"][both, 0], 0.5)
    unlike = pairs["bases"][:, 0] != pairs["bases"][:, 1]
    assert near_chance(differ[unlike], 0.5) if kind == "measure" else not unlike.any()


@pytest.mark.parametrize("hops", [2, 5, 12])
def test_corrections_and_bits_match_stim(tmp_path, hops):
    """Stim replays each chain's Bell measurements with the same results. It raises if one is impossible."""
    run, pairs = delivered_pairs(line(hops, fidelity=1, duration_ms=100, coherence_ms=1e12), tmp_path)
    assert set(pairs["correction"][:60]) == {0, 1, 2, 3}
    for pair in pairs[:60]:
        state, first, last = stim.TableauSimulator(), 0, 2 * hops - 1
        for link in range(hops):
            state.h(2 * link)
            state.cnot(2 * link, 2 * link + 1)
        acts = chain_records(run, pair["chain"])
        for swap in acts[acts["kind"] == r.SWAP]:
            left, right = 2 * int(swap["node"]) - 1, 2 * int(swap["node"])
            state.cnot(left, right)
            state.postselect_x(left, desired_value=bool(swap["flags"] & X))
            state.postselect_z(right, desired_value=bool(swap["flags"] & Z))

        uncorrected = state.copy()
        for act in acts[acts["kind"] == r.MEASURE]:
            measure(uncorrected, last if act["node"] else first, act["b"], act["flags"])

        # The X bit says that X results are flipped, which a Z gate undoes, and the other way round.
        if pair["correction"] & X:
            state.z(last)
        if pair["correction"] & Z:
            state.x(last)
        for pauli in "XZ":
            assert state.peek_observable_expectation(stim.PauliString(pauli + "_" * (last - 1) + pauli)) == 1
        for qubit, basis, bit in zip((first, last), pair["bases"], pair["bits"], strict=True):
            measure(state, qubit, basis, bit)


def measure(state, qubit, basis, bit):
    {X: state.postselect_x, Y: state.postselect_y, Z: state.postselect_z}[basis](
        qubit, desired_value=bool(bit)
    )
