# A takeover changed the data that a policy had read

**Found by.** A review of the manual's exceptions.

**How it showed.** A policy read a table at its import. After the file was edited and a machine was lost, the survivors ran with
the new table. If it had been deleted, they all died.

**Cause.** A host executes itself again at a takeover. It carried over the user's modules, but not what they had read.

**Fix.** It also carries over the files that they opened at their import. While a kept module is executed, `open` gives those as
they were.

**What is left.** A file that a native library read, or that was read in a call, was read again. See [the later fix](a-takeover-ran-another-policy.md).

**Cost.** Each host keeps those files in memory.

**Test.** `test_the_survivors_go_on_with_the_data_that_their_policy_began_with` in `tests/cluster/test_surviving_a_takeover.py`.

**What the fix got wrong.** The first version replaced only `open`. NumPy first asks whether the file exists, as an outside check
of the fix found, so `os.stat` is replaced too.
