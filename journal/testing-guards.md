# A test for each guard

## The problem

With the rule that a restarted node ignores old chains removed, all 84 fault tests and 400 explored schedules still passed. They
judge by the auditor, which sees only broken promises, and most guards have a second behind them. This one matters only if a
booking is repeated after a relay has committed and restarted, while its clock reads earlier than the chain's first load.
Random faults do not find that.

## The choice (ffe5592)

Scripts drive real nodes one message at a time, and the file that holds a script also holds what happened, as in etcd raft's
tests. `test_lease_guards.py` removes each of 59 guards from a copy of the source and demands that a named test fails. The
snippet must occur exactly once and the failure must be of the expected kind, so an edit that only breaks the code does not count.

- Transcripts give the order of events and no times. A change to the planner would otherwise rewrite them all. Where a time
  matters, the script names it relative to the lease's expiry or the deadline.
- Compiled classes cannot be subclassed, so a fake world was not possible. Each node sends to stand-in stations that never run, and
  the script takes the messages from their queues. The same tests then run on the compiled build.
- We did not use a general mutation tool. It would need a run for each of thousands of edits, and would not say which Rule a
  survivor belongs to.

Two first drafts showed another guard than the one intended: a missed herald fired before a greedy relay's deadline check, and the
wait for the disk gave up before the check on a late lease. Both now pause the node. Three guards, when removed, crash the node
instead of changing the transcript, and their entries name the error.
