# Takeovers dropped faults from the audit, or gave it wrong ones

**Found by** an outside check of takeovers. A developer found the last three while fixing the first.

**How it showed.**

- After `down`, `up` and two takeovers, `faults_fired` fell from 10 to 0, with status 0.
- `check` on the folders of a crashed cluster knew only one machine's faults.
- If a `wipe` held a site through a takeover and the machine came back, the audit said that the fault had been carried out twice.
- A fault whose time ran out during a takeover never ended for the audit. It would have excused any request of that site that stayed open.

**Cause.** Each audit replaced a machine's copies of the others' logs, rank by rank, though a rank that returns begins a new log. The heir
logs a `kill` for what is left of a `wipe`, which the check took for a repeat. Nobody logged the end of the last kind.

**Fix.** An audit gathers every event that any host knows of, and each host appends the new ones to `faults/others.jsonl`. Nothing is
replaced. An event that several logs have counts once. Without `engine.json`, all the folders' logs are read. Only a second harm to the disk, or
a start after the end, counts as a repeat. The leader ends the faults that no heir took up.

**Cost.** Each host sends all the faults that it knows of in each round, and not only its own. `down` also waits up to 5 s for a silent lost
machine after traces were dropped.

**Tests.** `test_the_faults_of_an_earlier_use_outlast_two_takeovers_and_the_old_files`, the two after it, and
`test_check_reads_every_fault_log_of_a_cluster_that_has_crashed`, in `tests/cluster/test_evidence.py`.

**What failed first.** Two earlier tests passed without the fix. The machine that they lost was the one that leads the audit, and only
another machine's copy is replaced.
