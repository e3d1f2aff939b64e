# A new folder forgot that an earlier release had begun the run

**Found by** an outside check of upgrades.

**How it showed.** A machine joined a cluster that 0.2.0 had begun. `down`, and every backup through that machine, then said that a promise was broken, about pairs from before the upgrade.

**Cause.** Only `first_format` in `run.json` tells the audit which rules held, and a new folder had none. An empty folder in a lost one's place had the same fault.

**Fix.** Hosts name the first format in their greetings, and each notes the oldest in all its folders before it starts a shard. A host gets no seat until it has greeted one that knows.
Keeping it in the map lost, since that needs a report and a decision for a value that never changes.

**Cost.** One more small write, once. If 0.4.0 has drained every machine of the first release, no folder knows any more.

**Tests.** `tests/cluster/test_earlier_formats.py`, and `test_an_empty_machine_gets_its_ledgers_from_their_mirror` for real hosts.
