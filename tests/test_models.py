"""Spin checks every state of the models of pairs, and finds a counterexample when a rule is taken out."""

import pytest
from rigs.spin import broken_property

pytestmark = pytest.mark.needs("spin", "gcc")


@pytest.mark.parametrize(
    "bounds",
    [
        "GRADE=MEASURED",
        *(
            f"{setting} GRADE={grade}".strip()
            for setting in ("", "SETTLE", "RIDE", "RIDE SETTLE")
            for grade in ("LEASED", "CONFIRMED")
        ),
    ],
)
def test_every_property_holds_in_every_state(tmp_path, bounds):
    assert broken_property(tmp_path, "lease", bounds, "-O1") is None


@pytest.mark.parametrize("grade", ["LEASED", "CONFIRMED", "MEASURED", "LEASED RIDE", "CONFIRMED RIDE"])
def test_the_lease_model_reaches_a_use(tmp_path, grade):
    assert broken_property(tmp_path, "lease", f"GRADE={grade} ONLY=never_used") == "never_used"


@pytest.mark.parametrize(
    ("switches", "broken"),
    [
        # A lease is kept.
        ("FREE_ON_SILENCE", "other_end_has_it"),
        ("ABORT_AFTER_CONTRIBUTING", "other_end_has_it"),
        # Leases end first.
        ("USER_TRUSTS_CLOCK", "other_end_has_it"),
        ("HOLDER_TRUSTS_CLOCK", "other_end_has_it"),
        ("LEASE_OUTLASTS_HALF", "other_end_has_it"),
        ("ACT_ON_FADED", "really_joined"),
        # Name the very half.
        ("UNNAMED_TRIES", "really_joined"),
        # One owner.
        ("TRUST_THE_CALENDAR", "one_owner"),
        # At most once.
        ("ANSWER_AGAIN", "other_end_has_it"),
        ("NO_REST_AFTER_RESTART", "other_end_has_it"),
        # Leases follow the ledger.
        ("LEASE_BEFORE_DISK", "accepted"),
        ("CONFIRM_BEFORE_DISK GRADE=CONFIRMED", "accepted"),
        # A sent lease decides.
        ("SETTLE CANCEL_STOPS_OPENING", "both_open"),
        ("SETTLE HOLD_STOPS_OPENING", "both_open"),
        ("SETTLE NO_QUERY", "both_open"),
        ("SETTLE FORGET_AFTER_USE", "both_open"),
        # Every pair that an application saw gets its own verdict.
        ("SETTLE END_AT_ONCE", "verdict_first"),
        ("SETTLE FORGET_OLD_LEASES", "verdict_first"),
        ("SETTLE TRUST_A_RESTARTED_FOLLOWER", "verdict_first"),
        ("SETTLE VOID_ON_SILENCE", "right_verdict"),
        # A lease may ride the herald.
        ("RIDE RIDE_BEFORE_DISK", "accepted"),
        ("RIDE ABORT_WITHOUT_HERALD", "other_end_has_it"),
        ("RIDE KEEP_ONE_TRY", "other_end_has_it"),
        ("RIDE SETTLE LEASE_OUTLIVES_ITS_ROUND", "other_end_has_it"),
        ("RIDE CONFIRM_NAMES_NO_TRY", "really_joined"),
        ("RIDE SETTLE CONFIRM_NEEDS_HERALD", "both_open"),
        # What the commit and the confirm add.
        ("NO_COMMIT_POINTS", "passed_a_commit_point"),
        ("OPEN_UNCONFIRMED GRADE=CONFIRMED", "other_end_knows"),
        ("FALL_BACK GRADE=CONFIRMED", "other_end_knows"),
        ("SETTLE LEASED_NEEDS_CONFIRM", "verdict_first"),
    ],
)
def test_each_rule_of_pairs_is_needed(tmp_path, switches, broken):
    assert broken_property(tmp_path, "lease", f"{switches} ONLY={broken}") == broken


def test_a_restarted_end_keeps_the_properties_and_need_not_wait_for_the_fade(tmp_path):
    assert broken_property(tmp_path, "restart", "") is None
    assert broken_property(tmp_path, "restart", "ONLY=waits_out_the_lease") == "waits_out_the_lease"


@pytest.mark.parametrize(
    ("switch", "broken"),
    [
        ("NO_WAIT", "other_end_has_it"),
        ("TRUST_THE_CLOCK", "other_end_has_it"),
        ("KEEP_UNLEASED", "other_end_has_it"),
        ("LATE_BOOKING", "other_end_has_it"),
        ("NAME_NO_CHAINS", "verdict_first"),
    ],
)
def test_each_rule_of_restarts_is_needed(tmp_path, switch, broken):
    assert broken_property(tmp_path, "restart", f"{switch} ONLY={broken}") == broken


@pytest.mark.parametrize("bounds", ["TRIES=1", "TRIES=2 PURIFY", "TRIES=1 CONFIRMED", "TRIES=2 CONFIRMED"])
def test_a_circuit_keeps_every_property_whatever_its_policy_does(tmp_path, bounds):
    assert broken_property(tmp_path, "circuit", bounds, "-O1") is None


@pytest.mark.parametrize(
    ("bounds", "reached"),
    [
        ("TRIES=1", "never_used"),
        ("CONFIRMED", "never_used"),
        ("TRIES=2", "never_rebuilt"),
        ("TRIES=2 PURIFY", "never_purified"),
    ],
)
def test_the_circuit_model_reaches_a_use(tmp_path, bounds, reached):
    assert broken_property(tmp_path, "circuit", f"{bounds} ONLY={reached}") == reached


@pytest.mark.parametrize(
    ("switches", "broken"),
    [
        # A confirmed pair waits for its confirm.
        ("CONFIRMED FALL_BACK", "other_end_knows"),
        # A lease is kept, and only a half that was neither swapped nor leased may be discarded.
        ("CLOSE_FREES_LEASES", "other_end_has_it"),
        ("DISCARD_AFTER_LEASING", "other_end_has_it"),
        ("USE_AFTER_DISCARD", "other_end_has_it"),
        ("CLEAR_THROUGH_RECORDS", "other_end_has_it"),
        ("FORGET_AFTER_BOTH_LEASES", "other_end_has_it"),
        ("ANSWER_AFTER_RESTART", "other_end_has_it"),
        # Leases end first, and both ends work out the same expiry.
        ("USER_TRUSTS_CLOCK", "other_end_has_it"),
        ("HOLDER_TRUSTS_CLOCK", "other_end_has_it"),
        ("OWN_EXPIRY", "other_end_has_it"),
        ("OWN_CLOCK_DECIDES", "other_end_has_it"),
        ("ONE_END_DECIDES", "other_end_has_it"),
        ("ACT_ON_FADED", "really_joined"),
        # Name the very half.
        ("TRIES=2 DISCARD_NAMES_NO_TRY", "other_end_has_it"),
        ("TRIES=2 CONFIRM_NAMES_NO_TRY", "really_joined"),
        # At most once.
        ("LOAD_AGAIN", "really_joined"),
        ("RESUME_AFTER_RESTART", "really_joined"),
        # A restart breaks no lease.
        ("LEASE_AFTER_PEER_RESTARTED", "other_end_has_it"),
        ("ANSWER_LEAVES_OUT_LEASES", "other_end_has_it"),
        # Leases follow the ledger.
        ("LEASE_BEFORE_AGREED", "accepted"),
        ("LEASE_WHILE_RESTORING", "accepted"),
        # A sent lease decides.
        ("CLOSE_DROPS_RECORDS", "on_its_way"),
        ("LEASE_PAST_HORIZON", "on_its_way"),
        # A step of purification waits for its answer.
        ("TRIES=2 PURIFY USE_WHILE_WAITING", "rightly_purified"),
        ("TRIES=2 PURIFY KEEP_AFTER_FAILURE", "rightly_purified"),
        ("TRIES=2 PURIFY ONLY_LEADER_TURNS", "right_correction"),
    ],
)
def test_each_rule_of_circuits_is_needed(tmp_path, switches, broken):
    assert broken_property(tmp_path, "circuit", f"{switches} ONLY={broken}") == broken


def test_claims_give_circuits_what_their_model_takes_for_granted(tmp_path):
    assert broken_property(tmp_path, "claims", "") is None
    assert broken_property(tmp_path, "claims", "ONLY=never_shared") == "never_shared"


@pytest.mark.parametrize(
    ("switch", "broken"),
    [
        ("BOTH_SIDES_CLAIM", "one_owner"),
        ("CLAIM_AGAIN", "one_owner"),
        ("CLAIM_NAMES_NO_PAIR", "same_link_pair"),
        ("CIRCUIT_OUTLIVES_RESTART", "taken_once"),
        ("ANSWER_EVERY_COPY", "lost_stays_lost"),
        ("ANSWER_BEFORE_CLAIM", "lost_stays_lost"),
        ("ANSWER_AFTER_RESTART", "lost_stays_lost"),
    ],
)
def test_each_rule_of_claims_is_needed(tmp_path, switch, broken):
    assert broken_property(tmp_path, "claims", f"{switch} ONLY={broken}") == broken
