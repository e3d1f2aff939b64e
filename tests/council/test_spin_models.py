"""Spin checks every state of the council and of the three copies, and finds a counterexample when a rule is taken out.

Each counterexample is sought within bounds in which the whole model holds, so the missing rule is its cause.
"""

import pytest
from rigs.spin import broken_property

pytestmark = pytest.mark.needs("spin", "gcc")

LOST, STUCK = "nothing_lost", "can_go_on"
# For each model and its bounds, the switches and what each breaks. With no switch, the property is one that is false.
CASES = {
    ("council", "N=2"): [],
    ("council", "ENTRIES=3"): [
        ("", "never_healed"),
        ("ANY_MAJORITY", LOST),
        ("SURE_BEFORE_COMMIT", LOST),
        ("TERM_WITHOUT_LIFE", LOST),
    ],
    ("council", "ENTRIES=3 TERMS=2 STARTS=1 TWIN"): [("SURE_IN_ANY_LIFE", LOST)],
    ("council", "ENTRIES=3 STARTS=1 SUCCESSORS"): [("TRUST_ANY_FOLDER", LOST)],
    ("council", "N=5 ENTRIES=2 TERMS=2 STAND=16 FAIL=6"): [("COUNT_THE_EMPTY", LOST), ("ANY_MAJORITY", LOST)],
    ("council", "ENTRIES=3 STARTS=1 FROM=7 TO=3"): [("", "never_changed"), ("NEW_VOTERS_ALONE", LOST)],
    ("council", "ENTRIES=3 TERMS=2 FROM=3 TO=7"): [("VOTERS_ALONE", LOST), ("ANY_LIFE_MAY_VOTE", LOST)],
    ("council", "N=4 ENTRIES=2 TERMS=2 STAND=4 FAIL=3 FROM=7 TO=11"): [("VOTERS_ALONE", LOST)],
    ("council", "ENTRIES=2 FOUNDING FROM=3 TO=3"): [("VOTERS_ALONE", LOST)],
    ("council", "N=4 ENTRIES=3 TERMS=2 STARTS=1 FROM=7 TO=11"): [("", "never_changed")],
    ("council", "N=5 ENTRIES=2 STARTS=1 STAND=3 FAIL=4 FROM=31 TO=15"): [("NEW_VOTERS_ALONE", LOST)],
    ("council", "N=5 ENTRIES=2 STARTS=1 STAND=3 FAIL=4 FROM=7 TO=31"): [("NEW_VOTERS_ALONE", LOST)],
    ("council", "N=4 ENTRIES=3 TERMS=2 STARTS=1 FAIL=0 FROM=7 TO=13 ZONE=3"): [
        ("", "never_outlived"),
        ("VOTERS_IGNORE_ZONES", LOST),
    ],
    ("copies", "STARTS=1 FAIL=0 HEIRS=2 ZONE=14"): [("LIST_IGNORES_ZONES", STUCK)],
    ("copies", "N=3 LISTS=1 BACKUPS=2 HEIRS=5"): [
        ("CONFIRM_ON_TWO", LOST),
        ("NO_FENCE", LOST),
        ("TRUST_ONE_RESTARTED", LOST),
        ("COUNT_THE_EMPTY", LOST),
        ("COUNT_THE_PARTIAL", LOST),
        ("LATE_WRITE_COUNTS", LOST),
        ("TIP_WITHOUT_WRITE", STUCK),
    ],
    ("copies", "EPOCHS=1"): [
        ("LIST_BEFORE_SENDING", STUCK),
        ("DROP_AT_ONCE", STUCK),
        ("DROP_BY_ANY_MAP", STUCK),
        ("KEEP_OLD_ACKS", STUCK),
        ("WHOLE_COPIES_ONLY", STUCK),
    ],
    ("copies", "STARTS=0 HEIRS=10"): [
        ("CONFIRM_WHILE_ASKING", LOST),
        ("LIST_WITHOUT_COUNCIL", LOST),
        ("ANY_EPOCH_MAY_LIST", LOST),
    ],
    ("copies", "LISTS=1 HEIRS=10 FAIL=3"): [("", "never_spliced"), ("ACCEPT_BEFORE_CURRENT", LOST)],
    ("copies", "N=3 EPOCHS=3 WRITES=2 STARTS=1 HEIRS=2 FAIL=0 BACKUPS=1"): [("LONGEST_WINS", LOST)],
}


@pytest.mark.parametrize(("model", "bounds"), CASES)
def test_nothing_is_lost_in_any_state(tmp_path, model, bounds):
    assert broken_property(tmp_path, model, bounds, "-O1") is None


@pytest.mark.parametrize(
    ("model", "bounds", "switch", "broken"), [(*key, *case) for key, cases in CASES.items() for case in cases]
)
def test_each_rule_is_needed(tmp_path, model, bounds, switch, broken):
    assert broken_property(tmp_path, model, f"{bounds} {switch} ONLY={broken}") == broken
