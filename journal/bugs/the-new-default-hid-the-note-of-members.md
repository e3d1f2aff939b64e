# The new default of `commit` hid the note of members

**Found by** an outside check of this release's fixes.

**How it showed.** In a cluster that 0.4.0 had begun, the two first machines lost their folders and got their first command. They began a new, empty run beside the machine that had joined, and deleted their notes.

**Cause.** With an empty folder the scenario now means `confirmed`, so its fingerprint differed, and the note seemed to be of another run. A single replacement was turned away with two digests and no step.

**Fix.** The note counts under either default, so these hosts wait or are turned away. Hosts that differ only in that key say so, and name the `--set` that mends it.

**What is left.** The operator must still give that `--set`. A scenario that was edited in any other way still counts as a new run.

**Tests.** `test_it_does_so_under_either_default_of_commit` and `test_hosts_whose_scenarios_differ_only_in_the_earlier_default_name_it`.
