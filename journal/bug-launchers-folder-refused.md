# A launcher's own folder was refused as a copy

**Found by.** The outside check of the fixes for hosts.

**How it showed.** After hosts' folders had been gathered from machines of the launcher's name, and its tunnel had ended, every
command exited with 2.

**Cause.** The new proof of a folder. A gathered folder with the name and path of the original counted as that host's own, and
refuted the launcher's since no host touched it.

**Fix.** Only the very folder in which a host wrote counts as its own.

**What is left.** If a host whose folder lies there is started again elsewhere, the launcher's folder is still refused once its
tunnel is gone; a host's folder works. The same check found the reverse: a crashed launcher's tunnel holds its lock, so that
folder commands a copy whose hosts were started by hand. Mending either makes the other worse.

**Cost.** None.

**Test.** `test_a_folder_that_was_gathered_from_a_machine_of_the_same_name_refutes_no_launchers` in
`tests/cluster/test_live_folders.py`, and the expected failure after it.
