"""Each guard that a Rule of pairs rests on is removed alone, and a test must then fail."""

import pytest
from rigs.faults.guards import ILLEGAL, seen
from rigs.planted import Edit, Guard, assert_needed, guard

from swapchain.planning.routes.second_routes import with_second_routes
from swapchain.protocol.agreement.end import PairEnd
from swapchain.protocol.chain.end import ChainEnd, EndRole
from swapchain.protocol.chain.link_side import LinkSide
from swapchain.protocol.chain.relay import RelayRole, _mismatched
from swapchain.protocol.chain.role import ChainRole
from swapchain.protocol.circuit.relay import CircuitRelay
from swapchain.protocol.circuit.sequencer_end import SequencerEnd
from swapchain.protocol.circuit.terms import terms_of
from swapchain.protocol.identities import Identities, first_stamp
from swapchain.protocol.ledger.verdicts import Follower, Sequencer
from swapchain.protocol.nodes.chain_manager import ChainManager
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.protocol.nodes.pair_manager import PairManager
from swapchain.protocol.nodes.relay import RelayNode
from swapchain.protocol.nodes.restart_wait import RestartWait
from swapchain.protocol.scheduling.chain_routes import RouteState
from swapchain.protocol.scheduling.scheduler import ChainScheduler

IDENTITIES = "faults/test_identities.py::test_"
FAILOVER = "faults/test_failover.py::test_"
SECOND_ROUTES = FAILOVER + "second_routes_are_planned_again_when_a_relay_dies_or_returns"

GUARDS = {
    # A lease is kept
    "no abort after contributing": seen(
        "a_lease_is_kept_when_its_link_dies-chain", ChainRole.fail, "not self.contributed and ", ""
    ),
    "a round without a pair binds no end": seen(
        "a_try_needs_both_sides", EndRole.on_round_failed, "if self.contributed:", "if False:"
    ),
    "a lease covers one round": seen(
        "a_lease_covers_one_round",
        LinkSide.on_herald,
        "_heard_lease = herald.leased",
        "_heard_lease |= herald.leased",
    ),
    "a lease waits at its commit point": seen(
        "no_lease_before_the_disk",
        RelayRole._pass,
        " or (onward.commit_point and not onward.has_lease)",
        "",
    ),
    "an end commits only once it has leased": seen(
        "a_lease_at_a_commit_point_is_no_commit",
        EndRole._read_lease,
        "end.awaits_commit() and ",
        "",
        error=ILLEGAL,
    ),
    "a second commit is no confirm": Guard(  # nor is one sent for a `confirmed` pair
        FAILOVER + "a_pair_whose_confirm_dies_with_its_commit_opens_nowhere",
        (
            Edit(with_second_routes, "if table.grade != LEASED:", "if False:"),
            Edit(PairEnd.on_confirm, "not confirm.from_relay and ", ""),
        ),
    ),
    "a late relay passes no lease": seen(
        "a_late_relay_passes_no_lease",
        RelayRole._pass_on,
        "now >= self._passes_until",
        "False",
    ),
    # Leases end first
    "a lease ends before the fade": seen(
        "a_lease_ends_before_the_fade-chain", ChainManager.book, "min(node_plan.expires, ", "max(0, "
    ),
    "a lease ends before the deadline": seen(
        "a_lease_ends_before_the_deadline-chain",
        ChainManager.book,
        "job.deadline - 2 * context.network.clock_error",
        "1 << 60",
    ),
    "a relay swaps only fresh halves": seen(
        "a_faded_half_is_not_swapped", RelayRole.on_timer, "if faded or ", "if "
    ),
    "an end measures only a fresh half": seen(
        "a_faded_half_is_not_measured",
        EndRole._lease_heralded,
        " or not self.is_fresh(now, self.downstream)",
        "",
    ),
    "a relay keeps the fidelity": seen(
        "a_late_relay_keeps_the_fidelity",
        RelayRole.on_timer,
        " or self._stored > self.node_plan.most_stored",
        "",
    ),
    "an end keeps the fidelity": seen(
        "a_late_end_keeps_the_fidelity", EndRole._lease_heralded, " or stale", ""
    ),
    # Name the very half
    "an end checks the try": seen(
        "an_end_refuses_a_lease_for_another_try",
        EndRole._read_lease,
        "side.lease_attempt == side.attempt",
        "True",
    ),
    "a relay checks the try": seen(
        "a_relay_refuses_a_lease_for_another_try",
        _mismatched,
        "side.lease_attempt != side.attempt",
        "False",
    ),
    "a commit names the try": seen(
        "a_commit_stands_in_for_a_lost_herald",
        EndRole.on_lease,
        "self.downstream.on_named(now, lease.attempt)",
        "pass",
    ),
    "a confirm names the try": seen(
        "a_confirm_stands_in_for_a_lost_herald",
        EndRole.on_confirm,
        "self.downstream.on_named(now, confirm.attempt)",
        "pass",
    ),
    "a try needs both sides": seen("a_try_needs_both_sides", LinkSide._choose, "attempt < shared and ", ""),
    "a try is made on time": seen(
        "a_late_side_does_not_load",
        LinkSide.on_timer,
        "now != self._load_time(self._round)",
        "False",
    ),
    # One owner
    "only a free memory is loaded": seen(
        "only_a_free_memory_is_loaded",
        LinkSide._load,
        " and context.pool.has_room()",
        "",
        error="OverflowError",  # memory -1
    ),
    # At most once
    "a booked chain is not booked again": seen(
        "a_repeated_booking_is_ignored",
        RelayNode._on_book,
        "and chain not in self.roles",
        "",
        error="KeyError",
    ),
    "a chain that has begun is not booked again": seen(
        "a_repeated_booking_is_ignored",
        RelayNode._on_book,
        "now < book.start + node_plan.first_load",
        "True",
        error=ILLEGAL,
    ),
    "an aborted chain stays on file": seen(
        "an_aborted_chain_is_not_resumed",
        ChainRole.finish,
        "if now >= self.kept_until:",
        "if True:",
    ),
    "a restarted node ignores old chains": seen(
        "a_restarted_relay_ignores_old_chains",
        RelayNode._on_book,
        "and stamp_of(chain) >= self.first_stamp",
        "",
    ),
    "a restarted node declines while it rests": seen(
        "an_aborted_chain_is_not_resumed",
        RelayNode._answer,
        "max(role.start, context.usable_from)",
        "role.start",
    ),
    "a restarted end waits for every peer": guard(
        "faults/test_restarts.py::test_a_restarted_end_waits_for_every_peer",
        RestartWait.on_answer,
        "if not self._silent:",
        "if True:",
    ),
    "a peer gives up unleased chains at a restart": seen(
        "a_peer_gives_up_unleased_chains_at_a_restart",
        Endpoint._on_peer_restarted,
        "role.fail(now, records.UNWANTED)",
        "pass",
    ),
    "a booking of an earlier incarnation is ignored": seen(
        "a_booking_of_an_earlier_incarnation_is_ignored",
        RelayNode._on_book,
        "node_plan.last and self.planner_restarted(node_plan.planner, chain)",
        "False",
    ),
    "nothing is booked with a restoring peer": seen(
        "nothing_is_booked_with_a_restoring_peer",
        ChainScheduler.on_peer_stage,
        "self._restoring.add(peer)",
        "pass",
    ),
    # Unique identities
    "a reading is used once": guard(
        IDENTITIES + "a_burst_gets_distinct_identities_and_then_has_to_wait",
        Identities.take,
        "stamp + 1",
        "stamp",
    ),
    "the lead is limited": guard(
        IDENTITIES + "a_burst_gets_distinct_identities_and_then_has_to_wait",
        Identities.available_at,
        "self._next - MAX_STAMP_LEAD",
        "0",
    ),
    "an incarnation starts beyond the lead": guard(
        IDENTITIES + "a_restarted_end_starts_beyond_what_its_last_incarnation_borrowed",
        first_stamp,
        "boot + MAX_STAMP_LEAD + ",
        "boot + ",
    ),
    # Leases follow the ledger
    "no lease before the disk": seen(
        "no_lease_before_the_disk", PairManager.stored_job, "job.durable", "True"
    ),
    "no confirm before the disk": seen(
        "no_confirm_before_the_disk", PairEnd.announce, "not self.job.durable", "False"
    ),
    "no lease on the herald for a finished request": seen(
        "a_cancel_stops_a_lease-chain", EndRole.lease_tries, " or not job.wants_pairs()", ""
    ),
    "the follower acts on a cancel": seen(
        "a_cancel_at_the_follower_stops_a_lease",
        Follower.on_cancel,
        "self.jobs[cancel.request].closing = True",
        "pass",
    ),
    # A sent lease decides
    "a late end does not lease": seen(
        "a_late_end_does_not_lease", EndRole._lease_heralded, "now > latest or ", ""
    ),
    "a deadline stops a circuit's lease": seen(
        "a_deadline_stops_a_circuits_lease",
        SequencerEnd._lease,
        "booking.job.deadline - 2 * error):",
        "self.horizon):",
    ),
    "a deadline stops a circuit's swap": seen(
        "a_deadline_stops_a_circuits_swap",
        CircuitRelay._last_use,
        "half.lease.expiry - plan.notice",
        "NEVER",
    ),
    "leases that meet too late make no pair": seen(
        "leases_that_meet_too_late_make_no_pair", terms_of, "if needed > expiry:", "if False:"
    ),
    "an end answers after its use": seen(
        "a_lost_commit_is_made_up_for-chain",
        ChainEnd.record_commit,
        "self.role.kept_until = self.expiry",
        "pass",
    ),
    "a broken second route is replaced": guard(
        SECOND_ROUTES,
        RouteState._outdated,
        " or any([touches(path, avoid) for path in self._second_routes])",
        "",
    ),
    "a mended second route is taken again": guard(
        SECOND_ROUTES, RouteState._outdated, "not avoid >= self._avoided or ", ""
    ),
    "a silent second route is probed": guard(
        SECOND_ROUTES,
        EndRole.finish,
        "self._owner.probe(now, loop)",
        "pass",
    ),
    # Every pair that an application saw gets its own verdict
    "voids come before the last pair": seen(
        "a_void_comes_before_the_last_pair",
        Sequencer._judge,
        "self._judge_replaced(now, job)",
        "pass",
    ),
    "a restarted follower counts its reports": seen(
        "a_restarted_follower_counts_its_reported_pairs",
        Follower.on_unanswered,
        "self.listener.on_awaited(now, job, report.chain)",
        "pass",
    ),
}


@pytest.mark.parametrize("name", GUARDS)
def test_a_test_fails_without_the_guard(tmp_path, name):
    assert_needed(GUARDS[name], tmp_path)
