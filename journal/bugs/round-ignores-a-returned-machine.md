# A round of the live audit ignored the traces of a machine that was back

**Found by** a developer, as what was left of [using such traces after rounds](returned-traces-unused-after-rounds.md).

**How it showed.** A machine was taken over and came back with its folder. If the cluster then stayed up until a round was due, `down` listed a gap
for each of that machine's nodes, and exited with status 1.

**Cause.** Only the last audit fetched such traces, because it joins each to the heir's, and that cannot be done while the node writes.

**Fix.** The first round after the hosts have started asks for the lost machines' fault logs. Each heir joins the earlier trace to a copy of its own
trace's first record, by the same code as at `down`. The round reads this *prelude*, and goes on from the second record of the heir's trace.

A round takes over the returned machine's rows before it has ended, and `down` may cut it short. So whether a trace may still be joined is now decided by the time of its
first record, and rows are taken over only once.

**Cost.** That round needs scratch space for the fetched traces, and waits up to 5 s for each lost machine that does not answer. Neither was measured.

**What is left.** A round that comes while the machine is still away drops the other nodes' records of every chain that crossed it. The returned traces
then have nothing to be checked against, so `unchecked` is the true verdict. The round has by then waited until the traces are at their limit. Nobody can know whether a
machine will return, so any longer wait only moves that limit, and an endless one fills the disk. That is what `--keep-traces` chooses.

Keeping only the traces up to the takeover would take bounded room for each one. But the audit would have to judge that time twice, and take the first judgement
out of its totals, its tables and each ledger's digest. That was not tried.

**Tests.** `test_a_round_uses_the_traces_of_the_machines_that_are_back` and `test_and_so_does_the_first_round_of_all` in `tests/cluster/test_evidence.py` failed before.
The two after them guard against a round that is cut short, and against a machine that lacks something. The one of a round that could not wait is still expected to fail.
