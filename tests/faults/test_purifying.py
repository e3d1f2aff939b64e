"""Circuits that purify keep every promise, and go on, under loss, crashes, crowds and a careless policy."""

import numpy as np
import pytest
from rigs.faults.rig import REPAIRED, UNREPAIRED, A, B, C, D, audited, line, network
from rigs.planning.drawn_networks import answer, asking, drawn

from swapchain.formats import records
from swapchain.formats.scenario_model import Ask

LASTING = ("hardware.fade_ms=400", "hardware.coherence_ms=20000", "duration_ms=300")
ROUGH = ("channel.loss=0.03", "channel.duplicate=0.2", "channel.jitter_ms=3")


def both_kinds(src, dst, least=0.98, pairs=3):
    return [(Ask(src, dst, kind, pairs, min_fidelity=least), 2) for kind in ("keep", "measure")]


def served(tmp_path, links, *settings, **load):
    run = audited(network(links, *LASTING, *settings, **load), tmp_path)
    assert run.summary.delivered >= 4 and not run.summary.expired
    assert len(run.records("r2", records.PURIFY)) or len(run.records("a", records.PURIFY))
    return run


@pytest.mark.parametrize("repair", [REPAIRED, UNREPAIRED])
@pytest.mark.parametrize("least", [0.98, 0.99])
def test_lost_repeated_and_overtaken_messages(tmp_path, repair, least):
    run = served(tmp_path, line(3, 1), *ROUGH, repair, clients=both_kinds(B, A, least))
    assert not run.summary.refused


@pytest.mark.parametrize(("pairs", "seeds"), [(3, 12), (10, 1)])
def test_a_lost_message_holds_no_memory_until_it_fades(tmp_path, pairs, seeds):
    """The circuits of small requests outlast the cut-off in only about half of the runs."""
    settings, clients = (*ROUGH, UNREPAIRED, "hardware.fade_ms=1e5"), both_kinds(B, A, 0.99, pairs)
    runs = [served(tmp_path, line(3, 1), *settings, f"seed={n + 1}", clients=clients) for n in range(seeds)]
    discards = [run.records(node, records.ABORT)["c"] for run in runs for node in ("r1", "r2", "r3")]
    assert records.CUT_OFF in np.concatenate(discards)


@pytest.mark.parametrize("action", ["kill", "pause", "partition"])
@pytest.mark.parametrize("node", ["a", "r1", "r2", "b"])
def test_a_node_that_fails_in_the_middle(tmp_path, action, node):
    faults = [f'at_ms = {at}, do = "{action}", nodes = ["{node}"], for_ms = 15' for at in (40, 170)]
    served(tmp_path, line(3, 1), "duration_ms=900", clients=both_kinds(A, B), faults=faults)


@pytest.mark.parametrize("scheduler", ["auto", "greedy"])
def test_circuits_that_purify_share_relays_with_others(tmp_path, scheduler):
    links = [*line(3, 1), "c r1 1", "d r3 1"]
    clients = [*both_kinds(A, B), *both_kinds(C, D), (Ask(A, D), 8)]
    run = served(tmp_path, links, f"protocol.scheduler={scheduler}", "duration_ms=600", clients=clients)
    assert not run.summary.starved_clients


def test_a_detour_purifies_too(tmp_path):
    links = [*line(2, 1), "a r3 2", "r3 r4 2", "r4 r5 2", "r5 b 2"]
    faults = ['at_ms = 50, do = "kill", nodes = ["r1"], for_ms = 100000']
    run = served(tmp_path, links, "duration_ms=900", clients=both_kinds(A, B), faults=faults)
    assert set(run.tables.pairs["hops"]) == {3, 4}


@pytest.mark.parametrize("settings", [(), ROUGH])
def test_a_policy_that_purifies_at_random(tmp_path, settings):
    policy = "protocol.policy=swapchain.explore.bad_policies:purifies_at_random"
    run = served(tmp_path, line(3, 1), policy, *settings, clients=both_kinds(A, B, 0.5))
    assert len(run.records("b", records.PURIFY))  # which had leased those halves
    assert not run.summary.policy_errors


def test_a_leader_spends_no_half_that_its_partner_will_have_lost(tmp_path):
    """The leader's memories last five times as long as those of the relay, which waits for a slow link."""
    scenario = asking(drawn(31), min_fidelity=0.97972, pairs=50, deadline_ms=2000)
    assert answer(scenario).purifies()
    assert audited(scenario, tmp_path).summary.delivered == 1
