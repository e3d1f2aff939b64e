# `--resume` missed a changed environment variable that a policy read in a call

**Found by** a review of the known issues.

**How it showed.** A policy took its cut-off from `os.environ` in each call. The run was resumed with another value, and mixed both in silence.

**Cause.** A checkpoint knew the values that the import left, and the files that calls read. Python has no audit event for a read of the environment.

**Fix.** `plugins/reads.py` wraps the one method through which `os.environ`, `os.environb` and `os.getenv` all read, and notes each name that is
looked up during a call, set or not. The checkpoint has a digest of its value as the import left it, so a call that sets the variable does no harm.
A variable on which the machines differ does not count. `from os import environ` no longer makes every variable count.

**What else was tried or thought.** A first version kept the value that a call had last seen. A run is checked before its policy is tried, so a policy
that calls `setdefault` would always have been refused. Looking for variables' names among the policy's texts would miss computed ones.

**What is left.** Compiled code, or a program that the policy starts, reads the environment unheard. That test is expected to fail.

**Cost.** One more Python call for each read of the environment, in a process that has loaded such a function. A policy that reads a job's number in a call,
or copies the whole environment there, is now resumed only with the same values. The refusal names the variable.

**Test.** `test_a_run_is_resumed_only_with_the_variables_that_its_calls_read` in `tests/workflow/test_late_reads.py`. The test of a stretch that does not
read its table used a variable as its switch, and now uses a file.
