"""Each guard that chains and circuits share is removed alone, and a transcript must then fail under each of them."""

import pytest
from rigs.faults.guards import seen
from rigs.faults.pair_script import WAYS
from rigs.planted import assert_needed

from swapchain.protocol.agreement import states
from swapchain.protocol.agreement.end import PairEnd
from swapchain.protocol.job import Job
from swapchain.protocol.ledger.verdicts import Follower, Sequencer
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.protocol.nodes.pair_manager import PairManager
from swapchain.protocol.scheduling.scheduler import ChainScheduler

OPENS = "and self._heard_enough()"
LATE = "a_commit_after_the_window_does_not_open"
CANNOT_CONFIRM = "an_end_that_cannot_confirm_does_not_open"
FOLLOWER_ONLY = "a_request_waits_for_a_pair_that_opened_only_at_the_follower"
LOST_REPORT = "a_restarted_follower_may_have_lost_its_report"
OLD_LEASES = "a_restarted_sequencer_waits_out_its_old_leases"

# The transcript, and the edit.
GUARDS = {
    # A lease is kept
    "silence frees nothing": (
        "a_report_waits_for_the_sequencers_half", PairEnd._review, "self.expiry + self.context.network.clock_error",
        "self.start + 30_000",
    ),
    "a confirmed pair needs the confirm": (
        "a_lost_confirm_is_asked_for", PairEnd._heard_enough, "self._confirmed and ", "",
    ),
    "the confirm is needed late in the window too": (
        "an_end_without_a_confirm_does_not_open", PairEnd._review, OPENS,
        "and (self._heard_enough() or now >= self.closes - 5 * self.place.hold)",
    ),
    # Leases end first
    "no opening after the window": (LATE, PairEnd._review, "now < self.closes and", "now and"),
    "no use after the window": (LATE, PairEnd.usable, " and now < self.closes", ""),
    "the user allows for clock error": (
        LATE, PairEnd._set_expiry, "expiry - self.context.network.clock_error", "expiry",
    ),
    "the holder allows for clock error": (
        LATE, PairEnd._review, "self.expiry + self.context.network.clock_error", "self.expiry",
    ),
    # A restart breaks no lease
    "a restarted end books nothing while it rests": (
        "a_restarted_end_rests_its_memories", ChainScheduler._usable_from,
        "max(self._context.usable_from, route_state.usable_from)", "route_state.usable_from",
    ),
    "a restarted end waits for its peer's leases": (
        "a_restarted_end_rests_its_memories", Endpoint._on_peer_restarted, "OldLeases(end, ", "OldLeases(now + 1, ",
    ),
    # Leases follow the ledger
    "no lease for a finished request": (
        "a_cancel_stops_a_lease", Job.wants_pairs, "return self.outcome == OPEN", "return True or self.outcome == OPEN",
    ),
    # A sent lease decides
    "a cancel does not stop an opening": (
        "a_sent_lease_outlives_a_cancel", PairEnd._review, OPENS, f"{OPENS} and not self.job.closing",
    ),
    "a short hold does not stop an opening": (
        "a_late_commit_opens", PairEnd._review, OPENS, f"{OPENS} and now + self.place.hold <= self.closes",
    ),
    "no opening without a confirm in time": (CANNOT_CONFIRM, PairEnd._heard_enough, " and self._confirming", ""),
    "a confirm allows for clock error": (CANNOT_CONFIRM, PairEnd._confirm, "self.closes - spare", "self.closes"),
    "no answer from an end that will not open": (CANNOT_CONFIRM, PairEnd.on_query, " and self._may_confirm()", ""),
    "an end keeps asking": ("a_lost_commit_is_made_up_for", PairEnd._ask, "now + gap if sent else NEVER", "NEVER"),
    "an end answers a confirm that asks": (
        "a_lost_confirm_is_asked_for", PairEnd.on_confirm, "if confirm.asks:", "if False:",
    ),
    "a confirm stands in for the commit": (
        "a_lost_commit_is_made_up_for", PairEnd.on_confirm, "elif self.awaits_commit():", "elif False:",
    ),
    # Every pair gets its own verdict
    "the follower names what it never opened": (
        "a_crashed_sequencers_pair_is_void_while_the_follower_holds_it", PairManager.note_leases,
        "unopened[end.chain] = end.request", "pass",
    ),
    "the follower remembers what it missed": (
        "a_pair_that_only_a_crashed_sequencer_opened_is_void", Follower.on_miss, "not end_role.aborted", "False",
    ),
    "a request waits for its leases": (
        "a_sent_lease_outlives_a_cancel", Sequencer._end_if_settled, " or job.leases:", ":",
    ),
    "an expired lease waits for the follower": (FOLLOWER_ONLY, Sequencer.on_miss, " and end_role.aborted", ""),
    "a report waits for the sequencer's half": (
        "a_report_waits_for_the_sequencers_half", Sequencer.on_report, "chain in self._leased", "False",
    ),
    "a delivered pair opened at the sequencer": (
        FOLLOWER_ONLY, Sequencer._judge, " and end_role.opened and ", " and ",
    ),
    "silence is no verdict": (
        "a_late_report_is_still_delivered", Sequencer._review_unreported, "end_role.closes <= self._complete_until",
        "self._report_due(end_role) <= now",
    ),
    "a watermark waits for its entries": (
        "a_late_report_is_still_delivered", Sequencer._apply_watermark, " and self._read >= watermark.length", "",
    ),
    "only a reconciled follower answers a poll": (LOST_REPORT, Follower.on_poll, "if self.ready:", "if True:"),
    "a lost report is a void pair": (LOST_REPORT, Sequencer._judge, " or self._report_may_be_lost(end_role)", ""),
    "a restarted sequencer waits out its leases": (
        OLD_LEASES, Sequencer._old_leases_over, "stamp_of(job.id) < self._context.first_stamp", "False",
    ),
    "a sequencer's cancel is durable": (
        OLD_LEASES, Sequencer.fail, "            if job.outcome == OPEN:\n", "            if False:\n",
    ),
}  # fmt: skip


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("name", GUARDS)
def test_a_transcript_fails_without_the_guard(tmp_path, name, way):
    transcript, *edit = GUARDS[name]
    assert_needed(seen(f"{transcript}-{way}", *edit), tmp_path)


def walks(state=states.UNLEASED, events=()):
    """Every sequence of events that the table allows, with one withdrawn lease at most."""
    yield events
    for event in range(len(states.EVENTS)):
        try:
            following = states.after(state, event)
        except states.IllegalMove:
            continue
        if event != states.WITHDRAW or event not in events:
            yield from walks(following, (*events, event))


def test_a_pair_opens_once_and_only_between_its_commit_and_its_expiry():
    opened = [events for events in walks() if states.OPENING in events]
    assert opened
    for events in opened:
        at = events.index(states.OPENING)
        assert events[at - 2 : at] == (states.LEASE, states.COMMIT)
        assert events[at + 1 :] in [(), (states.USE,), (states.EXPIRY,)]


def test_a_commit_cannot_be_taken_back():
    for events in walks():
        after_commit = events[events.index(states.COMMIT) :] if states.COMMIT in events else ()
        assert states.ABORT not in after_commit and states.WITHDRAW not in after_commit
