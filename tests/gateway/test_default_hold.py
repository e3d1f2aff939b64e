"""The hold of a request that names none."""

import pytest


@pytest.mark.parametrize(
    ("fade_ms", "hold_ms", "grade"),
    [(14, 2, "leased"), (16, 5, "leased"), (20, 2, "confirmed"), (30, 5, "confirmed")],
)
def test_the_default_hold_is_the_longest_that_keeps_the_best_grade(make_lab, fade_ms, hold_ms, grade):
    client = make_lab(f"hardware.fade_ms={fade_ms}", "protocol.commit=auto").connect("aspen")
    assert client.call("submit", peer="fern", key="k", confirmed=False)["hold_ms"] == hold_ms
    assert client.nth("delivered", 1)["grade"] == grade
