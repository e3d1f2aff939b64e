"""Each guard that a Rule rests on in a circuit is removed alone, and a transcript must then fail."""

import pytest
from rigs.faults.guards import ILLEGAL, seen
from rigs.planted import assert_needed, guard

from swapchain.protocol.agreement.end import PairEnd
from swapchain.protocol.circuit.end import CircuitEnd
from swapchain.protocol.circuit.end_half import EndHalf
from swapchain.protocol.circuit.purifier import Purity
from swapchain.protocol.circuit.relay import CircuitRelay
from swapchain.protocol.circuit.sequencer_end import SequencerEnd
from swapchain.protocol.nodes.circuit_manager import CircuitManager
from swapchain.protocol.nodes.relay import RelayNode
from swapchain.protocol.scheduling.pair_queue import PairQueue

GUARDS = {
    "closing discards no leased half": seen(
        "closing_a_circuit_frees_no_lease",
        CircuitEnd.shed,
        "self.unleased.in_order()",
        "list(self.halves.values())",
        error=ILLEGAL,
    ),
    "a closed relay passes results on": seen(
        "closing_a_circuit_frees_no_lease",
        CircuitRelay.on_result,
        "self._pass_on(index, half)",
        "self.closed or self._pass_on(index, half)",
    ),
    "a confirm is sent again": seen(
        "a_lost_commit_is_made_up_for-circuit", EndHalf.peer_can_query, "return False", "return True"
    ),
    "a lease ends before the fade": seen(
        "a_lease_ends_before_the_fade-circuit", EndHalf.offer, "if not plan.measured:", "if False:"
    ),
    "a lease ends before the deadline": seen(
        "a_lease_ends_before_the_deadline-circuit",
        SequencerEnd._lease,
        "min(self.horizon, job.deadline - 2 * error)",
        "self.horizon",
    ),
    "a commit is taken once": seen(
        "copies_of_a_circuits_messages_change_nothing",
        PairEnd.on_confirm,
        "if self.terms is not None:",
        "if self.terms is not None and self.commit(now, self.terms, 0, 0, 0):",
        error=ILLEGAL,
    ),
    "an end measures only a fresh half": seen(
        "a_circuit_measures_no_faded_half",
        CircuitEnd._take_up,
        "now - half.start >= self.plan.lifetime",
        "False",
    ),
    "a lost segment frees no committed half": seen(
        "a_lost_segment_frees_no_committed_half",
        CircuitEnd.on_lost,
        " and half.terms is None",
        "",
        error=ILLEGAL,
    ),
    "a purification waits for its answer": guard(
        "faults/test_purifying.py::test_a_policy_that_purifies_at_random[settings0]",
        Purity.ready,
        "not self.waiting and ",
        "",
    ),
    "a pair waits for its identity": seen(
        "a_circuits_pair_waits_for_its_identity",
        SequencerEnd._lease_halves,
        "if now < self._identities.available_at():",
        "if False:",
    ),
    "a closed circuit is remembered until its horizon": seen(
        "a_closed_circuit_is_remembered", RelayNode.prune, "now > circuit.horizon and ", ""
    ),
    "a commit that comes too late names its pair": seen(
        "a_pair_that_only_a_crashed_sequencer_opened_is_void-circuit",
        PairEnd.awaits_commit,
        " or (self.state == states.UNHEARD and not self.chain)",
        "",
    ),
    "the sequencer leases only for an agreed request": seen(
        "a_circuit_leases_only_for_an_agreed_request", PairQueue._review, "booking.job.told_accepted", "True"
    ),
    "only a reconciled end leases": seen(
        "a_restarted_follower_leases_nothing_until_it_has_reconciled",
        CircuitManager.may_lease,
        "peer_state.ready",
        "True",
    ),
    "a peer's restart closes the circuit": seen(
        "a_circuit_stops_leasing_when_its_peer_restarts",
        CircuitManager.on_peer_restarted,
        "end.on_peer_restarted(now)",
        "pass",
    ),
    "a restarted end hears of leases that have no pair": seen(
        "a_restarted_sequencer_waits_for_a_lease_with_no_pair",
        CircuitManager.on_peer_restarted,
        "if half.leased]",
        "if half.leased and half.chain]",
    ),
}


@pytest.mark.parametrize("name", GUARDS)
def test_a_test_fails_without_the_guard(tmp_path, name):
    assert_needed(GUARDS[name], tmp_path)
