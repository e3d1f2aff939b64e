# Older traces that came back with `reached` gave false violations

**Found by.** A review of [what an earlier fix had left](trace-did-not-show-its-shortfall.md).

**How it showed.** After a crash, `traces/` and `reached` were both copied from a backup. The next `up` and `down` reported broken promises, and listed no gap.

**Cause.** Every witness of the traces' lengths had come back with them.

**Fix.** A site records the end of each write before it begins the next. So `up` gives the traces a gap if a ledger has more than three writes from after its site's last record.

**Cost.** Each ledger is opened once more at a start after a crash.

**What is left.** `check` does not make this comparison, and a relay has no ledger to compare with.

**Test.** `test_older_traces_that_come_back_with_their_ends_are_found_out_by_the_ledgers`.
