"""Links that only dephase, alone and beside links that depolarise, against closed forms and Stim."""

from itertools import pairwise
from random import Random

import networkx as nx
import numpy as np
import pytest
from msgspec.structs import replace
from rigs.audit.physics import Y, delivered_pairs, devices, line, near_chance
from rigs.audit.purified_pairs import SURE, delivered, first_steps, in_stim
from rigs.audit.stim_noise import BASES, error_rates, errs, stim_error_rate
from rigs.faults.rig import A, B, network
from rigs.planning.drawn_networks import answer
from rigs.planning.lines import purifying, stages_of

import swapchain
from swapchain.formats.scenario_model import Ask, Hardware, Link, Node, Protocol, Scenario
from swapchain.networks.files import read_graph
from swapchain.networks.graphs import from_networkx
from swapchain.planning.network import Network
from swapchain.planning.routes.router import Router

ONLY_LINKS = {"coherence_ms": 1e18, "swap_success": 1}


def with_noise(scenario, *kinds):
    links = zip(scenario.links, kinds, strict=True)
    return replace(scenario, links=tuple(replace(link, noise=kind) for link, kind in links))


@pytest.mark.parametrize(
    ("kinds", "eigenvalues"),
    [
        ([None] * 3, [0.88**3, 0.88**3, 1]),
        ([None, "depolarising", "dephasing"], [0.88**2 * 0.92, 0.88**2 * 0.92, 0.92]),
    ],
)
def test_the_devices_error_rates(tmp_path, kinds, eigenvalues):
    scenario = with_noise(line(3, 1, 0.94, link_noise="dephasing", **ONLY_LINKS), *kinds)
    nodes = devices(scenario, tmp_path)
    for (name, basis), eigenvalue in zip(BASES.items(), eigenvalues, strict=True):
        expected = (1 - eigenvalue) / 2
        assert stim_error_rate(scenario, [1000] * 6, name, True) == pytest.approx(expected, abs=1e-6)
        assert near_chance([errs(nodes, 4 * chain + basis, basis) for chain in range(4000)], expected)


def test_a_device_takes_three_eigenvalues_that_all_differ(tmp_path, monkeypatch):
    monkeypatch.setattr(Link, "error_shares", lambda *_: (0.7, 0.1, 0.2))
    nodes = devices(line(3, 1, 0.85, **ONLY_LINKS), tmp_path)
    for basis, eigenvalue in zip(BASES.values(), (0.91, 0.73, 0.76), strict=True):
        wrong = [errs(nodes, 4 * chain + basis, basis) for chain in range(12_000)]
        assert near_chance(wrong, (1 - eigenvalue**3) / 2)


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
@pytest.mark.parametrize("kind", ["keep", "measure"])
def test_bits_claims_and_the_plan_with_both_kinds_on_a_route(tmp_path, kind, scheduler):
    scenario = line(3, 0.9, 0.9, kind, duration_ms=2500, coherence_ms=1e18, swap_error=0.02)
    scenario = replace(scenario, protocol=Protocol(scheduler=scheduler))
    scenario = with_noise(scenario, "dephasing", None, "dephasing")
    rates = {basis: stim_error_rate(scenario, [0] * 6, basis, False) for basis in BASES}
    fidelity = 1 - sum(rates.values()) / 2
    _, pairs = delivered_pairs(scenario, tmp_path)
    for name, basis in BASES.items():
        assert error_rates(pairs)[name] == pytest.approx(rates[name], abs=1e-6)
        both = (pairs["bases"] == basis).all(axis=1)
        assert both.sum() > 100
        assert near_chance((pairs["bits"][both, 0] != pairs["bits"][both, 1]) != (basis == Y), rates[name])
    assert pairs["claimed"] == pytest.approx(fidelity, abs=1e-6)
    assert swapchain.plan(scenario).between("n0", "n3").fidelity == pytest.approx(fidelity, abs=1e-6)


@pytest.mark.parametrize(("hops", "bits"), [(2, 0.519), (3, 0.396), (4, 0.306)])
def test_the_key_of_links_with_a_visibility_of_089(hops, bits):
    run = swapchain.simulate(line(hops, 0.9, 0.945, duration_ms=200, link_noise="dephasing", **ONLY_LINKS))
    summary, pairs = run.summary, run.pairs.filter(status="delivered")
    assert summary.secret_bits_per_sim_s / summary.pairs_per_sim_s == pytest.approx(bits, abs=0.0005)
    assert 0 <= pairs["error_z"].min() <= pairs["error_z"].max() < 1e-7


@pytest.mark.parametrize(("least", "rounds"), [(0.9, 1), (0.98, 2)])
def test_each_round_on_a_dephased_link_squares_the_odds_of_an_error(tmp_path, least, rounds):
    scenario = purifying(1, 0.8, least, pairs=100, link_noise="dephasing", **SURE)
    assert stages_of(scenario) == ((0, 1, rounds),)
    pairs, fidelity = delivered(scenario, tmp_path), 1 / (1 + (0.2 / 0.8) ** 2**rounds)
    assert len(pairs) == 400
    assert pairs["fidelity"] == pytest.approx(fidelity, abs=1e-6)
    assert pairs["claimed"] == pytest.approx(fidelity, abs=1e-6)
    assert near_chance(first_steps(tmp_path, 1), 0.8**2 + 0.2**2)


@pytest.mark.parametrize("least", [0.85, 0.95])
def test_purified_chains_with_both_kinds_match_stim(tmp_path, least):
    scenario = purifying(2, 0.88, least, pairs=500, swap_error=0.004, readout_error=0.002, **SURE)
    scenario = with_noise(scenario, "dephasing", "depolarising")
    errors, _ = in_stim(2, stages_of(scenario), 0.88, 0.004, 0.002, dephasing=[0])
    pairs = delivered(scenario, tmp_path)
    fidelity = float(pairs["fidelity"].mean())
    assert fidelity > least and near_chance(~errors.any(axis=1), fidelity)
    assert pairs["claimed"] == pytest.approx(fidelity, abs=1e-6)
    for number, (name, basis) in enumerate(BASES.items()):
        assert near_chance(errors[:, number], float(error_rates(pairs)[name].mean()))
        both = (pairs["bases"] == basis).all(axis=1)
        seen = (1 - (1 - 2 * errors[:, number].mean()) * 0.996**2) / 2
        assert near_chance((pairs["bits"][both, 0] != pairs["bits"][both, 1]) != (basis == Y), seen)


def test_a_route_of_dephasing_links_is_found_though_each_of_them_is_worse():
    """Two Z errors cancel, so four links of 0.9 give 0.705, where four Werner links of 0.905 give 0.686.

    The grid beside `b` leads nowhere, but leaves too many ways for the planner to try them all.
    """
    grid = np.array([[f"rx{i}{j}" for j in range(6)] for i in range(6)])
    links = [f"{a} {b} 0.1" for row in (*grid, *grid.T) for a, b in pairwise(row)] + ["b rx00 0.1"]
    settings = ["hardware.link_fidelity=0.905", "hardware.coherence_ms=1e18", "protocol.purify=never"]
    for way in range(6):
        hops = list(pairwise(["a", f"r{way}1", f"r{way}2", f"r{way}3", "b"]))
        links += [f"{a} {b} {1 if way else 3}" for a, b in hops]
        for a, b in [] if way else hops:
            settings += [f"link.{a}.{b}.link_fidelity=0.9", f"link.{a}.{b}.link_noise=dephasing"]
    scenario = network(links, *settings, requests=[(Ask(A, B, "measure", min_fidelity=0.695), 10)])
    offer = answer(scenario)
    assert offer.serves(), offer.note
    assert [scenario.nodes[node].name for node in offer.nodes()] == ["a", "r01", "r02", "r03", "b"]


@pytest.mark.parametrize("seed", range(20, 30))
def test_the_cleanest_of_all_routes_through_a_mixed_grid_is_among_those_that_are_tried(seed):
    rng, graph = Random(seed), nx.convert_node_labels_to_integers(nx.grid_2d_graph(4, 5))
    links = [
        Link(a, b, 1, 1, 0.9, rng.uniform(0.7, 0.9), noise=rng.choice((None, "dephasing")))
        for a, b in graph.edges
    ]
    nodes = tuple(Node(f"n{at}", at in (0, 19), 16) for at in graph)
    grid = Network(Scenario(nodes, tuple(links), hardware=Hardware(**ONLY_LINKS)))

    def best(paths):
        return max(grid.route_noise(tuple(path)).state.fidelity() for path in paths)

    tried = Router(grid).possible(0, 19, (10**9, 10**9), frozenset())
    assert len(tried) < 20 and best(tried) == pytest.approx(best(nx.all_simple_paths(graph, 0, 19)))


def test_a_list_of_fibres_gives_each_its_noise(tmp_path):
    (tmp_path / "fibres.csv").write_text("a,b,km,Link noise\nx,y,10,Dephasing\nx,y,10,\ny,z,10,\n")
    scenario = from_networkx(read_graph(tmp_path / "fibres.csv"), sites="leaves")
    assert [link.noise for link in scenario.links if link.km == 10] == ["dephasing", None]
