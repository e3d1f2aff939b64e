# A returning host took silent hosts for a stopped cluster

**Found by** the whole test suite, once, on a machine with seven times as many runnable processes as cores.

**How it showed.** A test deletes a policy's file, kills one of three hosts and starts it again. That host never came up, and wrote nothing in its folder.
The others' folders showed a takeover in the same seconds.

**Cause.** A host asks the others for the run's sealed copy, and seals the user's files anew if nobody answers. During a takeover all hosts start again, so
nobody answers for a moment. The host then failed to import the deleted file. We did not have that run's output, and infer this from the files' times. Stopping
the other hosts with SIGSTOP gives the same end every time.

**Fix.** A host with a used folder that cannot seal the files says so, and asks on for `--wait` seconds.

**Cost.** If a stopped cluster is started by hand with broken code, each host prints the error at once, but exits only after that wait.

**Test.** `test_a_machine_that_returns_while_the_others_are_silent_waits_for_their_copy` in `tests/plugins/test_sealed_runs.py`.
