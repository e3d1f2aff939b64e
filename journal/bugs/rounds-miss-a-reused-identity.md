# Rounds did not report an identity that was reused after a restart

**Found by** a developer, by auditing every planted violation in rounds too.

**How it showed.** With the planted bug that reuses identities, a whole audit reported that under `memory`, and rounds did not.

**Cause.** The first use of the identity had been let go, so the second was only listed as unchecked.

**Fix.** A site that loads a half for its own chain from before its restart, long after that was audited, has reused the identity.

**Cost.** None. Rounds still word some findings differently, if an entry names a request that they have let go.

**Tests.** `audit_both_ways` in `tests/audit/forging.py`, which the tests of forged records, forged ledgers and planted bugs use. Its rounds
end just before and after the forged record, and every 97 ms.

**What failed first.** Forged ledgers seemed to differ in rounds. The tests had rewritten them at the end of time, so the rounds rightly saw
the true entries first. They now forge each entry where it was written.
