"""The secret-key rate against closed forms."""

from math import log2

import numpy as np
import pytest

import swapchain
from swapchain.audit.check import audit_tables
from swapchain.audit.key_rate import errors_of, secret_bits
from swapchain.audit.rows import PAIR
from swapchain.formats.scenario_model import Ask, Demand, Hardware, Link, Node, Scenario
from swapchain.sim.simulation import simulate


def secret_share(error):
    return 1 + 2 * (error * log2(error) + (1 - error) * log2(1 - error))


def star(*fidelities, coherence_ms=1e18):
    """Site 0 asks each other site for pairs, over one relay. Its own link is perfect."""
    relay = len(fidelities) + 1
    nodes = tuple(Node(f"n{i}", i != relay, 16) for i in range(relay + 1))
    links = tuple(Link(i, relay, 1, 1, 0.9, fidelity) for i, fidelity in enumerate((1, *fidelities)))
    demand = tuple(Demand(Ask(0, i, ("keep", "measure")[i % 2], pairs=3), 2) for i in range(1, relay))
    hardware = Hardware(coherence_ms=coherence_ms)
    return Scenario(nodes, links, duration_ms=300, warmup_ms=100, hardware=hardware, demand=demand)


def in_window(pairs):
    return pairs[(pairs["delivered"] >= 100_000) & (pairs["delivered"] < 300_000)]


def test_each_two_sites_make_their_own_key(tmp_path):
    """Sites 1 to 4 have error rates of 0, 2%, 10% and 20%. The last gets no key, and takes none from the others."""
    tables = audit_tables(simulate(star(1, 0.97, 0.85, 0.7), tmp_path), 1)
    counts = np.bincount(in_window(tables.pairs)["ends"].max(1))[1:]
    assert len(counts) == 4 and counts.min() > 5
    bits = counts @ [1, secret_share(0.02), secret_share(0.1), 0]
    assert tables.summary.secret_bits_per_sim_s == pytest.approx(bits / 0.2, rel=1e-6)


def test_storage_counts_and_the_error_rate_is_pooled(tmp_path):
    tables = audit_tables(simulate(star(1, coherence_ms=100), tmp_path), 1)
    pairs = in_window(tables.pairs)
    error = (1 - (4 * pairs["fidelity"].mean() - 1) / 3) / 2
    assert 0.01 < error < 0.1
    assert tables.summary.secret_bits_per_sim_s == pytest.approx(len(pairs) * secret_share(error) / 0.2)


def test_a_pair_of_unknown_fidelity_gives_no_key():
    pairs = np.zeros(3, PAIR)
    pairs["ends"], pairs["fidelity"] = [(1, 2), (2, 1), (1, 2)], [1, 0.94, np.nan]
    assert secret_bits(errors_of(pairs), np.ones(3)) == pytest.approx(2 * secret_share(0.02))
    assert secret_bits(errors_of(pairs[:0]), np.ones(3)) == 0


def test_a_sweep_has_the_key_rate():
    table = swapchain.run_sweep(star(0.99), {"hardware.link_fidelity": [0.97, 0.83]}, seeds=1)
    table = table.sort("hardware.link_fidelity")
    shares = table["secret_bits_per_sim_s"] / table["pairs_per_sim_s"]
    assert shares.to_list() == pytest.approx([0, secret_share(0.02)], rel=1e-6)
