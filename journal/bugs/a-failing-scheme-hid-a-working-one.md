# A scheme of purification that failed hid one that works

**Found by** a developer, who improved the hardware of drawn networks and asked again for the most that each had given.

**How it showed.** With a thousand times the coherence time, one network's most fell from 0.9876 to 0.8629. A request for the first figure was refused for good.

**Cause.** The search rehearsed only the schemes that no quicker one beat in the formula. The formula then favoured a scheme for which the relay's memories fade too soon, so that it gave no pair.
The search ended with 97% of its budget unspent.

**Fix.** The other schemes get what is left of the budget, also in the search for a close deadline. They come last, so no figure can fall. Of 161 networks that purify, six now name a higher one, and each delivers it.

**Cost.** More searches use their whole budget. On the grid, the first refusal of a close deadline took 1.3 and 2.0 CPU seconds where it had taken 0.2 and 0.7, in one run each on a loaded machine.

**What is left.** In 26 of 805 improvements the most still falls, by at worst 18% of the infidelity. Of those, 18 are later fades: a relay that fades early discards its old halves, which a cut-off for the whole route cannot copy.
To rule that out, the search would have to rehearse every worse hardware too. A refusal can be a proof only above what a scheme gives if nothing waits, and says so otherwise.
The later fades were [fixed in another way](../imitating-worse-memories.md).

**Test.** `test_a_scheme_that_fails_hides_none_that_works` in `tests/planning/test_final_refusals.py`.
