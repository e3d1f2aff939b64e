"""Going round dead relays, coming back after healing, and second routes for a pair's last messages."""

import pytest
from rigs.faults.rig import SURE, A, B, audited, line, network, one

from swapchain.formats import records
from swapchain.formats.entries import CONFIRMED
from swapchain.formats.scenario_model import Ask

# The chain takes the upper line. The lower one is far dearer, but a message can cross it in time.
LADDER = ["a r1 1", "r1 r2 1", "r2 r3 1", "r3 b 1", "a r4 4", "r4 r2 4", "r2 r5 4", "r5 b 4", "r4 r5 4"]
# The quickest way from a to b is by r2. A chain would rather take r1, whose delays are even.
LOPSIDED = ["a r1 3", "r1 b 3", "a r2 0.5 20", "r2 b 0.5 20"]


def test_traffic_goes_round_a_dead_relay_and_comes_back(tmp_path):
    kill = 'at_ms = 200, do = "kill", nodes = ["r1"], for_ms = 600'
    run = audited(network(LADDER, "duration_ms=1500", clients=[(Ask(A, B), 4)], faults=[kill]), tmp_path)
    pairs = run.tables.pairs
    assert 200_000 < pairs["delivered"][pairs["loaded"].min(axis=1) > 200_000].min() < 400_000
    assert run.records("r1", records.SWAP)["time"].max() > 800_000
    assert run.records("r4", records.SWAP)["time"].max() < 1_400_000


def test_a_site_with_no_route_left_refuses_with_a_reason_until_it_heals(tmp_path):
    cut = 'at_ms = 0, do = "partition", nodes = ["b"], for_ms = 1000'
    scenario = network(LADDER, "duration_ms=2000", requests=one() + one(900) + one(1900), faults=[cut])
    summary = audited(scenario, tmp_path).summary
    assert (summary.reasons, summary.delivered) == ({"unreachable": 1}, 2)


@pytest.mark.parametrize(("second_route", "one_sided"), [("never", 1), ("leased", 0), ("always", 0)])
def test_a_second_commit_saves_a_leased_pair_from_a_dying_relay(tmp_path, second_route, one_sided):
    settings = (*SURE, "protocol.commit=leased", f"protocol.second_route={second_route}")
    kill = 'at_ms = 0, do = "kill", nodes = ["r1"], when = "between_commits", for_ms = 60'
    summary = audited(network(LADDER, *settings, requests=one(), faults=[kill]), tmp_path).summary
    assert (summary.faults_fired, summary.delivered, summary.pairs_one_sided) == (1, 1, one_sided)


@pytest.mark.parametrize(("second_route", "one_sided"), [("leased", 1), ("always", 0)])
def test_a_second_confirm_saves_a_pair_from_a_dead_relay_off_its_chain(tmp_path, second_route, one_sided):
    kill = 'at_ms = 0, do = "kill", nodes = ["r2"], for_ms = 5000'
    settings = (*SURE, f"protocol.second_route={second_route}")
    summary = audited(network(LOPSIDED, *settings, requests=one(), faults=[kill]), tmp_path).summary
    assert (summary.pairs_confirmed, summary.pairs_one_sided) == (1, one_sided)


@pytest.mark.parametrize("receiver", ["a", "b"])
def test_a_pair_whose_confirm_is_lost_does_not_open_there(tmp_path, receiver):
    """It opens at the other end, which has the receiver's confirm, and is void."""
    other = "b" if receiver == "a" else "a"
    links = ["a r1 3", "r1 b 3", f"{other} r2 0.5 20", f"r2 {receiver} 0.5 20"]
    kill = 'at_ms = 0, do = "kill", nodes = ["r2"], for_ms = 5000'
    run = audited(
        network(links, *SURE, "protocol.second_route=never", requests=one(), faults=[kill]), tmp_path
    )
    assert [len(run.records(name, records.OPEN)) for name in (receiver, other)] == [1, 2]
    assert (run.summary.pairs_leased, run.summary.pairs_confirmed, run.summary.pairs_one_sided) == (0, 1, 1)


@pytest.mark.parametrize("second_route", ["never", "always"])
def test_a_pair_whose_confirm_dies_with_its_commit_opens_nowhere(tmp_path, second_route):
    kill = 'at_ms = 0, do = "kill", nodes = ["r1"], when = "between_commits", for_ms = 60'
    settings = (*SURE, "hardware.fade_ms=16", f"protocol.second_route={second_route}")
    run = audited(network(LADDER, *settings, requests=one(), faults=[kill]), tmp_path)
    first = run.records("b", records.LEASE)[0]
    assert first["flags"] == CONFIRMED and first["id"] in run.records("b", records.COMMIT)["id"]
    assert all(first["id"] not in run.records(name, records.OPEN)["id"] for name in "ab")
    assert (run.summary.faults_fired, run.summary.pairs_one_sided, run.summary.pairs_confirmed) == (1, 0, 1)


@pytest.mark.parametrize(("victim", "one_sided"), [("r1", 0), ("r2", 1)])
def test_a_second_commit_goes_round_the_relays_that_it_has_time_for(tmp_path, victim, one_sided):
    """The way round r2 as well, by r9, is too slow. The commit starts at r3."""
    links = [*line(5, 1), "r2 r8 1.5", "r8 a 1.5", "r3 r9 20", "r9 a 20"]
    kill = f'at_ms = 0, do = "kill", nodes = ["{victim}"], when = "between_commits", for_ms = 60'
    settings = (*SURE, "protocol.commit=leased", "hardware.fade_ms=12")
    summary = audited(network(links, *settings, requests=one(), faults=[kill]), tmp_path).summary
    assert (summary.faults_fired, summary.pairs_one_sided) == (1, one_sided)


@pytest.mark.parametrize("ends", [(A, B), (B, A)])
def test_a_detour_that_makes_confirms_too_slow_stops_pairs_until_it_heals(tmp_path, ends):
    """With r2 dead, the pair would fit only as a leased one, whichever end planned it."""
    links = ["a r1 10", "r1 b 10", "a r2 0.5 60", "r2 b 0.5 60", "a r3 60 0.5", "r3 b 60 0.5"]
    kill = 'at_ms = 300, do = "kill", nodes = ["r2"], for_ms = 5000'
    settings = (*SURE, "hardware.fade_ms=40", "duration_ms=8000")
    run = audited(network(links, *settings, clients=[(Ask(*ends), 1)], faults=[kill]), tmp_path)
    delivered = run.tables.pairs["delivered"][~run.tables.pairs["void"]]
    assert (delivered < 300_000).any() and (delivered > 5_300_000).sum() > 5
    assert run.summary.pairs_leased == 0
    assert run.summary.pairs_one_sided <= 2


def test_a_confirm_follows_its_chain_when_no_disjoint_route_exists(tmp_path):
    kill = 'at_ms = 0, do = "kill", nodes = ["r2"], for_ms = 5000'
    links = ["a r0 1", *(link.replace("a ", "r0 ") for link in LOPSIDED)]
    summary = audited(network(links, *SURE, requests=one(), faults=[kill]), tmp_path).summary
    assert (summary.pairs_confirmed, summary.pairs_one_sided) == (1, 0)


def test_a_query_saves_a_pair_when_the_relay_is_back_in_time(tmp_path):
    settings = (*SURE, "protocol.commit=leased", "protocol.second_route=never")
    kill = 'at_ms = 0, do = "kill", nodes = ["r1"], when = "between_commits", for_ms = 5'
    summary = audited(network(LADDER, *settings, requests=one(), faults=[kill]), tmp_path).summary
    assert (summary.faults_fired, summary.pairs_delivered, summary.pairs_one_sided) == (1, 1, 0)


# The chain takes the first line. A second commit goes from r2 to each end by r4 and r6 or, failing those, by r5 and r7.
SECOND_ROUTES = ["a r1 1", "r1 r2 1", "r2 r3 1", "r3 b 1"]
SECOND_ROUTES += [
    "a r4 5 1",
    "r4 r2 5 1.5",
    "a r5 5 1",
    "r5 r2 5 2",
    "b r6 5 1",
    "r6 r2 5 1.5",
    "b r7 5 1",
    "r7 r2 5 2",
]


@pytest.mark.parametrize(("on_chain", "second", "third"), [("r1", "r4", "r5"), ("r3", "r6", "r7")])
@pytest.mark.parametrize("heals", [False, True])
def test_second_routes_are_planned_again_when_a_relay_dies_or_returns(
    tmp_path, on_chain, second, third, heals
):
    """Nothing else crosses the relay that dies. The lease of 12 ms leaves no time for a query."""
    faults = [
        f'at_ms = 100, do = "kill", nodes = ["{second}"], for_ms = {300 if heals else 1500}',
        f'at_ms = 1000, do = "kill", nodes = ["{on_chain}"], when = "between_commits", for_ms = 60',
    ]
    if heals:  # the third route dies too late to be noticed
        faults.append(f'at_ms = 1000, do = "kill", nodes = ["{third}"], for_ms = 100')
    settings = (*SURE, "protocol.commit=leased", "hardware.fade_ms=12", "duration_ms=1100")
    summary = audited(
        network(SECOND_ROUTES, *settings, clients=[(Ask(A, B), 1)], faults=faults), tmp_path
    ).summary
    assert (summary.faults_fired, summary.pairs_one_sided) == (len(faults), 0)
