# `auto` chose `confirmed` pairs that next to never came

**Found by** an outside check of the fix for untrue refusals.

**How it showed.** On an idle purified line with a deadline of 61 ms, 0.4.0 delivered 30 of 30 requests as `leased`. After that fix, all 30 expired.

**Cause.** A plan that only a lucky request meets now counted as timely, so `leased` pairs were never tried.

**Fix.** Both grades are tried at the usual time first, and only then with luck.

**Cost.** None.

**Test.** `test_auto_takes_leased_pairs_before_confirmed_ones_that_need_luck`.
