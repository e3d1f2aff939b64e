# The recipe for a live copy locked nothing in a launcher's folder

**Found by** a tester of the operator's tools.

**How it showed.** With `flock lab/disks/log-0 tar ...` on the folder of `up --hosts`, two of four slow copies lacked what had been confirmed before they began.

**Cause.** That folder has an empty `disks/`, and `flock` makes a file that is missing. The logs are in the hosts' folders.

**Fix.** The recipe opens the log for reading, which fails where there is none, and the manual says to copy each host's folder.

**Cost.** None.

**Test.** None of its own. It is a mistake in the manual, and the slow copy itself remains a known issue.
