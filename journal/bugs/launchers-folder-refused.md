# A launcher's own folder was refused as a copy

**Found by.** The outside check of the fixes for hosts.

**How it showed.** After hosts' folders had been gathered from machines of the launcher's name, and its tunnel had ended, every
command exited with 2.

**Cause.** The new proof of a folder. A gathered folder with the name and path of the original counted as that host's own, and
refuted the launcher's since no host touched it.

**Fix.** Only the very folder in which a host wrote counts as its own.

**What was left.** If a host whose folder lay there was started again elsewhere, the launcher's folder was still refused once its
tunnel was gone. That and its reverse were [mended together](old-tunnel-vouches.md).

**Cost.** None.

**Test.** `test_a_folder_that_was_gathered_from_a_machine_of_the_same_name_refutes_no_launchers` in
`tests/cluster/test_live_folders.py`.
