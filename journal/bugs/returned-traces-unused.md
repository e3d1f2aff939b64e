# The audit did not use the traces of a machine that was back after a takeover

**Found by** an outside check of takeovers.

**How it showed.** `down` exited with status 1 and listed the moved nodes as unchecked, though their traces were whole in `taken-over/`.
`check` could even read a lost machine's old files in place of the heir's.

**Cause.** Nothing read `taken-over/`, and of two folders with a node's trace the later rank won.

**Fix.** At the last audit, each heir fetches a node's earlier trace and puts it before its own. The leader fetches the old fault log. The
gap is closed only if the machine kept its page cache and had got as far as the takeover's time. `check` prefers the folders that know of
more takeovers.

**Cost.** `down` waits up to 5 s for each lost machine that does not answer. Submissions that the lost machine never accepted now show as
`unsettled`.

**What was left.** Once a round had been held, the traces [stayed unused](returned-traces-unused-after-rounds.md).

**Tests.** The first of `tests/cluster/test_evidence.py`.
