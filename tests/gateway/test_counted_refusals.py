"""The metrics count the refusals that never reach the endpoint too."""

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
