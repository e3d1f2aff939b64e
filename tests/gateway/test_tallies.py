"""What sites count for the metrics."""

import pytest
from librt.vecs import vec
from mypy_extensions import i64

from swapchain.monitor.readings import _counts
from swapchain.runtime import tally


def test_a_request_that_is_refused_for_a_full_disk_is_counted_once(lab, monkeypatch):
    client = lab.connect("aspen")
    assert client.call("submit", peer="fern", key="far", hold_ms=1000)["reason"] == "too_far"
    monkeypatch.setattr("swapchain.gateway.requests.in_trouble", lambda: True)
    assert client.call("submit", peer="fern", key="full")["reason"] == "disk_full"
    lab._runtime(0).site.tally.move_to(cells := vec[i64]([0] * tally.CELLS), 0)
    refusals = _counts([cells[n] for n in range(tally.CELLS)]).refusals
    assert {reason: n for reason, n in refusals.items() if n} == {"too_far": 1, "disk_full": 1}


@pytest.mark.xfail(raises=AssertionError, reason="a restarted site announces no pair that it missed")
def test_the_pairs_are_all_counted_though_their_site_crashes(make_lab):
    kills = ", ".join(
        f'{{at_ms={at}, do="kill", nodes=["aspen", "beech"], for_ms=20}}' for at in (200, 800, 1400)
    )
    lab, cells, sites = make_lab("duration_ms=2000", f"fault=[{kills}]"), vec[i64]([0] * tally.CELLS), set()
    lab.until(lambda: sites.update(each._site for each in lab.gateways.values()) or lab.now_ms > 2000)
    delivered = lab.finish().summary.pairs_delivered
    for site in sites:
        site.tally.move_to(cells, 0)
    assert cells[tally.PAIRS] == delivered
