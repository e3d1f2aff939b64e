# `explain` took dropped records for things that a node never did

**Found by** an outside check of the clients and reports.

**How it showed.** In a long run with sites that stayed down, `explain` and the report said of a one-sided pair that it had opened at neither end,
because one end "never sent its lease". That end had leased and opened it, and its records had been dropped after their audit.

**Cause.** A node that falls silent keeps the last page of its trace for good, so one end's records can outlive the other's. The explanations asked
whether the audit had found a gap, which says nothing of what is still on file.

**Fix.** `Evidence.holds` reads the trace as it is now, so one rule covers what was dropped, deleted, damaged or cut short, before the audit or after it.
The time that must be whole begins when the pair's identity was made, since the records at hand may begin late. The same mistake was in other places:

- In a circuit, a missing relay hid the far end's lease, and the number of hops and the last swap were those of the part that was left.
- A pair with no verdict was "never opened" or "void" on one end's records.
- The list of pairs said "only" where the other end's trace was missing.
- "No fault held its route" was said of a route that was known in part, or without the fault log.

**Cost.** `explain` and the report read the traces of a pair's route once more.

**Test.** The last three in `tests/workflow/test_explain.py`. The case that showed it, lengthened until a fast machine drops traces, gave six false explanations, and now gives none.

**Not taken.** Treating all before `audited_live_until_ms` as a gap would have missed the other losses, and made the costs of faults unknown, which come from the tables.
