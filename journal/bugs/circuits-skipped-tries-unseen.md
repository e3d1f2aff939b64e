# No audit saw a circuit skip the tries that should have failed

**Found by** a developer, by reading the auditor.

**How it showed.** A run with links of 90% passed the audit as a run with links of 0.1%.

**Cause.** A circuit records only the tries that work, and the auditor never looked at a link's chance.

**Fix.** For each link of each circuit, the auditor works out the most tries that can have been made between the first and the last load. That is
one for each memory of the smaller node and each delay, or each tick. By Chernoff's bound, it reports a count of loads whose chance is below e⁻⁷⁰.
This needs no new record, so it holds for older folders too.

My first version counted the loads of the busier side, and another developer met false violations in a plain run. A relay that lends memories loads
slots that a small end never does. It now counts the side with fewer loads.

**What was rejected.** A record of each failed try would undo what makes poor links cheap. Repeating the hardware's draws would tie the
auditor to its code, and to each release's version of that.

**Cost.** A few passes over a circuit's loads, which were not measured. A circuit that uses few of a node's memories is held to all of them, so a slight excess passes.

**Tests.** `test_circuits_that_skip_their_failed_tries_do_not_pass` and the next in `tests/audit/test_circuits.py`.
