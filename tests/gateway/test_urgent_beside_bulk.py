"""Urgent single pairs, beside so many large requests that those could fill the relays' calendars for far longer."""

import pytest
from faults.rig import line, network
from gateway.lab import Lab


@pytest.fixture
def crowded(tmp_path):
    lab = Lab(network(line(6, 1), "duration_ms=1e6"), tmp_path / "out")
    bulk = lab.connect("a", app="bulk")
    for key in range(30):
        bulk.call("submit", peer="b", key=str(key), kind="measure", pairs=100_000, deadline_ms=8e7)
    bulk.close()
    lab.wait(500)
    yield lab
    lab.dismantle()


def outcomes(lab, site, peer, count):
    client, found = lab.connect(site), []
    for key in range(count):
        answer = client.call("submit", peer=peer, key=str(key), kind="measure", deadline_ms=160)
        assert answer["type"] == "status", found
        found.append(client.nth("ended", key + 1)["outcome"])
    return found


@pytest.mark.parametrize("sites", ["ab", "ba"])
def test_they_meet_their_deadlines_from_the_first_on(crowded, sites):
    assert outcomes(crowded, *sites, 12) == ["delivered"] * 12
