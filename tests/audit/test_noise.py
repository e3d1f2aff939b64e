"""Each kind of noise against closed forms and Stim: in the devices, the auditor, and what clients are told."""

from math import exp, inf, log2, prod
from random import Random

import numpy as np
import pytest
import stim
from msgspec.structs import replace
from rigs.audit.physics import Y, delivered_pairs, devices, line, near_chance
from rigs.audit.purified_pairs import GATES
from rigs.audit.stim_noise import BASES, error_rates, errs, stim_error_rate

from swapchain.audit.check import audit_tables
from swapchain.audit.traces import chain_records
from swapchain.formats import records as r
from swapchain.formats.scenario_model import Ask, Demand, Protocol
from swapchain.noise import NodeNoise, PairState, RouteNoise, purified

MIXED = {
    0: {"t2_ms": 400, "readout_error": 0.02},
    1: {"t1_ms": 300, "t2_ms": 60, "swap_error": 0.03},
    2: {"coherence_ms": 2000, "readout_error": 0.01, "swap_success": 0.8},
    3: {"t1_ms": 150},
}


def with_own(scenario, own):
    nodes = [replace(node, hardware=tuple(own.get(at, {}).items())) for at, node in enumerate(scenario.nodes)]
    return replace(scenario, nodes=tuple(nodes))


A, B = exp(-6 / 20), exp(-6 / 50)  # of six halves that are stored for 1 ms each


@pytest.mark.parametrize(
    ("hardware", "eigenvalues"),
    [
        ({"fidelity": 0.94}, [0.92**3] * 3),
        ({"coherence_ms": 20}, [A, A, A]),
        ({"t2_ms": 20}, [A, A, 1]),
        ({"t1_ms": 10}, [A, A, A * A]),
        ({"t1_ms": 50, "t2_ms": 20}, [A, A, B]),
        ({"swap_error": 0.1}, [0.9**2] * 3),
        ({"readout_error": 0.03}, [0.94**4, 0.94**6, 0.94**4]),
        (
            {"fidelity": 0.97, "t1_ms": 50, "t2_ms": 20, "swap_error": 0.05, "readout_error": 0.01},
            0.96**3 * 0.95**2 * np.array([A * 0.98**4, A * 0.98**6, B * 0.98**4]),
        ),
    ],
    ids=str,
)
def test_the_devices_error_rates(tmp_path, hardware, eigenvalues):
    scenario = line(3, 1, **{"fidelity": 1, "coherence_ms": 1e18, "swap_success": 1} | hardware)
    nodes = devices(scenario, tmp_path)
    for (name, basis), eigenvalue in zip(BASES.items(), eigenvalues, strict=True):
        expected = (1 - eigenvalue) / 2
        assert stim_error_rate(scenario, [1000] * 6, name, True) == pytest.approx(expected, abs=1e-6)
        wrong = [errs(nodes, 4 * chain + basis, basis) for chain in range(4000)]
        assert near_chance(wrong, expected)


@pytest.mark.parametrize("kind", ["keep", "measure"])
def test_the_auditors_error_rates_are_stims(tmp_path, kind):
    scenario = with_own(line(3, 1, 0.98, kind, duration_ms=1), MIXED)
    run, pairs = delivered_pairs(replace(scenario, protocol=Protocol(scheduler="calendar")), tmp_path)
    for pair in pairs[:8]:
        loads, stored = {}, [0] * 6
        for act in chain_records(run, pair["chain"]):
            if act["kind"] == r.LOAD:
                loads[act["node"], act["a"]] = 2 * int(act["node"]) - (act["b"] < act["node"]), act["time"]
            for field in {r.SWAP: "ab", r.MEASURE: "a"}.get(act["kind"], ""):
                half, loaded = loads[act["node"], act[field]]
                stored[half] = act["time"] - loaded
        rates = {basis: stim_error_rate(scenario, stored, basis, False) for basis in BASES}
        assert error_rates(pair) == pytest.approx(rates, abs=1e-6)
        assert pair["fidelity"] == pytest.approx(1 - sum(rates.values()) / 2, abs=1e-6)


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
@pytest.mark.parametrize("kind", ["keep", "measure"])
def test_bits_claims_and_the_key_rate_where_nodes_differ(tmp_path, kind, scheduler):
    scenario = with_own(
        line(3, 0.9, 0.998, kind, duration_ms=2500), MIXED | {1: {"t1_ms": 3000, "t2_ms": 300}}
    )
    run, pairs = delivered_pairs(
        replace(scenario, protocol=Protocol(commit="auto", scheduler=scheduler)), tmp_path
    )
    misread = {basis: 0.02 + 0.96 * rates for basis, rates in error_rates(pairs).items()}
    for name, basis in BASES.items():
        both = (pairs["bases"] == basis).all(axis=1)
        assert both.sum() > 100
        differ = pairs["bits"][both, 0] != pairs["bits"][both, 1]
        assert near_chance(differ != (basis == Y), misread[name][both].mean())
    # A kept pair's claim counts both halves until this end opens it, though the other may have been used sooner.
    assert pairs["claimed"].mean() == pytest.approx(
        pairs["fidelity"].mean(), abs=0.02 if kind == "keep" else 0.0002
    )
    inside = pairs["delivered"] < 2_500_000
    lost = sum(-p * log2(p) for basis in "XZ" for e in [misread[basis][inside].mean()] for p in (e, 1 - e))
    assert 0 < lost < 1
    assert audit_tables(run).summary.secret_bits_per_sim_s == pytest.approx(inside.sum() * (1 - lost) / 2.5)


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
@pytest.mark.parametrize("worst", range(4))
def test_the_least_fidelity_holds_wherever_the_worst_memory_is(tmp_path, scheduler, worst):
    scenario = with_own(line(3, 0.3, 0.99, duration_ms=600, t2_ms=2000), {worst: {"t1_ms": 200, "t2_ms": 50}})
    demand = (Demand(Ask(0, 3, min_fidelity=0.87), 4),)
    _, pairs = delivered_pairs(
        replace(scenario, demand=demand, protocol=Protocol(commit="auto", scheduler=scheduler)), tmp_path
    )
    assert len(pairs) > 20 and min(pairs["fidelity"].min(), pairs["claimed"].min()) > 0.87


@pytest.mark.parametrize("dephased", [False, True])
def test_one_number_for_storage_never_overstates(dephased):
    rng = Random(1)
    for _ in range(500):
        state, ratio = PairState(*(rng.uniform(0.5, 1) for _ in range(3))), rng.choice((0.5, 1, 10, inf))
        state = PairState(state.x**4, state.x**4, 1.0) if dephased else state
        even = rng.random() < 0.3
        t2s = [10 ** rng.uniform(4, 6) for _ in range(rng.randint(2, 6))]
        nodes = [NodeNoise(t2 * (ratio if even else rng.choice((0.5, 1, 10, inf))), t2) for t2 in t2s]
        route, stored, true = RouteNoise(state, nodes), 0.0, state
        for node, weight in zip(nodes, route.weights, strict=True):
            time = rng.uniform(0, 5000)
            stored, true = stored + weight * time, true.times(node.storage(time))
        assert route.fidelity(stored) <= true.fidelity() + 1e-12
        assert route.fidelity(stored) == pytest.approx(true.fidelity(), abs=1e-12 if even else 0.02)
        assert route.most_stored(route.werner(stored)) == pytest.approx(stored, abs=10)


@pytest.mark.parametrize("rotation", GATES)
def test_a_purification_step_is_stims(rotation):
    kept, spent = PairState(0.9, 0.8, 0.85), PairState(0.7, 0.75, 0.92)
    circuit = stim.Circuit("H 0 2\nCX 0 1 2 3")
    for qubit, s in ((0, kept), (2, spent)):
        chances = 1 + s.x - s.y - s.z, 1 - s.x + s.y - s.z, 1 - s.x - s.y + s.z
        circuit.append("PAULI_CHANNEL_1", qubit, [chance / 4 for chance in chances])
    circuit += stim.Circuit(f"""
        {GATES[rotation][0]} 0 2
        {GATES[rotation][1]} 1 3
        CX 0 2 1 3
        DEPOLARIZE2({0.04 * 15 / 16}) 0 2
        DEPOLARIZE2({0.02 * 15 / 16}) 1 3
        M(0.01) 2
        M(0.03) 3
    """)

    def mean_sign(basis, *records):
        whole = circuit + stim.Circuit(f"M{basis} 0 1\nDETECTOR {' '.join(f'rec[-{n}]' for n in records)}")
        return prod(
            1 - 2 * each.args_copy()[0] for each in whole.detector_error_model() if each.type == "error"
        )

    state, chance = purified(
        kept, spent, NodeNoise(1.0, 1.0, 1.0, 0.04, 0.01), NodeNoise(1.0, 1.0, 1.0, 0.02, 0.03), rotation
    )
    assert chance == pytest.approx((1 + mean_sign("Z", 3, 4)) / 2, abs=1e-5)
    expected = [(mean_sign(basis, 1, 2) + mean_sign(basis, 1, 2, 3, 4)) / 2 / chance for basis in "XYZ"]
    assert [state.x, state.y, state.z] == pytest.approx(expected, abs=1e-5)
