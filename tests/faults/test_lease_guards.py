"""Each guard that a Rule of pairs rests on is removed alone, and a test must then fail."""

import pytest
from planted import Guard, assert_needed, guard

TRANSCRIPT = "faults/test_transcripts.py::test_transcript[{}]"


def seen(transcript, *edit, **how):
    return guard(TRANSCRIPT.format(transcript), *edit, **how)


IDENTITIES = "faults/test_identities.py::test_"
DETOURS = "faults/test_detours.py::test_"
SECOND_ROUTES = DETOURS + "second_routes_are_planned_again_when_a_relay_dies_or_returns"

GUARDS = {
    # A lease is kept
    "no abort after contributing": seen(
        "a_lease_is_kept_when_its_link_dies", "part", "not self.contributed and ", ""
    ),
    "silence frees nothing": seen(
        "a_lost_commit_is_asked_for",
        "half",
        "        if not self.contributed:\n",
        "        if not self.contributed or now > self._overdue:\n            self.contributed = False\n",
    ),
    "a round without a pair binds no end": seen(
        "a_try_needs_both_sides", "half", "        self.contributed = False\n", ""
    ),
    "a lease covers one round": seen(
        "a_lease_covers_one_round", "side", "_heard_lease = herald.leased", "_heard_lease |= herald.leased"
    ),
    "a lease waits at its gate": seen(
        "no_lease_before_the_disk",
        "swap",
        " or (onward.leg.gate and onward.lease is None)",
        "",
    ),
    "an end commits only once it has leased": seen(
        "a_lease_at_a_gate_is_no_commit",
        "half",
        "self.contributed and lease.attempt",
        "lease.attempt",
    ),
    "a confirmed pair needs the confirm": seen(
        "a_lost_confirm_is_asked_for", "half", "return self._confirmed and ", "return "
    ),
    "a strict end does not fall back": seen(
        "a_strict_end_does_not_fall_back", "half", "        if row.strict:\n", "        if False:\n"
    ),
    "an end waits for the confirm": seen(
        "an_end_without_a_confirm_falls_back", "half", "now >= self._falls_back", "True"
    ),
    "an end falls back in time": seen(
        "an_end_without_a_confirm_falls_back", "half", "wake = self._next_limit(now)", "wake = self.expiry"
    ),
    "a second commit is no confirm": guard(
        DETOURS + "a_second_commit_saves_a_pair_whose_confirm_dies_with_its_commit",
        "half",
        "if confirm.from_relay:",
        "if False:",
    ),
    "the ledger has the lower grade": guard(
        DETOURS + "a_pair_whose_confirm_is_lost_is_delivered_as_leased", "settle", "there.fell_back", "False"
    ),
    "a late relay passes no lease": seen(
        "a_late_relay_passes_no_lease", "swap", "now + self.row.to_ends >= self.expiry", "False"
    ),
    "a pair opens once": seen("a_late_commit_opens", "half", "if self.opened or not", "if not"),
    # Leases end first
    "no opening after the window": seen(
        "a_commit_after_the_window_does_not_open",
        "half",
        " or now >= self.closes",
        "",
    ),
    "no use after the window": seen(
        "a_commit_after_the_window_does_not_open", "half", " and now < self.closes", ""
    ),
    "the user allows for clock error": seen(
        "a_commit_after_the_window_does_not_open",
        "half",
        "expiry - row.closes_early",
        "expiry",
    ),
    "the holder allows for clock error": Guard(
        TRANSCRIPT.format("a_commit_after_the_window_does_not_open"),
        (
            ("protocol/half.py", "return self.expiry + self.kit.network.error", "return self.expiry"),
            (
                "protocol/half.py",
                "elif now < self.expiry + self.kit.network.error:",
                "elif now < self.expiry:",
            ),
        ),
    ),
    "a lease ends before the fade": seen(
        "a_lease_ends_before_the_fade", "steward", "min(row.expires, ", "max(0, "
    ),
    "a lease ends before the deadline": seen(
        "a_lease_ends_before_the_deadline",
        "steward",
        "job.deadline - 2 * kit.network.error",
        "1 << 60",
    ),
    "a relay swaps only fresh halves": seen("a_faded_half_is_not_swapped", "swap", "if faded or ", "if "),
    "an end measures only a fresh half": seen(
        "a_faded_half_is_not_measured",
        "half",
        " or not self.ahead.fresh(now)",
        "",
    ),
    "a relay keeps the fidelity": seen(
        "a_late_relay_keeps_the_fidelity",
        "swap",
        " or self._stored > self.row.most_stored",
        "",
    ),
    "an end keeps the fidelity": seen("a_late_end_keeps_the_fidelity", "half", " or stale", ""),
    # Name the very half
    "an end checks the try": seen(
        "an_end_refuses_a_lease_for_another_try",
        "half",
        "lease.attempt == side.attempt",
        "True",
    ),
    "a relay checks the try": seen(
        "a_relay_refuses_a_lease_for_another_try",
        "swap",
        "side.lease.attempt != side.attempt",
        "False",
    ),
    "a commit names the try": seen(
        "a_commit_stands_in_for_a_lost_herald", "half", "self.ahead.on_named(now, lease.attempt)", "pass"
    ),
    "a confirm names the try": seen(
        "a_confirm_stands_in_for_a_lost_herald",
        "half",
        "self.ahead.on_named(now, confirm.attempt)",
        "pass",
    ),
    "a try needs both sides": seen("a_try_needs_both_sides", "side", "attempt < shared and ", ""),
    "a try is made on time": seen(
        "a_late_side_does_not_load",
        "side",
        "now != owner.start + leg.load + self._round * leg.period",
        "False",
    ),
    # One owner
    "only a free memory is loaded": seen(
        "a_sent_lease_outlives_a_cancel",
        "side",
        " and kit.bank.has_room()",
        "",
        error="OverflowError",  # memory -1
    ),
    # At most once
    "a booked chain is not booked again": seen(
        "a_repeated_booking_is_ignored",
        "node",
        "and chain not in self.parts",
        "",
        error="KeyError",
    ),
    "a chain that has begun is not booked again": seen(
        "a_repeated_booking_is_ignored",
        "node",
        "now < book.start + row.first_load",
        "True",
    ),
    "an aborted chain stays on file": seen(
        "an_aborted_chain_is_not_resumed",
        "part",
        "if now >= self.filed_until:",
        "if True:",
    ),
    "a restarted node ignores old chains": seen(
        "a_restarted_relay_ignores_old_chains",
        "node",
        "and stamp_of(chain) >= self.first_stamp",
        "",
    ),
    "a restarted node declines while it rests": seen(
        "an_aborted_chain_is_not_resumed",
        "node",
        "max(part.start, kit.usable_from)",
        "part.start",
    ),
    "a restarted end books nothing while it rests": seen(
        "a_restarted_end_rests_its_memories",
        "booker",
        "max(self._kit.usable_from, lane.usable_from)",
        "lane.usable_from",
    ),
    "a restarted end waits for its peer's leases": seen(
        "a_restarted_end_rests_its_memories", "endpoint", "end = max(end, half.expiry)", "pass"
    ),
    "a restarted end waits for every peer": guard(
        "faults/test_restarts.py::test_a_restarted_end_waits_for_every_peer",
        "restart_wait",
        "if not self._silent:",
        "if True:",
    ),
    "a peer gives up unleased chains at a restart": seen(
        "a_peer_gives_up_unleased_chains_at_a_restart", "endpoint", "half.fail(now, records.UNWANTED)", "pass"
    ),
    "a booking of an earlier life is ignored": seen(
        "a_booking_of_an_earlier_life_is_ignored",
        "node",
        "row.last and self.planner_restarted(row.nodes[0], chain)",
        "False",
    ),
    "the follower names what it never opened": seen(
        "a_pair_that_only_a_crashed_sequencer_opened_is_void",
        "endpoint",
        "unopened[half.chain] = half.request",
        "pass",
    ),
    "nothing is booked with a restoring peer": seen(
        "nothing_is_booked_with_a_restoring_peer",
        "booker",
        "self._restoring.add(peer)",
        "pass",
    ),
    # Unique identities
    "a reading is used once": guard(
        IDENTITIES + "a_burst_gets_distinct_identities_and_then_has_to_wait",
        "identity",
        "stamp + 1",
        "stamp",
    ),
    "the loan is limited": guard(
        IDENTITIES + "a_burst_gets_distinct_identities_and_then_has_to_wait",
        "identity",
        "self._next - LOAN",
        "0",
    ),
    "a life starts beyond the loan": guard(
        IDENTITIES + "a_restarted_end_starts_beyond_what_its_last_life_borrowed",
        "identity",
        "boot + LOAN + ",
        "boot + ",
    ),
    # Leases follow the ledger
    "no lease before the disk": seen("no_lease_before_the_disk", "steward", " and job.durable", ""),
    "no lease for a finished request": seen(
        "a_cancel_stops_a_lease", "job", "self.outcome == OPEN and not self.closing", "True"
    ),
    "no lease on the herald for a finished request": seen(
        "a_cancel_stops_a_lease", "half", " or not job.wants_pairs() or ", " or "
    ),
    "the follower acts on a cancel": seen(
        "a_cancel_at_the_follower_stops_a_lease",
        "settle",
        "self.jobs[cancel.request].closing = True",
        "pass",
    ),
    # A sent lease decides
    "a cancel does not stop an opening": seen(
        "a_sent_lease_outlives_a_cancel",
        "half",
        "or job is None:\n",
        "or job is None or job.closing:\n",
    ),
    "a short hold does not stop an opening": seen(
        "a_late_commit_opens",
        "half",
        "now >= self.closes",
        "now + row.hold > self.closes",
    ),
    "a late end does not lease": seen("a_late_end_does_not_lease", "half", "now > latest or ", ""),
    "a deadline stops a greedy lease": seen(
        "a_deadline_stops_a_greedy_lease", "half", "stale or self.too_late(now)", "stale"
    ),
    "a deadline stops a greedy swap": seen(
        "a_deadline_stops_a_greedy_swap", "swap", " or self.too_late(now)", ""
    ),
    "no opening without a confirm in time": seen(
        "an_end_that_cannot_confirm_does_not_open",
        "half",
        " and self._confirming\n",
        "\n",
    ),
    "a confirm allows for clock error": seen(
        "an_end_that_cannot_confirm_does_not_open",
        "steward",
        "min(2 * half.kit.network.error + 1, half.row.hold)",
        "0",
    ),
    "no answer from an end that will not open": seen(
        "an_end_that_cannot_confirm_does_not_open",
        "half",
        " and (self._confirming or not self.row.strict)",
        "",
    ),
    "no answer without the commit": seen(
        "a_pair_that_opened_nowhere_has_no_verdict",
        "half",
        "if self.correction >= 0 and (self._c",
        "if (self._c",
    ),
    "an end keeps asking": seen(
        "a_lost_commit_is_asked_for", "half", "now + max(gap, network.margin)", "wake"
    ),
    "an end answers after its use": seen(
        "a_lost_commit_is_asked_for", "half", "self.filed_until = self.expiry", "pass"
    ),
    "a broken second route is replaced": guard(
        SECOND_ROUTES,
        "flow",
        " or any([touches(spare, avoid) for spare in self._spares])",
        "",
    ),
    "a mended second route is taken again": guard(
        SECOND_ROUTES, "flow", "not avoid >= self._avoided or ", ""
    ),
    "a silent second route is probed": guard(
        SECOND_ROUTES,
        "half",
        "self._owner.probe(now, self.row.spare_loop)",
        "pass",
    ),
    # Every pair that an application saw gets its own verdict
    "a request waits for its leases": seen(
        "a_sent_lease_outlives_a_cancel", "settle", " or job.leases:", ":"
    ),
    "an expired lease waits for the follower": seen(
        "a_request_waits_for_a_pair_that_opened_only_at_the_follower",
        "settle",
        " and half.aborted",
        "",
    ),
    "a report waits for the sequencer's half": seen(
        "a_restarted_follower_counts_its_reported_pairs",
        "settle",
        "isinstance(part, Half) and part.contributed and not part.over",
        "False",
    ),
    "a delivered pair opened at the sequencer": seen(
        "a_request_waits_for_a_pair_that_opened_only_at_the_follower",
        "settle",
        " and half.opened and ",
        " and ",
    ),
    "silence is no verdict": seen(
        "a_late_report_is_still_delivered",
        "settle",
        "half.closes <= self._complete_until",
        "self._report_due(half) <= now",
    ),
    "a watermark waits for its entries": seen(
        "a_late_report_is_still_delivered",
        "settle",
        " and self._read >= watermark.length",
        "",
    ),
    "only a reconciled follower answers a poll": seen(
        "a_restarted_follower_may_have_lost_its_report",
        "settle",
        "if self.ready:",
        "if True:",
    ),
    "a lost report is a void pair": seen(
        "a_restarted_follower_may_have_lost_its_report",
        "settle",
        " or self._report_may_be_lost(half)",
        "",
    ),
    "voids come before the last pair": seen(
        "a_void_comes_before_the_last_pair",
        "settle",
        "self._judge_replaced(now, job)",
        "pass",
    ),
    "a restarted sequencer waits out its leases": seen(
        "a_restarted_sequencer_waits_out_its_old_leases",
        "settle",
        "stamp_of(job.id) < self.kit.first_stamp",
        "False",
    ),
    "a sequencer's cancel is durable": seen(
        "a_restarted_sequencer_waits_out_its_old_leases",
        "settle",
        "            if job.outcome == OPEN:\n",
        "            if False:\n",
    ),
    "a restarted follower counts its reports": seen(
        "a_restarted_follower_counts_its_reported_pairs",
        "settle",
        "job.add_booking(report.chain, self._booker.adopt(now, job))",
        "pass",
    ),
}


@pytest.mark.parametrize("name", GUARDS)
def test_a_test_fails_without_the_guard(tmp_path, name):
    assert_needed(GUARDS[name], tmp_path)
