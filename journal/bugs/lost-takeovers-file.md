# A deleted `takeovers.json` made the audit report broken promises

**Found by** an outside check of the operator's tools.

**How it showed.** A machine was taken over, came back, and inherited another's nodes. Its `takeovers.json` was then deleted, as the manual advises
for a damaged one. The next audit reported thousands of violations, though clients had lost nothing. An heir that had lost `placement.json` as well
could not join at all.

**Cause.** The file also says which of the machine's losses have been seen to. Without it the host set its present traces aside as those of the first
loss, and took its nodes for newly inherited. The audit then joined the other machine's old traces to the new ones, with no gap for the time between.
In the second case the heir did not know of any takeover, so it refused a placement that did not give it all its nodes.

**Fix.** A host sets nothing aside if it has done so since its last loss, and its reservation shows that it has run nodes after that. If it does set
the trace of an inherited node aside, as when `taken-over/` was deleted too, the audit lists a gap. A host's offer of a placement says how many
takeovers there have been since.

**Cost.** The offer has one more field.

**Test.** `tests/cluster/test_lost_takeovers_file.py`, and `test_an_heir_that_has_lost_the_placement_takes_the_others` in `tests/cluster/test_placement.py`.
