"""Two ledgers, update by update. A crossing takes 4 ms and a write 2 ms. a[0:2] is a's first two entries."""

from msgspec import msgpack
from rigs.ledger.ends import once

from swapchain.formats.entries import SUMMARIES, Frame, Summary

# Two disks before any word


def test_an_entry_leaves_only_once_it_is_on_its_authors_disk(a):
    a.append("x").says()
    a.sync().says("READY, has b[0:0], sends x at 0")


def test_an_entry_is_acknowledged_only_once_it_is_on_the_other_disk(a, b):
    b.append("y").sync()
    b.take(a.append("x").sync().send())
    b.says("READY, has a[0:0], sends y at 0")
    b.sync().says("READY, has a[0:1]")


def test_an_entry_is_agreed_only_once_it_is_acknowledged(a, b):
    b.take(a.append("x").sync().send()).sync()
    assert a.ledger.agreed() == 0
    a.take(b.says("READY, has a[0:1]"))
    assert a.ledger.agreed() == 1


def test_an_entry_that_overtakes_another_waits_for_it(a, b):
    first = a.append("x").sync().says("READY, has b[0:0], sends x at 0")
    second = a.append("y").sync().says("READY, has b[0:0], sends y at 1")
    assert b.take(second).streams() == ("", "")
    assert b.take(first).take(second).take(first).streams() == ("x y", "")


def test_a_lost_update_is_sent_again(ends, a):
    a.append("x")
    assert ends.run(lose=once("sends")) == [
        "  2 a: READY, has b[0:0], sends x at 0 (lost)",
        " 69 a: READY, has b[0:0], sends x at 0, again",
        " 75 b: READY, has a[0:1]",
    ]


def test_word_follows_an_entry_that_left_early(a, b):
    b.take(a.append_early("x", awaited=True).says("READY, has b[0:0], sends x at 0"))
    assert b.ledger.peer_durable == 0
    assert b.take(a.sync().says("READY, has b[0:0]")).ledger.peer_durable == 1


def test_word_that_nobody_awaits_rides_the_next_update(a, b):
    b.take(a.append_early("x").send())
    a.ends.now += 4000
    a.sync().says()
    assert b.take(a.append_early("y").says("READY, has b[0:0], sends y at 1")).ledger.peer_durable == 1


def test_lost_word_is_asked_for(ends, a, b):
    b.take(a.append_early("x", awaited=True).send())
    a.sync().send()
    ends.run()
    assert (b.ledger.peer_durable, a.ledger.settled(), b.ledger.settled()) == (1, True, True)


def test_word_from_before_a_wipe_does_not_count_for_later_entries(ends, a, b):
    a.append_early("x").append_early("y", awaited=True).send()
    b.take(a.sync().says("READY, has b[0:0]"))
    a.wipe()
    ends.settle()
    b.take(a.append_early("z").says("READY, has b[0:0], sends z at 1"))
    assert b.ledger.peer_durable == 1


def test_an_early_entry_takes_no_other_kind_with_it(a):
    a.append("x").append_early("y").says()
    a.sync().says("READY, has b[0:0], sends x y at 0")


def test_an_old_copy_does_not_bring_back_an_entry_that_left_early_and_was_lost(ends, a, b):
    b.take(a.append_early("lost").send()).sync()
    old = b.backup()
    a.restart(), b.wipe()
    ends.settle()
    a.disk.write(ends.now, msgpack.encode([Frame(b.me, SUMMARIES, 0, [Summary(marked=a.endpoint.boot)])]))
    a.disk.done()
    a.restart(), b.restart(old)
    assert "lost" not in ends.settle()[0]


# Reconcile


def test_a_restarted_end_asks_and_then_marks_its_epoch(ends, a, b):
    a.append("x"), b.append("y")
    ends.run()
    a.restart()
    assert ends.run() == [
        "  0 a: ASKING, has b[0:1]",
        "  4 b: READY, has a[0:1]",
        "  8 a: MARKING, has b[0:1]",
        " 10 a: MARKING, has b[0:1], sends epoch@13 at 1",
        " 16 b: READY, has a[0:2]",
        " 20 a: READY, has b[0:1]",
    ]


def test_two_ends_restart_together(ends, a, b):
    a.append("x"), b.append("y")
    ends.run()
    a.restart(), b.restart()
    assert ends.run() == [
        "  0 a: ASKING, has b[0:1]",
        "  0 b: ASKING, has a[0:1]",
        "  4 b: ASKING, has a[0:1]",  # neither knew the other's start time, so both ask again
        "  4 a: ASKING, has b[0:1]",
        "  8 a: RESTORING, has b[0:1]",
        "  8 b: RESTORING, has a[0:1]",
        " 14 b: MARKING, has a[0:1], sends epoch@14 at 1",
        " 14 a: MARKING, has b[0:1], sends epoch@13 at 1",
        " 20 a: MARKING, has b[0:2]",
        " 20 b: MARKING, has a[0:2]",
        " 24 b: READY, has a[0:2]",
        " 24 a: READY, has b[0:2]",
    ]


def test_an_end_is_not_ready_until_its_epoch_is_on_both_disks(a, b):
    a.restart()
    a.take(b.take(a.says("ASKING, has b[0:0]")).says("READY, has a[0:0]"))
    b.take(a.sync().says("MARKING, has b[0:0], sends epoch@1 at 0"))
    assert a.stage == "MARKING"
    a.take(b.sync().says("READY, has a[0:1]"))
    assert a.stage == "READY"


def test_a_wiped_end_takes_back_its_own_stream_before_it_marks(ends, a):
    a.append("x")
    ends.run()
    a.wipe()
    assert ends.settle() == ("x epoch@13", "")


def test_a_wiped_end_takes_back_the_other_stream_before_it_marks(ends, a, b):
    b.append("y")
    ends.run()
    a.wipe().take(b.take(a.send()).send())
    a.take(b.take(a.says("RESTORING, has b[0:0], fetches b[0:1]")).send())
    assert a.streams() == ("epoch@13", "y")


def test_an_end_gets_what_the_other_has_restored_and_not_yet_stored(ends, a, b):
    a.append("x"), b.append("y")
    ends.run()
    b.wipe()
    while b.stage != "MARKING":
        b.take(a.take(b.send()).send())
    a.wipe()
    while a.stage != "MARKING":
        a.take(b.take(a.send()).send())
    assert a.streams() == ("x epoch@14", "y")


def test_an_old_disk_does_not_bring_back_an_entry_that_a_later_incarnation_answered_without(ends, a):
    a.append("unsent").sync()
    old = a.backup()
    a.wipe()
    assert "unsent" not in ends.settle()[0]
    a.restart(old)
    assert "unsent" not in ends.settle()[0]


def test_on_a_fork_the_copy_wins_over_a_later_epoch_that_never_left_its_disk(ends, a, b):
    a.append("x").sync()
    with_x = a.backup()
    a.wipe().take(b.take(a.send()).send()).sync()
    assert a.streams() == ("epoch@2", "")
    with_epoch = a.backup()
    a.restart(with_x)
    assert ends.settle() == ("x epoch@4", "")
    a.restart(with_epoch)
    assert ends.settle()[0].startswith("x epoch@4")


def test_an_epoch_that_was_never_agreed_does_not_beat_the_copy_when_both_ends_restart(ends, a, b):
    a.append("x").sync()
    with_x = a.backup()
    a.wipe().take(b.take(a.send()).send()).sync()
    with_epoch = a.backup()
    a.restart(with_x).take(b.take(a.send()).send())
    b.take(a.says("MARKING, has b[0:0], sends x at 0")).sync()  # x is on both disks, but the new epoch is not
    a.restart(with_epoch), b.restart()
    assert ends.settle()[0].startswith("x epoch@")


# and fence.


def test_an_update_from_an_earlier_incarnation_does_not_land_on_a_reused_place(ends, a, b):
    late = a.append("old").sync().says("READY, has b[0:0], sends old at 0")
    b.take(a.wipe().says("ASKING, has b[0:0]"))
    assert b.take(late).streams() == ("", "")
    assert ends.settle() == ("epoch@1", "")


def test_an_answer_to_an_earlier_incarnation_does_not_pass_for_an_answer_to_this_one(ends, a, b):
    late = b.take(a.restart().send()).says("READY, has a[0:0]")
    ends.run()
    a.append("x")
    ends.run()
    a.wipe().take(late)  # it says that b holds nothing of a's
    assert a.stage == "ASKING"
    assert ends.settle()[0].startswith("epoch@1 x epoch@")


def test_what_an_earlier_incarnation_acknowledged_does_not_count(ends, a, b):
    a.append("x")
    ends.run()
    a.take(b.wipe().says("ASKING, has a[0:0]"))
    assert a.ledger.agreed() < 1


def test_an_earlier_incarnations_entry_that_waited_for_a_gap_is_dropped(ends, a, b):
    a.append("lost").sync().send()
    b.take(a.append("old").sync().says("READY, has b[0:0], sends old at 1"))
    a.wipe()
    ends.run()
    a.append("new")
    assert ends.settle() == ("epoch@1 new", "")


def test_an_earlier_incarnations_fetch_is_not_answered(ends, a, b):
    a.append("x")
    ends.run()
    a.wipe().take(b.take(a.send()).send())
    b.take(a.says("RESTORING, has b[0:0], fetches a[0:1]"))
    b.take(a.wipe().send()).says("READY, has a[0:1]")


def test_an_end_stops_fetching_what_the_peer_has_lost_meanwhile(ends, a, b):
    a.append("x")
    ends.run()
    a.wipe().take(b.take(a.send()).send())
    a.says("RESTORING, has b[0:0], fetches a[0:1]")
    b.wipe()
    assert ends.settle() == ("epoch@13", "epoch@14")


# After both disks were lost


def lose_both(ends, a, b):
    """Returns a backup from before. Since then, the two ends have agreed on a new ledger."""
    a.append("old", "older", "oldest"), b.append("old")
    ends.run()
    old = a.backup()
    a.wipe(), b.wipe()
    ends.run()
    return old


def test_a_backup_from_before_gives_up_its_copy_and_acknowledges_nothing_with_it(ends, a, b):
    b.append("old", "older", "oldest")
    ends.run()
    old = a.backup()
    a.wipe(), b.wipe()
    streams = ends.settle()
    a.restart(old).take(b.append("new").sync().send())
    b.take(a.says("ASKING, has b[0:3]"))
    b.take(a.take(b.send()).send())
    assert b.ledger.agreed() < 2
    assert ends.settle()[1] == streams[1] + " new"


def test_a_backup_from_before_does_not_displace_what_was_agreed_since(ends, a, b):
    old = lose_both(ends, a, b)
    a.append("new")
    stream = ends.settle()[0]
    b.restart(old), a.restart()
    a.take(b.take(a.send()).send())  # a aligns first, and must keep its own stream
    assert a.streams()[0] == stream
    assert ends.settle()[0].startswith(stream)


def test_a_backup_from_before_gives_way_even_if_it_aligns_first(ends, a, b):
    old = lose_both(ends, a, b)
    a.append("new")
    stream = ends.settle()[0]
    b.restart(old), a.restart()
    b.take(a.take(b.send()).send())
    assert (b.stage, b.streams()[0]) == ("RESTORING", "")
    assert ends.settle()[0].startswith(stream)


def test_an_author_that_has_aligned_is_followed_even_with_nothing_after_its_epoch(ends, a, b):
    old = lose_both(ends, a, b)
    stream = a.streams()[0]
    b.restart(old)
    assert ends.settle()[0] == stream


def test_a_copy_that_has_aligned_is_followed_even_by_an_author_with_a_later_epoch(ends, a, b):
    old = lose_both(ends, a, b)
    a.append("new")
    ends.run()
    new = a.backup()
    a.restart(old), b.restart(old)
    b.take(a.take(b.send()).send())
    assert b.stage == "RESTORING"
    a.restart(new)
    assert ends.settle()[0].startswith("old older oldest epoch@")


def test_an_end_takes_no_target_from_a_peer_that_may_yet_cut_its_streams(ends, a, b):
    old = lose_both(ends, a, b)
    a.append("new")
    ends.run()
    b.restart(old), a.restart()
    a.take(b.take(a.send()).says("ASKING, has a[0:3]")).says("RESTORING, has b[0:1]")


# A ledger with one copy is an emergency


def wipe_a_long_ledger(ends, a, b):
    a.append(*range(600)), b.append(*range(700))
    ends.run()
    a.wipe()


def test_a_wiped_end_fetches_both_streams_in_one_round_trip(ends, a, b):
    wipe_a_long_ledger(ends, a, b)
    assert ends.run() == [
        "  0 a: ASKING, has b[0:0]",
        "  4 b: READY, has a[0:600]",
        "  8 a: RESTORING, has b[0:0], fetches a[0:256] a[256:512] a[512:600] b[0:256] b[256:512] b[512:700]",
        " 12 b: READY, has a[0:600], returns a[0:256]",
        " 12 b: READY, has a[0:600], returns a[256:512]",
        " 12 b: READY, has a[0:600], returns a[512:600]",
        " 12 b: READY, has a[0:600], returns b[0:256]",
        " 12 b: READY, has a[0:600], returns b[256:512]",
        " 12 b: READY, has a[0:600], returns b[512:700]",
        " 20 a: MARKING, has b[0:700], sends epoch@15 at 600",
        " 26 b: READY, has a[0:601]",
        " 30 a: READY, has b[0:700]",
    ]


def test_a_lost_chunk_alone_is_fetched_again_a_round_trip_later(ends, a, b):
    wipe_a_long_ledger(ends, a, b)
    lines = ends.run(lose=once("returns a[256:512]"))
    assert lines[4] == " 12 b: READY, has a[0:600], returns a[256:512] (lost)"
    assert lines[9:12] == [
        " 21 a: RESTORING, has b[0:700], fetches a[256:512], again",  # 8 ms, and 5 of grace, after the first
        " 25 b: READY, has a[0:600], returns a[256:512]",
        " 31 a: MARKING, has b[0:700], sends epoch@15 at 600",
    ]


def test_a_lost_question_is_asked_again_a_round_trip_later(ends, a):
    a.wipe()
    assert ends.run(lose=once("ASKING"))[:2] == [
        "  0 a: ASKING, has b[0:0] (lost)",
        " 17 a: ASKING, has b[0:0], again",
    ]


def test_an_update_lost_just_after_a_restore_is_sent_again_quickly(ends, a):
    a.wipe()
    ends.run()
    a.append("x")
    assert ends.run(lose=once("sends"))[:2] == [
        "  2 a: READY, has b[0:0], sends x at 1 (lost)",
        " 23 a: READY, has b[0:0], sends x at 1, again",
    ]


def test_a_silent_peer_is_asked_less_often_but_never_seldom(ends, a):
    a.wipe()
    lines = ends.run(lose=lambda line: int(line.split()[0]) < 300)
    assert [int(line.split()[0]) for line in lines[:10]] == [0, 17, 34, 51, 68, 85, 119, 186, 253, 320]


def test_a_restore_does_not_wait_for_a_booking_to_ride_on(a):
    assert a.wipe().ledger.next_update(a.ends.now, 0, free_ride=True) is None
    a.says("ASKING, has b[0:0]")
