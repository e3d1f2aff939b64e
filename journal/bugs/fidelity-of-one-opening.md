# A delivered pair's fidelity was too high at one end

**Found by** an outside check of the figures, which saw it up to 0.035 above the truth.

**Cause.** The sequencer wrote the fidelity of its own opening into `Delivered`, and both applications were told that. Where the follower opened later, because
its commit had further to go or a message was lost, the pair had decayed meanwhile. The audit compared the claim with the sequencer's opening only.

**Fix.** The follower's report carries the fidelity at its opening, and the verdict has the lower of the two. The audit compares it with both openings, in
folders made with format 6.

**Cost.** A `keep` pair's report is 8 bytes longer.

**Test.** `tests/faults/test_told_fidelity.py`.

**Not chosen.** A new field in `Opened` would change the audit's digest of every stored report, and audit checkpoints of earlier releases hold sums of those
digests. So the number travels in the field of the measured bit, which a `keep` pair does not use.
