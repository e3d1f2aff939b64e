"""What sites count for the metrics."""

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.monitor.readings import _counts
from swapchain.runtime import tally


def test_a_request_that_is_refused_for_a_full_disk_is_counted_once(lab, monkeypatch):
    client = lab.connect("aspen")
    assert client.call("submit", peer="fern", key="far", hold_ms=1000)["reason"] == "too_far"
    monkeypatch.setattr("swapchain.files.space.announced_full", lambda: True)
    assert client.call("submit", peer="fern", key="full")["reason"] == "disk_full"
    lab.runtime(0).site.tally.move_to(cells := vec[i64]([0] * tally.CELLS), 0)
    refusals = _counts([cells[n] for n in range(tally.CELLS)], 0).refusals
    assert {reason: n for reason, n in refusals.items() if n} == {"too_far": 1, "disk_full": 1}


def crashing_lab(make_lab):
    kills = ", ".join(
        f'{{at_ms={at}, do="kill", nodes=["aspen", "beech"], for_ms=20}}' for at in (200, 800, 1400)
    )
    return make_lab("duration_ms=2000", f"fault=[{kills}]")


def count_to_the_end(lab):
    """What the counters of all sites gain from now on, and the pairs of the whole run."""
    counters, sites = vec[i64]([0] * tally.CELLS * len(lab.network.names)), {}

    def report():
        sites.update({node: lab.runtime(node).site for node in lab.gateways})
        for node, site in sites.items():
            site.tally.move_to(counters, node * tally.CELLS)

    lab.until(lambda: report() or lab.now_ms > 2000)
    delivered = lab.finish().summary.pairs_delivered
    report()
    return {node: counters[node * tally.CELLS + tally.PAIRS] for node in sites}, delivered


def test_the_pairs_are_all_counted_though_their_site_crashes(make_lab):
    counted, delivered = count_to_the_end(crashing_lab(make_lab))
    assert sum(counted.values()) == delivered


def test_new_counters_do_not_take_a_ledgers_past_for_new_pairs(make_lab):
    """As after a move. Prometheus would see a burst."""
    whole, _ = count_to_the_end(crashing_lab(make_lab))
    lab = crashing_lab(make_lab)
    lab.wait(810)
    assert not lab.is_up("aspen")
    since, _ = count_to_the_end(lab)
    assert 0 < since[0] < 0.75 * whole[0]
