"""Each guard that a Rule rests on in a circuit is removed alone, and a transcript must then fail."""

import pytest
from faults.test_lease_guards import seen
from planted import assert_needed

from swapchain.protocol.circuit.end import CircuitEnd
from swapchain.protocol.circuit.end_half import EndHalf
from swapchain.protocol.circuit.relay import CircuitRelay
from swapchain.protocol.nodes.circuit_manager import CircuitManager
from swapchain.protocol.scheduling.pair_queue import PairQueue

GUARDS = {
    "closing discards no leased half": seen(
        "closing_a_circuit_frees_no_lease",
        CircuitEnd.shed,
        "list(self.unleased.values())",
        "list(self.halves.values())",
    ),
    "a closed relay passes results on": seen(
        "closing_a_circuit_frees_no_lease",
        CircuitRelay.on_result,
        "if record is not None and",
        "if not self.closed and record is not None and",
    ),
    "a confirm is sent again": seen(
        "a_circuits_confirm_is_sent_again",
        EndHalf.on_timer,
        "self._send_confirm(now, terms, True, True)",
        "False",
    ),
    "a commit is taken once": seen(
        "copies_of_a_circuits_messages_change_nothing",
        EndHalf.on_confirm,
        "if self.terms is not None:",
        "if False:",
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
        "max(leases_end, half.expiry)",
        "max(leases_end, half.expiry if half.chain else 0)",
    ),
}


@pytest.mark.parametrize("name", GUARDS)
def test_a_test_fails_without_the_guard(tmp_path, name):
    assert_needed(GUARDS[name], tmp_path)
