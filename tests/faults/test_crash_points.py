"""Crashes that wait for a bad moment."""

import pytest
from rigs.faults.rig import SURE, audited, line, network, one

from swapchain.errors import BadInput
from swapchain.formats import records


def crash(node, keys, action="kill", for_ms=5):
    return f'at_ms = 0, do = "{action}", nodes = ["{node}"], for_ms = {for_ms}, {keys}'


@pytest.mark.parametrize("kind", ["keep", "measure"])
@pytest.mark.parametrize(
    ("node", "action"), [("r1", "kill"), *((n, a) for n in "ab" for a in ("kill", "wipe"))]
)
def test_a_crash_between_any_two_effects_costs_only_time(tmp_path, node, action, kind):
    records_before_crash = []
    for nth in range(1, 100):
        fault = crash(node, f'when = "mid_step", nth = {nth}', action)
        run = audited(network(line(1), *SURE, requests=one(1, kind=kind), faults=[fault]), tmp_path)
        assert run.summary.delivered == 1
        if not run.summary.faults_fired:
            break
        records_before_crash.append(list(run.records(node)["kind"]).index(records.BOOT, 1))
    # Every record of an undisturbed incarnation, bar its seal, was once the last before a crash or the first one lost.
    assert set(records_before_crash) >= set(range(1, len(run.records(node)) - 1))


@pytest.mark.parametrize(("commit", "one_sided"), [("leased", 1), ("confirmed", 0)])
def test_a_relay_dies_between_its_two_commits(tmp_path, commit, one_sided):
    """Only a confirm can tell the end that has the commit that the other has not."""
    fault = crash("r1", 'when = "between_commits"', for_ms=60)  # past the lease, so no end can ask again
    run = audited(
        network(line(1), *SURE, f"protocol.commit={commit}", requests=one(), faults=[fault]), tmp_path
    )
    assert (run.summary.faults_fired, run.summary.delivered) == (1, 1)
    assert run.summary.pairs_one_sided == run.tables.pairs["void"].sum() == one_sided


@pytest.mark.parametrize("survives", [True, False])
def test_the_write_under_way_may_or_may_not_survive(tmp_path, survives):
    fault = crash("a", f'when = "mid_sync", write_survives = {str(survives).lower()}')
    run = audited(network(line(1), *SURE, requests=one(1), faults=[fault]), tmp_path)
    assert run.records("a", records.SYNC)["id"][0] == survives  # the entries that the restart found
    assert len(run.records("a", records.SUBMIT)) == 2
    assert run.summary.accepted == run.summary.delivered == 1


@pytest.mark.parametrize("victim", "ab")
def test_either_end_may_die_while_a_wiped_one_reconciles(tmp_path, victim):
    wipe = 'at_ms = 100, do = "wipe", nodes = ["a"], for_ms = 5'
    for nth in range(1, 100):
        faults = [crash(victim, f'when = "mid_reconcile", nth = {nth}'), wipe]
        run = audited(network(line(1), *SURE, requests=one(1) + one(400), faults=faults), tmp_path)
        assert run.summary.delivered == 2
        if run.summary.faults_fired == 1:
            break
    assert 4 < nth < 99  # a fetch, a write, its record and the epoch, at the least


@pytest.mark.parametrize(
    ("node", "keys", "text"),
    [
        ("r1", 'when = "mid_sync"', "only endpoints keep ledgers"),
        ("a", 'when = "between_commits"', "only relays swap"),
        ("a", "nth = 2", "nth: needs a `when`"),
        ("a", 'when = "mid_step", in_flight = 2', "in_flight: needs when"),
    ],
)
def test_a_moment_that_cannot_come_is_bad_input(node, keys, text):
    with pytest.raises(BadInput, match=text):
        network(line(1), faults=[crash(node, keys)])


def test_overlapping_faults_on_one_node_each_wait_for_their_own_moment(tmp_path):
    moments = ('"between_commits"', '"mid_step", nth = 3', '"mid_step", nth = 1000000000')
    faults = [crash("r1", f"when = {moment}") for moment in moments]
    run = audited(network(line(1), *SURE, requests=one(), faults=faults), tmp_path)
    assert [event.fault for event in run.folder.faults() if not event.undone] == [1, 0]
    assert run.summary.delivered == 1
