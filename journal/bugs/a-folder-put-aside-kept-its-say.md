# The folder that was put aside for a restore controlled the restored cluster

**Found by.** An outside check of the operator's tools.

**How it showed.** After the manual's restore on several machines, `fault lab-before-restoring wipe` erased ledgers of the live
cluster in `lab`.

**Cause.** The moved folder passed for the original by its inode, and the unpacked one by its path. So the launcher kept the key,
and both had the same addresses.

**Fix.** A launcher keeps the key only in the very folder in which it was written, or to join hosts that answer to it. A host's
folder that has given its name to another counts as a copy, since hosts that are started by hand keep their key.

**What was left.** Two copies under different names that were started by hand with one key were [told apart later](a-copy-has-all-that-is-written.md).

**Cost.** None.

**Test.** `test_a_folder_that_is_put_aside_has_no_say_over_the_restored_one` in `tests/cluster/test_live_folders.py`.

**What the fix got wrong.** The first version saved the new key only once a host was running. An outside check of the fix found
that an `up` which missed one machine then left the others out of reach. It is now saved as soon as a host listens, where the launcher takes in its hosts' events.
