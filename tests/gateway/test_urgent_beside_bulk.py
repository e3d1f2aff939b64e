"""Urgent single pairs, beside so many large requests that those could fill the relays' calendars for far longer."""

from contextlib import contextmanager

import pytest
from rigs.faults.rig import line, network
from rigs.gateway.lab import Lab


@contextmanager
def crowded(folder, *settings):
    lab = Lab(network(line(6, 1), "duration_ms=1e6", *settings), folder)
    bulk = lab.connect("a", app="bulk")
    for key in range(30):
        bulk.call("submit", peer="b", key=str(key), kind="measure", pairs=100_000, deadline_ms=8e7)
    bulk.close()
    lab.wait(500)
    try:
        yield lab
    finally:
        lab.dismantle()


def outcomes(lab, site, peer, count):
    client, found = lab.connect(site), []
    for key in range(count):
        answer = client.call("submit", peer=peer, key=str(key), kind="measure", deadline_ms=160)
        assert answer["type"] == "status", found
        found.append(client.nth("ended", key + 1)["outcome"])
    return found


@pytest.mark.parametrize("sites", ["ab", "ba"])
def test_they_meet_their_deadlines_from_the_first_on(tmp_path, sites):
    """Here no try fails, so only a wait for the calendars could cost a deadline."""
    with crowded(tmp_path / "out", "hardware.link_success=1") as lab:
        assert outcomes(lab, *sites, 12) == ["delivered"] * 12


def test_those_of_the_far_site_do_though_tries_fail(tmp_path):
    with crowded(tmp_path / "out") as lab:
        assert outcomes(lab, "b", "a", 12) == ["delivered"] * 12


@pytest.mark.xfail(
    reason="full relays have no memories for spare tries, so one request in 25 loses three chains"
)
def test_so_do_those_of_the_busy_site(tmp_path):
    for seed in range(1, 13):
        with crowded(tmp_path / str(seed), f"seed={seed}") as lab:
            assert outcomes(lab, "a", "b", 12) == ["delivered"] * 12
