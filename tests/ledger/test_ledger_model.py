"""Spin checks every state of models/ledger.pml and order.pml, and finds a counterexample when a rule is taken out."""

import pytest
from rigs.spin import broken_property

pytestmark = pytest.mark.needs("spin", "gcc")

AFTER_BOTH = "AFTER_BOTH RESTARTS=4 APPENDS=2 HELD=0"


@pytest.mark.parametrize(
    "bounds",
    [
        "RESTARTS=2 APPENDS=2 HELD=1",
        "RESTARTS=4 APPENDS=1 HELD=0 BACKUPS=2",
        "BOTH_DISKS RESTARTS=3 APPENDS=1 HELD=0 BACKUPS=2 ONLY=reconciling_ends",
        "BOTH_DISKS RESTARTS=3 APPENDS=1 HELD=0 BACKUPS=2 ONLY=restored_in_full",
        f"{AFTER_BOTH} ONLY=new_ledger_stays",
    ],
)
def test_the_properties_hold_in_every_state(tmp_path, bounds):
    assert broken_property(tmp_path, "ledger", bounds, "-O1") is None


@pytest.mark.parametrize(
    ("switches", "broken"),
    [
        # Two disks before any word.
        ("ACK_BEFORE_SYNC APPENDS=1 HELD=0", "nothing_told_is_lost"),
        ("TELL_BEFORE_THE_AUTHORS_SYNC APPENDS=1 HELD=0", "nothing_told_is_lost"),
        ("BELIEVE_AN_OLD_SYNC APPENDS=3 RESTARTS=1 HELD=0", "two_disks"),
        # A cancel's answer is durable.
        ("ANSWER_AT_ONCE APPENDS=1 HELD=0", "nothing_told_is_lost"),
        ("ANSWER_FROM_ONE_DISK APPENDS=1 HELD=0", "nothing_told_is_lost"),
        # Reconcile,
        ("TRUST_THE_DISK APPENDS=1 HELD=0", "nothing_told_is_lost"),
        ("OWN_STREAM_ONLY APPENDS=1 HELD=0", "nothing_told_is_lost"),
        ("NO_EPOCH APPENDS=1 HELD=0", "nothing_comes_back"),
        ("ANSWER_BEFORE_THE_NOTE APPENDS=1 HELD=0 RESTARTS=4", "nothing_comes_back"),
        ("LENGTHS_ONLY APPENDS=1 HELD=0", "nothing_comes_back"),
        ("LATER_EPOCH_WINS APPENDS=1 HELD=0 RESTARTS=3", "nothing_told_is_lost"),
        # also after both disks were lost,
        ("KEEP_A_FORKED_COPY BOTH_DISKS APPENDS=1 HELD=0 RESTARTS=3", "reconciling_ends"),
        ("OFFER_ONLY_THE_DISK BOTH_DISKS APPENDS=1 HELD=0", "restored_in_full"),
        (f"THE_COPY_ALWAYS_WINS {AFTER_BOTH}", "new_ledger_stays"),
        # and fence.
        ("FROM_ANY_BOOT APPENDS=1", "one_order"),
        ("TO_ANY_BOOT APPENDS=1", "nothing_told_is_lost"),
        # A ledger with one copy is an emergency.
        ("APPEND_WHILE_RESTORING APPENDS=2 HELD=0", "nothing_told_is_lost"),
        ("ONE_BY_ONE APPENDS=2 HELD=0", "restored_at_once"),
        ("ASK_ONCE APPENDS=1 HELD=1", "restored_at_once"),
        # The limit that no rule lifts.
        ("BOTH_DISKS APPENDS=1 HELD=0", "nothing_told_is_lost"),
    ],
)
def test_each_rule_is_needed(tmp_path, switches, broken):
    assert broken_property(tmp_path, "ledger", f"{switches} ONLY={broken}") == broken


@pytest.mark.parametrize("switches", ["", "TELL_EACH_STREAM_ALONE ONLY_BUILT_IN ONLY=summary_is_whole"])
def test_the_order_of_telling_and_the_summaries_are_right_in_every_state(tmp_path, switches):
    """The second shows that it takes an outside request to spoil a summary, which `fits` relies on."""
    assert broken_property(tmp_path, "order", switches, "-O1") is None


@pytest.mark.parametrize(
    ("switch", "broken"),
    [
        ("TELL_EACH_STREAM_ALONE", "request_first"),
        ("TELL_EACH_STREAM_ALONE", "summary_is_whole"),
        ("ONLY_VERDICTS_BRING_THEIR_REQUESTS", "summary_is_whole"),
        ("TELL_ALL_THAT_IS_DURABLE", "two_disks"),
    ],
)
def test_each_rule_of_the_order_is_needed(tmp_path, switch, broken):
    assert broken_property(tmp_path, "order", f"{switch} ONLY={broken}") == broken
