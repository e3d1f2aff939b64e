"""Each guard that a rule of the ledger rests on, with a test that fails when that guard alone is removed."""

import pytest
from rigs.planted import assert_needed, guard

from swapchain.formats.entries import agreed_epochs
from swapchain.protocol.ledger.notifier import Notifier
from swapchain.protocol.ledger.peer_state import PeerState
from swapchain.protocol.ledger.replay import fits
from swapchain.protocol.ledger.replica import LedgerReplica
from swapchain.protocol.ledger.restore import Download
from swapchain.protocol.ledger.stream import Stream, outlives
from swapchain.protocol.ledger.write_batcher import WriteBatcher
from swapchain.protocol.nodes.intake import Intake


def scripted(test, where, snippet, replacement):
    return guard(f"ledger/test_ledger_updates.py::test_{test}", where, snippet, replacement)


def answers(test, where, snippet, replacement):
    return guard(f"ledger/test_answers.py::test_{test}", where, snippet, replacement)


def restore(test, where, snippet, replacement):
    return guard(f"ledger/test_restore.py::test_{test}", where, snippet, replacement)


GUARDS = {
    # Two disks before any word.
    "send only what is durable": scripted(
        "an_entry_leaves_only_once_it_is_on_its_authors_disk",
        LedgerReplica.append, "self._held_until = self.own.length", "self._due_until = self.own.length",
    ),
    "tell of a copied entry only when its author has it": answers(
        "an_end_tells_of_the_others_entry_only_once_its_author_has_it_on_disk",
        PeerState._notify, "ledger.peer_durable", "self._read",
    ),
    "tell nothing while the peer restores": answers(
        "no_verdict_is_told_before_its_request_while_the_peer_restores",
        PeerState._notify, "ledger.peer_restoring()", "False",
    ),
    "tell a request before its verdicts and cancels": guard(
        "ledger/test_order.py::test_a_summary_has_the_request_of_each_verdict_and_cancel",
        Notifier.notify, "job.index >= other.told", "False",
    ),
    "believe no summary that may lack a request": guard(
        "ledger/test_replay.py::test_an_earlier_releases_summary_that_missed_an_outside_request_is_not_believed",
        fits, "summary.in_order or", "True or",
    ),
    "replay only what its author has": answers(
        "a_restarted_end_answers_only_once_the_author_has_stored_what_it_restored",
        PeerState._catch_up, "ledger.peer_durable >= ", "",
    ),
    "note an agreed epoch before answering": answers(
        "a_restarted_end_answers_only_once_it_has_noted_that_its_epoch_is_agreed",
        PeerState._catch_up, "ledger.own.marked == self._context.boot and ", "",
    ),
    "a noted epoch outlives a copy": scripted(
        "an_old_copy_does_not_bring_back_an_entry_that_left_early_and_was_lost", outlives, "stream.marked", "0",
    ),
    "forget an earlier incarnation's word": scripted(
        "word_from_before_a_wipe_does_not_count_for_later_entries",
        LedgerReplica._fence, "self.peer_durable = 0", "pass",
    ),
    "ask for lost word": scripted(
        "lost_word_is_asked_for", LedgerReplica._expecting, " or self.copy.length > self.peer_durable", "",
    ),
    "acknowledge only what is durable": scripted(
        "an_entry_is_acknowledged_only_once_it_is_on_the_other_disk",
        LedgerReplica.next_update, "self.stage, self._reported,", "self.stage, self.copy.length,",
    ),
    "agreed needs an acknowledgement": scripted(
        "an_entry_is_agreed_only_once_it_is_acknowledged",
        LedgerReplica.agreed, "min(self.acknowledged, self.own.durable)", "self.own.durable",
    ),
    "leave no gap in a stream": scripted(
        "an_entry_that_overtakes_another_waits_for_it",
        Stream._accept_one, "if index > self.length:", "if False:",
    ),
    "tell of a copied entry only when it is durable": answers(
        "an_end_tells_of_the_others_entry_only_once_it_is_on_its_own_disk",
        PeerState._notify, "ledger.copy.durable", "self._read",
    ),
    "a request counts as stored only when it is": answers(
        "a_request_may_be_leased_for_only_once_its_own_write_is_done",
        PeerState._start_stored, "else self.ledger.copy).durable", "else self.ledger.copy).length",
    ),
    # Reconcile,
    "do not trust the disk": scripted(
        "a_wiped_end_takes_back_its_own_stream_before_it_marks",
        LedgerReplica.__init__, "self.stage: i64 = READY if fresh else ASKING", "self.stage: i64 = READY",
    ),
    "hold requests until ready": answers(
        "a_request_that_is_sent_again_after_a_wipe_is_entered_once",
        Intake.submit, "if not peer_state.ready:", "if False:",
    ),
    "look a key up before entering it": answers(
        "a_request_that_is_sent_again_after_a_wipe_is_entered_once",
        Intake.submit, "elif known is not None and", "elif False and",
    ),
    "take back our own stream": scripted(
        "a_wiped_end_takes_back_its_own_stream_before_it_marks",
        LedgerReplica._restore, "Download(self.own, repair.copy,", "Download(self.own, 0,",
    ),
    "take back the other stream": scripted(
        "a_wiped_end_takes_back_the_other_stream_before_it_marks",
        LedgerReplica._restore, "Download(self.copy, repair.own,", "Download(self.copy, 0,",
    ),
    "mark each incarnation with an epoch": scripted(
        "an_old_disk_does_not_bring_back_an_entry_that_a_later_incarnation_answered_without",
        LedgerReplica._restore, "self.append(pack(Epoch(self._boot)), True)", "self.acknowledged = _UNKNOWN",
    ),
    "wait until the epoch is agreed": scripted(
        "an_end_is_not_ready_until_its_epoch_is_on_both_disks",
        LedgerReplica.on_update, " and self.acknowledged >= self.own.length:", ":",
    ),
    "cut a divergent suffix of our own": scripted(
        "on_a_fork_the_copy_wins_over_a_later_epoch_that_never_left_its_disk",
        LedgerReplica._align, "self.own.align(peers_copy)", "pass",
    ),
    "only an agreed epoch outlives a copy": scripted(
        "an_epoch_that_was_never_agreed_does_not_beat_the_copy_when_both_ends_restart",
        agreed_epochs, " if place + 1 < length and place + 1 not in epochs]", "]",
    ),
    # also after both disks were lost,
    "cut a divergent suffix of the copy": scripted(
        "a_backup_from_before_gives_up_its_copy_and_acknowledges_nothing_with_it",
        LedgerReplica._align, "self.copy.align(peers_own)", "pass",
    ),
    "a cut suffix is not durable": scripted(
        "a_backup_from_before_gives_up_its_copy_and_acknowledges_nothing_with_it",
        Stream.align, "self.length = self.durable = self._written", "self.length = self._written",
    ),
    "take no acknowledgement from an end that is asking": scripted(
        "a_backup_from_before_gives_up_its_copy_and_acknowledges_nothing_with_it",
        LedgerReplica.on_update, "if update.stage != ASKING and update.copy", "if update.copy",
    ),
    "an author outlives an old copy": scripted(
        "a_backup_from_before_does_not_displace_what_was_agreed_since",
        LedgerReplica._align, "not outlives(self.own.outline(), peers_copy)", "True",
    ),
    "an old copy gives way": scripted(
        "a_backup_from_before_gives_way_even_if_it_aligns_first",
        LedgerReplica._align, "outlives(peers_own, self.copy.outline())", "False",
    ),
    "follow an aligned author": scripted(
        "an_author_that_has_aligned_is_followed_even_with_nothing_after_its_epoch",
        LedgerReplica._align, "if peer_aligned or outlives", "if outlives",
    ),
    "follow an aligned copy": scripted(
        "a_copy_that_has_aligned_is_followed_even_by_an_author_with_a_later_epoch",
        LedgerReplica._align, "if peer_aligned or not outlives", "if not outlives",
    ),
    "take targets only from an aligned peer": scripted(
        "an_end_takes_no_target_from_a_peer_that_may_yet_cut_its_streams",
        LedgerReplica._reconcile, "RESTORING and peer_stage != ASKING:", "RESTORING:",
    ),
    "offer what is restored but not stored": scripted(
        "an_end_gets_what_the_other_has_restored_and_not_yet_stored",
        LedgerReplica._repair, "LedgerRepair(self._offered(),", "LedgerRepair(own.durable,",
    ),
    "judge no pair twice": answers(
        "a_report_that_comes_after_its_verdict_gets_no_second_one",
        PeerState._take_in, "packed.chain in self._judged", "False",
    ),
    "end no request twice": answers(
        "a_request_that_comes_after_its_verdicts_inherits_them",
        PeerState._open_job, "self._inherit_verdicts(now, job)", "pass",
    ),
    # and fence.
    "the boot fence": scripted(
        "an_update_from_an_earlier_incarnation_does_not_land_on_a_reused_place",
        LedgerReplica.on_update, "if boot < self.peer_boot:", "if False:",
    ),
    "the boot fence, in a whole network": guard(
        "faults/test_ledger_faults.py::test_an_update_from_before_a_wipe_does_not_land_on_a_reused_place",
        LedgerReplica.on_update, "if boot < self.peer_boot:", "if False:",
    ),
    "the to_boot fence": scripted(
        "an_answer_to_an_earlier_incarnation_does_not_pass_for_an_answer_to_this_one",
        LedgerReplica.on_update, "if update.to_boot != self._boot:", "if False:",
    ),
    "forget an earlier incarnation's stage": scripted(
        "a_restarted_end_asks_and_then_marks_its_epoch",
        LedgerReplica._fence, "self.peer_boot, self._peer_stage = boot, ASKING", "self.peer_boot = boot",
    ),
    "forget an earlier incarnation's acknowledgements": scripted(
        "what_an_earlier_incarnation_acknowledged_does_not_count",
        LedgerReplica._fence, "        self.acknowledged = _UNKNOWN\n", "",
    ),
    "forget an earlier incarnation's early entries": scripted(
        "an_earlier_incarnations_entry_that_waited_for_a_gap_is_dropped",
        LedgerReplica._fence, "self.copy.forget_early()", "pass",
    ),
    "forget an earlier incarnation's fetches": scripted(
        "an_earlier_incarnations_fetch_is_not_answered", LedgerReplica._fence, "self._to_answer.clear()", "pass"
    ),
    "forget what an earlier incarnation held": scripted(
        "an_end_stops_fetching_what_the_peer_has_lost_meanwhile",
        LedgerReplica._fence, "        self._close_downloads()\n        self.copy", "        self.copy",
    ),
    # Refuse early or not at all.
    "never refuse what the ledger may hold": answers(
        "a_request_that_the_ledger_may_hold_is_never_refused",
        Intake._hold, "not self._resent(request) and key", "key",
    ),
    # A ledger with one copy is an emergency.
    "fetch in bulk": scripted(
        "a_wiped_end_fetches_both_streams_in_one_round_trip",
        Download.__init__, "self._window = _MOST // 2", "self._window = 1",
    ),
    "fetch a lost chunk when it is overdue": scripted(
        "a_lost_chunk_alone_is_fetched_again_a_round_trip_later",
        LedgerReplica._answered, "if (fetch := download.oldest()) is not None:", "if False:",
    ),
    "retry after one round trip": scripted(
        "a_lost_question_is_asked_again_a_round_trip_later",
        LedgerReplica._quick, "return now < self._quick_until or self.reconciling()", "return now < self._quick_until",
    ),
    "wait for no booking": scripted(
        "a_restore_does_not_wait_for_a_booking_to_ride_on", LedgerReplica.next_update, "if free_ride:", "if False:"
    ),
    "wait for no group commit": restore(
        "restored_entries_wait_for_no_group_commit", WriteBatcher.add,
        "peer_state.ledger.reconciling() or not peer_state.ready", "False"
    ),
    "fetch only what there is room for": restore(
        "a_restoring_end_fetches_no_more_than_its_disk_has_taken",
        Download.fetches, "min(self._target, self.stream.durable + CHUNK * room)", "self._target",
    ),
    "do not flood a small buffer": restore(
        "a_restore_slows_down_to_what_a_small_buffer_takes", Download.fetches, "self._window - 2", "self._window"
    ),
}  # fmt: skip


@pytest.mark.parametrize("name", GUARDS)
def test_a_test_fails_without_this_guard(tmp_path, name):
    assert_needed(GUARDS[name], tmp_path)
