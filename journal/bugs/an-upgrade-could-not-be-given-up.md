# An upgrade that had not begun could not be given up

**Found by** an outside check of the operator's tools.

**How it showed.** One host of the new release was started on a folder of 0.1.0, and killed while it waited for the others. The earlier release then ended in a traceback on that folder.

**Cause.** A waiting host writes `cluster.json`, so that commands can reach it, and only an orderly exit puts the old one back. It wrote `drop_traces` as null, where the first releases need a boolean.

**Fix.** The key is left out if it is not set. That costs nothing. Releases 2da377c and 08233b4 were seen to serve again from such folders.

**Test.** `test_the_first_releases_can_read_what_a_waiting_host_has_written`.
