# `down` returned before its hosts had ended

**Found by** reading the tests for races. Hundreds of them give `up` straight after `down`, as a user's script would.

**Cause.** A host sends the summary and then exits, and `down` returned on the summary. The next command takes some tenths of a second to load, which
hid the gap. A host that had no turn for that long still held its folder and answered, so `up` would say that the cluster is up already.
`run` waited for its hosts, but only for 2 seconds.

**Fix.** `down` waits until each host's connection ends, which its exit does. Both commands wait for up to 10 seconds, since a machine may hang.

**Test.** `test_the_folder_is_free_for_the_next_command_when_down_returns`.

**The tests' rig had two races of this kind.** It took a process for dead once its environment was gone, though a thread in a sync can keep its locks and
ports. And it took one for stopped once SIGSTOP was sent, though the other threads go on until one has taken the signal. It now waits for every thread.
None of the three had been seen to fail a test.
