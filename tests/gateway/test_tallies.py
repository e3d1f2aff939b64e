"""What sites count for the metrics."""

from collections import Counter

import pytest
from librt.vecs import vec
from mypy_extensions import i64

from swapchain.formats.entries import OUTCOMES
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


def test_the_oldest_open_request_is_known_at_every_moment(lab):
    client, site = lab.connect("aspen"), lab.runtime(0).site
    for key, pairs in enumerate((1, 40, 2, 10, 3)):
        client.send("submit", peer="fern", key=str(key), kind="measure", pairs=pairs)
    client.nth("accepted", 5)

    def all_ended():
        accepted, ended = (
            {int(each["request"]) for each in client.all(kind)} for kind in ("accepted", "ended")
        )
        assert site.oldest_request(lab.now) == min(accepted - ended, default=0)
        return accepted == ended

    lab.until(all_ended)
    client.send("submit", peer="fern", key="next", kind="measure")
    client.nth("accepted", 6)
    lab.until(all_ended)


@pytest.mark.parametrize(("node", "site", "peer"), [(0, "aspen", "beech"), (1, "beech", "aspen")])
def test_outside_outcomes_and_voids_count_once_though_their_site_crashes(make_lab, node, site, peer):
    kills = ", ".join(
        f'{{at_ms={at}, do="kill", nodes=["{site}"], for_ms=20}}' for at in range(101, 700, 107)
    )
    lab, counters = make_lab(f"fault=[{kills}]", "load.demand="), vec[i64]([0] * tally.CELLS * 2)

    def report():
        for each in (0, 1):
            if lab.is_up(lab.network.names[each]):
                lab.runtime(each).site.tally.move_to(counters, each * tally.CELLS)

    client, far = lab.connect(site), lab.connect(peer)
    for key in range(80):
        client.send("submit", peer=peer, key=str(key), pairs=1 + key % 3, deadline_ms=200 + 10 * key)
    lab.until(lambda: report() or lab.now_ms > 1500)
    assert (node == 0) <= counters[tally.VOIDS] <= len(far.all("void"))
    ended = Counter(each["outcome"] for each in far.all("ended"))
    counted = _counts([counters[node * tally.CELLS + n] for n in range(tally.CELLS)], 0)
    assert counted.outcomes == {outcome: ended[outcome] for outcome in OUTCOMES[1:]}
    assert sum(counted.waits) == ended.total() > 10


def test_pairs_that_an_old_summary_left_out_are_not_new_when_a_wipe_finds_them():
    counters = vec[i64]([0] * tally.CELLS)
    for own, every in ((0, 5000), (5012, 5012)):  # two pairs were agreed while the site was down
        incarnation = tally.Tally()
        incarnation.unreplayed = 1
        incarnation.on_replayed(own, every)
        incarnation.move_to(counters, 0)
        for _ in range(10):
            incarnation.add_pair(True)
        incarnation.move_to(counters, 0)
    assert counters[tally.PAIRS] == 22
