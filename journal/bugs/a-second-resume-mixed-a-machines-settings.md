# A second `--resume` went on with a changed setting that differed between machines

**Found by** a tester of [an earlier fix](a-lost-machine-ended-an-unedited-policys-run.md), which caused it.

**How it showed.** A policy's settings held the machine's rank, or its table's path was each machine's own. The first resume refused a change to either.
After one unchanged resume, the next went on, and the run used both cut-offs. A variable that the calls read had the same fault.

**Cause.** Later checkpoints remembered in what the machines had differed. That excused the value even where a host compared itself with its own manifest.

**Fix.** What is remembered applies only when the manifests are those of different machines. A variable that differs is inherited with the machine's own value.

**What else was tried or thought.** To remember nothing would refuse a machine that returns to others which are alike.
At first such a variable was not inherited at all. Once, a host in the test then did not refuse, probably since none of its calls had read the variable after the resume.

**What is left.** A resumed host holds every machine's manifest until the next checkpoint. A change to such a value passes if the run is killed before then. No fix was tried, and `test_and_if_the_first_resume_was_killed_before_it_saved` is expected to fail.

**Cost.** A machine's own variable that is new in every job is now refused at every resume, as it already was at the first.

**Test.** `test_what_differs_between_machines_still_counts_for_each_at_a_second_resume` in `tests/workflow/test_late_reads.py`.
