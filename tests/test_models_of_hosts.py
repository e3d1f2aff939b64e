"""Spin checks every state of the models of hosts, and finds a counterexample when a guard is taken out."""

import pytest
from test_models import broken_property

pytestmark = pytest.mark.needs("spin", "gcc")


@pytest.mark.parametrize(
    "bounds",
    [
        *(f"N={machines} {part}" for machines in (1, 2, 3) for part in ("CLOCK", "")),
        "N=4 CLOCK STARTS=1",
        "N=4 STARTS=1 LOSSES=1",
        "N=5 CLOCK STARTS=1 LAST=1",
        "N=5 STARTS=1 LOSSES=1 LAST=1",
    ],
)
def test_no_time_is_used_twice_and_no_confirmed_write_is_lost(tmp_path, bounds):
    assert broken_property(tmp_path, "join", bounds, "-O1") is None


@pytest.mark.parametrize(
    ("switches", "broken"),
    [
        ("N=3 HEAR_A_MAJORITY", "nothing_lost"),
        ("N=3 CLOCK HEAR_A_MAJORITY", "time_is_new"),
        ("N=4 USE_BEFORE_RECORDED", "nothing_lost"),
        ("N=3 CLOCK USE_BEFORE_RECORDED", "time_is_new"),
        ("N=4 CLOCK ONE_ACK", "time_is_new"),
        ("N=3 CLOCK KEEP_THE_HIGHER_LIMIT", "time_is_new"),
        ("N=3 CLOCK LEARN_NOTHING", "time_is_new"),
        ("N=5 CLOCK NO_WAIT STARTS=1 LAST=1", "time_is_new"),
        ("N=4 SKIP_THE_HOLDER", "nothing_lost"),
        ("N=4 RECORD_BEFORE_COPYING", "nothing_lost"),
    ],
)
def test_each_guard_of_joining_is_needed(tmp_path, switches, broken):
    assert broken_property(tmp_path, "join", f"{switches} ONLY={broken}") == broken


def test_all_hosts_can_start_at_once_because_they_answer_before_they_serve(tmp_path):
    assert broken_property(tmp_path, "join", "ONLY=never_back") == "never_back"
    assert broken_property(tmp_path, "join", "ONLY=never_back ANSWER_ONLY_WHEN_SERVING") is None


@pytest.mark.parametrize(
    "bounds", ["N=3", "N=3 AGAIN", "N=3 FILES", "N=3 BOTH", "N=3 CLOCK", "N=4 STARTS=1", "N=4 CLOCK"]
)
def test_a_site_that_is_taken_over_loses_nothing_and_never_serves_twice(tmp_path, bounds):
    assert broken_property(tmp_path, "takeover", bounds, "-O1") is None


def test_a_holder_could_vouch_after_a_restart_if_each_write_waited_for_a_majority(tmp_path):
    assert broken_property(tmp_path, "takeover", "VOUCH_UNLESS_FOUND_OLD TELL_AFTER_RENEWING", "-O1") is None


def test_the_machines_decide_on_one_takeover_though_one_forgets_its_votes(tmp_path):
    assert broken_property(tmp_path, "ballots", "", "-O1") is None


@pytest.mark.parametrize(
    ("model", "switches", "broken"),
    [
        ("takeover", "", "never_moved"),
        ("takeover", "NO_FENCE", "nothing_lost"),
        ("takeover", "TELL_BEFORE_MIRRORING", "nothing_lost"),
        ("takeover", "N=4 SKIP_THE_HOLDER", "nothing_lost"),
        ("takeover", "TRUST_ANY_HOLDER", "nothing_lost"),
        ("takeover", "VOUCH_UNLESS_FOUND_OLD", "nothing_lost"),
        ("takeover", "AGAIN NO_SECOND_COPY", "nothing_lost"),
        ("takeover", "FILES VOUCH_FOR_A_LOST_FILE", "nothing_lost"),
        ("takeover", "BOTH TRUST_WHAT_IS_LEFT", "loss_is_said"),
        ("takeover", "CLOCK FORGET_ITS_LIMIT", "time_is_new"),
        ("takeover", "CLOCK HELP_WHILE_UNSURE", "time_is_new"),
        ("takeover", "CLOCK COUNT_THE_UNSURE", "time_is_new"),
        ("takeover", "CLOCK NO_LEASES", "one_site_answers"),
        ("takeover", "CLOCK MOVE_AT_ONCE", "one_site_answers"),
        ("ballots", "", "never_decided"),
        *(
            ("ballots", switch, "one_move")
            for switch in (
                "NO_MAJORITY",
                "BREAK_A_PROMISE",
                "IGNORE_THE_ACCEPTED",
                "LEARN_NOTHING",
                "NO_WAIT",
                "WITHDRAW_ANY",
                "WITHDRAW_BY_MAJORITY",
                "OVERRULE_A_SILENT_PROPOSER",
                "OVERRULE_A_SILENT_VOTER TELL_A_VOTER_FIRST",
                "ANNOUNCE_LATE",
                "VOTE_WHEN_DECIDED",
                "STALE_WORD",
            )
        ),
    ],
)
def test_each_guard_of_a_takeover_is_needed(tmp_path, model, switches, broken):
    assert broken_property(tmp_path, model, f"{switches} ONLY={broken}") == broken


def test_no_use_succeeds_that_was_sent_after_the_other_machine_had_left_the_pair_behind(tmp_path):
    assert broken_property(tmp_path, "away", "", "-O1") is None
    assert broken_property(tmp_path, "away", "ONLY=never_used") == "never_used"


@pytest.mark.parametrize(
    "switch",
    [
        "NO_GRANTS",
        "TIME_FROM_ARRIVAL",
        "GRANT_IN_FULL",
        "NO_CATCHING_UP",
        "GIVE_UP_ON_THE_PEER",
        "ASK_BEFORE_READING",
        "TRUST_A_NEW_HOST",
        "TRUST_A_GATHERING_HOST",
    ],
)
def test_each_guard_of_the_right_to_serve_is_needed(tmp_path, switch):
    assert broken_property(tmp_path, "away", f"{switch} ONLY=no_late_use") == "no_late_use"
